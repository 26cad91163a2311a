package table

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

// MaxReportedCount is the most duplicates or faults that one call reports.
const MaxReportedCount = 100

// BuildProgress describes a running backfill.
type BuildProgress struct {
	// RecordCount counts the records that have been visited, also by earlier calls.
	RecordCount uint64
	// LastKey is the key of the last of them. The backfill runs in key order.
	LastKey        tuple.Tuple
	DuplicateCount int
}

// Duplicate is two records that have the same value in a unique index.
type Duplicate struct {
	Value tuple.Tuple
	// The record with IndexedKey has the entry, and the one with Key has none.
	IndexedKey, Key tuple.Tuple
}

// DuplicatesError means that existing records violate a unique index. The index
// stays in IndexBuilding. Change or delete one record of each Duplicate and call
// BuildIndex again, or drop the index. It matches ledger.ErrKeyExists.
type DuplicatesError struct {
	Table, Index string
	// Duplicates has the first MaxReportedCount.
	Duplicates []Duplicate
}

func (e *DuplicatesError) Error() string {
	first := e.Duplicates[0]
	return fmt.Sprintf("table %q: unique index %q: records %v and %v have the value %v (duplicates found: %d): %v",
		e.Table, e.Index, first.IndexedKey, first.Key, first.Value, len(e.Duplicates), ledger.ErrKeyExists)
}

// Unwrap returns ledger.ErrKeyExists.
func (e *DuplicatesError) Unwrap() error { return ledger.ErrKeyExists }

// checkpoint says that every record up to LastKey has its entries. That stays
// true, so concurrent backfills can overwrite each other's checkpoints.
type checkpoint struct {
	LastKey     []byte `json:"last_key"`
	RecordCount uint64 `json:"record_count"`
}

// backfill adds the entries of the records that precede an index. Every writer
// that can still commit maintains the index, so it may list the records without
// validation: one that appears later has its entries.
type backfill struct {
	engine *engine.Engine
	index  *boundIndex
}

// getCheckpointKey includes the database ID, because a copy that was restored from
// a snapshot may have a checkpoint and lack commits that preceded it.
func (b backfill) getCheckpointKey() string {
	databaseID := b.engine.GetResolver().Partitions.Directory.Names.ID
	return keyrange.TableNamespace + checkpointTag + idCodec.EncodeKey(b.index.stored.ID) + string(databaseID[:])
}

func backfillIndex(ctx context.Context, e *engine.Engine, index *boundIndex, options BuildOptions) error {
	b := backfill{e, index}
	reached, err := b.loadCheckpoint(ctx)
	if err != nil {
		return err
	}
	duplicates, err := b.indexRecords(ctx, reached, options)
	if err == nil {
		err = b.setShape(ctx, head.KindSetFine)
	}
	if err == nil && len(duplicates) > 0 && len(duplicates) < MaxReportedCount {
		err = b.storeDuplicates(ctx, duplicates)
	}
	if err == nil && len(duplicates) > 0 {
		return &DuplicatesError{index.table.name, index.name, duplicates[:min(len(duplicates), MaxReportedCount)]}
	}
	return err
}

// backfillPage is consecutive records that are being indexed.
type backfillPage struct {
	lastKey     string
	recordCount int
	batches     errgroup.Group
	duplicates  [][]Duplicate
}

// indexRecords indexes the records after reached, until it has found MaxReportedCount duplicates.
func (b backfill) indexRecords(ctx context.Context, reached checkpoint, options BuildOptions) (duplicates []Duplicate, err error) {
	ctx, cancel := context.WithCancel(ctx)
	pages := make(chan *backfillPage, 2)
	var listErr error
	go func() {
		defer close(pages)
		listErr = b.startPages(ctx, string(reached.LastKey), pages)
	}()
	defer func() {
		cancel()
		for page := range pages {
			_ = page.batches.Wait() // An earlier page has ended the call.
		}
	}()
	for page := range pages {
		if err := page.batches.Wait(); err != nil {
			return nil, err
		}
		duplicates = append(duplicates, slices.Concat(page.duplicates...)...)
		reached = checkpoint{[]byte(page.lastKey), reached.RecordCount + uint64(page.recordCount)}
		// The next call has to visit the first duplicate again.
		if err := b.finishPage(ctx, reached, len(duplicates) == 0); err != nil {
			return nil, err
		}
		if options.OnProgress != nil {
			options.OnProgress(BuildProgress{reached.RecordCount, b.index.table.describeKey(page.lastKey), len(duplicates)})
		}
		if len(duplicates) >= MaxReportedCount {
			return duplicates, nil
		}
	}
	return duplicates, listErr
}

// startPages lists the records after lastKey, starts the transactions of each page and sends it to pages.
func (b backfill) startPages(ctx context.Context, lastKey string, pages chan<- *backfillPage) error {
	table, slots := b.index.table.layout, semaphore.NewWeighted(policy.BackfillWidth)
	table.omitsValues = true
	isSpread, listedCount := false, 0
	return table.visitPages(ctx, b.engine, nil, read.Scan{Keys: table.getAllKeys().GetRemainder(lastKey, false)}, func(records []tree.Entry) (_ bool, err error) {
		if listedCount += len(records); !isSpread && listedCount >= policy.BackfillSpreadCount {
			err = runStep(ctx, b.engine, func(ctx context.Context) (err error) {
				isSpread, err = b.spreadIndex(ctx, records)
				return err
			})
		}
		weight := int64(policy.BackfillWidth / policy.NarrowBackfillWidth)
		if isSpread && err == nil {
			weight, err = 1, b.setShape(ctx, head.KindSetCoarse) // The pieces of a later split are fine again.
		}
		if err != nil {
			return false, err
		}
		batches := table.cutBatches(records)
		page := &backfillPage{lastKey: strings.Clone(records[len(records)-1].Key), recordCount: len(records), duplicates: make([][]Duplicate, len(batches))}
		for position, keys := range batches {
			page.batches.Go(func() (err error) {
				if err = slots.Acquire(ctx, weight); err == nil {
					defer slots.Release(weight)
					page.duplicates[position], err = b.indexBatch(ctx, keys, false)
				}
				return err
			})
		}
		pages <- page
		return true, nil
	})
}
