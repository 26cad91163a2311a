package removal

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

// Protection keeps retention policies from making a timestamp unreadable. It expires if its instance dies.
type Protection struct {
	remover     Remover
	id          uint64
	stopRenewal context.CancelFunc
}

// ProtectTimestamp protects timestamp in keys until Release. Once it has returned, no pass raises a history
// floor of keys above timestamp. An earlier pass may have done so, which reads report. Erasures do not wait for it.
func (r Remover) ProtectTimestamp(ctx context.Context, keys keyrange.Set, timestamp uint64) (*Protection, error) {
	released, stopRenewal := context.WithCancel(context.WithoutCancel(ctx))
	p, span := &Protection{r, r.registry.NewProtectionID(), stopRenewal}, keyrange.ForKey("")
	if len(keys) > 0 {
		span = keys.GetSpan()
	}
	var unfinished []registry.Trim
	err := r.runStep(ctx, func(ctx context.Context) (err error) {
		unfinished, err = r.registry.AddProtection(ctx, p.id, span, timestamp)
		return err
	})
	r.partitions.Tasks.StartGoroutine(func(ctx context.Context) { p.renewUntilReleased(ctx, released.Done()) })
	// The instance of such a trim may be paused. After these purges its own remove nothing more from keys.
	for _, trim := range unfinished {
		if purge := newTrimPurge(trim); err == nil {
			purge.Ranges, purge.MaxStatusTimestamp = keys.IntersectRange(trim.Keys), 0
			err = r.TrimVersions(ctx, purge)
		}
	}
	if err != nil {
		p.Release(ctx)
		return nil, err
	}
	return p, nil
}

func (p *Protection) renewUntilReleased(ctx context.Context, released <-chan struct{}) {
	for r := p.remover; background.SleepUnless(ctx, policy.ProtectionRenewalInterval, released) == nil && !background.IsClosed(released); {
		err := r.runStep(ctx, func(ctx context.Context) error { return r.registry.RenewProtection(ctx, p.id) })
		if background.IsClosed(released) {
			return
		}
		if r.partitions.Telemetry.ReportFailure(ctx, "protect timestamp", err); errors.Is(err, failure.ErrHistoryUnavailable) {
			return
		}
	}
}

// Release ends the protection. If ctx ends first, that continues in the background. After a failure the protection expires.
func (p *Protection) Release(ctx context.Context) {
	p.stopRenewal()
	r, done := p.remover, make(chan struct{})
	r.partitions.Tasks.StartTask(r.partitions.Settings.OperationTimeout, func(ctx context.Context) {
		defer close(done)
		r.partitions.Telemetry.ReportFailure(ctx, "release timestamp", r.registry.ReleaseProtection(ctx, p.id))
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
}
