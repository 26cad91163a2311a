// Package machine decides what the writer of one head does next. It performs no I/O, starts no goroutine and
// sets no timer. Each exported method is an event, with the current time as an argument.
//
// A round takes all open requests through these stages, and ends at the first that passes none on:
//
//  1. Forward them to the head's owner, if that is another instance.
//  2. Settle those whose outcome a stored revision shows (settlement.go).
//  3. Delay those that wait for a split (isolation.go) or for their turn.
//  4. Post them through the store, if another instance writes the head for this one.
//  5. Delay those that a barrier selects (barriers.go).
//  6. Apply the others to the next revision, and claim the maintenance that it needs (batch.go).
//  7. Store that revision with one conditional PUT (put.go).
//
// A direct request has its rounds to itself, and skips stages 1 and 4.
//
// Invariants:
//   - One Action runs at a time, so an instance has at most one revision of a head in flight.
//   - No PUT settles a request. The next round does, so a success, a lost race and a lost reply take the same path.
//   - A request is rejected without a stored result only if no copy of it may apply (delivery.Pending.MayApply).
//   - Only the running Action, and the event that ends it, change a queued delivery.Pending. WithdrawRequest ends one that the Action does not use.
package machine

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// idleTimeout is how long a Machine without work outlives its last request.
const idleTimeout = time.Second

// Timing has the measurements from which an instance derives its delays.
type Timing interface {
	GetRoundTrip() time.Duration
	GetSlowRoundTrip() time.Duration
	GetConvergentMicros() uint64
	// IsLongLived reports whether the process will probably keep running after its current calls.
	IsLongLived() bool
}

// Host answers from the memory of the instance. No method may wait, or send an event to a Machine.
type Host interface {
	// GetCachedView returns the cached view of the head at start, or nil.
	GetCachedView(start string) *delivery.View
	// GetCachedNode returns nil for a node that is not cached.
	GetCachedNode(id tree.ObjectID) *tree.Node
	// TakeCreationMark reports, once, that this instance has just created the head at start for a split.
	TakeCreationMark(start string) bool
	// GetCombineRate returns the requests per second from which h is combined, or 0 if it never is.
	GetCombineRate(h *head.Head) float64
	// PrepareRevision completes next before it is stored.
	PrepareRevision(next *head.Head)
}

// Turns orders the Commits on contended keys. Its state is by key, because a key's queue outlasts a split or merge.
type Turns interface {
	// NoticeRequest sees the requests to a head in queue order. view may be nil.
	NoticeRequest(p *delivery.Pending, view *delivery.View)
	// OrderRequests returns those of requests that are due, in the order in which they must apply.
	OrderRequests(now time.Time, view *delivery.View, requests []*delivery.Pending) []*delivery.Pending
}

// Environment is shared by the machines of one instance.
type Environment struct {
	Settings  *config.Config
	Telemetry *telemetry.Recorder
	Timing    Timing
	Host      Host
	Turns     Turns
	// GetLag returns how long goroutines wait for a CPU.
	GetLag func() time.Duration
	// HasPeers enables the Forward action.
	HasPeers bool
	// SelectLease, if set, returns the read lease of next. Otherwise no revision has one.
	SelectLease func(base *delivery.View, next *head.Head) head.ReadLease

	queuedCount, forwardedCount, deferredCount atomic.Int64
}

func (e *Environment) getDelay(delay policy.Delay) time.Duration {
	return delay.GetDuration(e.Timing.GetSlowRoundTrip())
}

// Machine is the state of one head's writer. It is not safe for concurrent use.
type Machine struct {
	env   *Environment
	start string

	// wait is that of the running Sleep.
	wait wait
	// hasNewInput means that an event since the start of the round may let a request proceed.
	hasNewInput bool
	effects     []Effect
	// isActionUsingQueue is set during Forward, Post and Build, which change requests without the lock.
	isActionUsingQueue bool

	busyPeriod
	deferred deferredResolves
	barriers []placedBarrier
	// confirmations await the next PUT.
	confirmations []*Confirmation
	// hasContentionMarker means that the next revision turns combining on.
	hasContentionMarker bool
	// meanWriteCount is that of the forwarded Prewrites and Commits in recent PUTs.
	meanWriteCount float64
	// lastPutAt is the start of the last PUT.
	lastPutAt time.Time
	// reroutedAt is when the head was new, or last answered a forwarded write with head.CodeWrongRange.
	reroutedAt time.Time
}

