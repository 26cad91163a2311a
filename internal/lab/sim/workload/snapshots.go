package workload

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
)

// streamSnapshots is the first random stream of openSnapshots.
const streamSnapshots = 1 << 48

// openSnapshots keeps calling OpenSnapshot beside the clients of a few profiles, until ctx ends. In
// all profiles, the clocks that it advances would hide faults of other reads.
func (d *Driver) openSnapshots(ctx context.Context, r Random) {
	if !r.DrawBool(0.25) {
		return
	}
	for background.SleepFor(ctx, r.DrawDuration(10*time.Millisecond, time.Second)) == nil {
		d.RunRequest(r.IntN(d.instanceCount), checker.Request{Kind: checker.KindOpenSnapshot, Timeout: defaultTimeout})
	}
}
