package background

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCloseWaitsForGoroutinesStartedAfterCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expectedCount = 3
		group := NewGroup()
		var endedCount atomic.Int32
		var runWork func(ctx context.Context)
		runWork = func(ctx context.Context) {
			<-ctx.Done()
			time.Sleep(time.Second)
			if endedCount.Add(1) < expectedCount {
				group.StartGoroutine(runWork)
			}
		}
		group.StartGoroutine(runWork)
		if err := group.Close(t.Context()); err != nil || endedCount.Load() != expectedCount {
			t.Errorf("Close returned %v after %d goroutines had ended, expected nil after %d", err, endedCount.Load(), expectedCount)
		}
		time.Sleep(time.Minute)
	})
}
