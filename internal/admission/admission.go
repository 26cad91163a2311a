// Package admission limits the concurrent operations while the process is short of CPU or the store is overloaded.
//
// Without a limit, such a process starts every operation and finishes few: each waits
// longer, polls and hedges more, and leaves intents that expire. See journal/overload.md.
package admission

import (
	"container/list"
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/background"
	"github.com/nuvola-fleet/ledger/internal/failure"
)

const (
	// minLimit operations always run, whoever uses the CPU.
	minLimit = 24
	// A probe that finds an overload lowers the limit, and any other raises it.
	probeInterval    = 25 * time.Millisecond
	limitStepDivisor = 8
	// limitExpiry is the time after the last such probe at which the limit ends.
	limitExpiry = time.Second
	// If no operation ends for stallTimeout, the running ones are waiting for something
	// other than the CPU, possibly for nested operations. The limit then rises.
	stallTimeout = 2500 * time.Millisecond
	// An operation waits for at most its remaining time divided by waitDivisor.
	// Quicker refusals cost more CPU in retries than they save.
	waitDivisor = 2
)

// Controller admits operations in order of arrival.
type Controller struct {
	tasks             *background.Group
	maxDelay          time.Duration
	isStoreOverloaded func() bool
	// measureDelay takes probeInterval or longer, and returns the excess.
	measureDelay func() time.Duration

	mutex        sync.Mutex
	runningCount int
	limit        int
	limitedUntil time.Time
	isProbing    bool
	// hasFinished means that an operation has ended since the last probe.
	hasFinished bool
	// waiters has one chan struct{} per waiting operation. Closing it admits the operation.
	waiters list.List
}

// NewController returns a Controller for which a scheduling delay of maxDelay means a shortage of CPU.
// It has no goroutine while fewer than minLimit operations run.
func NewController(tasks *background.Group, maxDelay time.Duration, isStoreOverloaded func() bool) *Controller {
	return &Controller{tasks: tasks, maxDelay: maxDelay, isStoreOverloaded: isStoreOverloaded, measureDelay: measureSchedulingDelay}
}

func measureSchedulingDelay() time.Duration {
	startedAt := time.Now()
	time.Sleep(probeInterval)
	runtime.Gosched() // A timer's goroutine skips the run queue.
	return time.Since(startedAt) - probeInterval
}

// AdmitOperation returns nil once an operation may run, and the caller then calls
// FinishOperation. Any error is failure.ErrRetryable. ctx must have a deadline.
func (c *Controller) AdmitOperation(ctx context.Context) error {
	c.mutex.Lock()
	if c.runningCount >= minLimit && !c.isProbing {
		c.isProbing = true
		c.tasks.StartGoroutine(c.adjustLimit)
	}
	if c.waiters.Len() == 0 && c.hasCapacityLocked() {
		c.runningCount++
		c.mutex.Unlock()
		return nil
	}
	admitted := make(chan struct{})
	waiter := c.waiters.PushBack(admitted)
	c.mutex.Unlock()

	deadline, _ := ctx.Deadline()
	waitContext, cancel := context.WithTimeout(ctx, time.Until(deadline)/waitDivisor)
	defer cancel()
	select {
	case <-admitted:
		return nil
	case <-waitContext.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	default:
	}
	if c.waiters.Remove(waiter); ctx.Err() != nil {
		return fmt.Errorf("%w: %w", failure.ErrRetryable, ctx.Err())
	}
	return fmt.Errorf("%w: the process or the store is overloaded, with %d operations running and %d waiting", failure.ErrRetryable, c.runningCount, c.waiters.Len())
}

// FinishOperation ends an admitted operation.
func (c *Controller) FinishOperation() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount, c.hasFinished = c.runningCount-1, true
	c.admitWaitersLocked()
}

func (c *Controller) hasCapacityLocked() bool {
	return c.runningCount < max(c.limit, minLimit) || time.Now().After(c.limitedUntil)
}

func (c *Controller) admitWaitersLocked() {
	for c.waiters.Len() > 0 && c.hasCapacityLocked() {
		c.runningCount++
		close(c.waiters.Remove(c.waiters.Front()).(chan struct{}))
	}
}

// adjustLimit probes for an overload for as long as minLimit operations run.
func (c *Controller) adjustLimit(ctx context.Context) {
	progressAt := time.Now()
	for isProbing := true; isProbing && ctx.Err() == nil; {
		isOverloaded := c.measureDelay() >= c.maxDelay || c.isStoreOverloaded()
		c.mutex.Lock()
		if c.hasFinished {
			progressAt, c.hasFinished = time.Now(), false
		}
		if !isOverloaded || time.Since(progressAt) > stallTimeout {
			c.limit = min(c.limit, 2*c.runningCount)
			c.limit += max(c.limit, minLimit) / limitStepDivisor
		} else {
			if time.Now().After(c.limitedUntil) || c.limit > c.runningCount {
				c.limit = c.runningCount
			}
			c.limit, c.limitedUntil = max(c.limit-c.limit/limitStepDivisor, minLimit), time.Now().Add(limitExpiry)
		}
		c.admitWaitersLocked()
		c.isProbing = c.runningCount >= minLimit
		isProbing = c.isProbing
		c.mutex.Unlock()
	}
}
