package txn

import (
	"context"
	"time"
)

// GetTimestamp returns a timestamp between the instance's acknowledged commits and its later ones.
func (r *Runner) GetTimestamp() uint64 {
	// An unmeasured clock is read for the middle of the wait. That instant is within the call
	// by the other members' clocks too, unless they differ from this one by half of the wait.
	halfWait := r.waitForClockSelection() / 2
	if halfWait == 0 {
		_ = r.store.WaitForPresent(context.Background(), r.partitions.Directory.Names) // Only its context can fail it.
	}
	// Another instance with the same wall time may still begin a commit at it.
	timestamp := r.Settings.GetWallMicros() - 1
	timestamp -= min(uint64(halfWait.Microseconds()), timestamp)
	r.partitions.RecordReachedTimestamp(timestamp)
	r.maxAcknowledged.RaiseValue(timestamp)
	return r.maxAcknowledged.GetValue()
}

// waitForClockSelection waits for at most the operation timeout. It counts that in steps, so that a pause of the process uses up only one.
// It returns the duration of the wait if the selection has not ended, and otherwise 0.
func (r *Runner) waitForClockSelection() time.Duration {
	const stepCount = 16
	startedAt := time.Now()
	for step := 0; step < stepCount && r.partitions.IsSelectingClock(); step++ {
		ctx, cancel := context.WithTimeout(context.Background(), r.Settings.OperationTimeout/stepCount)
		_ = r.partitions.WaitForClock(ctx) // The loop condition has the result.
		cancel()
	}
	if !r.partitions.IsSelectingClock() {
		return 0
	}
	return time.Since(startedAt)
}

// PassTimestamp returns when the commits that begin from then on sort above timestamp, which is that of a commit.
func (r *Runner) PassTimestamp(ctx context.Context, timestamp uint64) error {
	return r.waitToAcknowledge(ctx, timestamp, r.partitions.GetMaxWallMicros())
}
