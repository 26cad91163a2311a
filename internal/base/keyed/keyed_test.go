package keyed

import (
	"sync"
	"sync/atomic"
	"testing"
)

// An update that waits for the lock of a state that is being removed must not be applied to that state.
func TestUpdateIsNotLostBesideRemoval(t *testing.T) {
	const writerCount, updateCount, batchSize = 8, 3000, 3
	var counts Map[int]
	var total atomic.Int64
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for range updateCount {
				counts.UpdateState("key", func(count *int) bool {
					if *count++; *count == batchSize {
						total.Add(batchSize)
					}
					return *count < batchSize
				})
			}
		})
	}
	writers.Wait()
	if keys := counts.ListKeys(); total.Load() != writerCount*updateCount || len(keys) > 0 {
		t.Errorf("total=%d keys=%q, expected %d and none", total.Load(), keys, writerCount*updateCount)
	}
}
