package txn

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// maxClockSampleCount bounds the heads in which an instance looks for the readings of other clocks.
const maxClockSampleCount = 256

// prepareStore checks the store's clock and configuration before a transaction.
func (r *Runner) prepareStore(ctx context.Context) error {
	r.store.LogBucketExpiration()
	return r.store.PrepareCommitClock(ctx, r.partitions.Directory.Names, r.sampleHeads)
}

// SelectClock selects the clock of a new instance.
func (r *Runner) SelectClock(ctx context.Context) {
	r.partitions.RunClockSelection(ctx, func(ctx context.Context) {
		r.Telemetry.ReportFailure(ctx, "select clock", r.store.PrepareReadClock(ctx, r.partitions.Directory.Names, r.sampleHeads))
	})
}

// sampleHeads fetches heads that are spread evenly over the directory.
func (r *Runner) sampleHeads(ctx context.Context) error {
	starts, err := r.partitions.Directory.ListStarts(ctx, keyrange.Range{})
	if err != nil {
		return err
	}
	count, freshness := min(len(starts), maxClockSampleCount), r.partitions.RequireFresh()
	return background.RunParallel(ctx, count, func(ctx context.Context, index int) error {
		_, err := r.partitions.LoadHead(ctx, starts[index*len(starts)/count], freshness)
		return err
	})
}
