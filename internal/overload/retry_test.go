package overload

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBudgetReservesTokensForHigherPriorities(t *testing.T) {
	var budget Budget
	for priority := PriorityWait; priority <= PriorityInDoubt; priority++ {
		count := 0
		for budget.TakeToken(priority, 0) {
			count++
		}
		if count == 0 {
			t.Errorf("priority=%d got no token after the lower priorities had taken all of theirs", priority)
		}
	}
}

func TestRefusedCallsAreRetriedWithinTheBudgetAndThenShed(t *testing.T) {
	const callCount, timeout = 1000, 2 * time.Second
	for priority, expected := range map[Priority]error{PriorityRead: ErrShed, PriorityRunningCommit: ErrShed, PriorityInDoubt: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			s := NewState(Environment{MaxLag: time.Second, AddJitter: addNoJitter})
			ctx, cancel := context.WithTimeout(WithPriority(t.Context(), priority), timeout)
			defer cancel()
			var calls sync.WaitGroup
			var retryCount atomic.Int64
			for range callCount {
				calls.Go(func() {
					var backoff Backoff
					err := s.WaitForRetry(ctx, &backoff, 80*time.Millisecond)
					for ; err == nil; err = s.WaitForRetry(ctx, &backoff, 80*time.Millisecond) {
						retryCount.Add(1)
					}
					if !errors.Is(err, expected) {
						t.Errorf("priority=%d: err=%v, expected %v", priority, err, expected)
					}
				})
			}
			if calls.Wait(); retryCount.Load() == 0 || retryCount.Load() > 2*maxTokenCount {
				t.Errorf("priority=%d: retryCount=%d, expected 1 to %d", priority, retryCount.Load(), 2*maxTokenCount)
			}
		})
	}
}

func TestShortageOfCPURefusesReadsBeforeRunningCommits(t *testing.T) {
	if idle, busy := getHandlerLimit(PriorityRead, 0.5), getHandlerLimit(PriorityRead, 100); busy <= handlerSize || busy > idle/10 {
		t.Errorf("limit of reads: %d when idle and %d when busy, expected a positive tenth at most", idle, busy)
	}
	if reads, commits := getServedShare(PriorityRead, 4), getServedShare(PriorityRunningCommit, 4); reads > 0.5 || commits != 1 {
		t.Errorf("served share: %g of reads and %g of running commits, expected at most half and all", reads, commits)
	}
}

func TestFallbackBoundsTheBytesOfReadsButNotOfCommits(t *testing.T) {
	const memberCount, headSize, seconds, latency = 600, 100 << 10, 10, 400 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		s, sizes := NewState(Environment{MaxLag: time.Second, AddJitter: addNoJitter}), map[Priority]int{}
		for range 100 * seconds {
			for _, priority := range []Priority{PriorityRead, PriorityNewCommit} {
				ctx, cancel := context.WithTimeout(WithPriority(t.Context(), priority), time.Millisecond)
				if isReserved, _ := s.ReserveFallback(ctx, memberCount, headSize); isReserved {
					time.AfterFunc(latency, func() {
						s.RecordDownload(ctx, headSize)
						s.ReleaseFallback(ctx, headSize)
					})
					sizes[priority] += headSize
				}
				cancel()
			}
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(latency)
		if fleetRate := sizes[PriorityRead] * memberCount / seconds; fleetRate < fallbackRate || fleetRate > 2*fallbackRate || sizes[PriorityNewCommit] != 100*seconds*headSize {
			t.Errorf("fleetRate=%d sizes=%v, expected reads at 1 to 2 times %d bytes per second, and every commit", fleetRate, sizes, fallbackRate)
		}
	})
}
