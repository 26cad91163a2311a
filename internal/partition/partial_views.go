package partition

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// demand is what a caller needs of a view.
type demand struct {
	Freshness
	// extent, if set, accepts a partial view.
	extent *head.Extent
}

func (m *Manager) demandFresh(needed demand) demand { return demand{m.RequireFresh(), needed.extent} }

// GetFirstPosition returns where a scan of extent begins.
func GetFirstPosition(extent head.Extent) directory.Position {
	if extent.Reverse {
		return directory.Position{Key: extent.Keys.End, IsBefore: true}
	}
	return directory.Position{Key: extent.Keys.Start}
}

// LoadPartialView returns a view of the head that owns the first of extent.Keys in scan
// order. In peer mode that is usually a partial view: see head.PartialView.
func (m *Manager) LoadPartialView(ctx context.Context, extent head.Extent, freshness Freshness) (*View, error) {
	return m.loadPosition(ctx, GetFirstPosition(extent), demand{freshness, &extent})
}

// LoadWidePartialView is LoadHead that accepts a partial view with all intents.
func (m *Manager) LoadWidePartialView(ctx context.Context, key string, freshness Freshness) (*View, error) {
	return m.loadPosition(ctx, directory.Position{Key: key}, demand{freshness, &head.Extent{}})
}

// LoadRangePartialViews is LoadRange that accepts partial views with the intents in keys.
func (m *Manager) LoadRangePartialViews(ctx context.Context, keys keyrange.Range, freshness Freshness) ([]Segment, error) {
	return m.loadSegments(ctx, keys, func(ctx context.Context, rest keyrange.Range) (*View, error) {
		return m.LoadPartialView(ctx, head.NewExtent(rest), freshness)
	})
}

// getWideExtent returns the extent of a view that can replace view, or nil if that is complete.
func getWideExtent(view *View) *head.Extent {
	if !view.IsPartial() {
		return nil
	}
	return &head.Extent{Attempt: view.Partial.Attempt}
}

// MayRetryPartialView reports whether a read of view that has failed with err, after retryCount retries, continues with another partial view.
func MayRetryPartialView(view *View, err error, retryCount int) bool {
	return view.IsPartial() && errors.Is(err, failure.ErrReclaimed) && retryCount < policy.MaxPartialViewRetryCount
}

func (m *Manager) loadFromOwnerCache(ctx context.Context, keys keyrange.Range, freshness Freshness, callOwner func(string, *head.Extent) (*View, error)) (*View, error) {
	key := keys.Start
	if m.Peers == nil {
		return m.LoadHead(ctx, key, freshness)
	}
	start, err := m.Directory.FindStart(ctx, directory.Position{Key: key})
	if err != nil {
		return nil, err
	}
	extent := head.Extent{Keys: keys}
	if cached := m.heads.GetView(start); cached != nil && cached.Phase == head.PhaseForwarding {
		return m.LoadPartialView(ctx, extent, Freshness{MaxAge: freshness.MaxAge})
	}
	view, err := callOwner(start, &extent)
	if err == nil && view.IsActive() && view.Keys.ContainsKey(key) {
		return view, nil
	}
	if err == nil {
		freshness.Sequence = 0
	}
	return m.LoadPartialView(ctx, extent, freshness)
}

// PreviewKey returns a view with key's intents, for a decision that affects only speed. If the
// head has an owner, that is a partial view of the last revision that the owner knows, whatever freshness says.
func (m *Manager) PreviewKey(ctx context.Context, key string, freshness Freshness) (*View, error) {
	return m.PreviewRange(ctx, keyrange.ForKey(key), freshness)
}

// PreviewRange is PreviewKey for those of keys that are in the head of the first.
func (m *Manager) PreviewRange(ctx context.Context, keys keyrange.Range, freshness Freshness) (*View, error) {
	return m.loadFromOwnerCache(ctx, keys, freshness, func(start string, extent *head.Extent) (*View, error) {
		return m.Peers.LoadPartialView(ctx, start, Freshness{}, extent)
	})
}

// GroupKeysByHead divides keys among their heads, by the directory.
func (m *Manager) GroupKeysByHead(ctx context.Context, keys []string) (groups [][]string, _ error) {
	indexes := map[string]int{}
	for _, key := range keys {
		start, err := m.Directory.FindStart(ctx, directory.Position{Key: key})
		if err != nil {
			return nil, err
		}
		index, found := indexes[start]
		if !found {
			index, indexes[start], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], key)
	}
	return groups, nil
}

// LocateHead is PreviewKey for the plan of a write. Its keys share a call, or a recent reply, so the view may lack key's intents.
func (m *Manager) LocateHead(ctx context.Context, key string, freshness Freshness) (*View, error) {
	return m.loadFromOwnerCache(ctx, keyrange.ForKey(key), freshness, func(start string, extent *head.Extent) (*View, error) {
		if view := m.replies.FindRecentPartialView(start, freshness.MaxAge); view != nil {
			return view, nil
		}
		return m.locations.ShareCall(ctx, start, func() (*View, error) { return m.Peers.LocateHead(ctx, start, extent) })
	})
}

