package recordremoval

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
)

// The start of each import, restore, deletion and erasure of a parent writes its generation key. An import or restore so
// notices the jobs that have run during its check, when it had no record that they could interrupt.
// All versions of that key are deletions, so no listing or export has it.
const generationTag = "o"

// GetGenerationKeys starts with the generation key. Version 0.4 has also stored deletions of other keys in it.
func (p *ParentScope) GetGenerationKeys() keyrange.Range {
	return keyrange.ForPrefix(p.Prefix + generationTag)
}

// AdvanceGeneration requires that r.Keys are those of a parent.
func (r *RecordRange) AdvanceGeneration(run *engine.Run) {
	run.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: r.Keys.Start + generationTag})
}

// withNextGeneration adds AdvanceGeneration to the first batch of plan.
func (r *RecordRange) withNextGeneration(plan removal.Plan) removal.Plan {
	prepareBatch := plan.PrepareBatch
	plan.PrepareBatch = func(ctx context.Context, keys keyrange.Set) (func(*removal.Batch) error, error) {
		run, err := prepareBatch(ctx, keys)
		return func(batch *removal.Batch) error {
			err := run(batch)
			if keys[0].Start == r.Keys.Start {
				r.AdvanceGeneration(batch.Run)
			}
			return err
		}, err
	}
	return plan
}
