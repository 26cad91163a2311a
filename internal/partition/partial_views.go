package partition

import (
	"context"
	"errors"
	"strings"
	"time"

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

// LoadExtent returns a view of the head that owns the first of extent.Keys in scan
// order. In peer mode that is usually a partial view: see head.PartialView.
func (m *Manager) LoadExtent(ctx context.Context, extent head.Extent, freshness Freshness) (*View, error) {
	return m.loadPosition(ctx, GetFirstPosition(extent), demand{freshness, &extent})
}

// LoadAllIntents is LoadHead that accepts a partial view with all intents.
func (m *Manager) LoadAllIntents(ctx context.Context, key string, freshness Freshness) (*View, error) {
	return m.loadPosition(ctx, directory.Position{Key: key}, demand{freshness, &head.Extent{}})
}

// LoadRangeIntents is LoadRange that accepts partial views with the intents in keys.
func (m *Manager) LoadRangeIntents(ctx context.Context, keys keyrange.Range, freshness Freshness) ([]Segment, error) {
	return m.loadSegments(ctx, keys, func(ctx context.Context, rest keyrange.Range) (*View, error) {
		return m.LoadExtent(ctx, head.NewExtent(rest), freshness)
	})
}

// getWideExtent returns the extent of a view that can replace view, or nil if that is complete.
func getWideExtent(view *View) *head.Extent {
	if !view.IsPartial() {
		return nil
	}
	return &head.Extent{Attempt: view.Partial.Attempt}
}

// MayReloadExtent reports whether a read of view that has failed with err, after retryCount retries, continues with another partial view.
func MayReloadExtent(view *View, err error, retryCount int) bool {
	return view.IsPartial() && errors.Is(err, failure.ErrReclaimed) && retryCount < policy.MaxPartialViewRetryCount
}

// loadView returns a view of the head that starts at start, or objectstore.ErrNotFound.
func (m *Manager) loadView(ctx context.Context, start string, needed demand) (*View, error) {
	ctx, step := telemetry.BeginStep(ctx, telemetry.StepReadHead, start)
	defer step.EndStep()
	for m.Peers != nil && needed.extent != nil {
		if cached := m.heads.GetView(start); cached != nil && needed.Freshness != (Freshness{}) && needed.AcceptsRequest(cached.Sequence, cached.RequestedAt) &&
			!m.prefersPeerNodes(ctx, cached, needed) {
			return cached, nil
		}
		if view, err := m.loadOwnerPartialView(ctx, start, needed); errors.Is(err, peer.ErrViewTooLarge) {
			break
		} else if !errors.Is(err, peer.ErrNoOwner) {
			return view, err
		}
		m.Telemetry.CountEvent(telemetry.OwnerBypassed)
		view, err := m.bypassOwner(ctx, start, needed.Freshness)
		if isOverBudget := view == nil && (err == nil || errors.Is(err, overload.ErrShed)); isOverBudget && m.Peers.Mesh.IsIsolated() {
			if m.Peers.Mesh.WaitUntilReconnected(ctx, overload.GetShedTimeout(ctx)) {
				continue
			} else if err != nil {
				m.Overload.Reads.RecordRefusal()
			}
		}
		if view != nil || err != nil {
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
	if overload.GetPriority(ctx) <= overload.PriorityRead && m.isDownloadPaused(start, freshness) {
		return nil, m.Overload.RefuseFallback(ctx)
	}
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
		return nil, err
	}
	defer m.Overload.ReleaseFallback(ctx, expectedSize)
	view, err := m.heads.LoadView(ctx, start, freshness)
	m.pauseDownloads(view)
	return view, err
}

// pauseDownloads keeps an isolated member of a large fleet to its share of the downloads of view's head, if that is busy.
// One server holds the head, so the budget of the whole fleet would delay its PUTs.
func (m *Manager) pauseDownloads(view *View) {
	memberCount := m.Peers.Mesh.GetRosterSize()
	if view == nil || view.Load.SlotCount == 0 || !policy.IsLargeFleet(memberCount) || !m.Peers.Mesh.IsIsolated() {
		return
	}
	start := strings.Clone(view.Keys.Start)
	if _, isPaused := m.partialViews.pausedHeads.LoadOrStore(start, true); !isPaused {
		time.AfterFunc(policy.GetHeadHedgeInterval(view.MemorySize, memberCount)-time.Since(view.RequestedAt), func() { m.partialViews.pausedHeads.Delete(start) })
	}
}

// isDownloadPaused reports whether a read of the head at start needs a GET that pauseDownloads forbids.
func (m *Manager) isDownloadPaused(start string, freshness Freshness) bool {
	if _, isPaused := m.partialViews.pausedHeads.Load(start); !isPaused || !m.Peers.Mesh.IsIsolated() {
		return false
	}
	cached := m.heads.GetView(start)
	return cached == nil || !freshness.AcceptsRequest(cached.Sequence, cached.RequestedAt)
}

func (h routeHost) LoadStoredView(ctx context.Context, start string, freshness Freshness) (*View, error) {
	return h.ConfirmStoredView(ctx, start, freshness, func(*View) {})
}

func (h routeHost) ConfirmStoredView(ctx context.Context, start string, freshness Freshness, prefetch func(*View)) (*View, error) {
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
