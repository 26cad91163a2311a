package conflict

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// ResendAfterBlockers queues the resolutions of blockers, whose statuses are final, and then blocked. One PUT carries them all.
func (r *Resolver) ResendAfterBlockers(view *partition.View, blockers []Blocker, blocked *partition.Submission) {
	resolutions := make([]*partition.Submission, len(blockers))
	for index, b := range blockers {
		resolutions[index] = r.NewResolution(view.Keys.Start, b.Status)
		resolutions[index].AllowDeferral()
	}
	blocked.SendRequestAfter(view, resolutions...)
	r.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
		for _, resolution := range resolutions {
			_, err := resolution.WaitForOutcome(ctx)
			r.Telemetry.ReportFailure(ctx, "resolve intent", err)
		}
	})
}
