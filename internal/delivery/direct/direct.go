// Package direct is the route on which an instance applies its requests itself, with a conditional PUT of the head.
package direct

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Host is the instance that a route writes for.
type Host interface {
	delivery.Heads
	// GetHeadName returns the object name of the head that starts at start.
	GetHeadName(start string) string
	// GetCombineRate returns the requests per second from which h is combined, or 0 if it never is.
	GetCombineRate(h *head.Head) float64
	// PrepareRevision completes next before it is stored.
	PrepareRevision(next *head.Head)
	// WatchPut precedes a PUT that replaces base, and returns its storeio.Swap.ReportAccepted.
	WatchPut(base *delivery.View) (reportAccepted func())
	// RecordRevision decodes and caches a revision after earlier that was current after sent.
	RecordRevision(object objectstore.Object, earlier *delivery.View, sent delivery.Freshness, sentAt time.Time) (*delivery.View, error)
	// NoticeOwnRevision reports a revision that this instance has written.
	NoticeOwnRevision(view *delivery.View)
	// StartMaintenance does the work that view claims for this instance.
	StartMaintenance(view *delivery.View)
	// ReplaceStaleView returns the current owner of key if err means that a node of view was reclaimed.
	ReplaceStaleView(ctx context.Context, view *delivery.View, key string, err error) (*delivery.View, error)
}

// route keeps one PUT in flight, which carries every request that can be applied.
type route struct {
	instance.Services
	store  *storeio.Client
	host   Host
	nodes  tree.Source
	start  string
	wake   chan struct{}
	states map[*delivery.Pending]*requestState
	// hasLostRace means that another writer preceded the last PUT.
	hasLostRace bool
}

type requestState struct {
	// nodes keeps what the request has needed, whatever the cache evicts.
	nodes     map[tree.ObjectID]*tree.Node
	nodeFetch *nodeFetch
}

// NewRoute returns the route to the head at start, whose queue waits on wake. It declines no request.
func NewRoute(store *storeio.Client, host Host, nodes tree.Source, start string, wake chan struct{}) delivery.Route {
	return &route{Services: store.Services, store: store, host: host, nodes: nodes, start: start, wake: wake, states: map[*delivery.Pending]*requestState{}}
}

func (r *route) DeliverRequests(ctx context.Context, view *delivery.View, requests []*delivery.Pending) ([]*delivery.Pending, error) {
	if r.hasLostRace {
		requests = r.refuseLateWrites(requests, 0)
	}
	return nil, r.writeBatch(ctx, view, requests)
}

func (r *route) ReleaseRequest(p *delivery.Pending) { delete(r.states, p) }

func (r *route) getState(p *delivery.Pending) *requestState {
	state := r.states[p]
	if state == nil {
		state = &requestState{}
		r.states[p] = state
	}
	return state
}

// writeBatch applies requests to view and stores the result. The next round reads
// the outcomes from the revision that results, whoever wrote it, so a lost reply,
// a lost race and a success all take the same path.
func (r *route) writeBatch(ctx context.Context, view *delivery.View, requests []*delivery.Pending) error {
	wallTime := r.store.GetConvergentMicros()
	next, applied, isOverloaded := r.applyRequests(ctx, view, requests, wallTime)
	conflictCount, ignoredCount := 0, 0
	isWide := view.Load.Group == 0 && (view.HasWideLocks() || next.HasWideLocks())
	if isWide {
		ignoredCount = policy.IgnoredWideConflictCount
	}
	for _, p := range applied {
		// A flush, a rejection or a transaction in a conflict that loses races says nothing about what combining would gain.
		if p.Request.Edit == nil && !view.Head.IsSerialUpdate(p.Request) && p.Request.Kind != head.KindAbort && p.Request.Kind != head.KindHold && next.FindOutcome(p.Request).Rejection.Reason == head.ReasonNone {
			conflictCount = max(conflictCount, p.LostRaceCount-ignoredCount)
			if p.LostRaceCount > 0 {
				next.Load.RecordLostRace()
			}
		}
	}
	if len(applied) == 0 && !isOverloaded {
		return r.waitForProgress(ctx, requests)
	}
	if !r.store.IsLongLived() {
		conflictCount = 0 // Only an instance that would become the combiner starts combining.
	}
	next.Load.RecordPut(r.Settings, r.host.GetCombineRate(next), wallTime, conflictCount)
	r.host.PrepareRevision(next)
	next.AdvanceWatermark(r.Settings, wallTime)
	isClaimed := next.ClaimMaintenance(r.Settings, wallTime)
	if len(applied) == 0 && !isClaimed {
		return r.waitForProgress(ctx, requests)
	}

	swap := r.planSwap(view, next, applied, isWide)
	swap.ReportAccepted = r.host.WatchPut(view)
	sent, sentAt := r.host.RequireFresh(), time.Now()
	object, isOwn, err := r.store.SwapObject(ctx, swap)
	r.recordPut(sentAt, len(swap.Body), applied)
	if storeio.IsUnapplied(err) {
		return err
	}
	var current *delivery.View
	if err == nil {
		// Decoding its own PUT too keeps a cached head from retaining the payloads of all earlier ones.
		current, err = r.host.RecordRevision(object, view, sent, sentAt)
	}
	for _, p := range applied {
		if p.WasSent = true; err != nil {
			p.AddCopy()
		}
	}
	if err != nil {
		return err
	}
	if isClaimed && current.Load.ClaimRevision == next.Revision && current.Load.ClaimedAt == wallTime {
		r.host.StartMaintenance(current)
	}
	if r.hasLostRace = !isOwn; isOwn {
		r.host.NoticeOwnRevision(current)
		return nil
	}
	return r.handleConflict(ctx, current, applied, ignoredCount)
}