// loadView returns a view of the head that starts at start, or objectstore.ErrNotFound.
func (m *Manager) loadView(ctx context.Context, start string, needed demand) (*View, error) {
	ctx, step := telemetry.BeginStep(ctx, telemetry.StepReadHead, start)
	defer step.EndStep()
	for m.Peers != nil && needed.extent != nil {
		if cached := m.heads.GetView(start); cached != nil && needed.Freshness != (Freshness{}) && needed.AcceptsRequest(cached.Sequence, cached.RequestedAt) &&
			!m.shouldConfirmBesideNodes(ctx, cached, needed) {
			return cached, nil
		}
		if view, err := m.loadOwnerPartialView(ctx, start, needed); errors.Is(err, peer.ErrViewTooLarge) {
			break
		} else if !errors.Is(err, peer.ErrNoOwner) {
			return view, err
		}
		m.Telemetry.CountEvent(telemetry.OwnerBypassed)
		if view, err := m.bypassOwner(ctx, start, needed.Freshness); view != nil || err != nil {
			return view, err
		}
	}
	return m.heads.LoadView(ctx, start, needed.Freshness)
}

// ShouldShedRead reports whether an application call with ctx is refused, because an isolation has just ended.
func (m *Manager) ShouldShedRead(ctx context.Context) bool {
	return m.Overload.Reads.ShouldShed(ctx, m.Settings.GetRandomFraction) && !m.Peers.Mesh.IsIsolated()
}

// bypassOwner loads a head from the store within the fallback budget. It returns neither a view nor an error after a wait for that budget.
func (m *Manager) bypassOwner(ctx context.Context, start string, freshness Freshness) (*View, error) {
	expectedSize := 0 // The count of calls before the instance has joined is limited already.
	// The readers of a head share one GET at a time, so only one of them reserves its size.
	if _, isShared := m.partialViews.reservedHeads.LoadOrStore(start, true); !isShared {
		defer m.partialViews.reservedHeads.Delete(start)
		if cached := m.heads.GetView(start); cached != nil {
			expectedSize = cached.MemorySize
		} else if m.Peers.Mesh.GetMemberCount() > 0 {
			expectedSize = head.GetShape(m.Settings, true).FlushSize
		}
	}
	if isReserved, err := m.Overload.ReserveFallback(ctx, m.Peers.Mesh.GetRosterSize(), expectedSize); !isReserved {
		if errors.Is(err, overload.ErrShed) && m.Peers.Mesh.IsIsolated() {
			m.Overload.Reads.RecordRefusal()
		}
		return nil, err
	}
	defer m.Overload.ReleaseFallback(ctx, expectedSize)
	return m.heads.LoadView(ctx, start, freshness)
}

func (h routeHost) LoadStoredView(ctx context.Context, start string, freshness Freshness) (*View, error) {
	return h.ConfirmStoredView(ctx, start, freshness, func(*View) {})
}

func (h routeHost) ConfirmStoredView(ctx context.Context, start string, freshness Freshness, prefetch func(*View)) (*View, error) {
	if cached := h.heads.GetView(start); cached != nil && !cached.IsActive() {
		return cached, nil // It is final, and its lower neighbor tells whether it is current.
	}
	return h.heads.ConfirmView(ctx, start, freshness, prefetch)
}

func (h routeHost) NoticeReply(view *View, statuses []head.Status) {
	h.observeClocks(view.Contents, view.Load.UpdatedAt)
	h.Directory.LearnStarts(view.Contents)
	h.heads.EvictEarlierView(view)
	h.replies.RecordReply(view)
	if view.Phase == head.PhaseForwarding && view.IsPartial() {
		view.Head, view.Partial = &head.Head{Contents: *view.Contents}, nil // The record is final and has no other content.
		view.Contents = &view.Head.Contents
		h.heads.StoreView(new(*view))
	}
	for _, status := range statuses {
		h.OnFinalStatus(status)
	}
}

// FindRevisionBefore returns a revision of the head at keys.Start that owned all of keys, and was stored before sequence.
func (m *Manager) FindRevisionBefore(keys keyrange.Range, sequence uint64) (revision uint64, found bool) {
	return m.replies.FindRevisionBefore(keys, sequence)
}

// MayLackNodes reports whether the owner of view's head probably has to fetch nodes in order to search its tree.
func (m *Manager) MayLackNodes(view *View) bool {
	return m.Peers != nil && (view.GetTreeSize() >= uint64(m.Settings.CacheSize) || m.HasReplicas(view))
}

// HasReplicas reports whether this instance knows of replicas of view's head.
func (m *Manager) HasReplicas(view *View) bool {
	return m.Peers != nil && len(m.Peers.GetSliceMap(view.Keys.Start).Slices) > 0
}
