// Package background tracks the goroutines of one instance, so that closing it
// drains its work and leaks nothing.
package background

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Group is a set of goroutines with a common context.
type Group struct {
	ctx    context.Context
	cancel context.CancelFunc
	// draining is closed when Close begins.
	draining chan struct{}

	beginClose func()

	taskCount, goroutineCount atomic.Int64
	// drained is closed when taskCount reaches 0 during Close.
	drained      chan struct{}
	closeDrained func()
	// goroutinesEnded is signalled when goroutineCount reaches 0 after cancel.
	goroutinesEnded sync.Cond

	// closeErr is the first argument of RecordCloseError.
	closeErr atomic.Pointer[error]

	// jobs is unbuffered. idleWorkerCount goroutines are receiving from it, or are about to.
	jobs            chan func()
	idleWorkerCount atomic.Int64
}

// NewGroup returns an empty Group.
func NewGroup() *Group {
	ctx, cancel := context.WithCancel(context.Background())
	group := &Group{ctx: ctx, cancel: cancel, draining: make(chan struct{}), drained: make(chan struct{}), jobs: make(chan func())}
	group.beginClose, group.closeDrained = sync.OnceFunc(func() { close(group.draining) }), sync.OnceFunc(func() { close(group.drained) })
	group.goroutinesEnded.L = new(sync.Mutex)
	return group
}

// GetContext returns the context that ends when Close has finished draining.
func (g *Group) GetContext() context.Context { return g.ctx }

// GetDraining returns a channel that is closed when Close begins.
func (g *Group) GetDraining() <-chan struct{} { return g.draining }

// IsDraining reports whether Close has begun.
func (g *Group) IsDraining() bool {
	return IsClosed(g.draining)
}

// StartGoroutine runs work that Close cancels without draining it. After Close, work
// runs with a cancelled context.
func (g *Group) StartGoroutine(work func(ctx context.Context)) {
	g.goroutineCount.Add(1)
	go func() {
		defer g.endGoroutine()
		work(g.ctx)
	}()
}

func (g *Group) endGoroutine() {
	if g.goroutineCount.Add(-1) == 0 && g.ctx.Err() != nil {
		g.goroutinesEnded.L.Lock()
		defer g.goroutinesEnded.L.Unlock()
		g.goroutinesEnded.Broadcast()
	}
}

// maxIdleWorkerCount bounds the goroutines that keep their grown stack for a later job.
const maxIdleWorkerCount = 16

// startOnWorker is StartGoroutine that prefers a goroutine that has finished an earlier job.
func (g *Group) startOnWorker(job func()) {
	select {
	case g.jobs <- job:
	default:
		g.StartGoroutine(func(context.Context) {
			for ; job != nil; job = g.waitForJob() {
				job()
				job = nil // An idle worker retains nothing.
			}
		})
	}
}

// waitForJob returns nil if the worker should end.
func (g *Group) waitForJob() (job func()) {
	defer g.idleWorkerCount.Add(-1)
	if g.idleWorkerCount.Add(1) <= maxIdleWorkerCount {
		select {
		case job = <-g.jobs:
		case <-g.ctx.Done():
		}
	}
	return job
}

// StartRequest is StartGoroutine for work that sends a request. Its stack would otherwise be copied several times.
func (g *Group) StartRequest(work func()) {
	g.startOnWorker(func() {
		GrowStack[[10 << 10]byte]()
		work()
	})
}

// StartTask runs work, for at most timeout, and lets it finish during Close.
func (g *Group) StartTask(timeout time.Duration, work func(ctx context.Context)) {
	g.BeginTask()
	g.startOnWorker(func() {
		defer g.EndTask()
		ctx, cancel := context.WithTimeout(g.ctx, timeout)
		defer cancel()
		work(ctx)
	})
}

// BeginTask makes Close wait for the matching EndTask. It reports whether Close has not begun.
func (g *Group) BeginTask() bool {
	g.taskCount.Add(1)
	return !g.IsDraining()
}

// EndTask ends a BeginTask.
func (g *Group) EndTask() {
	if g.taskCount.Add(-1) == 0 && g.IsDraining() {
		g.closeDrained()
	}
}

// RecordCloseError makes Close return err. A task calls it if it ends without work that no other instance can do.
func (g *Group) RecordCloseError(err error) { g.closeErr.CompareAndSwap(nil, &err) }

// Close waits for the tasks until ctx ends, then cancels every goroutine and
// waits for it. It returns the error of ctx if tasks were cut short.
func (g *Group) Close(ctx context.Context) (err error) {
	if g.beginClose(); g.taskCount.Load() == 0 {
		g.closeDrained()
	}
	select {
	case <-g.drained:
	case <-ctx.Done():
		err = ctx.Err()
	}
	g.cancel()
	g.goroutinesEnded.L.Lock()
	defer g.goroutinesEnded.L.Unlock()
	for g.goroutineCount.Load() > 0 {
		g.goroutinesEnded.Wait()
	}
	if recorded := g.closeErr.Load(); recorded != nil {
		return errors.Join(err, *recorded)
	}
	return err
}

// SleepFor waits for duration, or returns the error of ctx.
func SleepFor(ctx context.Context, duration time.Duration) error {
	return SleepUnless(ctx, duration, nil)
}

// SleepUnless is SleepFor that also ends when interrupt delivers.
func SleepUnless(ctx context.Context, duration time.Duration, interrupt <-chan struct{}) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-interrupt:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// NotifyChannel signals a channel with capacity 1, unless a signal is already waiting.
func NotifyChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// IsClosed reports whether channel, on which nothing is sent, is closed.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// maxParallelism bounds the store requests of one call.
const maxParallelism = 256

// MapParallel is RunParallel that collects the results.
func MapParallel[Result any](ctx context.Context, count int, compute func(context.Context, int) (Result, error)) ([]Result, error) {
	results := make([]Result, count)
	return results, RunParallel(ctx, count, func(ctx context.Context, index int) (err error) {
		results[index], err = compute(ctx, index)
		return err
	})
}

// RunParallel calls work for each index below count and returns the first error,
// which cancels the other calls.
func RunParallel(ctx context.Context, count int, work func(ctx context.Context, index int) error) error {
	switch count {
	case 0:
		return nil
	case 1:
		return work(ctx, 0)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var firstError atomic.Pointer[error]
	run := func(index int) {
		if err := work(ctx, index); err != nil && firstError.CompareAndSwap(nil, new(err)) {
			cancel(err)
		}
	}
	var group errgroup.Group
	group.SetLimit(maxParallelism - 1)
	for index := range count - 1 {
		group.Go(func() error {
			run(index)
			return nil
		})
	}
	run(count - 1)   // The caller's stack has grown already.
	_ = group.Wait() // firstError has the error.
	if err := firstError.Load(); err != nil {
		return *err
	}
	return nil
}
