package jobs

import (
	"cmp"
	"context"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Protection is the history that an unfinished import or restore needs. It follows from the job's
// definition, so it starts and ends with the job, has no expiry, and is in every copy that has the job.
type Protection struct {
	JobID string
	// No retention policy may remove a version of Keys that has ended after Timestamp.
	Keys      keyrange.Range
	Timestamp uint64
	// HasInputBounds means that the bounds of Keys are keys of an import's input. No erasure could remove them from a history floor.
	HasInputBounds bool
}

// ListProtections returns the protections that overlap keys.
func ListProtections(ctx context.Context, e *engine.Engine, keys keyrange.Range) (protections []Protection, _ error) {
	imports, err := runReadStep(ctx, e, func(run *engine.Run) ([]*Job, error) {
		return readOverlappingJobs(run, importDefinitionPrefix, keyrange.NewSet(keys))
	})
	for _, job := range imports {
		protection := Protection{job.ID, job.Scope.GetSpan(), job.Cutoff, job.Kind == KindImport}
		if job.State == StateRunning {
			protection.Timestamp = min(job.Cutoff, cmp.Or(job.SourceTimestamp, job.Cutoff))
		}
		protections = append(protections, protection)
	}
	return protections, err
}
