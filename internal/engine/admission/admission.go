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
)

const (
	probeInterval = 25 * time.Millisecond
	// If no operation ends for stallTimeout, the running ones are waiting for something
	// other than the CPU, possibly for nested operations. The limit then rises.
	stallTimeout = 2500 * time.Millisecond
	// An operation waits for at most its remaining time divided by waitDivisor.
	// Quicker refusals cost more CPU in retries than they save.
	waitDivisor = 2
	// The Controller sheds load for sheddingDuration after a wait has ended in a refusal.
	sheddingDuration = time.Second
	// Meanwhile an operation is admitted last unless it has requiredTimeFactor mean
	// durations or maxRequiredTime left. The mean weights about durationSampleCount operations.
	requiredTimeFactor  = 8
	maxRequiredTime     = 2 * time.Second
	durationSampleCount = 64
)

// Controller admits operations in order of arrival, so that a closed loop of many workers
// starves none. Once that order cannot serve all in time, it sheds load: it admits the
// newest first, and last those that would probably reach their deadline before an answer.
type Controller struct {
	tasks        *background.Group
	maxDelay     time.Duration
	getStoreLoad func() float64
	// measureDelay takes probeInterval or longer, and returns the excess.
	measureDelay func() time.Duration

	mutex         sync.Mutex
	runningCount  int
	limit         concurrencyLimit
	sheddingUntil time.Time
	meanDuration  time.Duration
	isProbing     bool
	// hasFinished means that an operation has ended since the last probe.
	hasFinished bool
	// waiters has one chan struct{} per waiting operation. Closing it admits the operation.
	waiters list.List
}

// NewController returns a Controller for which a scheduling delay of maxDelay means a shortage of CPU, and
// a getStoreLoad of 1 an overloaded store. Without an overload it has no goroutine below minCPULimit operations.
func NewController(tasks *background.Group, maxDelay time.Duration, getStoreLoad func() float64) *Controller {
	return &Controller{tasks: tasks, maxDelay: maxDelay, getStoreLoad: getStoreLoad, measureDelay: measureSchedulingDelay, limit: newConcurrencyLimit()}
}

func measureSchedulingDelay() time.Duration {
	return background.MeasureSchedulingDelay(context.Background(), probeInterval)
}

// AdmitOperation returns the current time once an operation may run, and the caller then
// passes that to FinishOperation. Any error is failure.ErrRetryable. ctx must have a deadline.
func (c *Controller) AdmitOperation(ctx context.Context) (admittedAt time.Time, err error) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limit.setStoreLoad(c.getStoreLoad())
	if !c.isProbing && c.limit.needsProbes(c.runningCount) {
		c.isProbing = true
		c.tasks.StartGoroutine(c.adjustLimit)
	}
	if c.waiters.Len() == 0 && c.hasCapacityLocked() {
		c.runningCount++
		return now, nil
	}
	deadline, _ := ctx.Deadline()
	switch {
	case c.waitForTurnLocked(ctx, deadline.Sub(now)):
		return time.Now(), nil
	case ctx.Err() != nil:
		return now, fmt.Errorf("%w: %w", failure.ErrRetryable, ctx.Err())
	}
	c.sheddingUntil = time.Now().Add(sheddingDuration)
	return now, fmt.Errorf("%w: the process or the store is overloaded, with %d operations running and %d waiting", failure.ErrRetryable, c.runningCount, c.waiters.Len())
}

// waitForTurnLocked releases the mutex while it waits, and reports whether the operation was admitted.
func (c *Controller) waitForTurnLocked(ctx context.Context, remaining time.Duration) bool {
	admitted := make(chan struct{})
	waiter := c.waiters.PushBack(admitted)
	if c.isSheddingLocked() && remaining < min(requiredTimeFactor*c.meanDuration, maxRequiredTime) {
		c.waiters.MoveToFront(waiter)
	}
	c.mutex.Unlock()
	_ = background.SleepUnless(ctx, remaining/waitDivisor, admitted) // The state of admitted decides.
	c.mutex.Lock()
	select {
	case <-admitted:
		return true
	default:
		c.waiters.Remove(waiter)
		return false
	}
}

// FinishOperation ends an admitted operation.
func (c *Controller) FinishOperation(admittedAt time.Time) {
	duration := min(time.Since(admittedAt), maxRequiredTime)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount, c.hasFinished = c.runningCount-1, true
	c.meanDuration += (duration - c.meanDuration) / durationSampleCount
	c.admitWaitersLocked()
}

func (c *Controller) isSheddingLocked() bool { return time.Now().Before(c.sheddingUntil) }

func (c *Controller) hasCapacityLocked() bool { return float64(c.runningCount+1) <= c.limit.value }

func (c *Controller) admitWaitersLocked() {
	for c.waiters.Len() > 0 && c.hasCapacityLocked() {
		next := c.waiters.Front()
		if c.isSheddingLocked() {
			next = c.waiters.Back()
		}
		c.runningCount++
		close(c.waiters.Remove(next).(chan struct{}))
	}
}

// adjustLimit probes for an overload for as long as that can change the limit.
func (c *Controller) adjustLimit(ctx context.Context) {
	progressAt := time.Now()
	for isProbing := true; isProbing && ctx.Err() == nil; {
		isShortOfCPU := c.measureDelay() >= c.maxDelay
		c.mutex.Lock()
		if c.hasFinished {
			progressAt, c.hasFinished = time.Now(), false
		}
		c.limit.setStoreLoad(c.getStoreLoad())
		c.limit.applyProbe(probe{
			isShortOfCPU: isShortOfCPU, isStalled: time.Since(progressAt) > stallTimeout,
			runningCount: c.runningCount, waitingCount: c.waiters.Len(),
		}, time.Now())
		c.admitWaitersLocked()
		c.isProbing = c.limit.needsProbes(c.runningCount)
		isProbing = c.isProbing
		c.mutex.Unlock()
	}
}
