package admin

import (
	"context"
	"encoding/json"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

var reversalBatcher = transfer.Batcher[jobs.Reversal]{
	MaxCount: windowBatcher.MaxCount, MaxSize: windowBatcher.MaxSize, MaxInlineSize: windowBatcher.MaxInlineSize, Parallelism: 1,
	GetSizes: func(reversal *jobs.Reversal) (int, int) { return windowBatcher.GetSizes(&reversal.Earlier) },
}

// revertImport is the jobs.Handler.Revert of jobs.KindImport.
func revertImport(ctx context.Context, job *jobs.Job) (json.RawMessage, error) {
	cancellation := &transfer.Cancellation{ReversalScan: jobs.ReversalScan{Job: job, Keys: job.Scope}}
	err := reversalBatcher.VisitBatches(ctx, cancellation.VisitRecords, func(ctx context.Context, reversals []jobs.Reversal) error {
		changes, writes := make([]jobs.Change, len(reversals)), make([]head.Write, len(reversals))
		for index, reversal := range reversals {
			changes[index], writes[index] = reversal.GetChange(), newImportWrite(&reversal.Earlier)
		}
		return transfer.RevertKeys(ctx, job, changes, writes)
	})
	if err == nil {
		err = cancellation.RevertMarkers(ctx)
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(cancellation.Result)
}
