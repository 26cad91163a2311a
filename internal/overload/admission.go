package overload

import (
	"container/list"
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

const (
	// MinRefusalTime keeps an application that retries without a delay from spinning.
	MinRefusalTime = 10 * time.Millisecond
	// durationSampleCount is about how many calls the mean duration weights.
	durationSampleCount = 64
	// maxRequiredTime bounds getRequiredTime.
	maxRequiredTime = 2 * time.Second
)

// getRequiredTime returns the remaining time below which a call is admitted last while load is shed.
func getRequiredTime(meanDuration time.Duration) time.Duration {
	return min(8*meanDuration, maxRequiredTime)
}

// callQueue admits application calls in order of arrival, so that a closed loop of many workers starves none. Once that order cannot
// serve all in time, it sheds load: it admits the newest first, and refuses those that would probably reach their deadline before an answer.
//
// Commits, reads and waits take turns. Commits are the fewest and so wait least, and an excess of them stops no reads.
type callQueue struct {
	runningCount int
	// meanDurations and waiters are indexed by Priority. waiters has one *group per waiting call.
	meanDurations [PriorityNewCommit + 1]time.Duration
	waiters       [PriorityNewCommit + 1]list.List
	// Any refusal extends sheddingUntil. That of a call with enough time also extends excludingUntil,
	// so those with too little are not excluded unless others can use their share.
	sheddingUntil, excludingUntil time.Time
	// progressAt is when a call last ended.
	progressAt time.Time
	// groups has the waiting groups that have a name.
	groups map[string]*group
	// lastPriority is that of the last waiter that was admitted.
	lastPriority Priority
}

// Admission is a call that has been admitted.
type Admission struct {
	priority Priority
	time     time.Time
	// group is nil if the call has not waited.
	group *group
}

// group is waiting calls of one priority that are admitted together. They count as one, until the first ends.
type group struct {
	name    string
	members map[*list.Element]struct{}
	// admitted is closed to admit the members.
	admitted   chan struct{}
	isFinished bool
}

// AdmitCall returns an Admission once an application call of at most PriorityNewCommit may run, and the caller then passes that to
// FinishCall. Any error is failure.ErrRetryable. ctx must have a deadline. getGroupName may be nil, and is only called for a call
// that has to wait. Those with the same name, unless it is "", are admitted together, because they share their store requests.
func (s *State) AdmitCall(ctx context.Context, priority Priority, getGroupName func() string) (Admission, error) {
	q, now := &s.calls, time.Now()
	deadline, _ := ctx.Deadline()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.startSamplingLocked(); priority > PriorityWait { // One commit can wake thousands of waits.
		s.arrivals.recordArrival(now)
	}
	hasEnoughTime, maxWait := deadline.Sub(now) >= getRequiredTime(q.meanDurations[priority]), getMaxWait(deadline.Sub(now))
	switch {
	case !hasEnoughTime && now.Before(q.excludingUntil),
		// The retries of refused calls arrive for a while longer, with less time each.
		deadline.Sub(now) < 2*q.meanDurations[priority] && now.Before(q.sheddingUntil.Add(maxRequiredTime)):
		s.sleepLocked(ctx, maxWait, nil)
		s.refusal.raiseSignal()
	case q.countWaiters() == 0 && s.hasCapacityLocked():
		if q.runningCount++; q.runningCount == 1 {
			q.progressAt = now
		}
		return Admission{priority, now, nil}, nil
	default:
		if g := q.findGroup(getGroupName); s.waitForTurnLocked(ctx, priority, g, maxWait) {
			return Admission{priority, time.Now(), g}, nil
		}
		if ctx.Err() == nil {
			s.refusal.raiseSignal()
			if q.sheddingUntil = time.Now().Add(signalMemory); hasEnoughTime {
				q.excludingUntil = q.sheddingUntil
			}
		}
	}
	if ctx.Err() != nil {
		return Admission{}, fmt.Errorf("%w: %w", failure.ErrRetryable, ctx.Err())
	}
	return Admission{}, fmt.Errorf("%w, with %d calls running and %d waiting in this instance", ErrShed, q.runningCount, q.countWaiters())
}

func (q *callQueue) findGroup(getName func() string) *group {
	var name string
	if getName != nil {
		name = getName()
	}
	g := q.groups[name]
	if g == nil {
		if g = (&group{name: name, members: map[*list.Element]struct{}{}, admitted: make(chan struct{})}); name != "" {
			q.groups[name] = g
		}
	}
	return g
}

// sleepLocked releases the mutex until duration has passed, ctx has ended or wake is closed.
func (s *State) sleepLocked(ctx context.Context, duration time.Duration, wake <-chan struct{}) {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	_ = background.SleepUnless(ctx, duration, wake) // The caller checks ctx.
}

// waitForTurnLocked adds a call to g, and reports whether it was admitted within maxWait.
func (s *State) waitForTurnLocked(ctx context.Context, priority Priority, g *group, maxWait time.Duration) bool {
	waiter := s.calls.waiters[priority].PushBack(g)
	g.members[waiter] = struct{}{}
	if s.sleepLocked(ctx, maxWait, g.admitted); background.IsClosed(g.admitted) {
		return true
	}
	s.calls.waiters[priority].Remove(waiter)
	if delete(g.members, waiter); len(g.members) == 0 {
		delete(s.calls.groups, g.name)
	}
	return false
}

// FinishCall ends an admitted call.
func (s *State) FinishCall(admitted Admission) {
	q, now := &s.calls, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if g := admitted.group; g != nil {
		if g.isFinished {
			return
		}
		g.isFinished = true
	}
	q.runningCount, q.progressAt = q.runningCount-1, now
	q.meanDurations[admitted.priority] += (min(now.Sub(admitted.time), maxRequiredTime) - q.meanDurations[admitted.priority]) / durationSampleCount
	s.admitWaitersLocked()
}

func (q *callQueue) countWaiters() int {
	return q.waiters[PriorityWait].Len() + q.waiters[PriorityRead].Len() + q.waiters[PriorityNewCommit].Len()
}

func (s *State) hasCapacityLocked() bool { return float64(s.calls.runningCount+1) <= s.limit.value }

func (s *State) admitWaitersLocked() {
	for q := &s.calls; q.countWaiters() > 0 && s.hasCapacityLocked(); {
		q.lastPriority = q.lastPriority%PriorityNewCommit + 1
		waiters := &q.waiters[q.lastPriority]
		if waiters.Len() == 0 {
			continue
		}
		next := waiters.Front()
		if time.Now().Before(q.sheddingUntil) {
			next = waiters.Back()
		}
		g := next.Value.(*group)
		for member := range g.members {
			waiters.Remove(member)
		}
		q.runningCount++
		delete(q.groups, g.name)
		close(g.admitted)
	}
}
