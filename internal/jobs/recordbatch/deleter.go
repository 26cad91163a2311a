// Package recordbatch deletes more records of a table than one transaction can. Each batch is an ordinary commit that maintains the indexes.
package recordbatch

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// A round runs up to roundWidth transactions at once, each with up to maxBatchSize records. See journal/range-deletion.md.
const roundWidth, maxBatchSize = 4, 1024

// targetSubtotalCount leaves room below the limit of indexing.RunState.LimitsSubtotals.
const targetSubtotalCount = txn.MaxKeyCount * 3 / 4

// Deleter deletes records of Table. It is not safe for concurrent use, but calls its functions concurrently.
type Deleter struct {
	Engine *engine.Engine
	Table  *catalog.TableDeclaration
	// SelectRecords, if set, receives the current versions in the transaction, and returns those to delete.
	SelectRecords func(run *engine.Run, records []tree.Entry) ([]tree.Entry, error)
	// SkipRecord, if set, receives the error of a record that no transaction can delete. Otherwise that error ends the call.
	SkipRecord func(key string, err error)

	// batchSize follows the size of the records, which a transaction has in memory.
	batchSize int
}

// GetRoundSize returns the count of keys that the next round takes.
func (d *Deleter) GetRoundSize() int { return roundWidth * max(d.batchSize, catalog.MinPageSize) }

// DeleteRange deletes the records of scan, each of which has existed during the call.
func (d *Deleter) DeleteRange(ctx context.Context, scan read.Scan) error {
	if scan.Limit == 0 {
		if err := d.NotifyJobs(ctx, scan.Keys); err != nil {
			return err
		}
	}
	var isDeleted bool
	_, err := jobs.CommitTransaction(ctx, d.Engine, func(run *engine.Run) (err error) {
		isDeleted, err = indexing.GetRunState(run).DeleteUnreadRange(d.Table, scan)
		return err
	})
	if err != nil || isDeleted {
		return err
	}
	layout := d.Table.Layout
	layout.OmitsValues = true
	passedKeys, recordCount := scan.Keys, 0
	err = layout.VisitPages(ctx, d.Engine, nil, scan, func(page []tree.Entry) (bool, error) {
		keys := make([]string, len(page))
		for index, record := range page {
			keys[index] = record.Key
		}
		if recordCount += len(keys); len(keys) > 0 && recordCount == scan.Limit {
			passedKeys = scan.GetKeysBefore(keys[len(keys)-1])
		}
		return true, d.DeleteRecords(ctx, keys)
	})
	if err != nil {
		return err
	}
	// A job may have started during the call, and have deleted records before their page was read.
	return d.NotifyJobs(ctx, passedKeys)
}

// NotifyJobs keeps the unfinished jobs, and their cancellations, from writing the absent records in scope.
func (d *Deleter) NotifyJobs(ctx context.Context, scope keyrange.Range) (err error) {
	for hasMore := true; hasMore && err == nil; {
		_, err = jobs.CommitTransaction(ctx, d.Engine, func(run *engine.Run) error {
			keys, err := indexing.NewRangeDeletion(d.Table, scope).NotifyJobsInBatch(run, maxBatchSize)
			for _, key := range keys {
				indexing.GetRunState(run).DeleteRecord(d.Table, key)
			}
			hasMore = len(keys) == maxBatchSize
			return err
		})
	}
	return err
}

// DeleteRecords deletes those of keys that have a record. It sorts keys, so that each transaction touches few partitions.
func (d *Deleter) DeleteRecords(ctx context.Context, keys []string) error {
	for slices.Sort(keys); len(keys) > 0; {
		roundSize := d.GetRoundSize()
		batches := slices.Collect(slices.Chunk(keys[:min(len(keys), roundSize)], roundSize/roundWidth))
		nextSizes, err := background.MapParallel(ctx, len(batches), func(ctx context.Context, index int) (int, error) {
			return d.deleteBatch(ctx, batches[index])
		})
		if err != nil || len(keys) < roundSize {
			return err
		}
		d.batchSize, keys = min(slices.Min(nextSizes), maxBatchSize), keys[roundSize:]
	}
	return nil
}

// deleteBatch deletes keys in as many transactions as their values need. It returns the size for the next batch.
func (d *Deleter) deleteBatch(ctx context.Context, keys []string) (nextSize int, err error) {
	err = read.RunInParts(keys, read.DefaultValueBudget, func(keys []string, budget *read.ValueBudget) (err error) {
		nextSize, err = d.deletePart(ctx, keys, budget)
		return err
	})
	return nextSize, err
}

// deletePart halves a transaction that is too large, or has a record that cannot be deleted.
func (d *Deleter) deletePart(ctx context.Context, keys []string, budget *read.ValueBudget) (nextSize int, err error) {
	var state *indexing.RunState
	_, err = jobs.CommitTransaction(ctx, d.Engine, func(run *engine.Run) error {
		run.Transaction.SetValueBudget(budget)
		state = indexing.GetRunState(run)
		state.LimitsSubtotals = true
		records, err := run.Transaction.GetEntries(run.Context, keys...)
		if err != nil {
			return err
		}
		nextSize = catalog.GetNextPageSize(records)
		if records = slices.DeleteFunc(slices.Clone(records), func(record tree.Entry) bool { return record.IsTombstone() }); d.SelectRecords != nil {
			if records, err = d.SelectRecords(run, records); err != nil {
				return err
			}
		}
		for _, record := range records {
			state.DeleteRecord(d.Table, record.Key)
		}
		return nil
	})
	switch {
	case err == nil:
		return min(nextSize, len(keys)*targetSubtotalCount/max(state.SubtotalCount, 1)), nil
	case !errors.Is(err, failure.ErrTooLarge) && !errors.Is(err, failure.ErrCorrupt) && !errors.Is(err, catalog.ErrChangedFunction) && !errors.Is(err, ErrUnreadableRecord):
		return nextSize, err
	case len(keys) > 1:
		half := len(keys) / 2
		if _, err := d.deleteBatch(ctx, keys[:half]); err != nil {
			return 0, err
		}
		nextSize, err = d.deleteBatch(ctx, keys[half:])
		return min(nextSize, half), err
	case d.SkipRecord == nil:
		return 0, err
	}
	d.SkipRecord(keys[0], err)
	return 0, nil
}

// ErrUnreadableRecord marks an error of SelectRecords that concerns only one record.
var ErrUnreadableRecord = failure.NewLoggableError("the record cannot be evaluated")
