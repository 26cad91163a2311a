package admin

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

const (
	// maxScopeRangeCount keeps the definition of a job below the size limit of a value.
	maxScopeRangeCount = 128
	// legacyProgressPrefix starts the keys in which versions up to 0.4 counted the records of an import.
	legacyProgressPrefix = keyrange.IdempotencyNamespace + "import/"
)

// importSpool has the records that an existing database gets. A change of the input cannot affect it. It is
// sorted by key, so that a batch reads and rewrites a few adjacent leaves, and not one leaf for each record.
type importSpool struct {
	sorter      bulk.Sorter
	recordCount int64
	streams     transfer.StreamImport
	// scope has all keys of sorter and streams.
	scope keyrange.Set
	// keyFilter is nil if scope has no other keys.
	keyFilter       jobs.KeyFilter
	hasLegacyValues bool
	// ambiguousDeletions may be markers, and so are not in sorter. Each deletes an ordinary key if that has a value in the database.
	ambiguousDeletions []tree.Entry
	erasedCalls        erasedCalls
}

// fillSpool reads the input for the last time.
func (j *importJob) fillSpool(ctx context.Context, spool *importSpool) error {
	spool.streams.ExportTimestamp = j.bounds.timestamp
	var ranges []keyrange.Range
	keyFilter := jobs.NewKeyFilter(j.recordCount)
	_, err := sortRecords(func(visit func(tree.Entry) error) (historyBounds, error) {
		return j.bounds, j.rereadInput(ctx, func(record tree.Entry) error {
			spool.streams.AddRecord(record)
			record, isWritten := convertForExistingDatabase(record)
			if !isWritten {
				return nil
			}
			if keyFilter.AddKey(record.Key); spool.streams.MayBeMarker(&record) {
				spool.ambiguousDeletions = append(spool.ambiguousDeletions, tree.Entry{Key: strings.Clone(record.Key), Flags: record.Flags})
				return nil
			}
			if ranges = append(ranges, keyrange.ForKey(strings.Clone(record.Key))); len(ranges) == 32*maxScopeRangeCount {
				ranges = jobs.CoarsenRanges(ranges, maxScopeRangeCount)
			}
			spool.recordCount++
			spool.hasLegacyValues = spool.hasLegacyValues || record.Flags&tree.FlagLegacyInsert != 0
			return visit(record)
		})
	}, &spool.sorter)
	spool.scope = jobs.CoarsenRanges(append(ranges, spool.streams.GetKeys()...), maxScopeRangeCount)
	for _, keys := range spool.streams.GetKeys() {
		keyFilter.AddKey(keys.Start)
	}
	if slices.ContainsFunc(spool.scope, func(keys keyrange.Range) bool { return !keys.IsSingleKey() }) {
		spool.keyFilter = keyFilter
	}
	if err == nil && j.options.Overwrite {
		spool.erasedCalls, err = j.findErasedCalls()
	}
	return err
}

// convertForExistingDatabase returns what an existing database gets of record. A job, a refusal, or any removal of an idempotency
// record concerns calls to another database. A deleted legacy value must delete nothing, so it becomes a hidden key.
func convertForExistingDatabase(record tree.Entry) (_ tree.Entry, isWritten bool) {
	if bulk.IsDeletedLegacyValue(record) {
		return tree.Entry{Key: read.GetDeletedLegacyKey(record.Key), Flags: tree.FlagLegacyInsert}, true
	}
	concernsSource := isJobKey(record.Key) || strings.HasPrefix(record.Key, legacyProgressPrefix) || record.IsTombstone() && txn.IsRecordKey(record.Key) || txn.IsRefusal(record)
	return record, !concernsSource && record.Flags&flagDeletesNothing == 0
}

func sortRecords(source recordSource, sorter *bulk.Sorter) (historyBounds, error) {
	var run []tree.Entry
	size := 0
	bounds, err := source(func(entry tree.Entry) (err error) {
		if run, size = append(run, entry), size+entry.GetSize(); size >= bulk.RunSize {
			err = sorter.AddRun(run)
			run, size = run[:0], 0
		}
		return err
	})
	if err != nil {
		return bounds, err
	}
	return bounds, sorter.AddRun(run)
}
