package partition

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// LoadHead returns a view of the head that owns key.
func (m *Manager) LoadHead(ctx context.Context, key string, freshness Freshness) (*View, error) {
	return m.LoadHeadAt(ctx, directory.Position{Key: key}, freshness)
}

// LoadHeadAt returns a view of the head that owns position. That may be frozen.
func (m *Manager) LoadHeadAt(ctx context.Context, position directory.Position, freshness Freshness) (*View, error) {
	return m.loadPosition(ctx, position, demand{Freshness: freshness})
}

func (m *Manager) loadPosition(ctx context.Context, position directory.Position, needed demand) (*View, error) {
	telemetry.GetStepLog(ctx).RecordKey(position.Key)
	start, err := m.Directory.FindStart(ctx, position)
	if err != nil {
		return nil, err
	}
	view, err := m.routePosition(ctx, start, position, needed)
	if err == nil && view.IsCongested {
		m.Maintenance.Layout.SampleCongestedRead(view, position.Key)
	}
	return view, err
}

// routePosition finds the owner of position from the head at start, which is at or before
// it. Each link leads to a higher start key than the previous one, so the search ends.
func (m *Manager) routePosition(ctx context.Context, start string, position directory.Position, needed demand) (view *View, err error) {
	for link := (head.Link{Start: start}); ctx.Err() == nil; {
		// A revision of any age leads towards the keys that it does not own. If the
		// head has absorbed those since, their former head leads back to it.
		previous := view
		if view = m.heads.GetView(link.Start); view == nil || view.IsActive() && position.IsIn(view.Keys) {
			if view, err = m.followLink(ctx, link, previous, needed); err != nil {
				return nil, err
			}
		}
		if !view.IsActive() {
			if view, err = m.findSuccessor(ctx, view, needed); err != nil {
				return nil, err
			}
		} else if link.Start > start {
			m.Directory.ConfirmStart(link.Start)
		}
		if position.IsIn(view.Keys) {
			return view, nil
		}
		m.Telemetry.CountEvent(telemetry.MaintenanceStaleRoute)
		if link, err = m.findNextLink(ctx, view, position); err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// findSuccessor returns the owner of the first key of a head that is not active. A frozen
// head is still the owner at each instant at which its lower neighbor ends at that key.
func (m *Manager) findSuccessor(ctx context.Context, view *View, needed demand) (*View, error) {
	position := directory.Position{Key: view.Keys.Start, IsBefore: true}
	if m.Peers != nil {
		if lowerStart, err := m.Directory.FindStart(ctx, position); err == nil { // The search below reports an error.
			m.Peers.SliceMaps.RecordMerge(lowerStart, view.Keys.Start)
		}
	}
	if view.Phase == head.PhaseFrozen {
		lower, err := m.loadPosition(ctx, position, needed)
		if err != nil || lower.Keys.End != view.Keys.Start {
			return lower, err
		}
		frozen := *view
		frozen.Sequence, frozen.RequestedAt = lower.Sequence, lower.RequestedAt
		return &frozen, nil
	}
	absorber := view.Absorber
	if absorber == "" {
		var err error
		if absorber, err = m.Directory.FindStart(ctx, position); err != nil {
			return nil, err
		}
	}
	for _, needed := range []demand{needed, m.demandFresh(needed)} {
		if lower, err := m.routePosition(ctx, absorber, position, needed); err != nil || lower.Keys.End != view.Keys.Start {
			return lower, err
		}
	}
	return nil, failure.NewCorruptionError(m.GetHeadName(view.Keys.Start), "the head is marked as merged, but no head has absorbed it")
}

// findNextLink returns the closest head that view or its ancestors know for a position above view.
func (m *Manager) findNextLink(ctx context.Context, view *View, position directory.Position) (next head.Link, err error) {
	next.Start = view.Keys.End
	for {
		for _, link := range view.Links {
			if link.Start >= next.Start && position.IsAtOrAfter(link.Start) {
				next = link
			}
		}
		if view.OriginalEnd == "" || !position.IsAtOrAfter(view.OriginalEnd) || view.Parent >= view.Keys.Start || !view.IsActive() {
			return next, nil
		}
		if view, err = m.followLink(ctx, head.Link{Start: view.Parent}, nil, demand{}); err != nil {
			return next, err
		}
	}
}

// followLink loads a head that must exist, unless a split has left it to be created. Its
// initial state is then in link, or in source, which led to link, or in an ancestor of source.
func (m *Manager) followLink(ctx context.Context, link head.Link, source *View, needed demand) (*View, error) {
	m.Maintenance.DelegateCreation(ctx, source, link)
	view, err := m.loadView(ctx, link.Start, needed)
	if errors.Is(err, objectstore.ErrNotFound) && source != nil {
		if err := m.createMissingHead(ctx, link, source); err != nil {
			return nil, err
		}
		view, err = m.loadView(ctx, link.Start, m.demandFresh(needed))
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		err = storeio.NewMissingObjectError(m.GetHeadName(link.Start))
	}
	return view, err
}

// createMissingHead creates the head of link if source or one of its ancestors still holds the initial state.
func (m *Manager) createMissingHead(ctx context.Context, link head.Link, source *View) (err error) {
	if source.IsPartial() {
		link.InitialState = ""
		if source, err = m.LoadHeadByStart(ctx, source.Keys.Start); err != nil {
			return err
		}
	}
	for link.InitialState == "" {
		if index := slices.IndexFunc(source.Links, func(other head.Link) bool { return other.Start == link.Start }); index >= 0 {
			link = source.Links[index]
			break
		}
		if source.Parent >= source.Keys.Start {
			break
		}
		if source, err = m.LoadHeadByStart(ctx, source.Parent); err != nil {
			return err
		}
	}
	if link.InitialState == "" {
		return nil
	}
	return m.Maintenance.CreateLinkedHead(ctx, link)
}

// LoadHeadByStart returns a fresh view of the head that starts at start, in any phase.
func (m *Manager) LoadHeadByStart(ctx context.Context, start string) (*View, error) {
	return m.followLink(ctx, head.Link{Start: start}, nil, demand{Freshness: m.RequireFresh()})
}

// StartReload sends a GET of a head, unless one is waiting to be sent. A new revision wakes its queue.
func (m *Manager) StartReload(start string) {
	if m.heads.HasUnsentFetch(start) {
		return
	}
	m.Tasks.StartGoroutine(func(ctx context.Context) {
		// The sender of a posted request has no other source of its result, however slow the GET is.
		ctx, cancel := context.WithTimeout(ctx, policy.RoundTimeout)
		defer cancel()
		_, err := m.LoadHeadByStart(ctx, start)
		if errors.Is(err, failure.ErrCorrupt) || errors.Is(err, failure.ErrNewerFormat) {
			m.Writers.NoticeUnreadableHead(start)
		}
		m.Telemetry.ReportFailure(ctx, "reload head", err)
	})
}

// FindCachedHead returns the cached view that owns key, of any age, or nil.
func (m *Manager) FindCachedHead(ctx context.Context, key string) *View {
	start, err := m.Directory.FindStart(ctx, directory.Position{Key: key})
	if err != nil {
		return nil
	}
	if view := m.heads.GetView(start); view != nil && view.IsActive() && view.Keys.ContainsKey(key) {
		return view
	}
	return nil
}

// Segment is a part of a key range and a view that owns all of it.
type Segment struct {
	Keys keyrange.Range
	View *View
}

// LoadRange loads, in parallel, the heads that overlap keys. The segments are
// ascending and cover keys exactly. After a merge, several can have one head.
func (m *Manager) LoadRange(ctx context.Context, keys keyrange.Range, freshness Freshness) ([]Segment, error) {
	return m.loadSegments(ctx, keys, func(ctx context.Context, rest keyrange.Range) (*View, error) {
		return m.LoadHead(ctx, rest.Start, freshness)
	})
}

// loadSegments is LoadRange with loadView, which returns the owner of the first key of its range.
func (m *Manager) loadSegments(ctx context.Context, keys keyrange.Range, loadView func(context.Context, keyrange.Range) (*View, error)) ([]Segment, error) {
	if keys.IsEmpty() {
		return nil, nil
	}
	starts, err := m.Directory.ListStarts(ctx, keys)
	if err != nil {
		return nil, err
	}
	groups := make([][]Segment, len(starts))
	err = background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		rest := keyrange.Range{Start: starts[index], End: keys.End}
		if index+1 < len(starts) {
			rest.End = starts[index+1]
		}
		for {
			view, err := loadView(ctx, rest)
			if err != nil {
				return err
			}
			groups[index] = append(groups[index], Segment{rest.IntersectRange(view.Keys), view})
			if view.Keys.ContainsRange(rest) {
				return nil
			}
			rest.Start = view.Keys.End
		}
	})
	return slices.Concat(groups...), err
}
