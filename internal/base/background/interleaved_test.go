package background

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunInterleavedCallsEachIndexOnceAndOverlapsSharedWaits(t *testing.T) {
	const groupSize = maxParallelism
	for _, count := range []int{0, 1, maxParallelism, maxParallelism + 1, 7*maxParallelism - 3, 8 * maxParallelism} {
		synctest.Test(t, func(t *testing.T) {
			callCounts, loads, startedAt := make([]atomic.Int32, count), make([]func() context.Context, count/groupSize+1), time.Now()
			for index := range loads {
				loads[index] = sync.OnceValue(func() context.Context {
					loaded, finish := context.WithCancel(t.Context())
					time.AfterFunc(time.Second, finish)
					return loaded
				})
			}
			err := RunInterleaved(t.Context(), count, func(_ context.Context, index int) error {
				<-loads[index/groupSize]().Done()
				callCounts[index].Add(1)
				return nil
			})
			if duration := time.Since(startedAt); err != nil || duration > 2*time.Second {
				t.Errorf("count=%d: err=%v duration=%v, expected at most two waits in sequence", count, err, duration)
			}
			for index := range callCounts {
				if callCount := callCounts[index].Load(); callCount != 1 {
					t.Errorf("count=%d index=%d: callCount=%d, expected 1", count, index, callCount)
				}
			}
		})
	}
}
