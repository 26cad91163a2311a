package recordremoval

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
)

// RunRangeRemoval is RunRemoval for a parent or a stream. It may take several transactions, so an import or restore of the parent stops it.
func (r *RecordRange) RunRangeRemoval(ctx context.Context, name string, run func(context.Context) error) error {
	if prefix, isGrouped := catalog.FindParentPrefix(r.Keys.Start); isGrouped {
		r.acquisitionKey = prefix + acquisitionTag
	}
	return r.RunRemoval(ctx, name, run)
}

// DeleteRange is DeleteRecords that supersedes the imports and restores of r.parent even if that has no record.
func (r *RecordRange) DeleteRange(ctx context.Context, excluded ...keyrange.Range) error {
	startTimestamp := r.Deletion.GetTimestamp()
	err := r.DeleteRecords(ctx, excluded...)
	if err == nil && r.Parent != nil && r.revocationTimestamp.Load() == 0 {
		err = r.revokeClaim(ctx, startTimestamp)
	}
	if err != nil {
		return err
	}
	return r.requireNoSupersededValue(ctx, keyrange.Set{r.Keys}.SubtractSet(keyrange.NewSet(excluded...)), startTimestamp)
}

func (r *RecordRange) EraseRange(ctx context.Context) error {
	return r.RunRangeRemoval(ctx, engine.OperationErase, func(ctx context.Context) error {
		if err := r.DeleteRange(ctx); err != nil {
			return err
		}
		if err := schema.EraseCheckpoints(ctx, r.Engine, r.Keys, keyrange.Pattern{}); err != nil {
			return err
		}
		if err := r.EraseRecordVersions(ctx, func(timestamp uint64) head.Purge { return removal.NewKeyPurge(timestamp, r.Keys, r.Keys) }); err != nil {
			return err
		}
		return r.RequireNoErasedValue(ctx)
	})
}
