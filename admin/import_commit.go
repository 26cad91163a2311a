package admin

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// windowBatcher divides the input into windows of consecutive records. It decides which
// records the stored progress counts, so changing it needs a new progressKeyPrefix.
var windowBatcher = transfer.Batcher[tree.Entry]{
	MaxCount: 4000, MaxSize: 4 << 20, Parallelism: 1,
	MaxInlineSize: 384 << 10, // A transaction's intents stay well below the size limit of a head.
	GetSizes:      func(entry *tree.Entry) (int, int) { return entry.GetSize(), min(entry.GetSize(), maxInlineRecordSize) },
}

const (
	maxInlineRecordSize = 4 << 10

	// The stored progress counts records in the order of the input, or in key order.
	progressKeyPrefix       = keyrange.IdempotencyNamespace + "import/1/"
	sortedProgressKeyPrefix = keyrange.IdempotencyNamespace + "import/2/"
	maxTryCount             = 5
)

// committer applies records in transactions. Each transaction also advances the
// import's progress record from the value that it expects, so none applies twice.
type committer struct {
	engine      *engine.Engine
	progressKey string
	// conflicts is nil if the import may overwrite.
	conflicts *conflictChecker
	// storedCount is the progress record's value: the records in committed transactions.
	storedCount              int64
	hasAnnouncedLegacyValues bool
}

// batch is the records of one transaction. They are those in [offset, end) of the input, without refusals.
type batch struct {
	records     []tree.Entry
	offset, end int64
}

// commitRecords returns the count of records that were committed before the call.
func (j *importJob) commitRecords(ctx context.Context, db *ledger.DB) (resumedCount int64, err error) {
	c := &committer{engine: engine.UnwrapHandle(db), progressKey: progressKeyPrefix + string(j.digest[:])}
	readInput, needsSort := j.readCountedRecords, false
	// An import that the first release began continues in the order of the input.
	if err = c.loadProgress(ctx); err == nil && c.storedCount == 0 && !j.isSorted {
		c.progressKey, needsSort = sortedProgressKeyPrefix+string(j.digest[:]), true
		err = c.loadProgress(ctx)
	}
	if resumedCount = c.storedCount; err != nil || resumedCount == j.recordCount {
		return resumedCount, err
	}
	if needsSort {
		var sorter bulk.Sorter
		defer sorter.Close()
		if err := j.sortInput(ctx, &sorter); err != nil {
			return resumedCount, err
		}
		readInput = sorter.VisitEntries
	}
	if !j.options.Overwrite {
		c.conflicts = &conflictChecker{reader: c.engine.GetReader(), progressKey: c.progressKey, ownTransactions: map[tree.TransactionID]bool{}}
		if err := j.visitBatches(ctx, readInput, "records compared", c.checkBatch); err != nil {
			return resumedCount, err
		}
	}
	if err := j.commitGaps(ctx, c.engine); err != nil {
		return resumedCount, err
	}
	return resumedCount, j.visitBatches(ctx, readInput, "records imported", c.commitBatch)
}

func (c *committer) loadProgress(ctx context.Context) error {
	return c.engine.RunOperation(ctx, "import", func(ctx context.Context) error {
		entry, err := c.engine.GetReader().GetEntry(ctx, c.progressKey, read.Options{})
		if err == nil {
			c.storedCount, err = parseProgress(entry)
		}
		return err
	})
}

func parseProgress(entry tree.Entry) (int64, error) {
	if entry.IsTombstone() {
		return 0, nil
	}
	count, err := strconv.ParseInt(entry.Value, 10, 64)
	if err != nil {
		return 0, errors.Join(failure.ErrCorrupt, err)
	}
	return count, nil
}

// divideWindow puts the nth record of each key in rounds[n], because a transaction writes one version of a key.
func divideWindow(window []tree.Entry) (rounds [][]tree.Entry) {
	occurrenceCounts := map[string]int{}
	for _, entry := range window {
		round := occurrenceCounts[entry.Key]
		if occurrenceCounts[entry.Key]++; round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], entry)
	}
	return rounds
}

// visitBatches reads the input again and passes its batches to visit. It reports progress in unit.
func (j *importJob) visitBatches(ctx context.Context, readInput transfer.Source[tree.Entry], unit string, visit func(context.Context, batch) error) error {
	progress, offset := newProgressCounter(j.options.OnProgress, unit, j.recordCount), int64(0)
	return windowBatcher.VisitBatches(ctx, readInput, func(ctx context.Context, window []tree.Entry) error {
		for _, records := range divideWindow(window) {
			converted, hiddenKeys := convertForExistingDatabase(records)
			// The limits of a window do not cover hiddenKeys. Their transaction leaves the progress unchanged, and can be repeated.
			if len(hiddenKeys) > 0 {
				if err := visit(ctx, batch{hiddenKeys, offset, offset}); err != nil {
					return err
				}
			}
			if err := visit(ctx, batch{converted, offset, offset + int64(len(records))}); err != nil {
				return err
			}
			offset += int64(len(records))
			progress.addCount(int64(len(records)))
		}
		return nil
	})
}

