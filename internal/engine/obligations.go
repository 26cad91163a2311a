package engine

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// meetObligations does the maintenance that a call cannot leave to the background, in at most
// half of the call's remaining time. It does not affect the call's result.
func (e *Engine) meetObligations(ctx context.Context, obligations *partition.Obligations) {
	views := obligations.GetViews()
	if len(views) == 0 {
		return
	}
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, min(time.Until(deadline)/2, e.resolver.Store.GetDelay(policy.ObligationTimeout)))
	defer cancel()
	err := background.RunParallel(ctx, len(views), func(ctx context.Context, index int) error {
		return errors.Join(e.resolver.ClearExpiredIntents(ctx, views[index]), e.resolver.Partitions.Maintenance.WaitForMaintenance(ctx, views[index].Keys.Start))
	})
	if ctx.Err() == nil {
		e.resolver.Telemetry.ReportFailure(ctx, "resolve abandoned intent", err)
	}
}
