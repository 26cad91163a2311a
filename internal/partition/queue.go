package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

const (
	// roundTimeout bounds one PUT or GET, so that a queue notices cancelled requests.
	roundTimeout = 10 * time.Second
	// overloadTimeout is how long a write waits for a full head to be flushed.
	overloadTimeout = time.Second
	// remoteTimeout is how long a combiner keeps a request that it cannot apply.
	remoteTimeout = 3 * time.Second
	// recheckInterval is how often a queue reloads a head on which its requests wait.
	recheckInterval = 100 * time.Millisecond
	// After backoffConflictCount lost races, a writer backs off from conflictBackoff.
	backoffConflictCount = 4
	conflictBackoff      = 25 * time.Millisecond
	// wideConflictCount lost races start neither backoff nor combining on a head of a wide
	// attempt. One of its many heads loses that many by chance, and the slowest sets its latency.
	wideConflictCount = 5
)

// queue is a process's requests to one head. Its goroutine keeps one PUT in
// flight, which carries every request that can be applied.
type queue struct {
	*Manager
	start string
	wake  chan struct{}
	wait  combinerWait

	// Manager.mutex guards these fields.
	view    *View
	tickets []*ticket
}

// nodeFetch loads the nodes that a request needs, outside the queue's goroutine.
type nodeFetch struct {
	nodes []*tree.Node
	err   error
	done  chan struct{}
}

func (m *Manager) enqueueTicket(view *View, t *ticket) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.queuedCount >= maxQueuedCount && len(t.request.Writes) > 0 {
		t.finishTicket(Result{Outcome: head.Outcome{Code: head.CodeOverloaded}, View: view}, nil)
		return
	}
	q := m.queues[view.Keys.Start]
	if q == nil {
		q = &queue{Manager: m, start: view.Keys.Start, wake: make(chan struct{}, 1)}
		q.view, _ = m.views.getValue(q.start)
		m.queues[q.start] = q
		m.Tasks.StartGoroutine(q.serveTickets)
	}
	q.view, q.tickets = selectLaterView(q.view, view), append(q.tickets, t)
	m.queuedCount++
	background.NotifyChannel(q.wake)
}

func (q *queue) offerViewLocked(view *View) {
	if view.Revision > q.view.Revision {
		background.NotifyChannel(q.wake)
	}
	q.view = selectLaterView(q.view, view)
}

func (q *queue) serveTickets(ctx context.Context) {
	for {
		view, tickets := q.takeTickets()
		if len(tickets) == 0 {
			return
		}
		roundContext, cancel := context.WithTimeout(ctx, roundTimeout)
		err := q.runRound(roundContext, view, tickets)
		cancel()
		if ctx.Err() != nil {
			err = failure.ErrClosed
		}
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			for _, t := range tickets {
				if !t.isFinished {
					t.finishTicket(Result{}, err)
				}
			}
		}
	}
}

// takeTickets returns the open tickets, or removes the queue if there are none.
func (q *queue) takeTickets() (*View, []*ticket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-q.wake:
	default:
	}
	q.queuedCount -= len(q.tickets)
	q.tickets = slices.DeleteFunc(q.tickets, func(t *ticket) bool {
		isOver := t.isFinished || isClosed(t.cancelled) || t.isRemote && time.Since(t.enqueuedAt) > q.Store.ScaleDelay(remoteTimeout)
		if isOver {
			t.withdrawPosting()
		}
		return isOver
	})
	q.queuedCount += len(q.tickets)
	if len(q.tickets) == 0 {
		delete(q.queues, q.start)
	}
	return q.view, slices.Clone(q.tickets)
}

func (q *queue) runRound(ctx context.Context, view *View, tickets []*ticket) error {
	if tickets = q.settleTickets(view, tickets); len(tickets) == 0 {
		return nil
	}
	if q.shouldPost(view, tickets) {
		return q.postTickets(ctx, view, tickets)
	}
	return q.writeBatch(ctx, view, tickets)
}

