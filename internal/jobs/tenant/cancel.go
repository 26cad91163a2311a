package tenant

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// revertChanges is the jobs.Handler.Revert of imports and restores.
func revertChanges(ctx context.Context, job *jobs.Job) (json.RawMessage, error) {
	return commitPlan(ctx, job, func(ctx context.Context, _ uint64) (changePlan, error) { return planCancellation(ctx, job) })
}

// checkCancellation is the jobs.Handler.CheckRevert of imports and restores. Only an index that
// is newer than the job can keep the earlier values from returning.
func checkCancellation(ctx context.Context, job *jobs.Job) error {
	c, err := catalog.LoadCatalog(ctx, job.Engine)
	if err != nil || c.Timestamp <= job.Cutoff {
		return err
	}
	plan, err := planCancellation(ctx, job)
	if plan.Close(ctx); err != nil {
		return fmt.Errorf("job %q is unchanged, because its cancellation would fail: %w", job.ID, err)
	}
	return nil
}

// planCancellation checks the reversals of job. The caller must close the result.
func planCancellation(ctx context.Context, job *jobs.Job) (changePlan, error) {
	r, _, err := decodeParameters(job)
	if err != nil {
		return changePlan{}, err
	}
	snapshot, err := openParentSnapshot(ctx, r, job.Cutoff)
	if err != nil {
		return changePlan{}, err
	}
	writer := NewParentWriter(snapshot, getTables(ctx))
	writer.isCancellation = true
	cancellation := &transfer.Cancellation{ReversalScan: jobs.ReversalScan{Job: job, Keys: job.Scope, CompanionSuffix: catalog.ManifestSuffix, IsDerivedKey: func(key string) bool {
		// The only error is that of a dropped table, which has nothing to revert.
		isManifest, err := snapshot.Finder.IsManifestKey(key)
		return isManifest || err != nil
	}}}
	source := func(ctx context.Context, visit func(ParentRecord) error) error {
		return cancellation.VisitRecords(ctx, func(reversal jobs.Reversal) error {
			record, err := snapshot.addIndexValues(ctx, reversal.Earlier, reversal.EarlierCompanion.Value, reversal.FirstTimestamp)
			if record.replacedTimestamp = reversal.Current.Timestamp; err != nil {
				return err
			}
			return visit(record)
		})
	}
	_, err = writer.CheckChanges(ctx, source)
	return changePlan{writer, func(ctx context.Context) (json.RawMessage, error) {
		if _, err := writer.commitChanges(ctx, source); err != nil {
			return nil, err
		}
		if err := cancellation.RevertMarkers(ctx); err != nil {
			return nil, err
		}
		result := cancellation.Result
		result.ConflictCount = writer.conflictCount.Load()
		result.UnrevertedCount += result.ConflictCount
		return json.Marshal(result)
	}}, err
}