// convertForExistingDatabase returns what an existing database gets of records. A refusal, or any removal of an
// idempotency record, concerns calls to another database. A deleted legacy value must delete nothing, so it becomes a hidden key.
func convertForExistingDatabase(records []tree.Entry) (converted, hiddenKeys []tree.Entry) {
	converted = make([]tree.Entry, 0, len(records))
	for _, record := range records {
		isLegacyValue := bulk.IsDeletedLegacyValue(record)
		if isLegacyValue || record.Flags&flagFollowsLegacyValue != 0 {
			hiddenKeys = append(hiddenKeys, tree.Entry{Key: read.GetDeletedLegacyKey(record.Key), Flags: tree.FlagLegacyInsert})
		}
		isIgnored := record.Flags&flagOmitted != 0 || streams.IsMarkerKey(record.Key) || record.IsTombstone() && txn.IsRecordKey(record.Key) || txn.IsRefusal(record)
		switch {
		case isLegacyValue || isIgnored || isJobKey(record.Key):
		case strings.HasPrefix(record.Key, progressKeyPrefix) || strings.HasPrefix(record.Key, sortedProgressKeyPrefix):
			// The import that this record belongs to may replace every value of the transaction that writes it.
			hiddenKeys = append(hiddenKeys, record)
		default:
			converted = append(converted, record)
		}
	}
	return converted, hiddenKeys
}

// runWithRetries repeats an idempotent operation after a transient error.
func (c *committer) runWithRetries(ctx context.Context, run func(context.Context) error) error {
	for tryCount := 1; ; tryCount++ {
		err := c.engine.RunOperation(ctx, "import", run)
		isTransient := errors.Is(err, failure.ErrRetryable) || errors.Is(err, failure.ErrUnknownOutcome)
		if !isTransient || tryCount == maxTryCount || ctx.Err() != nil {
			return err
		}
	}
}

// checkBatch finds conflicts before anything is written. Each key is judged by itself, so the reads need no validation.
func (c *committer) checkBatch(ctx context.Context, b batch) error {
	if b.offset < c.storedCount {
		return nil
	}
	return c.runWithRetries(ctx, func(ctx context.Context) error {
		reader := c.engine.GetReader()
		_, err := c.conflicts.selectWrites(ctx, reader.NewSession(reader.Partitions.RequireFresh(), tree.TransactionID{}), b.records)
		return err
	})
}

// commitBatch commits b, unless another attempt or process has done so.
func (c *committer) commitBatch(ctx context.Context, b batch) error {
	if b.offset < c.storedCount {
		return nil
	}
	if err := c.announceLegacyValues(ctx, b.records); err != nil {
		return err
	}
	return c.runWithRetries(ctx, func(ctx context.Context) error {
		var count int64
		_, err := c.engine.GetRunner().RunTransaction(ctx, nil, func(t *txn.Transaction) error {
			entries, err := t.GetEntries(ctx, c.progressKey)
			if err != nil {
				return err
			}
			if count, err = parseProgress(entries[0]); err != nil || count > b.offset {
				return err
			}
			count = b.end
			t.AddWrite(head.Write{Operation: head.OperationPut, Key: c.progressKey, Value: strconv.FormatInt(count, 10)})
			return c.writeRecords(ctx, t, b.records)
		})
		if err == nil {
			c.storedCount = count
		}
		return err
	})
}

// announceLegacyValues makes all instances search for the values of format 1 that records has.
func (c *committer) announceLegacyValues(ctx context.Context, records []tree.Entry) error {
	if c.hasAnnouncedLegacyValues || !slices.ContainsFunc(records, func(record tree.Entry) bool { return record.Flags&tree.FlagLegacyInsert != 0 }) {
		return nil
	}
	format := c.engine.GetResolver().Partitions.Directory.Format
	err := c.runWithRetries(ctx, func(ctx context.Context) error {
		if err := format.RequireWritableFormat(ctx); err != nil { // The new marker would finalize an upgrade.
			return err
		}
		return format.RecordLegacyValues(ctx)
	})
	if err == nil {
		err = c.engine.RunUnboundedOperation(ctx, "import", func(ctx context.Context) error { return c.engine.RaiseFence(ctx, txn.LegacyFence) })
	}
	c.hasAnnouncedLegacyValues = err == nil
	return err
}

func (c *committer) writeRecords(ctx context.Context, t *txn.Transaction, records []tree.Entry) (err error) {
	if c.conflicts != nil {
		if records, err = c.conflicts.selectWrites(ctx, t, records); err != nil {
			return err
		}
	}
	if records, err = omitOutrankedFailures(ctx, t, records); err != nil {
		return err
	}
	for _, entry := range records {
		write := transfer.NewWrite(&entry)
		write.IsLegacyInsert = entry.Flags&tree.FlagLegacyInsert != 0
		t.AddWrite(write)
	}
	return nil
}
