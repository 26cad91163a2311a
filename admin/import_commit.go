package admin

import (
	"context"
	"errors"
	"strconv"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// The size of a window of the input. It decides which records the stored progress
// counts, so changing it needs a new progressKeyPrefix.
const (
	maxWindowRecordCount = 4000
	maxWindowSize        = 4 << 20
	// maxWindowInlineSize keeps a transaction's intents well below the size limit of a head.
	maxWindowInlineSize = 384 << 10
	maxInlineRecordSize = 4 << 10

	progressKeyPrefix = keyrange.IdempotencyNamespace + "import/1/"
	maxCommitTryCount = 5
)

// committer applies records in transactions. Each transaction also advances the
// import's progress record from the value that it expects, so none applies twice.
type committer struct {
	engine      *engine.Engine
	progressKey string
	progress    *progressCounter
	// storedCount is the progress record's value: the records in committed transactions.
	storedCount, passedCount int64

	// rounds holds the current window. A transaction writes one version of a key,
	// so the nth record of a key is in rounds[n].
	rounds                        [][]tree.Entry
	occurrenceCounts              map[string]int
	recordCount, size, inlineSize int
}

// commitRecords returns the count of records that were committed before the call.
func (j *importJob) commitRecords(ctx context.Context, db *ledger.DB) (resumedCount int64, err error) {
	c := &committer{
		engine: (*engine.Engine)(db), progressKey: progressKeyPrefix + string(j.digest[:]), occurrenceCounts: map[string]int{},
		progress: newProgressCounter(j.options.OnProgress, "records imported", j.recordCount),
	}
	err = c.engine.RunOperation(ctx, "import", func(ctx context.Context) error {
		entry, err := c.engine.GetReader().GetEntry(ctx, c.progressKey, read.Options{})
		if err == nil {
			c.storedCount, err = parseProgress(entry)
		}
		return err
	})
	if resumedCount = c.storedCount; err != nil || resumedCount == j.recordCount {
		return resumedCount, err
	}
	if err := j.rereadInput(ctx, func(entry tree.Entry) error { return c.addRecord(ctx, entry) }); err != nil {
		return resumedCount, err
	}
	return resumedCount, c.commitWindow(ctx)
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

func (c *committer) addRecord(ctx context.Context, entry tree.Entry) error {
	round := c.occurrenceCounts[entry.Key]
	if c.occurrenceCounts[entry.Key]++; round == len(c.rounds) {
		c.rounds = append(c.rounds, nil)
	}
	c.rounds[round] = append(c.rounds[round], entry)
	c.recordCount, c.size, c.inlineSize = c.recordCount+1, c.size+entry.GetSize(), c.inlineSize+min(entry.GetSize(), maxInlineRecordSize)
	if c.recordCount < maxWindowRecordCount && c.size < maxWindowSize && c.inlineSize < maxWindowInlineSize {
		return nil
	}
	return c.commitWindow(ctx)
}

func (c *committer) commitWindow(ctx context.Context) error {
	for _, records := range c.rounds {
		for tryCount := 1; c.storedCount <= c.passedCount; tryCount++ {
			err := c.commitRound(ctx, records)
			isTransient := errors.Is(err, failure.ErrRetryable) || errors.Is(err, failure.ErrUnknownOutcome)
			if err != nil && (!isTransient || tryCount == maxCommitTryCount || ctx.Err() != nil) {
				return err
			}
		}
		c.passedCount += int64(len(records))
		c.progress.addCount(int64(len(records)))
	}
	c.rounds, c.recordCount, c.size, c.inlineSize = nil, 0, 0, 0
	clear(c.occurrenceCounts)
	return nil
}

// commitRound commits records, unless another attempt or process has done so.
func (c *committer) commitRound(ctx context.Context, records []tree.Entry) error {
	return c.engine.RunOperation(ctx, "import", func(ctx context.Context) error {
		var count int64
		_, err := c.engine.GetRunner().RunTransaction(ctx, "", func(t *txn.Transaction) error {
			entries, err := t.GetEntries(ctx, c.progressKey)
			if err != nil {
				return err
			}
			if count, err = parseProgress(entries[0]); err != nil || count > c.passedCount {
				return err
			}
			for _, entry := range records {
				write := head.Write{Operation: head.OperationPut, Key: entry.Key, Value: entry.Value}
				if entry.IsTombstone() {
					write.Operation = head.OperationDelete
				}
				t.AddWrite(write)
			}
			count = c.passedCount + int64(len(records))
			t.AddWrite(head.Write{Operation: head.OperationPut, Key: c.progressKey, Value: strconv.FormatInt(count, 10)})
			return nil
		})
		if err == nil {
			c.storedCount = count
		}
		return err
	})
}
