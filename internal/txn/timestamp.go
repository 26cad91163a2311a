package txn

import "context"

// GetTimestamp returns a timestamp between the instance's acknowledged commits and its later ones.
func (r *Runner) GetTimestamp() uint64 {
	r.waitForClockSelection()
	// Another instance with the same wall time may still begin a commit at it.
	timestamp := r.Settings.GetWallMicros() - 1
	r.partitions.RecordReachedTimestamp(timestamp)
	r.maxAcknowledged.RaiseValue(timestamp)
	return r.maxAcknowledged.GetValue()
}

// waitForClockSelection waits for at most the operation timeout. It counts that in steps, so that a pause of the process uses up only one.
// The instance then has the time of a store-only instance, until the selection ends.
func (r *Runner) waitForClockSelection() {
	const stepCount = 16
	for step := 0; step < stepCount && r.partitions.IsSelectingClock(); step++ {
		ctx, cancel := context.WithTimeout(context.Background(), r.Settings.OperationTimeout/stepCount)
		_ = r.partitions.WaitForClock(ctx) // The loop condition has the result.
		cancel()
	}
}

// PassTimestamp returns when the commits that begin from then on sort above timestamp, which is that of a commit.
func (r *Runner) PassTimestamp(ctx context.Context, timestamp uint64) error {
	return r.waitToAcknowledge(ctx, timestamp, r.partitions.GetMaxWallMicros())
}
