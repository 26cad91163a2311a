package removal

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// RepeatPass calls runPass for the passes in [firstPassIndex, maxPassCount) until one is complete.
// If erasures keep removing what a long pass needs, none would ever be.
// After policy.MaxUndelayedPassCount passes, new erasures therefore wait before they remove versions.
// A pass renews that delay for twice the duration of all earlier ones, so a stalled pass does not block erasures, and a slow one is repeated with more time.
func (r Remover) RepeatPass(ctx context.Context, firstPassIndex, maxPassCount int, runPass func() (bool, error)) (isComplete bool, err error) {
	start := time.Now()
	for passIndex := firstPassIndex; passIndex < maxPassCount && !isComplete && err == nil; passIndex++ {
		isComplete, err = func() (bool, error) {
			if passIndex >= policy.MaxUndelayedPassCount {
				renewalDeadline := time.Now().Add(max(policy.ErasureDelayDuration, 2*time.Since(start)))
				defer r.delayErasures(ctx, renewalDeadline).Release(ctx)
			}
			return runPass()
		}()
	}
	return isComplete, err
}

// delayErasures only logs its failures: they cost a further pass, or delay erasures for up to policy.ErasureDelayDuration.
func (r Remover) delayErasures(ctx context.Context, renewalDeadline time.Time) *Protection {
	id := r.registry.NewProtectionID()
	storeDelay := func() bool {
		if !time.Now().Before(renewalDeadline) {
			return false
		}
		r.partitions.Telemetry.ReportFailure(ctx, "delay erasures", r.runStep(ctx, func(ctx context.Context) error { return r.registry.DelayErasures(ctx, id) }))
		return true
	}
	storeDelay()
	return &Protection{remover: r, id: id, stopRenewal: background.StartPeriodic(ctx, policy.ErasureDelayRenewalInterval, storeDelay)}
}