// busyPeriod is the state that ends when the queue becomes empty, so that an idle Machine retains no revision or node.
type busyPeriod struct {
	// queue is in order of arrival. A request that has ended stays until the next round.
	queue  []*delivery.Pending
	states map[*delivery.Pending]*requestState
	// view is the latest complete view, or nil.
	view *delivery.View
	// roundView and roundRequests are view and queue at the start of the round.
	roundView     *delivery.View
	roundRequests []*delivery.Pending
	// batch is set during Build and Put.
	batch *Batch
	group groupCommit
	// nextRoundAt is the earliest end of a waitForProgress.
	nextRoundAt time.Time
	// blockedUntil is when the last blocked Commit stops waiting for a Resolve.
	blockedUntil time.Time
	// usesStore means that, at the start of the round, some request had been sent through the store.
	usesStore bool
	// hasPosted means that a Post has run.
	hasPosted bool
	// hasPutTimedOut lasts until the store answers a GET. Another PUT would only put more requests in doubt.
	hasPutTimedOut bool
	// isHeadUnreadable lasts until a LoadHead has ended, whose failure reaches the requests.
	isHeadUnreadable bool
	// forwarded has the forwarded writes in queue.
	forwarded tenantQueues
	// buildTime is the duration of the last Build that had a revision to store.
	buildTime time.Duration
	// shedCount counts the writes that exceedsCPUShare has refused since then.
	shedCount uint64
	// hasLostRace means that another writer preceded the last PUT.
	hasLostRace bool
}

// requestState is what a Machine remembers of a request between rounds.
type requestState struct {
	// With isWatched, the request has missed all revisions since watchedRevision.
	watchedRevision uint64
	isWatched       bool
	isolation       delayState
	barrierDelay    delayState
	barrierDeadline time.Time
	// nodes keeps what the request has needed, whatever the cache evicts.
	nodes          map[tree.ObjectID]*tree.Node
	isLoadingNodes bool
	nodeError      error
}

// delayState is the progress of a delay that a request has at most once.
type delayState int

const (
	delayNotStarted delayState = iota
	delayRunning
	delayEnded
)

// wait is the reason for a Sleep, and its timeout.
type wait struct {
	kind     waitKind
	deadline time.Time
}

type waitKind int

const (
	// waitForInput ends with any new input.
	waitForInput waitKind = iota
	// waitForProgress is waitForInput that reloads the head after a timeout.
	waitForProgress
	// waitForWork is waitForInput that stops the Machine after a timeout.
	waitForWork
	// waitForCommits ends when the callers of a group commit are back.
	waitForCommits
	// waitForRerouting lasts until its deadline, so that more requests share the next round.
	waitForRerouting
	// waitForBackoff lasts until its deadline, and a LoadHead follows.
	waitForBackoff
)

// NewMachine returns the Machine of the head at start. Resume returns its first Action.
func NewMachine(env *Environment, start string) *Machine { return &Machine{env: env, start: start} }

// HasNewInput reports whether a Sleep, or a wait inside a Post, must end now.
func (m *Machine) HasNewInput() bool { return m.hasNewInput }

// TakeEffects returns the effects of the events since its last call.
func (m *Machine) TakeEffects() (effects []Effect) {
	effects, m.effects = m.effects, nil
	return effects
}

// NoticeTransportChange reports that a Forward or a Post may have another result than the last one.
func (m *Machine) NoticeTransportChange() { m.requestRound() }

// NoticeView reports a complete view of the head.
func (m *Machine) NoticeView(view *delivery.View) {
	if !view.IsActive() { // The head has no further PUT that could carry its deferred Resolves.
		for _, p := range m.takeDeferredResolves() {
			m.effects = append(m.effects, RerouteResolve{view, p.Request})
		}
	}
	if len(m.queue) > 0 {
		m.hasNewInput = m.hasNewInput || m.view == nil || view.Revision > m.view.Revision
		m.view = delivery.SelectLaterView(m.view, view)
	}
}

// Resume ends a Sleep or a StartMaintenance. A Sleep may end early for any reason.
func (m *Machine) Resume(now time.Time) Action {
	m.queueDueResolves(now)
	hasTimedOut := !now.Before(m.wait.deadline)
	switch kind := m.wait.kind; {
	case m.hasNewInput && kind == waitForProgress && now.Before(m.nextRoundAt):
		m.hasNewInput = false
		return m.sleepUntil(now, waitForRerouting, m.nextRoundAt)
	case m.hasNewInput && (kind == waitForInput || kind == waitForProgress || kind == waitForWork):
	case kind == waitForCommits && len(m.queue) >= m.group.expectedLength:
		m.group.sufficientDelay = m.wait.deadline.Sub(m.group.answeredAt)
	case !hasTimedOut:
		m.hasNewInput = false // The round after the wait sees it.
		return m.sleepUntil(now, kind, m.wait.deadline)
	case kind == waitForProgress:
		m.effects = append(m.effects, ReloadHead{})
	case kind == waitForBackoff:
		return LoadHead{}
	case kind == waitForWork && len(m.deferred.requests) == 0 && !m.hasBarriers(now):
		return Stop{}
	}
	return m.beginRound(now)
}

// EndForward ends a Forward. The transport has finished the requests that it has not declined, or is calling the owner.
func (m *Machine) EndForward(now time.Time, declined []*delivery.Pending) Action {
	switch m.isActionUsingQueue = false; {
	case len(declined) > 0:
		return m.processLocally(now, declined)
	case hasOpenRequest(m.roundRequests):
		return m.sleepFor(now, waitForInput, policy.RoundTimeout)
	}
	return m.beginRound(now)
}

