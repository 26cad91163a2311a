package overload

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
)

const operationDuration, maxLag, severeLag = 100 * time.Millisecond, 8 * time.Millisecond, 64 * time.Millisecond

const idleLatency = 50 * time.Millisecond

func addNoJitter(mean time.Duration) time.Duration { return mean }

// testProcess is a State whose scheduling delay the test sets.
type testProcess struct {
	*State
	t     *testing.T
	delay atomic.Int64
	// The latency of the store, in units of minInflatedLatency, is slowness plus the active count divided by capacity.
	capacity, slowness                      atomic.Int64
	operations                              sync.WaitGroup
	activeCount, successCount, refusedCount atomic.Int64
}

func runProcess(t *testing.T, delay time.Duration, script func(*testProcess)) {
	synctest.Test(t, func(t *testing.T) {
		tasks := background.NewGroup()
		p := &testProcess{t: t}
		p.capacity.Store(math.MaxInt64)
		p.State = NewState(Environment{Tasks: tasks, MaxLag: maxLag, HasPeers: true})
		p.RecordStoreLatency(idleLatency, idleLatency)
		p.delay.Store(int64(delay))
		p.environment.MeasureLag = func(_ context.Context, interval time.Duration) time.Duration {
			time.Sleep(interval)
			load := float64(p.slowness.Load()) + float64(p.activeCount.Load())/float64(p.capacity.Load())
			latency := max(time.Duration(load*float64(minInflatedLatency)), idleLatency)
			p.RecordStoreLatency(latency, latency)
			return time.Duration(p.delay.Load())
		}
		defer p.WatchLag()()
		script(p)
		p.operations.Wait()
		if err := tasks.Close(t.Context()); err != nil || p.calls.runningCount != 0 || p.calls.countWaiters() != 0 {
			t.Errorf("err=%v runningCount=%d waiterCount=%d after the last operation", err, p.calls.runningCount, p.calls.countWaiters())
		}
	})
}

// startOperations starts count operations, one per millisecond.
func (p *testProcess) startOperations(count int, timeout time.Duration) {
	for range count {
		p.operations.Go(func() {
			ctx, cancel := context.WithTimeout(p.t.Context(), timeout)
			defer cancel()
			admittedAt, err := p.AdmitCall(ctx, PriorityRead, nil)
			if err != nil {
				if p.refusedCount.Add(1); !errors.Is(err, failure.ErrRetryable) || ctx.Err() != nil {
					p.t.Errorf("err=%v ctx.Err()=%v, expected ErrRetryable before the deadline", err, ctx.Err())
				}
				return
			}
			defer p.FinishCall(admittedAt)
			p.activeCount.Add(1)
			time.Sleep(operationDuration)
			p.activeCount.Add(-1)
			p.successCount.Add(1)
		})
		time.Sleep(time.Millisecond)
	}
}

func (p *testProcess) requireActiveCount(low, high int64) {
	p.t.Helper()
	if synctest.Wait(); p.activeCount.Load() < low || p.activeCount.Load() > high {
		p.t.Errorf("activeCount=%d, expected %d to %d", p.activeCount.Load(), low, high)
	}
}

func TestProcessWithSpareCPUHasNoLimit(t *testing.T) {
	runProcess(t, maxLag/2, func(p *testProcess) {
		p.startOperations(1000, time.Second)
		p.requireActiveCount(99, 100)
	})
}

func TestModerateLagLimitsOnlyManyCalls(t *testing.T) {
	runProcess(t, maxLag*9/8, func(p *testProcess) {
		p.startOperations(2000, time.Second)
		p.requireActiveCount(3*minCPULimit, 4*minCPULimit)
	})
}

func TestCPULimitedProcessRefusesExcessAndRecovers(t *testing.T) {
	runProcess(t, severeLag, func(p *testProcess) {
		p.startOperations(3000, time.Second)
		p.requireActiveCount(minCPULimit, minCPULimit)
		if refusedCount := p.refusedCount.Load(); refusedCount < 1500 {
			t.Errorf("refusedCount=%d, expected at least 1500", refusedCount)
		}
		p.delay.Store(0)
		p.startOperations(1500, time.Second)
		p.requireActiveCount(99, 100)
	})
}

func TestLimitFollowsCapacityOfStore(t *testing.T) {
	runProcess(t, 0, func(p *testProcess) {
		for _, count := range []int64{40, 16} {
			p.capacity.Store(count)
			p.startOperations(8000, time.Second)
			const sampleCount = 100 // The limit oscillates around the capacity.
			var total int64
			for range sampleCount {
				p.startOperations(20, time.Second)
				synctest.Wait()
				total += p.activeCount.Load()
			}
			if mean := float64(total) / sampleCount; mean < float64(count-2) || mean > float64(count+1) {
				t.Errorf("capacity=%d: mean activeCount=%g, expected %d to %d", count, mean, count-2, count+1)
			}
		}
		p.capacity.Store(1000)
		p.startOperations(3000, time.Second)
		p.requireActiveCount(99, 100)
	})
}

