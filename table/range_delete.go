package table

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
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

const (
	// A transaction of deleteRecords reads up to maxBatchReadSize bytes. Its index entries take up to
	// MaxHeadSize/headSizeRatio bytes, so that batchWidth of them leave room for a head's other writers.
	maxBatchReadSize = 8 << 20
	headSizeRatio    = 8
	batchWidth       = 3
)

// recordRange removes whole records, of any collections, with their index entries. It uses only stored data.
type recordRange struct {
	removal.Remover
	engine *engine.Engine
	keys   keyrange.Range
	// parent is set if keys are those of a parent.
	parent *parentScope
	// acquisitionKey is that of the parent that contains keys, if an import or restore stops their removal.
	acquisitionKey string
	// deletion is set by runRemoval.
	deletion *removal.Deletion
	// hasStartedBatches means that some of keys may have been deleted, and written again.
	hasStartedBatches bool
	// revocationTimestamp is at or above the first write of the claim key of parent by this removal, or 0 without one.
	revocationTimestamp atomic.Uint64
	// erasedValues has the values that eraseVersions has found, without manifests.
	erasedValues valueDigests
	// Up to maxUnknownCopyTimestamp, a restore may have committed a value that erasedValues lacks, because another erasure has purged it.
	maxUnknownCopyTimestamp uint64
	// scanOptions selects the state of the scanned indexes.
	scanOptions read.Options

	// scanned has the last scan of each index that had to be scanned. scanLock guards it.
	scanned  map[uint64]*entryScan
	scanLock *semaphore.Weighted
}

func newRecordRange(e *engine.Engine, keys keyrange.Range) *recordRange {
	return &recordRange{Remover: removal.NewRemover(e), engine: e, keys: keys, erasedValues: valueDigests{}, scanned: map[uint64]*entryScan{}, scanLock: semaphore.NewWeighted(1)}
}

