package admin

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

func init() { jobs.RegisterHandler(jobs.KindImport, jobs.Handler{Revert: revertImport}) }

var reversalBatcher = transfer.Batcher[jobs.Reversal]{
	MaxCount: windowBatcher.MaxCount, MaxSize: windowBatcher.MaxSize, MaxInlineSize: windowBatcher.MaxInlineSize, Parallelism: 1,
	GetSizes: func(reversal *jobs.Reversal) (int, int) { return windowBatcher.GetSizes(&reversal.Earlier) },
}

// revertImport reverts the markers of streams last, so that no consumer passes a gap among the events that remain.
func revertImport(ctx context.Context, job *jobs.Job) (json.RawMessage, error) {
	scan := &jobs.ReversalScan{Job: job, Keys: job.Scope}
	var markers []jobs.Reversal
	commitBatch := func(ctx context.Context, reversals []jobs.Reversal) error {
		_, err := job.RunBatch(ctx, func(batch *jobs.Batch) error { return writeReversals(batch, reversals) })
		return err
	}
	err := reversalBatcher.VisitBatches(ctx, func(ctx context.Context, visit func(jobs.Reversal) error) error {
		err := scan.VisitReversals(ctx, func(reversal jobs.Reversal) error {
			if streams.IsMarkerKey(reversal.Current.Key) {
				markers = append(markers, reversal)
				return nil
			}
			return visit(reversal)
		})
		for index := 0; index < len(markers) && err == nil; index++ {
			err = visit(markers[index])
		}
		return err
	}, commitBatch)
	if err != nil {
		return nil, err
	}
	return json.Marshal(scan.Result)
}

func writeReversals(batch *jobs.Batch, reversals []jobs.Reversal) error {
	keys := make([]string, len(reversals))
	for index, reversal := range reversals {
		keys[index] = reversal.Current.Key
	}
	stored, err := batch.Source.GetEntries(batch.Context, keys...)
	stored = slices.Clone(stored)
	if err != nil {
		return err
	}
	// A read does not tell which transaction has deleted a key. Its validation makes the history current.
	err = background.RunParallel(batch.Context, len(keys), func(ctx context.Context, index int) error {
		if !stored[index].IsTombstone() || !reversals[index].Current.IsTombstone() {
			return nil
		}
		return batch.Engine.GetReader().ScanHistory(read.WithoutValues(ctx), read.HistoryScan{Key: keys[index], Reverse: true, Limit: 1}, read.Options{}, func(newest tree.Entry) bool {
			stored[index] = newest
			return false
		})
	})
	if err != nil {
		return err
	}
	batch.LogVersions(false)
	for index, reversal := range reversals {
		current, write := &stored[index], newImportWrite(&reversal.Earlier)
		if write.Key = keys[index]; streams.IsMarkerKey(write.Key) && streams.IsExpiry(&reversal.Earlier) {
			write.Operation = head.OperationExpire
		}
		if current.Transaction == reversal.Current.Transaction {
			batch.Transaction.AddWrite(write)
		}
	}
	return nil
}
