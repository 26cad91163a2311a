package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const operationDuration, maxSchedulingDelay = 100 * time.Millisecond, 8 * time.Millisecond

// testProcess is a Controller whose scheduling delay the test sets.
type testProcess struct {
	*Controller
	t                                       *testing.T
	delay                                   atomic.Int64
	getLoad                                 func() float64
	operations                              sync.WaitGroup
	activeCount, successCount, refusedCount atomic.Int64
}

func runProcess(t *testing.T, delay time.Duration, script func(*testProcess)) {
	synctest.Test(t, func(t *testing.T) {
		tasks := background.NewGroup()
		p := &testProcess{t: t, getLoad: func() float64 { return 0 }}
		p.Controller = NewController(tasks, maxSchedulingDelay, func() float64 { return p.getLoad() })
		p.delay.Store(int64(delay))
		p.measureDelay = func() time.Duration { return measureSchedulingDelay() + time.Duration(p.delay.Load()) }
		script(p)
		p.operations.Wait()
		if err := tasks.Close(t.Context()); err != nil || p.runningCount != 0 || p.countWaitersLocked() != 0 {
			t.Errorf("err=%v runningCount=%d waiterCount=%d after the last operation", err, p.runningCount, p.countWaitersLocked())
		}
	})
}

// startOperations starts count operations, one per millisecond.
func (p *testProcess) startOperations(count int, timeout time.Duration) {
	for range count {
		p.operations.Go(func() {
			ctx, cancel := context.WithTimeout(p.t.Context(), timeout)
			defer cancel()
			admittedAt, err := p.AdmitOperation(ctx, ClassRead, nil)
			if err != nil {
				if p.refusedCount.Add(1); !errors.Is(err, failure.ErrRetryable) || ctx.Err() != nil {
					p.t.Errorf("err=%v ctx.Err()=%v, expected ErrRetryable before the deadline", err, ctx.Err())
				}
				return
			}
			defer p.FinishOperation(admittedAt)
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
	runProcess(t, maxSchedulingDelay/2, func(p *testProcess) {
		p.startOperations(1000, time.Second)
		p.requireActiveCount(99, 100)
	})
}

func TestCPULimitedProcessRefusesExcessAndRecovers(t *testing.T) {
	runProcess(t, maxSchedulingDelay, func(p *testProcess) {
		p.startOperations(3000, time.Second)
		p.requireActiveCount(policy.MinCPULimit, policy.MinCPULimit)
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
		var capacity atomic.Int64
		p.getLoad = func() float64 { return float64(p.activeCount.Load()) / float64(capacity.Load()) }
		for _, count := range []int64{40, 16} {
			capacity.Store(count)
			p.startOperations(10_000, time.Second)
			p.requireActiveCount(count-2, count+1)
		}
		capacity.Store(1000)
		p.startOperations(3000, time.Second)
		p.requireActiveCount(99, 100)
	})
}

func TestStoreThatIsSlowAtAnyLoadIsLimitedOnlyForAWhile(t *testing.T) {
	runProcess(t, 0, func(p *testProcess) {
		var load atomic.Int64
		p.getLoad = func() float64 { return float64(load.Load()) }
		for range 2 { // The store recovers in between, so the second slowdown is limited again.
			load.Store(3)
			p.startOperations(2000, time.Second)
			p.requireActiveCount(policy.MinStoreLimit, policy.MinStoreLimit)
			p.startOperations(5000, time.Second)
			p.requireActiveCount(99, 100)
			load.Store(0)
			p.startOperations(2000, time.Second)
		}
	})
}

func TestSheddingProcessPrefersNewOperationsWithEnoughTime(t *testing.T) {
	runProcess(t, maxSchedulingDelay, func(p *testProcess) {
		p.startOperations(4000, 4*time.Second)
		for timeout, isExpected := range map[time.Duration]bool{4 * time.Second: true, 2 * operationDuration: false} {
			ctx, cancel := context.WithTimeout(p.t.Context(), timeout)
			startedAt := time.Now()
			admittedAt, err := p.AdmitOperation(ctx, ClassRead, nil)
			if cancel(); err == nil {
				p.FinishOperation(admittedAt)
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
	runProcess(t, maxSchedulingDelay, func(p *testProcess) {
		var runOperation func(depth int) error
		runOperation = func(depth int) error {
			ctx, cancel := context.WithTimeout(p.t.Context(), 30*time.Second)
			defer cancel()
			admittedAt, err := p.AdmitOperation(ctx, ClassRead, nil)
			if err != nil {
				return err
			}
			defer p.FinishOperation(admittedAt)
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
	runProcess(t, maxSchedulingDelay, func(p *testProcess) {
		p.startOperations(2000, time.Minute)
		ctx, cancel := context.WithTimeout(p.t.Context(), 4*operationDuration)
		defer cancel()
		admittedAt, err := p.AdmitOperation(ctx, ClassWrite, nil)
		if err != nil {
			p.t.Errorf("err=%v, expected the write to be admitted", err)
			return
		}
		p.FinishOperation(admittedAt)
	})
}

func TestOperationsOfOneGroupAreAdmittedTogetherAndCountOnce(t *testing.T) {
	runProcess(t, maxSchedulingDelay, func(p *testProcess) {
		p.startOperations(1000, time.Minute)
		admissions := make([]Admission, 200)
		var members sync.WaitGroup
		for index := range admissions {
			members.Go(func() {
				ctx, cancel := context.WithTimeout(p.t.Context(), time.Minute)
				defer cancel()
				var err error
				if admissions[index], err = p.AdmitOperation(ctx, ClassRead, func() string { return "head" }); err != nil {
					p.t.Error(err)
				}
			})
			p.startOperations(2, time.Minute)
		}
		members.Wait()
		time.Sleep(2 * operationDuration)
		p.requireActiveCount(policy.MinCPULimit-1, policy.MinCPULimit-1)
		for _, admission := range admissions {
			if p.FinishOperation(admission); !admission.time.Equal(admissions[0].time) {
				p.t.Errorf("admitted at %v, expected %v", admission.time, admissions[0].time)
			}
		}
	})
}

func TestSheddingProcessWithOnlyShortTimeoutsKeepsItsThroughput(t *testing.T) {
	runProcess(t, maxSchedulingDelay, func(p *testProcess) {
		p.startOperations(10_000, 3*operationDuration)
		if expected := int64(policy.MinCPULimit * 10 * time.Second / operationDuration); p.successCount.Load() < expected*9/10 {
			p.t.Errorf("successCount=%d, expected about %d", p.successCount.Load(), expected)
		}
	})
}