// runScanningOperation calls run, which opens its own snapshots, and again if a removal has overtaken one of them.
func runScanningOperation(ctx context.Context, e *engine.Engine, name string, run func(context.Context) error) error {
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

// runRemoval is runScanningOperation whose runs share one r.deletion.
func (r *recordRange) runRemoval(ctx context.Context, name string, run func(context.Context) error) error {
	return runScanningOperation(ctx, r.engine, name, func(ctx context.Context) (err error) {
		if r.deletion == nil {
			var retainedKeys []keyrange.Range
			if r.parent != nil {
				retainedKeys = append(retainedKeys, r.parent.getIdempotencyKeys())
			}
			if r.parent == nil && r.acquisitionKey != "" {
				// The start timestamp must also cover this key, which may be in another partition.
				retainedKeys = append(retainedKeys, keyrange.ForKey(r.acquisitionKey))
			}
			if r.deletion, err = r.BeginDeletion(ctx, keyrange.NewSet(append([]keyrange.Range{r.keys}, retainedKeys...)...), retainedKeys...); err != nil {
				return err
			}
		}
		if err := run(ctx); err != nil {
			return err
		}
		return r.deletion.FinishCall(ctx)
	})
}

// bindStoredTable returns the table called name, with declarations that are derived from c and have no functions.
func (c *catalog) bindStoredTable(name string) (*boundTable, error) {
	stored := c.Tables[name]
	info, err := stored.describeTable(name)
	if err != nil {
		return nil, err
	}
	table := &boundTable{tableDeclaration: newStoredDeclaration(info), catalog: c}
	for position, index := range stored.Indexes {
		table.indexes = append(table.indexes, &boundIndex{table.tableDeclaration.indexes[position], layout{prefix: getEntryPrefix(index.ID)}, index, c})
	}
	return table, nil
}

// tableFinder finds the tables of ascending keys.
type tableFinder struct {
	catalog *catalog
	prefix  string
	table   *boundTable
}

// findTable returns nil for a key of no table, and errUnknownTable for that of a table that the catalog lacks.
func (f *tableFinder) findTable(key string) (_ *boundTable, err error) {
	if f.prefix != "" && strings.HasPrefix(key, f.prefix) {
		return f.table, nil
	}
	info, prefix := parseCollectionKey(key)
	switch f.prefix, f.table = prefix, nil; {
	case info.Kind != KindTable:
	case f.catalog.Tables[info.Name] == nil:
		err = errUnknownTable
	default:
		f.table, err = f.catalog.bindStoredTable(info.Name)
	}
	return f.table, err
}

var errUnknownTable = fmt.Errorf("%w: a record is newer than the table catalog", ledger.ErrRetryable)

// listManifestKeys returns the keys of the entries that a stored manifest of d lists, by index ID.
func (d *tableDeclaration) listManifestKeys(stored tree.Entry) (map[uint64][]string, error) {
	m, err := decodeManifest(stored.Value)
	keys, recordKey := make(map[uint64][]string, len(m)), d.getTupleKey(strings.TrimSuffix(stored.Key, manifestSuffix))
	for _, section := range m {
		index := &boundIndex{indexDeclaration: &indexDeclaration{isUnique: section.isUnique}, layout: layout{prefix: getEntryPrefix(section.indexID)}}
		keys[section.indexID] = listEntryKeys(index.appendEntries(nil, recordKey, section.values))
	}
	return keys, err
}

// deleteRecords deletes all values in r.keys, except those in excluded, which belong to no table.
func (r *recordRange) deleteRecords(ctx context.Context, excluded ...keyrange.Range) error {
	keys := keyrange.Set{r.keys}.SubtractSet(keyrange.NewSet(excluded...))
	c, err := loadCatalog(ctx, r.engine)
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
func (f *tableFinder) measureValue(value *tree.Entry) (size batchSize, isManifest bool) {
	size.readSize = value.GetSize()
	table, _ := f.findTable(value.Key)
	if table == nil || !table.isManifestKey(value.Key) {
		return size, false
	}
	keysByIndex, _ := table.listManifestKeys(*value)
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

// measureUnlistedEntries returns the size of the entries of recordKey that no manifest lists, or 0 if table is nil.
// next is the value that follows the record.
func (r *recordRange) measureUnlistedEntries(ctx context.Context, table *boundTable, recordKey string, next tree.Entry) (size int, _ error) {
	if table == nil {
		return 0, nil
	}
	var listed manifest
	if next.Key == recordKey+manifestSuffix {
		listed, _ = decodeManifest(next.Value) // The transaction of the batch reports the error.
	}
	for _, index := range table.indexes {
		if listed.findSection(index) < 0 {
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

func (r *recordRange) isBatchFull(size batchSize) bool {
	return size.readSize >= maxBatchReadSize || size.entrySize >= r.engine.GetResolver().Settings.MaxHeadSize/headSizeRatio
}

// hasLaterBatch reports whether the values that were written to keys since the start of the call would fill a batch.
func (r *recordRange) hasLaterBatch(ctx context.Context, c *catalog, keys keyrange.Set) (bool, error) {
	finder, size := tableFinder{catalog: c}, batchSize{}
	return r.HasVersionAfter(ctx, r.keys, r.deletion.GetStartTimestamp(), func(version *tree.Entry) bool {
		if !version.IsTombstone() && keys.ContainsKey(version.Key) {
			valueSize, _ := finder.measureValue(version)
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
func (r *recordRange) scanBatchBoundaries(ctx context.Context, c *catalog, keys keyrange.Set, visit func(key string) error) error {
	finder, size, isExtended := tableFinder{catalog: c}, batchSize{}, false
	var previousTable *boundTable
	var previousKey string
	return consumeEntries(func(yield func(tree.Entry) bool) error {
		return r.engine.GetReader().ScanEntries(ctx, read.Scan{Keys: r.keys}, read.Options{}, yield)
	}, func(entry tree.Entry) (_ bool, err error) {
		if !keys.ContainsKey(entry.Key) {
			return true, nil
		}
		valueSize, isManifest := finder.measureValue(&entry)
		unlistedSize, err := r.measureUnlistedEntries(ctx, previousTable, previousKey, entry)
		if err != nil {
			return false, err
		}
		size.entrySize += unlistedSize
		isFull, isLater := r.isBatchFull(size), entry.Timestamp > r.deletion.GetStartTimestamp()
		// A later value must have the size that hasLaterBatch counts.
		if previousTable = nil; !isManifest && !isLater {
			previousTable, previousKey = finder.table, entry.Key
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
func (r *recordRange) deleteInBatches(ctx context.Context, c *catalog, keys keyrange.Set) error {
	r.hasStartedBatches = true
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1)
	rest := r.keys
	startBatch := func(end string) {
		batch := keyrange.Range{Start: rest.Start, End: end}
		rest.Start = end
		group.Go(func() error {
			return r.deleteAndRevokeClaim(ctx, keys.IntersectRange(batch), func(run *engine.Run, batchKeys keyrange.Set) error {
				if err := requireNoValue(run, keys.IntersectRange(keyrange.Range{Start: r.keys.Start, End: batch.Start})); err != nil {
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

func (r *recordRange) deleteBatch(run *engine.Run, batch keyrange.Set) error {
	for _, keys := range batch {
		if err := r.deleteWithEntries(run, keys); err != nil {
			return err
		}
	}
	return nil
}

func (r *recordRange) deleteWithEntries(run *engine.Run, keys keyrange.Range) error {
	entries, err := run.Transaction.GetRange(run.Context, read.Scan{Keys: keys})
	if err != nil || len(entries) == 0 {
		return err
	}
	run.Transaction.DeleteRange(head.DeletedRange{Keys: keys})
	finder := tableFinder{catalog: getCatalogCache(r.engine).newest.Load()}
	for position, entry := range entries {
		table, err := finder.findTable(entry.Key)
		if err != nil {
			_, loadErr := loadCatalog(run.Context, r.engine)
			return errors.Join(err, loadErr)
		}
		if table == nil || table.isManifestKey(entry.Key) {
			continue
		}
		var keysByIndex map[uint64][]string
		if position+1 < len(entries) && entries[position+1].Key == entry.Key+manifestSuffix {
			if keysByIndex, err = table.listManifestKeys(entries[position+1]); err != nil {
				return err
			}
		}
		for _, index := range table.indexes {
			entryKeys, isListed := keysByIndex[index.stored.ID]
			if !isListed {
				if entryKeys, err = r.findUnlistedEntries(run.Context, index, entry.Key); err != nil {
					return err
				}
			}
			for _, key := range entryKeys {
				run.Transaction.AddAuxiliaryWrite(head.Write{Operation: head.OperationDelete, Key: key})
			}
		}
		getRunState(run).requireFence(table.prefix, "", table.catalog.Version)
		run.Transaction.RequireCommitAfter(table.catalog.timestamp)
	}
	return nil
}
