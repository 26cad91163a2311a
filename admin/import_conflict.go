package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// conflictChecker keeps an import from changing a value that it has not written itself.
// The zero value is that of an import whose job has not started.
type conflictChecker struct {
	job *jobs.Job
	log *jobs.BatchLog
}

// selectWrites reads the keys of records from source, and returns the records to write. isInsertion means that none of their keys has a value.
// It omits a record whose value another writer has stored, so that the value stays that writer's.
func (c *conflictChecker) selectWrites(ctx context.Context, source engine.Source, records []tree.Entry) (writes []tree.Entry, isInsertion bool, err error) {
	keys := make([]string, len(records))
	for index, record := range records {
		keys[index] = record.Key
	}
	stored, err := source.GetEntries(ctx, keys...)
	values := slices.DeleteFunc(slices.Clone(stored), func(entry tree.Entry) bool { return entry.IsTombstone() })
	var otherLogs []*jobs.BatchLog
	if err == nil && c.job != nil {
		otherLogs, err = c.loadWriters(ctx, values)
	}
	if err != nil {
		return nil, false, err
	}
	for index, record := range records {
		current, isRecord := &stored[index], txn.IsRecordKey(record.Key)
		switch {
		case current.IsTombstone() || c.job != nil && c.log.HasVersion(current):
		case isRecord && (txn.IsFailureValue(record.Value) || txn.OutranksRecord(&record, current)): // omitOutrankedFailures decides about a final refusal.
		case record.IsTombstone() || record.Value != current.Value:
			namespace, key := splitKey(record.Key)
			return nil, false, fmt.Errorf("the import would change a value in namespace %s: %w", namespace, &ledger.ConditionError{Key: key, Err: ledger.ErrKeyExists})
		case !slices.ContainsFunc(otherLogs, func(log *jobs.BatchLog) bool { return log.HasVersion(current) }):
			continue
		}
		writes = append(writes, record)
	}
	return writes, len(values) == 0, nil
}

// loadWriters loads the batches that have written values. It returns the logs of the other unfinished
// imports. An equal value of one of those must be written again, because its cancellation would revert it.
func (c *conflictChecker) loadWriters(ctx context.Context, values []tree.Entry) (otherLogs []*jobs.BatchLog, loadErr error) {
	if err := c.log.LoadBatchesOf(ctx, values); err != nil {
		return nil, err
	}
	if values = slices.DeleteFunc(slices.Clone(values), func(value tree.Entry) bool { return c.log.HasVersion(&value) }); len(values) == 0 {
		return nil, nil
	}
	err := jobs.ListJobs(ctx, c.job.Engine, false, func(other *jobs.Job) bool {
		if other.Kind == jobs.KindImport && other.ID != c.job.ID {
			otherLogs = append(otherLogs, other.NewBatchLog())
			loadErr = otherLogs[len(otherLogs)-1].LoadBatchesOf(ctx, values)
		}
		return loadErr == nil
	})
	return otherLogs, cmp.Or(err, loadErr)
}

// omitOutrankedFailures returns records without the final refusals whose keys have another outcome in source.
func omitOutrankedFailures(ctx context.Context, source engine.Source, records []tree.Entry) ([]tree.Entry, error) {
	var keys []string
	indexes := map[string]int{}
	for _, record := range records {
		if txn.IsRecordKey(record.Key) && txn.IsFailureValue(record.Value) {
			indexes[record.Key], keys = len(keys), append(keys, record.Key)
		}
	}
	if len(keys) == 0 {
		return records, nil
	}
	stored, err := source.GetEntries(ctx, keys...)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(records), func(record tree.Entry) bool {
		index, isFailure := indexes[record.Key]
		return isFailure && !txn.OutranksRecord(&record, &stored[index])
	}), nil
}
