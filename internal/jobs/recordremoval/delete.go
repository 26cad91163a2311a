package recordremoval

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// A batch reads extraValueCount more values than its scan has counted, so that a few concurrent inserts cause no further batch.
const extraValueCount = 16

// recordBatch adds up the sizes of the values that one transaction reads, and of the index entries that it deletes.
type recordBatch struct {
	*RecordRange
	finder              catalog.TableFinder
	readSize, entrySize int
}

func (b *recordBatch) isFull() bool {
	return b.readSize >= MaxBatchReadSize || b.entrySize >= b.Engine.GetResolver().Settings.MaxHeadSize/HeadSizeRatio
}

// storedRecord is a value with what its deletion must delete too.
type storedRecord struct {
	// table is nil if the value is no record of a table.
	table       *catalog.BoundTable
	hasManifest bool
	entryKeys   []string
	// manifest is set if the table has an aggregate.
	manifest catalog.Manifest
}

// addRecord adds the size of value, and that of next if that is its manifest. next is the following value, or zero.
func (b *recordBatch) addRecord(ctx context.Context, value, next tree.Entry) (record storedRecord, err error) {
	b.readSize += value.GetSize()
	table, err := b.finder.FindTable(value.Key)
	if errors.Is(err, catalog.ErrUnknownTable) {
		b.finder = catalog.TableFinder{}
		if b.finder.Catalog, err = catalog.LoadCatalog(ctx, b.Engine); err == nil {
			table, err = b.finder.FindTable(value.Key)
		}
	}
	if table == nil || table.IsManifestKey(value.Key) {
		return record, err
	}
	record = storedRecord{table: table, hasManifest: next.Key == value.Key+catalog.ManifestSuffix}
	var keysByIndex map[uint64][]string
	if record.hasManifest {
		b.readSize += next.GetSize()
		if keysByIndex, err = table.ListManifestKeys(next); err != nil {
			return record, err
		}
	}
	if record.hasManifest && len(table.Aggregates) > 0 {
		record.manifest, _ = catalog.DecodeManifest(next.Value) // ListManifestKeys has decoded it.
	}
	for _, aggregate := range table.Aggregates {
		for _, key := range keysByIndex[aggregate.Stored.ID] {
			b.entrySize += (&tree.Entry{Key: key}).GetSize()
		}
	}
	for _, index := range table.Indexes {
		keys, isListed := keysByIndex[index.Stored.ID]
		if !isListed {
			if keys, err = b.findUnlistedEntries(ctx, index, value.Key); err != nil {
				return record, err
			}
		}
		for _, key := range keys {
			b.entrySize += (&tree.Entry{Key: key}).GetSize()
		}
		record.entryKeys = append(record.entryKeys, keys...)
	}
	return record, nil
}

// prepareBatch is a removal.Plan.PrepareBatch. It counts the values of a batch, and scans the indexes that their manifests lack.
func (r *RecordRange) prepareBatch(ctx context.Context, keys keyrange.Set) (func(*removal.Batch) error, error) {
	c, err := catalog.LoadCatalog(ctx, r.Engine)
	if err != nil {
		return nil, err
	}
	scanned, valueCount := &recordBatch{RecordRange: r, finder: catalog.TableFinder{Catalog: c}}, 0
	var previous tree.Entry
	addValue := func(value tree.Entry) (hasRoom bool, err error) {
		var record storedRecord
		if previous.Key != "" {
			// The table may have been dropped since the snapshot of the scan.
			if record, err = scanned.addRecord(ctx, previous, value); errors.Is(err, catalog.ErrUnknownTable) {
				err = nil
			}
		}
		if previous, valueCount = value, valueCount+1; record.hasManifest {
			previous = tree.Entry{}
		}
		return !scanned.isFull(), err
	}
	for index := 0; index < len(keys) && !scanned.isFull() && err == nil; index++ {
		err = catalog.ConsumeEntries(func(yield func(tree.Entry) bool) error {
			return r.Engine.GetReader().ScanEntries(ctx, read.Scan{Keys: r.Keys}.SelectPart(keys[index], 0), read.Options{}, yield)
		}, addValue)
	}
	if err == nil {
		_, err = addValue(tree.Entry{})
	}
	return func(batch *removal.Batch) error {
		finder := catalog.TableFinder{Catalog: catalog.GetCatalogCache(r.Engine).Newest.Load()}
		return (&recordBatch{RecordRange: r, finder: finder}).deleteRecords(batch, valueCount+extraValueCount)
	}, err
}

// deleteRecords deletes about the first maxValueCount values of batch.Keys, with their index entries.
func (b *recordBatch) deleteRecords(batch *removal.Batch, maxValueCount int) error {
	deltas := catalog.Subtotals{}
	defer deltas.WriteDeltas(batch.Transaction)
	for _, keys := range batch.Keys {
		// The last two values may be the manifest of the last record, and the start of the next batch.
		values, err := batch.Transaction.GetRange(batch.Context, read.Scan{Keys: b.Keys}.SelectPart(keys, max(maxValueCount, 0)+2))
		if err != nil {
			return err
		}
		values = append(slices.Clip(values), tree.Entry{})
		for ; len(values) > 1; values, maxValueCount = values[1:], maxValueCount-1 {
			value := values[0]
			if maxValueCount <= 0 || b.isFull() || !batch.HasRoom() {
				batch.NextKey = strings.Clone(value.Key)
				return nil
			}
			record, err := b.addRecord(batch.Context, value, values[1])
			if err != nil {
				return err
			}
			if record.hasManifest {
				values, maxValueCount = values[1:], maxValueCount-1
			}
			if !batch.DeleteValue(value, values[0].Key) || record.table == nil {
				continue
			}
			for _, key := range record.entryKeys {
				batch.Transaction.AddAuxiliaryWrite(head.Write{Operation: head.OperationDelete, Key: key})
			}
			if _, err := catalog.ReplaceContributions(record.table.Aggregates, record.manifest, tree.Entry{Flags: tree.FlagTombstone}, 0, deltas); err != nil {
				return err
			}
			indexing.GetRunState(batch.Run).RequireFence(record.table.Prefix, "", record.table.Catalog.Version)
			batch.Transaction.RequireCommitAfter(record.table.Catalog.Timestamp)
		}
	}
	return nil
}