// EndLoadHead ends a LoadHead. NoticeView has reported its result.
func (m *Machine) EndLoadHead(now time.Time, err error) Action {
	m.hasPutTimedOut, m.isHeadUnreadable = m.hasPutTimedOut && err != nil, false
	return m.endRound(now, err)
}

// NoticeUnreadableHead reports that a ReloadHead has found a revision that this instance cannot decode.
func (m *Machine) NoticeUnreadableHead() {
	m.isHeadUnreadable = true
	m.requestRound()
}

// EndPost ends a Post.
func (m *Machine) EndPost(now time.Time, declined []*delivery.Pending, err error) Action {
	if m.isActionUsingQueue = false; len(declined) == 0 || err != nil {
		return m.endRound(now, err)
	}
	return m.beginBatch(now, declined)
}

// Close ends all requests with failure.ErrClosed. It replaces an Action that has not begun by Stop.
func (m *Machine) Close(now time.Time) Action {
	m.endBatch(false)
	failRequests(m.queue, failure.ErrClosed)
	m.removeEndedRequests(now)
	return Stop{}
}

func (m *Machine) requestRound() { m.hasNewInput = m.hasNewInput || len(m.queue) > 0 }

func (m *Machine) beginRound(now time.Time) Action {
	m.queueDueResolves(now)
	m.hasNewInput, m.wait = false, wait{}
	if m.removeEndedRequests(now); len(m.queue) == 0 {
		m.busyPeriod = busyPeriod{}
		return m.sleepFor(now, waitForWork, idleTimeout)
	}
	m.usesStore = slices.ContainsFunc(m.queue, func(p *delivery.Pending) bool { return p.WasSent })
	m.roundView, m.roundRequests = m.view, slices.Clone(m.queue)
	if index := slices.IndexFunc(m.queue, func(p *delivery.Pending) bool { return p.IsDirect }); index >= 0 {
		m.roundRequests = m.roundRequests[index : index+1]
	} else if m.env.HasPeers {
		m.isActionUsingQueue = true
		return Forward{m.roundView, m.roundRequests}
	}
	return m.processLocally(now, m.roundRequests)
}

// processLocally runs the stages that work on a stored revision.
func (m *Machine) processLocally(now time.Time, requests []*delivery.Pending) Action {
	view := m.roundView
	if view == nil || m.hasPutTimedOut || m.isHeadUnreadable {
		return LoadHead{}
	}
	m.detectStarvation(view, requests)
	if slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return p.MinRevision > view.Revision }) {
		return LoadHead{}
	}
	open := m.settleRequests(now, view, requests)
	if delay := m.planGroupCommit(now, requests); delay > 0 {
		m.wait = wait{waitForCommits, now.Add(delay)}
		return m.Resume(now)
	}
	if len(open) == 0 {
		return m.beginRound(now)
	}
	if open = m.isolateLargeRequests(view, open); len(open) == 0 {
		return m.sleepFor(now, waitForInput, m.env.getDelay(policy.OverloadTimeout))
	}
	if open = m.env.Turns.OrderRequests(now, view, open); len(open) == 0 {
		return m.sleepFor(now, waitForInput, m.env.getDelay(policy.TurnRecheckInterval))
	}
	if isFirst := !m.hasPosted; !open[0].IsDirect && (!isFirst || view.Load.Group != 0 || view.Load.SlotCount != 0) {
		m.hasPosted, m.isActionUsingQueue = true, true
		return Post{view, open, isFirst}
	}
	return m.beginBatch(now, open)
}

// endRound ends the round's requests with err, unless that is nil or a timeout.
func (m *Machine) endRound(now time.Time, err error) Action {
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		failRequests(m.roundRequests, err)
	}
	return m.beginRound(now)
}

func (m *Machine) sleepFor(now time.Time, kind waitKind, timeout time.Duration) Action {
	return m.sleepUntil(now, kind, now.Add(timeout))
}

func (m *Machine) sleepUntil(now time.Time, kind waitKind, deadline time.Time) Action {
	m.wait = wait{kind, deadline}
	if len(m.deferred.requests) > 0 && m.deferred.dueAt.Before(deadline) {
		deadline = m.deferred.dueAt
	}
	return Sleep{deadline.Sub(now)}
}

func (m *Machine) getState(p *delivery.Pending) *requestState {
	state := m.states[p]
	if state == nil {
		if state = new(requestState); m.states == nil {
			m.states = map[*delivery.Pending]*requestState{}
		}
		m.states[p] = state
	}
	return state
}

func hasOpenRequest(requests []*delivery.Pending) bool {
	return slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return !p.IsFinished })
}

func failRequests(requests []*delivery.Pending, err error) {
	for _, p := range requests {
		if !p.IsFinished {
			p.SetError(err)
		}
	}
}
