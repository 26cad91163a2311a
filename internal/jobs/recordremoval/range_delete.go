package recordremoval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/read"
)

const (
	// A transaction of DeleteRecords reads up to maxBatchReadSize bytes. Its index entries take up to
	// MaxHeadSize/HeadSizeRatio bytes, so that BatchWidth of them leave room for a head's other writers.
	MaxBatchReadSize = 8 << 20
	HeadSizeRatio    = 8
	BatchWidth       = 3
)

// RecordRange removes whole records, of any collections, with their index entries. It uses only stored data.
type RecordRange struct {
	removal.Remover
	Engine *engine.Engine
	Keys   keyrange.Range
	// Parent is set if keys are those of a parent.
	Parent *ParentScope
	// acquisitionKey is that of the parent that contains keys, if an import or restore stops their removal.
	acquisitionKey string
	// Deletion is set by RunRemoval.
	Deletion *removal.Deletion
	// hasStartedBatches means that some of keys may have been deleted, and written again.
	hasStartedBatches bool
	// revocationTimestamp is at or above the first write of the claim key of parent by this removal, or 0 without one.
	revocationTimestamp atomic.Uint64
	// erasedValues has the values that EraseRecordVersions has found, without manifests.
	erasedValues valueDigests
	// Up to maxUnknownCopyTimestamp, a restore may have committed a value that erasedValues lacks, because another erasure has purged it.
	maxUnknownCopyTimestamp uint64
	// ScanOptions selects the state of the scanned indexes.
	ScanOptions read.Options

	// scanned has the last scan of each index that had to be scanned. scanLock guards it.
	scanned  map[uint64]*EntryScan
	scanLock *semaphore.Weighted
}

func NewRecordRange(e *engine.Engine, keys keyrange.Range) *RecordRange {
	return &RecordRange{Remover: removal.NewRemover(e), Engine: e, Keys: keys, erasedValues: valueDigests{}, scanned: map[uint64]*EntryScan{}, scanLock: semaphore.NewWeighted(1)}
}

// RunScanningOperation calls run, which opens its own snapshots, and again if a removal has overtaken one of them.
func RunScanningOperation(ctx context.Context, e *engine.Engine, name string, run func(context.Context) error) error {
	const maxRunCount = 5
	return e.RunUnboundedOperation(ctx, name, func(ctx context.Context) (err error) {
		for range maxRunCount {
			if err = run(ctx); !errors.Is(err, ledger.ErrHistoryUnavailable) {
				return err
			}
		}
		return fmt.Errorf("%w: %w", ledger.ErrRetryable, err)
	})
}

// RunRemoval is RunScanningOperation whose runs share one r.deletion.
func (r *RecordRange) RunRemoval(ctx context.Context, name string, run func(context.Context) error) error {
	return RunScanningOperation(ctx, r.Engine, name, func(ctx context.Context) (err error) {
		if r.Deletion == nil {
			var retainedKeys []keyrange.Range
			if r.Parent != nil {
				retainedKeys = append(retainedKeys, r.Parent.GetIdempotencyKeys())
			}
			if r.Parent == nil && r.acquisitionKey != "" {
				// The start timestamp must also cover this key, which may be in another partition.
				retainedKeys = append(retainedKeys, keyrange.ForKey(r.acquisitionKey))
			}
			if r.Deletion, err = r.BeginDeletion(ctx, keyrange.NewSet(append([]keyrange.Range{r.Keys}, retainedKeys...)...), retainedKeys...); err != nil {
				return err
			}
		}
		if err := run(ctx); err != nil {
			return err
		}
		return r.Deletion.FinishCall(ctx)
	})
}

// DeleteRecords deletes all values in r.keys, except those in excluded, which belong to no table.
func (r *RecordRange) DeleteRecords(ctx context.Context, excluded ...keyrange.Range) error {
	keys := keyrange.Set{r.Keys}.SubtractSet(keyrange.NewSet(excluded...))
	c, err := catalog.LoadCatalog(ctx, r.Engine)
	if err != nil {
		return err
	}
	switch isFiltered, err := r.prefersFilters(ctx, c); {
	case err != nil:
		return err
	case isFiltered:
		return r.deleteAndRevokeClaim(ctx, keys, r.deleteWithFilters)
	}
	return r.deleteInBatches(ctx, c, keys)
}

// batchSize is the size of the values that one transaction deletes, and that of their index entries.
type batchSize struct{ readSize, entrySize int }

