package partition

import (
	"context"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// A process may exit or be frozen as soon as a call returns, so its background work may never run. A call
// therefore waits for the maintenance that its instance has claimed, if the instance is not known to be
// long-lived, or if an earlier claim has lapsed. See journal/short-lived-processes.md.

// Obligations lists the heads that one call has written, and whose maintenance it cannot leave to the background.
type Obligations struct {
	mutex sync.Mutex
	views []*View
}

type obligationsKey struct{}

// TrackObligations returns the context for the requests of one call.
func TrackObligations(ctx context.Context) (context.Context, *Obligations) {
	o := &Obligations{}
	return context.WithValue(ctx, obligationsKey{}, o), o
}

// GetViews returns the last known revision of each head.
func (o *Obligations) GetViews() []*View {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.views)
}

// recordObligation is called with the revision that shows the outcome of the request.
func (s *Submission) recordObligation(ctx context.Context, view *View) {
	m := s.manager
	hasTakenOver := view.Load.ClaimCount > 1 && view.Load.ClaimRevision > s.pending.MinRevision && m.Maintenance.IsRunning(view.Keys.Start)
	if view.IsPartial() || !hasTakenOver && m.Store.IsLongLived() {
		return
	}
	if o, isTracked := ctx.Value(obligationsKey{}).(*Obligations); isTracked {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.views = append(slices.DeleteFunc(o.views, func(other *View) bool { return other.Keys.Start == view.Keys.Start }), view)
	}
}

// finishBlockingFlush reports whether the request is worth sending again, because this instance has flushed the
// head that refused it. A short-lived process cannot wait for another's claim to lapse, so it ignores that claim.
func (s *Submission) finishBlockingFlush(ctx context.Context, result Result) bool {
	m, view := s.manager, result.View
	if result.Code != head.CodeOverloaded || s.hasFlushed || view.IsPartial() || !view.Head.IsOverloaded(s.request, m.Settings) {
		return false
	}
	if !m.Maintenance.IsRunning(view.Keys.Start) {
		if s.wasLongLived || m.Planner.IsIndirect(view) && m.Store.IsLongLived() { // Hundreds of new instances may wait for one combiner.
			return false
		}
		m.Maintenance.StartMaintenance(view)
	}
	s.hasFlushed = true
	return m.Maintenance.WaitForMaintenance(ctx, view.Keys.Start) == nil
}
