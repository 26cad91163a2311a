package recordremoval

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
)

func init() {
	for kind, newPlan := range map[jobs.Kind]func(*RecordRange) removal.Plan{
		jobs.KindEraseRecord: func(r *RecordRange) removal.Plan {
			return removal.Plan{Keys: keyrange.Set{r.Keys}, PrepareBatch: r.prepareBatch, EraseVersions: r.eraseValues}
		},
		jobs.KindEraseRecordHistory: func(r *RecordRange) removal.Plan {
			return removal.Plan{Keys: keyrange.Set{r.Keys}, PrepareBatch: removal.RetainCurrentValues, EraseVersions: r.eraseValues}
		},
		jobs.KindEraseStream: (*RecordRange).planRangeErasure,
		jobs.KindEraseParent: func(r *RecordRange) removal.Plan { return r.withNextGeneration(r.planRangeErasure()) },
		jobs.KindDeleteParent: func(r *RecordRange) removal.Plan {
			idempotencyKeys := keyrange.ForPrefix(r.Keys.Start + catalog.IdempotencyTag)
			return r.withNextGeneration(removal.Plan{Keys: keyrange.Set{r.Keys}.SubtractSet(keyrange.Set{idempotencyKeys}), PrepareBatch: r.prepareBatch})
		},
	} {
		removal.RegisterPlanner(kind, func(e *engine.Engine, job jobs.Definition) removal.Plan {
			return newPlan(NewRecordRange(e, job.Scope.GetSpan()))
		})
	}
}

// RemovePrefix runs the job of kind for the record, stream or parent whose keys start with prefix. checks are as in removal.RunRemoval.
func RemovePrefix(ctx context.Context, e *engine.Engine, jobID string, kind jobs.Kind, prefix string, checks ...func(*engine.Run) error) error {
	return removal.RunRemoval(ctx, e, jobs.Request{ID: jobID, Kind: kind, Scope: keyrange.Set{keyrange.ForPrefix(prefix)}}, checks...)
}

// eraseValues leaves stubs of the one record in r.Keys.
func (r *RecordRange) eraseValues(ctx context.Context, cutoff, endTimestamp uint64) error {
	return r.eraseVersions(ctx, cutoff, removal.NewStubPurge(endTimestamp, r.Keys.Start, r.Keys.Start+catalog.ManifestSuffix))
}

func (r *RecordRange) planRangeErasure() removal.Plan {
	return removal.Plan{Keys: keyrange.Set{r.Keys}, PrepareBatch: r.prepareBatch, EraseVersions: func(ctx context.Context, cutoff, endTimestamp uint64) error {
		if err := schema.EraseCheckpoints(ctx, r.Engine, r.Keys, keyrange.Pattern{}); err != nil {
			return err
		}
		return r.eraseVersions(ctx, cutoff, removal.NewKeyPurge(endTimestamp, r.Keys, r.Keys), removal.NewJobPurge(endTimestamp))
	}}
}