func TestStoreThatBecomesSlowIsNotLimited(t *testing.T) {
	runProcess(t, 0, func(p *testProcess) {
		for _, slowness := range []int64{3, 0, 8} {
			p.slowness.Store(slowness)
			p.startOperations(2000, time.Second)
			p.requireActiveCount(99, 100)
		}
	})
}

// A store that slows in two steps resembles a queue.
func TestStoreThatIsSlowAtAnyLoadIsLimitedOnlyForAWhile(t *testing.T) {
	runProcess(t, 0, func(p *testProcess) {
		for range 2 { // The store recovers in between, so the second slowdown is limited again.
			p.slowness.Store(1)
			p.startOperations(200, time.Second)
			p.slowness.Store(3)
			p.startOperations(3200, time.Second)
			p.requireActiveCount(minStoreLimit, minStoreLimit)
			p.startOperations(6000, time.Second)
			p.requireActiveCount(99, 100)
			p.slowness.Store(0)
			p.startOperations(2000, time.Second)
		}
	})
}

func TestSheddingProcessPrefersNewOperationsWithEnoughTime(t *testing.T) {
	runProcess(t, severeLag, func(p *testProcess) {
		p.startOperations(4000, 4*time.Second)
		for timeout, isExpected := range map[time.Duration]bool{4 * time.Second: true, 2 * operationDuration: false} {
			ctx, cancel := context.WithTimeout(p.t.Context(), timeout)
			startedAt := time.Now()
			admittedAt, err := p.AdmitCall(ctx, PriorityRead, nil)
			if cancel(); err == nil {
				p.FinishCall(admittedAt)
			}
			if wait := time.Since(startedAt); (err == nil) != isExpected || wait > operationDuration {
				t.Errorf("timeout=%v: err=%v after %v, expected admission=%t within %v", timeout, err, wait, isExpected, operationDuration)
			}
		}
	})
}

func TestCPULimitedProcessCompletesOperationsThatCanWait(t *testing.T) {
	runProcess(t, time.Second, func(p *testProcess) {
		p.startOperations(1000, time.Minute)
		if p.operations.Wait(); p.successCount.Load() != 1000 {
			t.Errorf("successCount=%d, expected 1000", p.successCount.Load())
		}
	})
}

// Every admitted operation waits for a nested one, which is queued behind the outer ones.
func TestNestedOperationsCompleteWhileOtherCodeUsesTheCPU(t *testing.T) {
	runProcess(t, severeLag, func(p *testProcess) {
		var runOperation func(depth int) error
		runOperation = func(depth int) error {
			ctx, cancel := context.WithTimeout(p.t.Context(), 30*time.Second)
			defer cancel()
			admittedAt, err := p.AdmitCall(ctx, PriorityRead, nil)
			if err != nil {
				return err
			}
			defer p.FinishCall(admittedAt)
			if time.Sleep(operationDuration); depth == 0 {
				return runOperation(depth + 1)
			}
			return nil
		}
		for range 200 {
			p.operations.Go(func() {
				for range 5 {
					if runOperation(0) != nil {
						p.refusedCount.Add(1)
					}
				}
			})
		}
		if p.operations.Wait(); p.refusedCount.Load() > 0 {
			p.t.Errorf("refusedCount=%d of 1000, expected 0", p.refusedCount.Load())
		}
	})
}

func TestWriteIsAdmittedAheadOfExcessReads(t *testing.T) {
	runProcess(t, severeLag, func(p *testProcess) {
		p.startOperations(2000, time.Minute)
		ctx, cancel := context.WithTimeout(p.t.Context(), 4*operationDuration)
		defer cancel()
		admittedAt, err := p.AdmitCall(ctx, PriorityNewCommit, nil)
		if err != nil {
			p.t.Errorf("err=%v, expected the write to be admitted", err)
			return
		}
		p.FinishCall(admittedAt)
	})
}

func TestOperationsOfOneGroupAreAdmittedTogetherAndCountOnce(t *testing.T) {
	runProcess(t, severeLag, func(p *testProcess) {
		p.startOperations(1000, time.Minute)
		admissions := make([]Admission, 200)
		var members sync.WaitGroup
		for index := range admissions {
			members.Go(func() {
				ctx, cancel := context.WithTimeout(p.t.Context(), time.Minute)
				defer cancel()
				var err error
				if admissions[index], err = p.AdmitCall(ctx, PriorityRead, func() string { return "head" }); err != nil {
					p.t.Error(err)
				}
			})
			p.startOperations(2, time.Minute)
		}
		members.Wait()
		time.Sleep(2 * operationDuration)
		p.requireActiveCount(minCPULimit-1, minCPULimit-1)
		for _, admission := range admissions {
			if p.FinishCall(admission); !admission.time.Equal(admissions[0].time) {
				p.t.Errorf("admitted at %v, expected %v", admission.time, admissions[0].time)
			}
		}
	})
}

func TestSheddingProcessWithOnlyShortTimeoutsKeepsItsThroughput(t *testing.T) {
	runProcess(t, severeLag, func(p *testProcess) {
		p.startOperations(10_000, 3*operationDuration)
		if expected := int64(minCPULimit * 10 * time.Second / operationDuration); p.successCount.Load() < expected*9/10 {
			p.t.Errorf("successCount=%d, expected about %d", p.successCount.Load(), expected)
		}
	})
}
