package schema

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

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
	index  *catalog.BoundIndex
}

// getCheckpointKey includes the database ID, because a copy that was restored from
// a snapshot may have a checkpoint and lack commits that preceded it.
func (b backfill) getCheckpointKey() string {
	databaseID := b.engine.GetResolver().Partitions.Directory.Names.ID
	return keyrange.TableNamespace + catalog.CheckpointTag + catalog.IDCodec.EncodeKey(b.index.Stored.ID) + string(databaseID[:])
}

func backfillIndex(ctx context.Context, e *engine.Engine, index *catalog.BoundIndex, options tabletype.BuildOptions) error {
	b := backfill{e, index}
	reached, err := b.loadCheckpoint(ctx)
	if err != nil {
		return err
	}
	duplicates, err := b.indexRecords(ctx, reached, options)
	if err == nil {
		err = b.setShape(ctx, head.KindSetFine)
	}
	if err == nil && len(duplicates) > 0 && len(duplicates) < tabletype.MaxReportedCount {
		err = b.storeDuplicates(ctx, duplicates)
	}
	if err == nil && len(duplicates) > 0 {
		return &tabletype.DuplicatesError{Table: index.Table.Name, Index: index.Name, Duplicates: duplicates[:min(len(duplicates), tabletype.MaxReportedCount)]}
	}
	return err
}

// backfillPage is consecutive records that are being indexed.
type backfillPage struct {
	lastKey     string
	recordCount int
	batches     errgroup.Group
	duplicates  [][]tabletype.Duplicate
}

// indexRecords indexes the records after reached, until it has found MaxReportedCount duplicates.
func (b backfill) indexRecords(ctx context.Context, reached checkpoint, options tabletype.BuildOptions) (duplicates []tabletype.Duplicate, err error) {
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
			options.OnProgress(tabletype.BuildProgress{RecordCount: reached.RecordCount, LastKey: b.index.Table.DescribeKey(page.lastKey), DuplicateCount: len(duplicates)})
		}
		if len(duplicates) >= tabletype.MaxReportedCount {
			return duplicates, nil
		}
	}
	return duplicates, listErr
}

// startPages lists the records after lastKey, starts the transactions of each page and sends it to pages.
func (b backfill) startPages(ctx context.Context, lastKey string, pages chan<- *backfillPage) error {
	table, slots := b.index.Table.Layout, semaphore.NewWeighted(policy.BackfillWidth)
	table.OmitsValues = true
	isSpread, listedCount := false, 0
	return table.VisitPages(ctx, b.engine, nil, read.Scan{Keys: table.GetAllKeys().GetRemainder(lastKey, false)}, func(records []tree.Entry) (_ bool, err error) {
		if listedCount += len(records); !isSpread && b.index.Aggregate == nil && listedCount >= policy.BackfillSpreadCount {
			err = catalog.RunStep(ctx, b.engine, func(ctx context.Context) (err error) {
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
		batches := cutBatches(table, records)
		page := &backfillPage{lastKey: strings.Clone(records[len(records)-1].Key), recordCount: len(records), duplicates: make([][]tabletype.Duplicate, len(batches))}
		for position, keys := range batches {
			page.batches.Go(func() (err error) {
				if err = slots.Acquire(ctx, weight); err == nil {
					defer slots.Release(weight)
					page.duplicates[position], err = b.indexBatch(ctx, keys, int(weight)*policy.BackfillValueSize/policy.BackfillWidth)
				}
				return err
			})
		}
		pages <- page
		return true, nil
	})
}

// EraseCheckpoints erases the progress of the backfills that have ever stopped at one of recordKeys that matches pattern. An unfinished one starts again.
func EraseCheckpoints(ctx context.Context, e *engine.Engine, recordKeys keyrange.Range, pattern keyrange.Pattern) error {
	return eraseBackfillKeys(ctx, e, func(version tree.Entry) bool {
		var reached checkpoint
		return read.HasValue(&version) && json.Unmarshal([]byte(version.Value), &reached) == nil && recordKeys.ContainsKey(string(reached.LastKey)) && pattern.MatchesKey(string(reached.LastKey))
	})
}

// EraseDuplicates erases each catalog.Duplicates that has ever had a hash which isSelected accepts.
// Until the next BuildIndex, writes then refuse every value with the short hash of a duplicate.
func EraseDuplicates(ctx context.Context, e *engine.Engine, isSelected func(indexID, hash uint64) bool) error {
	return eraseBackfillKeys(ctx, e, func(version tree.Entry) bool {
		duplicates, isValid := catalog.DecodeDuplicates(version)
		return isValid && slices.ContainsFunc(duplicates.Hashes, func(hash uint64) bool { return isSelected(duplicates.IndexID, hash) })
	})
}

// eraseBackfillKeys erases the keys under catalog.CheckpointTag with a version that isSelected accepts.
func eraseBackfillKeys(ctx context.Context, e *engine.Engine, isSelected func(version tree.Entry) bool) error {
	r := removal.NewRemover(e)
	checkpoints := keyrange.ForPrefix(keyrange.TableNamespace + catalog.CheckpointTag)
	timestamp, err := r.GetTimestamp(ctx, checkpoints)
	if err != nil {
		return err
	}
	var keys []string
	_, err = e.GetReader().ScanVersions(ctx, checkpoints, timestamp, func(version tree.Entry) bool {
		if isSelected(version) {
			keys = append(keys, version.Key)
		}
		return true
	})
	if err != nil {
		return err
	}
	return r.EraseInternalKeys(ctx, slices.Compact(keys)...)
}
