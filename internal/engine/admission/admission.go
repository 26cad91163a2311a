// Package admission limits the concurrent operations while the process is short of CPU or the store is overloaded.
//
// Without a limit, such a process starts every operation and finishes few: each waits
// longer, polls and hedges more, and leaves intents that expire. See journal/overload.md.
package admission

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// durationSampleCount is about how many operations the mean duration weights.
const durationSampleCount = 64

// Class is a kind of operation. Waiting classes are admitted in turn, so that an excess of one does not displace the other.
type Class int

// Classes of operations.
const (
	ClassRead Class = iota
	ClassWrite
	// ClassWait is the reads of waits, which one commit can wake by the thousand.
	ClassWait
	classCount
)

// Controller admits operations in order of arrival, so that a closed loop of many workers
// starves none. Once that order cannot serve all in time, it sheds load: it admits the
// newest first, and refuses those that would probably reach their deadline before an answer.
type Controller struct {
	tasks         *background.Group
	maxDelay      time.Duration
	getSaturation func() float64
	// measureDelay takes policy.AdmissionSampleInterval or longer, and returns the excess.
	measureDelay func() time.Duration

	mutex         sync.Mutex
	runningCount  int
	limit         policy.ConcurrencyLimit
	meanDurations [classCount]time.Duration
	isSampling    bool
	// Any refusal extends sheddingUntil. That of an operation with enough time also extends excludingUntil,
	// so those with too little are not excluded unless others can use their share.
	sheddingUntil, excludingUntil time.Time
	// hasFinished means that an operation has ended since the last sample.
	hasFinished bool
	// waiters has one *group per waiting operation.
	waiters [classCount]list.List
	// groups has the waiting groups that have a name.
	groups map[string]*group
	// lastClass is that of the last waiter that was admitted.
	lastClass Class
}

// NewController returns a Controller for which a scheduling delay of maxDelay means a shortage of CPU, and
// a getSaturation of 1 an overloaded store. Without an overload it has no goroutine below policy.MinCPULimit operations.
func NewController(tasks *background.Group, maxDelay time.Duration, getSaturation func() float64) *Controller {
	return &Controller{tasks: tasks, maxDelay: maxDelay, getSaturation: getSaturation, measureDelay: measureSchedulingDelay, limit: policy.NewConcurrencyLimit(), groups: map[string]*group{}}
}

func measureSchedulingDelay() time.Duration {
	return background.MeasureSchedulingDelay(context.Background(), policy.AdmissionSampleInterval)
}

// Admission is an operation that has been admitted.
type Admission struct {
	class Class
	time  time.Time
	// group is nil if the operation has not waited.
	group *group
}

// group is waiting operations of one class that are admitted together. They count as one, until the first ends.
type group struct {
	name    string
	members map[*list.Element]struct{}
	// admitted is closed to admit the members.
	admitted   chan struct{}
	isFinished bool
}

// AdmitOperation returns an Admission once an operation may run, and the caller then passes that to FinishOperation.
// Any error is failure.ErrRetryable. ctx must have a deadline. getGroupName may be nil, and is only called for an operation
// that has to wait. Those with the same name, unless it is "", are admitted together, because they share their store requests.
func (c *Controller) AdmitOperation(ctx context.Context, class Class, getGroupName func() string) (Admission, error) {
	now := time.Now()
	deadline, _ := ctx.Deadline()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limit.SetSaturation(c.getSaturation())
	if !c.isSampling && c.limit.NeedsSamples(c.runningCount) {
		c.isSampling = true
		c.tasks.StartGoroutine(c.adjustLimit)
	}
	hasEnoughTime := deadline.Sub(now) >= policy.GetRequiredTime(c.meanDurations[class])
	maxWait := policy.GetMaxAdmissionWait(deadline.Sub(now))
	switch {
	case !hasEnoughTime && now.Before(c.excludingUntil),
		// The retries of refused operations arrive for a while longer, with less time each.
		deadline.Sub(now) < 2*c.meanDurations[class] && now.Before(c.sheddingUntil.Add(policy.MaxRequiredTime)):
		c.sleepLocked(ctx, maxWait, nil)
	case c.countWaitersLocked() == 0 && c.hasCapacityLocked():
		c.runningCount++
		return Admission{class, now, nil}, nil
	default:
		if g := c.findGroupLocked(getGroupName); c.waitForTurnLocked(ctx, class, g, maxWait) {
			return Admission{class, time.Now(), g}, nil
		}
		if ctx.Err() == nil {
			if c.sheddingUntil = time.Now().Add(policy.SheddingDuration); hasEnoughTime {
				c.excludingUntil = c.sheddingUntil
			}
		}
	}
	if ctx.Err() != nil {
		return Admission{}, fmt.Errorf("%w: %w", failure.ErrRetryable, ctx.Err())
	}
	return Admission{}, fmt.Errorf("%w: the process or the store is overloaded, with %d operations running and %d waiting", failure.ErrRetryable, c.runningCount, c.countWaitersLocked())
}

