package engine

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
)

// OperationErase is the name of every call that promises that no stored object holds the erased values.
const OperationErase = "erase"

// isErasure reports whether the operation called name destroys stored values or keys.
func isErasure(name string) bool {
	return name == OperationErase || name == "drop_table" || name == "drop_index"
}

// GetSweepScheduler returns the instance's share in repeating the sweeps of erasures.
func (e *Engine) GetSweepScheduler() *sweep.Scheduler { return e.sweeps }

// prepareMaintenance checks the storage format before an operation that writes outside transactions.
func (e *Engine) prepareMaintenance(ctx context.Context, name string) error {
	if name != OperationErase && name != "collect_garbage" && name != "apply_retention" {
		return nil
	}
	if name == OperationErase && e.resolver.Partitions.Directory.Standby != nil {
		return e.resolver.Partitions.Directory.RefuseStandby()
	}
	return e.resolver.Partitions.Directory.Format.RequireWritableFormat(ctx)
}
