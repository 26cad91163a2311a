package background

import (
	"context"
	"sync"
	"time"
)

// StartPeriodic calls work after each interval, until that returns false or ctx ends. stop ends the calls, and waits for a running one.
func StartPeriodic(ctx context.Context, interval time.Duration, work func() (continues bool)) (stop func()) {
	var running sync.WaitGroup
	stopped := make(chan struct{})
	running.Go(func() {
		for continues := true; continues; {
			continues = SleepUnless(ctx, interval, stopped) == nil && !IsClosed(stopped) && work()
		}
	})
	return func() {
		close(stopped)
		running.Wait()
	}
}
