package background

import (
	"context"
	"runtime"
	"time"
)

// MeasureSchedulingDelay sleeps for duration, or until ctx ends, and returns how much longer the goroutine waited for a CPU.
func MeasureSchedulingDelay(ctx context.Context, duration time.Duration) time.Duration {
	startedAt := time.Now()
	_ = SleepFor(ctx, duration) // A shorter sleep has no delay.
	runtime.Gosched()           // A timer's goroutine skips the run queue.
	return max(time.Since(startedAt)-duration, 0)
}

// CheckDeadline is ctx.Err that also reports a deadline whose timer is due, but has not run yet.
func CheckDeadline(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
		<-ctx.Done()
	}
	return ctx.Err()
}
