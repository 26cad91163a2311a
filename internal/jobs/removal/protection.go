package removal

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

// Protection keeps retention policies from making a timestamp unreadable. It expires if its instance dies.
type Protection struct {
	remover     Remover
	id          uint64
	stopRenewal context.CancelFunc
	timestamp   uint64
	// unfinished has the earlier trims, whose instances may be paused or dead.
	unfinished []registry.Trim
}

// ProtectTimestamp protects timestamp in keys until Release. Once it has returned, no later pass raises a history
// floor of keys above timestamp. An earlier pass may do so at any time, which reads report.
// It removes nothing, and erasures do not wait for it.
func (r Remover) ProtectTimestamp(ctx context.Context, keys keyrange.Set, timestamp uint64) (*Protection, error) {
	released, stopRenewal := context.WithCancel(context.WithoutCancel(ctx))
	p, span := &Protection{r, r.registry.NewProtectionID(), stopRenewal, timestamp, nil}, keyrange.ForKey("")
	if len(keys) > 0 {
		span = keys.GetSpan()
	}
	err := r.runStep(ctx, func(ctx context.Context) (err error) {
		p.unfinished, err = r.registry.AddProtection(ctx, p.id, span, timestamp)
		return err
	})
	r.partitions.Tasks.StartGoroutine(func(ctx context.Context) { p.renewUntilReleased(ctx, released.Done()) })
	if err != nil {
		p.Release(ctx)
		return nil, err
	}
	return p, nil
}

// CheckEarlierTrims returns ErrHistoryUnavailable if an earlier pass may still make the timestamp unreadable in keys.
func (p *Protection) CheckEarlierTrims(ctx context.Context, keys keyrange.Set) error {
	for _, trim := range p.unfinished {
		for _, part := range keys.IntersectRange(trim.Keys) {
			if err := p.remover.checkUnfinishedTrim(ctx, trim, part, p.timestamp); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkUnfinishedTrim returns ErrHistoryUnavailable if trim selects a version in keys that has ended after timestamp.
func (r Remover) checkUnfinishedTrim(ctx context.Context, trim registry.Trim, keys keyrange.Range, timestamp uint64) (err error) {
	reader, isSelected := r.getRemnantReader(), false
	atTimestamp := reader.NewSnapshotSession(read.NewSnapshot(timestamp), nil)
	var replaced []tree.Entry
	_, _, scanErr := reader.ScanVersionsAfter(read.WithoutValues(ctx), keys, timestamp, trim.MaxEndTimestamp, func(version tree.Entry) bool {
		if version.Timestamp <= timestamp || !trim.Pattern.MatchesKey(version.Key) {
			return true
		}
		if len(replaced) == 0 || replaced[0].Key != version.Key {
			replaced, err = atTimestamp.GetRange(ctx, newFirstValueScan(keyrange.ForKey(version.Key)))
		}
		isSelected = version.IsTombstone() || len(replaced) > 0 && replaced[0].Timestamp <= trim.MaxTimestamp
		replaced = []tree.Entry{version}
		return err == nil && !isSelected
	})
	if err = cmp.Or(scanErr, err); err == nil && isSelected {
		return fmt.Errorf("%w: an unfinished retention pass may remove versions of timestamp %d; choose a later time, or declare a longer retention", failure.ErrHistoryUnavailable, timestamp)
	}
	return err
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

// getRemnantReader returns a reader of whatever versions other removals have left.
func (r Remover) getRemnantReader() read.Reader {
	reader := r.engine.GetReader()
	reader.AcceptsErasures, reader.IgnoresFloors = true, true
	return reader
}

func newFirstValueScan(keys keyrange.Range) read.Scan {
	return read.Scan{Keys: keys, Limit: 1, IncludesRecords: true, OmitsValues: true}
}