// settleTickets finishes the tickets whose outcome the stored revision shows, and
// returns the others. Resolves come first and blocked requests last, so that one
// PUT can both clear an intent and apply what waits for it.
func (q *queue) settleTickets(view *View, tickets []*ticket) []*ticket {
	var resolves, others, blocked []*ticket
	isResolving := func(id tree.TransactionID) bool {
		return slices.ContainsFunc(tickets, func(t *ticket) bool { return t.request.Kind == head.KindResolve && t.request.Status.ID == id })
	}
	for _, t := range tickets {
		outcome := view.FindOutcome(t.request)
		switch {
		case outcome.Code == head.CodeBlocked && (t.isRemote || isResolving(outcome.Blocker.ID)):
			blocked = append(blocked, t)
		case outcome.Code != head.CodeNotApplied:
			t.finishTicket(Result{Outcome: outcome, View: view}, nil)
		case time.Since(t.enqueuedAt) > q.Store.ScaleDelay(overloadTimeout) && view.IsOverloaded(t.request, q.Settings):
			t.finishTicket(Result{Outcome: head.Outcome{Code: head.CodeOverloaded}, View: view}, nil)
		case t.request.Kind == head.KindResolve:
			resolves = append(resolves, t)
		default:
			others = append(others, t)
		}
	}
	return slices.Concat(resolves, others, blocked)
}

// writeBatch applies tickets to view and stores the result. The next round reads
// the outcomes from the revision that results, whoever wrote it, so a lost reply,
// a lost race and a success all take the same path.
func (q *queue) writeBatch(ctx context.Context, view *View, tickets []*ticket) error {
	wallTime := q.Store.GetHintMicros()
	next, applied, isOverloaded := q.applyTickets(ctx, view, tickets, wallTime)
	conflictCount, ignoredCount := 0, 0
	isWide := view.Load.Group == 0 && (view.HasWideLocks() || next.HasWideLocks())
	if isWide {
		ignoredCount = wideConflictCount
	}
	for _, t := range applied {
		// A flush or a rejection that loses races says nothing about what combining would gain.
		if t.request.Edit == nil && next.FindOutcome(t.request).Rejection.Reason == head.ReasonNone {
			conflictCount = max(conflictCount, t.conflictCount-ignoredCount)
			if t.conflictCount > 0 {
				next.Load.RecordLostRace()
			}
		}
	}
	if len(applied) == 0 && !isOverloaded {
		return q.waitForProgress(ctx, tickets)
	}
	if q.Store.IsCongested(q.GetHeadName(q.start)) {
		next.Load.RecordCongestion()
	}
	next.Load.RecordPut(q.Settings, wallTime, conflictCount)
	if next.Load.Group != 0 {
		q.combiner.AssignGroup(next)
	}
	next.MaxWallTime = max(next.MaxWallTime, q.GetMaxWallMicros())
	next.AdvanceWatermark(q.Settings, wallTime)
	isClaimed := next.ClaimMaintenance(q.Settings, wallTime)
	if len(applied) == 0 && !isClaimed {
		return q.waitForProgress(ctx, tickets)
	}

	swap := q.planSwap(view, next, applied, isWide)
	sequence, requestedAt := q.GetSequence(), time.Now()
	object, isOwn, err := q.Store.SwapObject(ctx, swap)
	if storeio.IsUnapplied(err) {
		return err
	}
	var current *View
	if err == nil {
		// Decoding its own PUT too keeps a cached head from retaining the payloads of all earlier ones.
		current, err = q.decodeView(q.start, object, view)
	}
	for _, t := range applied {
		t.wasSent, t.mayApply = true, t.mayApply || err != nil
	}
	if err != nil {
		return err
	}
	current.Sequence, current.RequestedAt = sequence, requestedAt
	q.storeView(current)
	if isClaimed && current.Load.ClaimRevision == next.Revision && current.Load.ClaimedAt == wallTime {
		q.startMaintenance(current)
	}
	if isOwn {
		if view.Load.Group != 0 && len(current.Intents) > 0 && q.OnHeadLoaded != nil {
			q.OnHeadLoaded(current, true)
		}
		return nil
	}
	return q.handleConflict(ctx, current, applied, ignoredCount)
}

