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
	classCount
)

// Controller admits operations in order of arrival, so that a closed loop of many workers
// starves none. Once that order cannot serve all in time, it sheds load: it admits the
// newest first, and last those that would probably reach their deadline before an answer.
type Controller struct {
	tasks         *background.Group
	maxDelay      time.Duration
	getSaturation func() float64
	// measureDelay takes policy.AdmissionSampleInterval or longer, and returns the excess.
	measureDelay func() time.Duration

	mutex         sync.Mutex
	runningCount  int
	limit         policy.ConcurrencyLimit
	sheddingUntil time.Time
	meanDurations [classCount]time.Duration
	isSampling    bool
	// hasFinished means that an operation has ended since the last sample.
	hasFinished bool
	// waiters has one chan struct{} per waiting operation. Closing it admits the operation.
	waiters [classCount]list.List
	// deferred has the waiters that are short of time. They follow all others.
	deferred list.List
	// lastClass is that of the last waiter that was admitted.
	lastClass Class
}

// NewController returns a Controller for which a scheduling delay of maxDelay means a shortage of CPU, and
// a getSaturation of 1 an overloaded store. Without an overload it has no goroutine below policy.MinCPULimit operations.
func NewController(tasks *background.Group, maxDelay time.Duration, getSaturation func() float64) *Controller {
	return &Controller{tasks: tasks, maxDelay: maxDelay, getSaturation: getSaturation, measureDelay: measureSchedulingDelay, limit: policy.NewConcurrencyLimit()}
}

func measureSchedulingDelay() time.Duration {
	return background.MeasureSchedulingDelay(context.Background(), policy.AdmissionSampleInterval)
}

// Admission is an operation that has been admitted.
type Admission struct {
	class Class
	time  time.Time
}

// AdmitOperation returns an Admission once an operation may run, and the caller then
// passes that to FinishOperation. Any error is failure.ErrRetryable. ctx must have a deadline.
func (c *Controller) AdmitOperation(ctx context.Context, class Class) (Admission, error) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limit.SetSaturation(c.getSaturation())
	if !c.isSampling && c.limit.NeedsSamples(c.runningCount) {
		c.isSampling = true
		c.tasks.StartGoroutine(c.adjustLimit)
	}
	if c.countWaitersLocked() == 0 && c.hasCapacityLocked() {
		c.runningCount++
		return Admission{class, now}, nil
	}
	deadline, _ := ctx.Deadline()
	switch {
	case c.waitForTurnLocked(ctx, class, deadline.Sub(now)):
		return Admission{class, time.Now()}, nil
	case ctx.Err() != nil:
		return Admission{}, fmt.Errorf("%w: %w", failure.ErrRetryable, ctx.Err())
	}
	c.sheddingUntil = time.Now().Add(policy.SheddingDuration)
	return Admission{}, fmt.Errorf("%w: the process or the store is overloaded, with %d operations running and %d waiting", failure.ErrRetryable, c.runningCount, c.countWaitersLocked())
}

// waitForTurnLocked releases the mutex while it waits, and reports whether the operation was admitted.
func (c *Controller) waitForTurnLocked(ctx context.Context, class Class, remaining time.Duration) bool {
	admitted := make(chan struct{})
	waiters := &c.waiters[class]
	if c.isSheddingLocked() && remaining < policy.GetRequiredTime(c.meanDurations[class]) {
		waiters = &c.deferred
	}
	waiter := waiters.PushBack(admitted)
	c.mutex.Unlock()
	_ = background.SleepUnless(ctx, policy.GetMaxAdmissionWait(remaining), admitted) // The state of admitted decides.
	c.mutex.Lock()
	select {
	case <-admitted:
		return true
	default:
		waiters.Remove(waiter)
		return false
	}
}

// FinishOperation ends an admitted operation.
func (c *Controller) FinishOperation(admitted Admission) {
	duration := min(time.Since(admitted.time), policy.MaxRequiredTime)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount, c.hasFinished = c.runningCount-1, true
	c.meanDurations[admitted.class] += (duration - c.meanDurations[admitted.class]) / durationSampleCount
	c.admitWaitersLocked()
}

func (c *Controller) countWaitersLocked() int {
	return c.waiters[ClassRead].Len() + c.waiters[ClassWrite].Len() + c.deferred.Len()
}

func (c *Controller) isSheddingLocked() bool { return time.Now().Before(c.sheddingUntil) }

func (c *Controller) hasCapacityLocked() bool { return c.limit.AllowsCount(c.runningCount + 1) }

func (c *Controller) admitWaitersLocked() {
	for c.countWaitersLocked() > 0 && c.hasCapacityLocked() {
		c.lastClass = (c.lastClass + 1) % classCount
		waiters := &c.waiters[c.lastClass]
		if c.deferred.Len() == c.countWaitersLocked() {
			waiters = &c.deferred
		} else if waiters.Len() == 0 {
			continue
		}
		next := waiters.Front()
		if c.isSheddingLocked() {
			next = waiters.Back()
		}
		c.runningCount++
		close(waiters.Remove(next).(chan struct{}))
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