func (c *Controller) findGroupLocked(getName func() string) *group {
	var name string
	if getName != nil {
		name = getName()
	}
	g := c.groups[name]
	if g == nil {
		if g = (&group{name: name, members: map[*list.Element]struct{}{}, admitted: make(chan struct{})}); name != "" {
			c.groups[name] = g
		}
	}
	return g
}

// sleepLocked releases the mutex until duration has passed, ctx has ended or wake is closed.
func (c *Controller) sleepLocked(ctx context.Context, duration time.Duration, wake <-chan struct{}) {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	_ = background.SleepUnless(ctx, duration, wake) // The caller checks ctx.
}

// waitForTurnLocked adds an operation to g, and reports whether it was admitted within maxWait.
func (c *Controller) waitForTurnLocked(ctx context.Context, class Class, g *group, maxWait time.Duration) bool {
	waiter := c.waiters[class].PushBack(g)
	g.members[waiter] = struct{}{}
	if c.sleepLocked(ctx, maxWait, g.admitted); background.IsClosed(g.admitted) {
		return true
	}
	c.waiters[class].Remove(waiter)
	if delete(g.members, waiter); len(g.members) == 0 {
		delete(c.groups, g.name)
	}
	return false
}

// FinishOperation ends an admitted operation.
func (c *Controller) FinishOperation(admitted Admission) {
	duration := min(time.Since(admitted.time), policy.MaxRequiredTime)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if g := admitted.group; g != nil {
		if g.isFinished {
			return
		}
		g.isFinished = true
	}
	c.runningCount, c.hasFinished = c.runningCount-1, true
	c.meanDurations[admitted.class] += (duration - c.meanDurations[admitted.class]) / durationSampleCount
	c.admitWaitersLocked()
}

func (c *Controller) countWaitersLocked() int {
	return c.waiters[ClassRead].Len() + c.waiters[ClassWrite].Len() + c.waiters[ClassWait].Len()
}

func (c *Controller) hasCapacityLocked() bool { return c.limit.AllowsCount(c.runningCount + 1) }

func (c *Controller) admitWaitersLocked() {
	for c.countWaitersLocked() > 0 && c.hasCapacityLocked() {
		c.lastClass = (c.lastClass + 1) % classCount
		waiters := &c.waiters[c.lastClass]
		if waiters.Len() == 0 {
			continue
		}
		next := waiters.Front()
		if time.Now().Before(c.sheddingUntil) {
			next = waiters.Back()
		}
		g := next.Value.(*group)
		for member := range g.members {
			waiters.Remove(member)
		}
		c.runningCount++
		delete(c.groups, g.name)
		close(g.admitted)
	}
}

// adjustLimit checks for an overload for as long as that can change the limit.
func (c *Controller) adjustLimit(ctx context.Context) {
	progressAt := time.Now()
	for isSampling := true; isSampling && ctx.Err() == nil; {
		isShortOfCPU := c.measureDelay() >= c.maxDelay
		c.mutex.Lock()
		if c.hasFinished {
			progressAt, c.hasFinished = time.Now(), false
		}
		c.limit.SetSaturation(c.getSaturation())
		c.limit.ApplySample(policy.AdmissionSample{
			IsShortOfCPU: isShortOfCPU, IsStalled: time.Since(progressAt) > policy.AdmissionStallTimeout,
			RunningCount: c.runningCount, WaitingCount: c.countWaitersLocked(),
		}, time.Now())
		c.admitWaitersLocked()
		c.isSampling = c.limit.NeedsSamples(c.runningCount)
		isSampling = c.isSampling
		c.mutex.Unlock()
	}
}
