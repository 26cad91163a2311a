package engine

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
)

// OperationErase is the name of every call that promises that no stored object holds the erased values.
const OperationErase = "erase"

// GetSweepScheduler returns the instance's share in repeating the sweeps of erasures.
func (e *Engine) GetSweepScheduler() *sweep.Scheduler { return e.sweeps }

// checkOverwritesDestroy returns ErrVersionedBucket if the store keeps what an erasure has overwritten.
func (e *Engine) checkOverwritesDestroy() error {
	if !e.resolver.Store.GetBucketSettings().IsVersioned {
		return nil
	}
	return fmt.Errorf("%w: the database no longer has the erased values, but noncurrent object versions hold them until those are deleted", failure.ErrVersionedBucket)
}

// prepareMaintenance checks the storage format before an operation that writes outside transactions.
func (e *Engine) prepareMaintenance(ctx context.Context, name string) error {
	if name != OperationErase && name != "collect_garbage" && name != "apply_retention" {
		return nil
	}
	return e.resolver.Partitions.Directory.Format.RequireCurrentFormat(ctx)
}