// applyTickets returns the next revision and the tickets that changed it.
func (q *queue) applyTickets(ctx context.Context, view *View, tickets []*ticket, wallTime uint64) (next *head.Head, applied []*ticket, isOverloaded bool) {
	next = view.MakeNextRevision()
	for _, t := range tickets {
		if !t.collectNodes() {
			continue
		}
		source := &offlineSource{objects: q.Objects, ticket: t}
		outcome, changed := next.ApplyRequest(ctx, t.request, &head.Environment{Nodes: source, Settings: q.Settings, WallTime: wallTime})
		switch {
		case changed && len(applied) == 0 && outcome.Rejection.Reason != head.ReasonNone && !t.mayApply &&
			(!outcome.Rejection.IsCondition() || t.freshness.acceptsRequest(view.Sequence, view.RequestedAt)):
			// No copy of the request exists that could apply later, so the rejection needs no record.
			t.finishTicket(Result{Outcome: outcome, View: view}, nil)
			next = view.MakeNextRevision()
		case changed:
			applied = append(applied, t)
		case outcome.Code == head.CodeNeedsNodes:
			q.fetchNodes(view, t, source.missing)
		case outcome.Code == head.CodeOverloaded:
			isOverloaded = true
		case outcome.Code == head.CodeUnsupported:
			t.finishTicket(Result{Outcome: outcome, View: view}, nil)
		}
	}
	return next, applied, isOverloaded
}

func (q *queue) handleConflict(ctx context.Context, current *View, applied []*ticket, ignoredCount int) error {
	conflictCount := 0
	for _, t := range applied {
		if current.FindOutcome(t.request).Code == head.CodeNotApplied {
			t.conflictCount++
			t.wasSent = t.mayApply
			conflictCount = max(conflictCount, t.conflictCount)
		}
	}
	if conflictCount > 0 {
		q.Telemetry.CountEvent(telemetry.StoreConflict)
	}
	if conflictCount -= ignoredCount; conflictCount < backoffConflictCount || current.Load.Group != 0 {
		return nil
	}
	if err := background.SleepFor(ctx, q.Settings.AddJitter(conflictBackoff<<min(conflictCount-backoffConflictCount, 3))); err != nil {
		return err
	}
	return q.reloadView(ctx, q.start)
}

func (m *Manager) reloadView(ctx context.Context, start string) error {
	_, err := m.LoadHeadByStart(ctx, start)
	return err
}

// waitForProgress waits until a ticket may be applicable: for nodes, a new ticket or a new revision.
func (q *queue) waitForProgress(ctx context.Context, tickets []*ticket) error {
	if !slices.ContainsFunc(tickets, func(t *ticket) bool { return !t.isFinished }) {
		return nil
	}
	timer := time.NewTimer(recheckInterval)
	defer timer.Stop()
	select {
	case <-q.wake:
	case <-ctx.Done():
	case <-timer.C:
		q.startReload(q.start)
	}
	return nil
}

// startReload sends a GET of a head, unless one is waiting to be sent. A new revision wakes its queue.
func (m *Manager) startReload(start string) {
	if m.hasUnsentFetch(start) {
		return
	}
	m.Tasks.StartGoroutine(func(ctx context.Context) {
		// The sender of a posted request has no other source of its result, however slow the GET is.
		ctx, cancel := context.WithTimeout(ctx, roundTimeout)
		defer cancel()
		m.Telemetry.ReportFailure(ctx, "reload head", m.reloadView(ctx, start))
	})
}

func (q *queue) fetchNodes(view *View, t *ticket, ids []tree.ObjectID) {
	fetch := &nodeFetch{nodes: make([]*tree.Node, len(ids)), done: make(chan struct{})}
	t.nodeFetch = fetch
	q.Tasks.StartGoroutine(func(ctx context.Context) {
		defer background.NotifyChannel(q.wake)
		defer close(fetch.done)
		ctx, cancel := context.WithTimeout(ctx, roundTimeout)
		defer cancel()
		err := background.RunParallel(ctx, len(ids), func(ctx context.Context, index int) (err error) {
			fetch.nodes[index], err = q.Objects.GetNode(ctx, ids[index])
			return err
		})
		if err != nil {
			var owner *View
			if owner, err = q.ReplaceStaleView(ctx, view, q.start, err); err == nil && owner.Keys.Start != q.start {
				err = q.reloadView(ctx, q.start) // The head was merged.
			}
			if ctx.Err() == nil {
				fetch.err = err
			}
		}
	})
}

// collectNodes takes over the nodes of a complete fetch. It reports whether the ticket can be applied.
func (t *ticket) collectNodes() bool {
	fetch := t.nodeFetch
	if fetch == nil {
		return true
	}
	if !isClosed(fetch.done) {
		return false
	}
	if t.nodeFetch = nil; fetch.err != nil {
		t.finishTicket(Result{}, fetch.err)
		return false
	}
	for _, node := range fetch.nodes {
		if node != nil {
			t.keepNode(node)
		}
	}
	return true
}
