package txn

import "context"

// GetTimestamp returns a timestamp between the instance's acknowledged commits and its later ones.
func (r *Runner) GetTimestamp() uint64 {
	_ = r.partitions.WaitForClock(context.Background()) // The selection has a timeout of its own.
	// Another instance with the same wall time may still begin a commit at it.
	timestamp := r.Settings.GetWallMicros() - 1
	r.partitions.RecordReachedTimestamp(timestamp)
	r.maxAcknowledged.RaiseValue(timestamp)
	return r.maxAcknowledged.GetValue()
}

// PassTimestamp returns when the commits that begin from then on sort above timestamp, which is that of a commit.
func (r *Runner) PassTimestamp(ctx context.Context, timestamp uint64) error {
	return r.waitToAcknowledge(ctx, timestamp, r.partitions.GetMaxWallMicros())
}