// measureValue returns the size that value adds to a batch. The transaction of that batch reports errors.
func measureValue(f *catalog.TableFinder, value *tree.Entry) (size batchSize, isManifest bool) {
	size.readSize = value.GetSize()
	table, _ := f.FindTable(value.Key)
	if table == nil || !table.IsManifestKey(value.Key) {
		return size, false
	}
	keysByIndex, _ := table.ListManifestKeys(*value)
	for _, keys := range keysByIndex {
		size.entrySize += measureEntryKeys(keys)
	}
	return size, true
}

func measureEntryKeys(keys []string) (size int) {
	for _, key := range keys {
		size += (&tree.Entry{Key: key}).GetSize()
	}
	return size
}

// measureUnlistedEntries returns the size of the entries of RecordKey that no manifest lists, or 0 if table is nil.
// next is the value that follows the record.
func (r *RecordRange) measureUnlistedEntries(ctx context.Context, table *catalog.BoundTable, recordKey string, next tree.Entry) (size int, _ error) {
	if table == nil {
		return 0, nil
	}
	var listed catalog.Manifest
	if next.Key == recordKey+catalog.ManifestSuffix {
		listed, _ = catalog.DecodeManifest(next.Value) // The transaction of the batch reports the error.
	}
	for _, index := range table.Indexes {
		if listed.FindSection(index) < 0 {
			keys, err := r.findUnlistedEntries(ctx, index, recordKey)
			if err != nil {
				return 0, err
			}
			size += measureEntryKeys(keys)
		}
	}
	return size, nil
}

func (s *batchSize) addSize(other batchSize) {
	s.readSize += other.readSize
	s.entrySize += other.entrySize
}

func (r *RecordRange) isBatchFull(size batchSize) bool {
	return size.readSize >= MaxBatchReadSize || size.entrySize >= r.Engine.GetResolver().Settings.MaxHeadSize/HeadSizeRatio
}

// hasLaterBatch reports whether the values that were written to keys since the start of the call would fill a batch.
func (r *RecordRange) hasLaterBatch(ctx context.Context, c *catalog.Catalog, keys keyrange.Set) (bool, error) {
	finder, size := catalog.TableFinder{Catalog: c}, batchSize{}
	return r.HasVersionAfter(ctx, r.Keys, r.Deletion.GetStartTimestamp(), func(version *tree.Entry) bool {
		if !version.IsTombstone() && keys.ContainsKey(version.Key) {
			valueSize, _ := measureValue(&finder, version)
			size.addSize(valueSize)
		}
		return r.isBatchFull(size)
	})
}

// errAdjacentLaterValues means that no batch with a pending key can include all adjacent values that follow the start of the call.
var errAdjacentLaterValues = errors.New("adjacent values that were written during the removal exceed a batch")

// errOutdatedScan means that the snapshot of a scan may lack values that fill a batch.
var errOutdatedScan = errors.New("the scan of the removal is outdated")

// scanBatchBoundaries passes the first key of each batch of keys, except that of the first batch, to visit.
//
// r.deletion skips a batch without a pending key. A full batch is therefore extended to the next value
// that precedes the call. If there is none within the size of another batch, it returns errAdjacentLaterValues.
func (r *RecordRange) scanBatchBoundaries(ctx context.Context, c *catalog.Catalog, keys keyrange.Set, visit func(key string) error) error {
	finder, size, isExtended := catalog.TableFinder{Catalog: c}, batchSize{}, false
	var previousTable *catalog.BoundTable
	var previousKey string
	return catalog.ConsumeEntries(func(yield func(tree.Entry) bool) error {
		return r.Engine.GetReader().ScanEntries(ctx, read.Scan{Keys: r.Keys}, read.Options{}, yield)
	}, func(entry tree.Entry) (_ bool, err error) {
		if !keys.ContainsKey(entry.Key) {
			return true, nil
		}
		valueSize, isManifest := measureValue(&finder, &entry)
		unlistedSize, err := r.measureUnlistedEntries(ctx, previousTable, previousKey, entry)
		if err != nil {
			return false, err
		}
		size.entrySize += unlistedSize
		isFull, isLater := r.isBatchFull(size), entry.Timestamp > r.Deletion.GetStartTimestamp()
		// A later value must have the size that hasLaterBatch counts.
		if previousTable = nil; !isManifest && !isLater {
			previousTable, previousKey = finder.Table, entry.Key
		}
		switch {
		case isManifest:
		case isFull && isLater && isExtended:
			err = errAdjacentLaterValues
		case isFull && isLater:
			size, isExtended = batchSize{}, true
		case isFull || isExtended && !isLater:
			size, isExtended, err = batchSize{}, false, visit(strings.Clone(entry.Key))
		}
		size.addSize(valueSize)
		return true, err
	})
}

