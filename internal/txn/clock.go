package txn

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// maxClockSampleCount bounds the heads in which an instance looks for the readings of other clocks.
const maxClockSampleCount = 256

// clockSelectionTimeout bounds the store requests of a member's selection. Its wait for the other members is shorter.
const clockSelectionTimeout = time.Minute

// prepareStore checks the store's clock and configuration before a transaction.
func (r *Runner) prepareStore(ctx context.Context) error {
	r.store.LogBucketExpiration()
	return r.store.PrepareCommitClock(ctx, r.partitions.Directory.Names, r.sampleHeads)
}

// SelectClock selects the clock of a new instance. A member has to join first, so it
// does that in the background, and whatever takes a time calls Manager.WaitForClock.
func (r *Runner) SelectClock(ctx context.Context) {
	selectClock := func(ctx context.Context) {
		r.Telemetry.ReportFailure(ctx, "select clock", r.store.PrepareReadClock(ctx, r.partitions.Directory.Names, r.sampleHeads))
	}
	if r.Settings.Peers == nil {
		selectClock(ctx)
		return
	}
	endSelection := r.partitions.BeginClockSelection()
	r.Tasks.StartGoroutine(func(ctx context.Context) {
		defer endSelection()
		ctx, cancel := context.WithTimeout(ctx, clockSelectionTimeout)
		defer cancel()
		selectClock(ctx)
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
