package admin

import (
	"cmp"
	"context"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/standby"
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

// ErrReplacedByStandby is the ErrInvalidArgument with which [SetReadOnly] refuses to make a primary writable once
// the promotion of its standby can no longer be stopped.
var ErrReplacedByStandby = standby.ErrReplaced

// SetReadOnly makes the database refuse all writes with ledger.ErrReadOnly, or accept them again. Reads, feeds and backups continue.
//
// Once it has made the database read-only, no transaction commits, not even one of a paused instance. A backup
// that starts afterwards therefore has every commit. After an error, call it again.
//
// With false, it also stops an unfinished planned promotion of a standby, or returns [ErrReplacedByStandby].
func SetReadOnly(ctx context.Context, db *ledger.DB, isReadOnly bool) error {
	return setReadOnly(ctx, db, isReadOnly, false)
}

// ForceWritable is [SetReadOnly] with false that also releases a primary whose standby has been promoted. It is for the loss
// of that standby: nothing keeps the two databases from accepting conflicting writes.
func ForceWritable(ctx context.Context, db *ledger.DB) error {
	return setReadOnly(ctx, db, false, true)
}

func setReadOnly(ctx context.Context, db *ledger.DB, isReadOnly, isForced bool) error {
	state, err := GetReadOnlyState(ctx, db)
	if err = cmp.Or(err, engine.UnwrapHandle(db).GetReader().Partitions.Directory.RefuseStandby()); err != nil {
		return err
	}
	e := engine.UnwrapHandle(db)
	return e.RunUnboundedOperation(ctx, "set_read_only", func(ctx context.Context) error {
		if !isReadOnly && !isForced {
			if err := standby.RequireNoSuccessor(ctx, e, state.maxVersion); err != nil {
				return err
			}
		}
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
		fence := head.NewReadOnlyFence(sequence, isReadOnly)
		if !isReadOnly {
			if err := standby.RevokeSuccession(ctx, e, state.maxVersion, fence.Version, isForced); err != nil {
				return err
			}
		}
		if err := e.RaiseFence(ctx, fence); err != nil || !isReadOnly {
			return err
		}
		// An attempt whose writes are all intents already needs no further write to commit.
		return e.GetResolver().AbortIntents(ctx, keyrange.Range{}, func(*head.Intent) bool { return true })
	})
}
