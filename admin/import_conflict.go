package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// conflictChecker keeps an import from changing a value that it has not written itself.
type conflictChecker struct {
	reader      read.Reader
	progressKey string
	// ownTransactions has the import's transactions up to lastTimestamp. They are the
	// versions of its progress record, so the set has one element per batch, not per key.
	ownTransactions map[tree.TransactionID]bool
	lastTimestamp   uint64
}

// selectWrites reads the keys of records from source, and returns the records to write. It
// omits a record whose value another writer has stored, so that the value stays that writer's.
func (c *conflictChecker) selectWrites(ctx context.Context, source engine.Source, records []tree.Entry) (writes []tree.Entry, err error) {
	keys := make([]string, len(records))
	for index, record := range records {
		keys[index] = record.Key
	}
	stored, err := source.GetEntries(ctx, keys...)
	if err != nil {
		return nil, err
	}
	hasLoaded := false
	for index, record := range records {
		current := &stored[index]
		if !c.canReplace(current) && !hasLoaded {
			if err := c.loadOwnTransactions(ctx); err != nil {
				return nil, err
			}
			hasLoaded = true
		}
		// omitOutrankedFailures decides about a final refusal.
		isRecord := txn.IsRecordKey(record.Key)
		if isRecord && txn.IsFailureValue(record.Value) || c.canReplace(current) || isRecord && txn.OutranksRecord(&record, current) {
			writes = append(writes, record)
		} else if record.IsTombstone() || record.Value != current.Value {
			namespace, key := splitKey(record.Key)
			return nil, fmt.Errorf("the import would change a value in namespace %s: %w", namespace, &ledger.ConditionError{Key: key, Err: ledger.ErrKeyExists})
		}
	}
	return writes, nil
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

// canReplace reports whether current is absent or the import's own. Loaded values and the gap of a history both have the zero ID, which names no transaction.
func (c *conflictChecker) canReplace(current *tree.Entry) bool {
	return current.IsTombstone() || current.Transaction != (tree.TransactionID{}) && c.ownTransactions[current.Transaction]
}

func (c *conflictChecker) loadOwnTransactions(ctx context.Context) error {
	return c.reader.ScanHistory(ctx, read.HistoryScan{Key: c.progressKey, After: c.lastTimestamp}, read.Options{}, func(version tree.Entry) bool {
		c.ownTransactions[version.Transaction], c.lastTimestamp = true, version.Timestamp
		return true
	})
}
