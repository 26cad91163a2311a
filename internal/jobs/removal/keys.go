package removal

import (
	"context"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

const (
	// maxBatchKeyCount leaves room for the keys of the job, and of those that it supersedes.
	maxBatchKeyCount = txn.MaxKeyCount / 2
	// maxRangeBatchCount is the most values whose timestamps one batch of a range reads.
	maxRangeBatchCount = 16 << 10
)

func init() {
	RegisterPlanner(jobs.KindEraseKeys, planKeyErasure)
	RegisterPlanner(jobs.KindEraseKeyHistory, func(e *engine.Engine, job jobs.Definition) Plan {
		plan := planKeyErasure(e, job)
		plan.PrepareBatch = RetainCurrentValues
		return plan
	})
	RegisterPlanner(jobs.KindEraseRange, func(e *engine.Engine, job jobs.Definition) Plan {
		r, keys := NewRemover(e), job.Scope.GetSpan()
		return Plan{job.Scope, withoutPreparation(r.deleteRangePart), func(ctx context.Context, cutoff, endTimestamp uint64) error {
			if err := r.renewMarkers(ctx, keys, endTimestamp); err != nil {
				return err
			}
			purge := NewKeyPurge(endTimestamp, keys, keys)
			purge.MaxTimestamp = cutoff
			return r.EraseVersions(ctx, []head.Purge{purge, NewJobPurge(endTimestamp)})
		}}
	})
}

// planKeyErasure requires a scope of single keys.
func planKeyErasure(e *engine.Engine, job jobs.Definition) Plan {
	return Plan{
		Keys:         job.Scope,
		PrepareBatch: withoutPreparation(deleteKeys),
		EraseVersions: func(ctx context.Context, cutoff, endTimestamp uint64) error {
			return NewRemover(e).EraseVersions(ctx, []head.Purge{{Ranges: job.Scope, MaxTimestamp: cutoff, MaxEndTimestamp: endTimestamp}})
		},
	}
}

func deleteKeys(batch *Batch) error {
	var keys []string
	for _, key := range batch.Keys {
		if len(keys) == maxBatchKeyCount {
			batch.NextKey = key.Start
			break
		}
		keys = append(keys, key.Start)
	}
	versions, err := batch.Transaction.GetEntries(read.WithoutValues(batch.Context), keys...)
	for _, version := range versions {
		if !version.IsTombstone() && !batch.keepLaterValue(version) {
			batch.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: version.Key})
		}
	}
	return err
}

// RetainCurrentValues is a Plan.PrepareBatch that deletes nothing. Its read orders every later
// write above the cutoff, which so identifies the versions to retain at any clock offset.
func RetainCurrentValues(context.Context, keyrange.Set) (func(*Batch) error, error) {
	return func(batch *Batch) error {
		_, err := batch.Transaction.GetRange(batch.Context, read.Scan{Keys: batch.Keys.GetSpan(), OmitsValues: true})
		return err
	}, nil
}

// deleteRangePart is a batch of one range.
func (r Remover) deleteRangePart(batch *Batch) error {
	keys := batch.Keys.GetSpan()
	// No value is above the cutoff in the job's start, so that reads none.
	if batch.cutoff == head.MaxTimestamp {
		part, err := r.selectFirstPartitions(batch.Context, keys)
		if err != nil {
			return err
		}
		if batch.selectedRanges = []keyrange.Range{part}; part != keys {
			batch.NextKey = part.End
		}
		batch.markers, err = listDeletionMarkers(batch.Run, part)
		return err
	}
	values, err := batch.Transaction.GetRange(batch.Context, read.Scan{Keys: keys, Limit: maxRangeBatchCount + 1, IncludesRecords: true, OmitsValues: true})
	for index, value := range values {
		if index == maxRangeBatchCount || !batch.HasRoom() {
			batch.NextKey = strings.Clone(value.Key)
			break
		}
		batch.DeleteValue(value, value.Key)
	}
	return err
}

// withoutPreparation returns a Plan.PrepareBatch that returns run.
func withoutPreparation(run func(*Batch) error) func(context.Context, keyrange.Set) (func(*Batch) error, error) {
	return func(context.Context, keyrange.Set) (func(*Batch) error, error) { return run, nil }
}
