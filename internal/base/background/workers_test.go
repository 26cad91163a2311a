package background

import (
	"testing"
	"testing/synctest"
)

func TestIdleWorkersAreReusedAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGroup()
		for _, jobCount := range []int64{3 * maxIdleWorkerCount, maxIdleWorkerCount} {
			release := make(chan struct{})
			for range jobCount {
				g.StartRequest(func() { <-release })
			}
			if synctest.Wait(); g.goroutineCount.Load() != jobCount {
				t.Errorf("goroutineCount=%d, expected one for each of %d blocked jobs", g.goroutineCount.Load(), jobCount)
			}
			close(release)
			if synctest.Wait(); g.goroutineCount.Load() != maxIdleWorkerCount {
				t.Errorf("goroutineCount=%d after the jobs, expected %d", g.goroutineCount.Load(), maxIdleWorkerCount)
			}
		}
		if err := g.Close(t.Context()); err != nil || g.goroutineCount.Load() != 0 {
			t.Errorf("Close: err=%v goroutineCount=%d, expected nil and 0", err, g.goroutineCount.Load())
		}
	})
}
