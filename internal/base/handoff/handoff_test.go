package handoff

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// A lost wake-up blocks this test. It has more signals than descriptors.
func TestSignalLosesNoWakeUp(t *testing.T) {
	const pairCount, roundCount = maxDescriptorCount, 50
	pool := NewPool()
	defer pool.Close()
	var group sync.WaitGroup
	for range pairCount {
		var turn atomic.Int64
		signals := [2]*Signal{pool.TakeSignal(), pool.TakeSignal()}
		for side := range int64(2) {
			defer signals[side].ReleaseSignal()
			group.Go(func() {
				for round := range int64(roundCount) {
					for turn.Load() != 2*round+side {
						signals[side].WaitForSignal(t.Context())
					}
					turn.Add(1)
					signals[1-side].HandOff()
				}
			})
		}
	}
	group.Wait()
	if runtime.GOOS == "linux" && pool.descriptorCount != maxDescriptorCount {
		t.Errorf("descriptorCount=%d, expected %d", pool.descriptorCount, maxDescriptorCount)
	}
}

func TestWaitForSignalEndsWithItsContext(t *testing.T) {
	for _, pool := range []*Pool{NewPool(), new(Pool)} {
		for range 100 {
			ctx, cancel := context.WithCancel(t.Context())
			signal := pool.TakeSignal()
			go cancel()
			for ctx.Err() == nil {
				signal.WaitForSignal(ctx)
			}
			signal.ReleaseSignal()
		}
		pool.Close()
	}
}

func TestDeferredWaitEndsWithItsScope(t *testing.T) {
	pool := NewPool()
	defer pool.Close()
	for index := range 200 {
		application, cancel := context.WithCancel(t.Context())
		scope, signal := &background.Scope{Parent: application, IsCall: true}, pool.TakeSignal()
		if scope.DeferWaits(); index%2 == 0 {
			go scope.Cancel()
		} else {
			go func() { scope.ResumeWaits(); cancel() }()
		}
		for scope.Err() == nil {
			signal.WaitForSignal(scope)
		}
		signal.ReleaseSignal()
		cancel()
	}
}

func TestClosedPoolClosesEachDescriptorAfterItsRelease(t *testing.T) {
	pool := NewPool()
	unused, used := pool.TakeSignal(), pool.TakeSignal()
	if used.event == nil {
		t.Skip("this system has no event descriptors")
	}
	unused.ReleaseSignal()
	pool.Close()
	go used.HandOff()
	used.WaitForSignal(t.Context())
	used.ReleaseSignal()
	for index, signal := range []*Signal{unused, used} {
		signal.HandOff() // A late wake-up has no effect.
		if err := signal.event.file.Close(); !errors.Is(err, os.ErrClosed) {
			t.Errorf("signal %d: Close returned %v, expected os.ErrClosed", index, err)
		}
	}
	if pool.TakeSignal().event != nil {
		t.Error("a closed pool has opened a descriptor")
	}
}

func TestWorkersRunEachJobOnce(t *testing.T) {
	const jobCount = 5000
	pool := NewPool()
	defer pool.Close()
	runCounts := make([]atomic.Int64, jobCount)
	workers := NewWorkers(pool, func(index int) { runCounts[index].Add(1) })
	for index := range jobCount {
		workers.StartJob(index)
	}
	workers.Close()
	for index := range runCounts {
		if runCount := runCounts[index].Load(); runCount != 1 {
			t.Fatalf("job %d: runCount=%d, expected 1", index, runCount)
		}
	}
}

func TestWorkersDelayNoJobAndBoundIdleGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount = 3 * maxIdleWorkerCount
		var startedCount atomic.Int64
		workers := NewWorkers(new(Pool), func(released chan struct{}) {
			startedCount.Add(1)
			<-released
		})
		defer workers.Close()
		for range 2 {
			released := make(chan struct{})
			for range jobCount {
				workers.StartJob(released)
			}
			synctest.Wait()
			if count := startedCount.Swap(0); count != jobCount || len(workers.idle) != 0 {
				t.Errorf("startedCount=%d with %d idle workers, expected %d with none", count, len(workers.idle), jobCount)
			}
			close(released)
			if synctest.Wait(); len(workers.idle) != maxIdleWorkerCount {
				t.Errorf("%d workers are idle, expected %d", len(workers.idle), maxIdleWorkerCount)
			}
		}
	})
}