// deleteInBatches cuts keys into batches with a scan of r.keys. Each batch reads its records again.
// The batches commit in key order, and each only while the keys of the earlier ones have no value.
//
// If the scan may end with errAdjacentLaterValues, it restarts with a snapshot that has
// those values, and no batch starts before its end, so that a refusal deletes nothing.
// Otherwise they run beside the scan, so that a call with a timeout shorter than the scan makes progress.
func (r *RecordRange) deleteInBatches(ctx context.Context, c *catalog.Catalog, keys keyrange.Set) error {
	r.hasStartedBatches = true
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1)
	rest := r.Keys
	startBatch := func(end string) {
		batch := keyrange.Range{Start: rest.Start, End: end}
		rest.Start = end
		group.Go(func() error {
			return r.deleteAndRevokeClaim(ctx, keys.IntersectRange(batch), func(run *engine.Run, batchKeys keyrange.Set) error {
				if err := requireNoValue(run, keys.IntersectRange(keyrange.Range{Start: r.Keys.Start, End: batch.Start})); err != nil {
					return err
				}
				return r.deleteBatch(run, batchKeys)
			})
		})
	}
	// The first call follows the snapshot of the scan, so it covers all values in that.
	defersBatches := sync.OnceValues(func() (bool, error) { return r.hasLaterBatch(ctx, c, keys) })
	var deferredEnds []string
	err := r.scanBatchBoundaries(ctx, c, keys, func(end string) error {
		isDeferred, err := defersBatches()
		if isDeferred {
			return cmp.Or(err, errOutdatedScan)
		}
		if err == nil {
			startBatch(end)
		}
		return err
	})
	if errors.Is(err, errOutdatedScan) {
		err = r.scanBatchBoundaries(ctx, c, keys, func(end string) error {
			deferredEnds = append(deferredEnds, end)
			return nil
		})
	}
	if errors.Is(err, errAdjacentLaterValues) {
		// This succeeds if a repetition has left no pending key.
		group.Go(func() error {
			return r.deleteAndRevokeClaim(ctx, keys, func(*engine.Run, keyrange.Set) error { return errRecordsRemain })
		})
		return group.Wait()
	}
	for _, end := range append(deferredEnds, rest.End) {
		if err = cmp.Or(err, ctx.Err()); err == nil {
			startBatch(end)
		}
	}
	return cmp.Or(group.Wait(), err)
}

func (r *RecordRange) deleteBatch(run *engine.Run, batch keyrange.Set) error {
	for _, keys := range batch {
		if err := r.deleteWithEntries(run, keys); err != nil {
			return err
		}
	}
	return nil
}

func (r *RecordRange) deleteWithEntries(run *engine.Run, keys keyrange.Range) error {
	entries, err := run.Transaction.GetRange(run.Context, read.Scan{Keys: keys})
	if err != nil || len(entries) == 0 {
		return err
	}
	run.Transaction.DeleteRange(head.DeletedRange{Keys: keys})
	finder := catalog.TableFinder{Catalog: catalog.GetCatalogCache(r.Engine).Newest.Load()}
	for position, entry := range entries {
		table, err := finder.FindTable(entry.Key)
		if err != nil {
			_, loadErr := catalog.LoadCatalog(run.Context, r.Engine)
			return errors.Join(err, loadErr)
		}
		if table == nil || table.IsManifestKey(entry.Key) {
			continue
		}
		var keysByIndex map[uint64][]string
		if position+1 < len(entries) && entries[position+1].Key == entry.Key+catalog.ManifestSuffix {
			if keysByIndex, err = table.ListManifestKeys(entries[position+1]); err != nil {
				return err
			}
		}
		for _, index := range table.Indexes {
			entryKeys, isListed := keysByIndex[index.Stored.ID]
			if !isListed {
				if entryKeys, err = r.findUnlistedEntries(run.Context, index, entry.Key); err != nil {
					return err
				}
			}
			for _, key := range entryKeys {
				run.Transaction.AddAuxiliaryWrite(head.Write{Operation: head.OperationDelete, Key: key})
			}
		}
		indexing.GetRunState(run).RequireFence(table.Prefix, "", table.Catalog.Version)
		run.Transaction.RequireCommitAfter(table.Catalog.Timestamp)
	}
	return nil
}
