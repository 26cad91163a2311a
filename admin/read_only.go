package admin

import (
	"cmp"
	"context"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// ReadOnlyState is the result of [GetReadOnlyState]. Both counts are above 0 after an interrupted [SetReadOnly].
type ReadOnlyState struct {
	ReadOnlyPartitionCount int `json:"read_only_partition_count"`
	WritablePartitionCount int `json:"writable_partition_count"`
	// IsStandby means that all partitions are read-only until [PromoteStandby].
	IsStandby bool `json:"is_standby,omitempty"`

	maxVersion uint64
}

// GetReadOnlyState reads the head of every partition.
func GetReadOnlyState(ctx context.Context, db *ledger.DB) (state ReadOnlyState, err error) {
	e := engine.UnwrapHandle(db)
	state.IsStandby = e.GetReader().Partitions.Directory.Standby != nil
	var mutex sync.Mutex
	err = e.RunUnboundedOperation(ctx, "get_read_only", func(ctx context.Context) error {
		return e.GetReader().Partitions.VisitHeads(ctx, keyrange.Set{{}}, func(_ context.Context, view *partition.View, _ keyrange.Set) (*partition.View, error) {
			mutex.Lock()
			defer mutex.Unlock()
			if state.maxVersion = max(state.maxVersion, view.GetReadOnlyVersion()); view.IsReadOnly() || state.IsStandby {
				state.ReadOnlyPartitionCount++
			} else {
				state.WritablePartitionCount++
			}
			return view, nil
		})
	})
	return state, err
}

// SetReadOnly makes the database refuse all writes with ledger.ErrReadOnly, or accept them again. Reads, feeds and backups continue.
//
// Once it has made the database read-only, no transaction commits, not even one of a paused instance. A backup
// that starts afterwards therefore has every commit. After an error, call it again.
func SetReadOnly(ctx context.Context, db *ledger.DB, isReadOnly bool) error {
	state, err := GetReadOnlyState(ctx, db)
	if err = cmp.Or(err, engine.UnwrapHandle(db).GetReader().Partitions.Directory.RefuseStandby()); err != nil {
		return err
	}
	e := engine.UnwrapHandle(db)
	return e.RunUnboundedOperation(ctx, "set_read_only", func(ctx context.Context) error {
		partitions := e.GetReader().Partitions
		view, err := partitions.LoadHead(ctx, head.ReadOnlySequenceKey, partitions.RequireFresh())
		if err != nil {
			return err
		}
		// The number is stored first, so that no late PUT of this call can undo a later call.
		sequence := view.GetReadOnlySequence(state.maxVersion, isReadOnly)
		if err := e.RaiseFence(ctx, sequence); err != nil {
			return err
		}
		if err := e.RaiseFence(ctx, head.NewReadOnlyFence(sequence, isReadOnly)); err != nil || !isReadOnly {
			return err
		}
		// An attempt whose writes are all intents already needs no further write to commit.
		return e.GetResolver().AbortIntents(ctx, keyrange.Range{}, func(*head.Intent) bool { return true })
	})
}