func (r *route) recordPut(sentAt time.Time, size int, applied []*delivery.Pending) {
	var queueTime time.Duration
	for _, p := range applied {
		queueTime += sentAt.Sub(p.EnqueuedAt)
	}
	r.Telemetry.CountEvent(telemetry.HeadPut)
	r.Telemetry.AddCount(telemetry.HeadRequest, len(applied))
	r.Telemetry.AddCount(telemetry.HeadBytesWritten, size)
	r.Telemetry.AddCount(telemetry.HeadPutTime, int(time.Since(sentAt).Microseconds()))
	r.Telemetry.AddCount(telemetry.HeadQueueTime, int(queueTime.Microseconds()))
}

// applyRequests returns the next revision and the requests that changed it.
func (r *route) applyRequests(ctx context.Context, view *delivery.View, requests []*delivery.Pending, wallTime uint64) (next *head.Head, applied []*delivery.Pending, isOverloaded bool) {
	next = view.Head.MakeNextRevision()
	isTurnDelayed := false
	for _, p := range requests {
		state := r.getState(p)
		if isReady, err := state.collectNodes(); err != nil {
			p.SetError(err)
			continue
		} else if !isReady || p.HasTurn && isTurnDelayed {
			isTurnDelayed = isTurnDelayed || p.HasTurn
			continue
		}
		source := &offlineSource{cache: r.nodes, state: state}
		outcome, changed := next.ApplyRequest(ctx, p.Request, &head.Environment{Nodes: source, Settings: r.Settings, WallTime: wallTime})
		switch {
		case changed && len(applied) == 0 && outcome.Rejection.Reason != head.ReasonNone && !p.MayApply() &&
			(!outcome.Rejection.IsTransient() || p.Freshness.AcceptsRequest(view.Sequence, view.RequestedAt)):
			// No copy of the request exists that could apply later, so the rejection needs no record.
			p.SetOutcome(outcome, view)
			next = view.Head.MakeNextRevision()
		case changed:
			applied = append(applied, p)
		case outcome.Code == head.CodeNeedsNodes:
			r.fetchNodes(view, state, source.missing)
			isTurnDelayed = isTurnDelayed || p.HasTurn
		case outcome.Code == head.CodeBlocked:
			isTurnDelayed = isTurnDelayed || p.HasTurn
		case outcome.Code == head.CodeOverloaded:
			isOverloaded = true
		case outcome.Code == head.CodeUnsupported:
			p.SetOutcome(outcome, view)
		}
	}
	return next, applied, isOverloaded
}

func (r *route) handleConflict(ctx context.Context, current *delivery.View, applied []*delivery.Pending, ignoredCount int) error {
	lost := slices.DeleteFunc(applied, func(p *delivery.Pending) bool { return current.Head.FindOutcome(p.Request).Code != head.CodeNotApplied })
	conflictCount := 0
	for _, p := range lost {
		p.LostRaceCount++
		p.Step.MarkQueued()
		p.WasSent = p.MayApply()
		conflictCount = max(conflictCount, p.LostRaceCount)
	}
	if conflictCount > 0 {
		r.Telemetry.CountEvent(telemetry.StoreConflict)
	}
	backoff := r.Settings.AddJitter(r.store.GetDelay(policy.GetPutBackoff(conflictCount - ignoredCount)))
	if backoff == 0 || current.Load.Group != 0 {
		return nil
	}
	r.refuseLateWrites(lost, backoff+r.store.GetRoundTrip())
	if err := background.SleepFor(ctx, backoff); err != nil {
		return err
	}
	_, err := r.host.LoadHeadByStart(ctx, r.start)
	return err
}

// waitForProgress waits until a request may be applicable: for nodes, a new request or a new revision.
func (r *route) waitForProgress(ctx context.Context, requests []*delivery.Pending) error {
	if !slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return !p.IsFinished }) {
		return nil
	}
	timer := time.NewTimer(r.store.GetDelay(policy.HeadRecheckInterval))
	defer timer.Stop()
	select {
	case <-r.wake:
	case <-ctx.Done():
	case <-timer.C:
		r.host.StartReload(r.start)
	}
	return nil
}
