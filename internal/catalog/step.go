package catalog

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// AdmittedContextKey marks the context of a schema change inside an operation. Its
// steps must not wait for admission, because that operation holds a slot.
type AdmittedContextKey struct{}

// RunStep calls step, which is safe to repeat, with the instance's operation
// timeout, and again after a retryable failure.
func RunStep(ctx context.Context, e *engine.Engine, step func(context.Context) error) (err error) {
	if ctx.Value(AdmittedContextKey{}) != nil {
		return engine.HideUnknownOutcome(step(ctx))
	}
	return e.RunStep(ctx, "schema_step", step)
}

// OpenSnapshot returns a snapshot with every acknowledged commit in ranges.
func OpenSnapshot(ctx context.Context, e *engine.Engine, ranges ...keyrange.Range) (*read.Snapshot, error) {
	timestamps := make([]uint64, len(ranges))
	err := background.RunParallel(ctx, len(ranges), func(ctx context.Context, index int) error {
		return RunStep(ctx, e, func(ctx context.Context) error {
			snapshot, err := e.GetReader().OpenSnapshot(ctx, ranges[index], e.GetResolver().Partitions.RequireFresh())
			if err == nil {
				timestamps[index] = snapshot.Timestamp
			}
			return err
		})
	})
	return read.NewSnapshot(slices.Max(timestamps)), err
}
