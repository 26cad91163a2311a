package table

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/tuple"
)

const (
	// A backfill lists a page of records, indexes them in concurrent
	// transactions of backfillBatchSize, and stores a checkpoint.
	backfillBatchSize = 128
	// maxBackfillEntrySize bounds the bytes of entries in one transaction, unless it has one record.
	maxBackfillEntrySize = 32 << 10

	// MaxReportedCount is the most duplicates or faults that one call reports.
	MaxReportedCount = 100
)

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
	var duplicates []Duplicate
	scan := read.Scan{Keys: index.table.getAllKeys().GetRemainder(string(reached.LastKey), false)}
	err = index.table.visitPages(ctx, e, nil, scan, func(records []tree.Entry) (bool, error) {
		found, err := b.indexPage(ctx, records)
		if err != nil {
			return false, err
		}
		lastKey := records[len(records)-1].Key
		duplicates, reached = append(duplicates, found...), checkpoint{[]byte(lastKey), reached.RecordCount + uint64(len(records))}
		// The next call has to visit the first duplicate again.
		if err := b.finishPage(ctx, reached, len(duplicates) == 0); err != nil {
			return false, err
		}
		if options.OnProgress != nil {
			options.OnProgress(BuildProgress{reached.RecordCount, describeKey(index.table.getTupleKey(lastKey)), len(duplicates)})
		}
		return len(duplicates) < MaxReportedCount, nil
	})
	if err == nil && len(duplicates) > 0 && len(duplicates) < MaxReportedCount {
		err = b.storeDuplicates(ctx, duplicates)
	}
	if err == nil && len(duplicates) > 0 {
		return &DuplicatesError{index.table.name, index.name, duplicates[:min(len(duplicates), MaxReportedCount)]}
	}
	return err
}

// storeDuplicates lets writes add any value but those of duplicates, which are all that the table has.
func (b backfill) storeDuplicates(ctx context.Context, duplicates []Duplicate) error {
	hashes := make([]uint64, len(duplicates))
	for position, duplicate := range duplicates {
		encoded, err := tuple.EncodeTuple(duplicate.Value)
		if err != nil {
			return err
		}
		hashes[position] = hashValue(encoded)
	}
	_, err := editTable(ctx, b.engine, b.index.table, func(_ *catalog, table *storedTable) (bool, error) {
		stored := table.findIndex(b.index.name)
		if !stored.hasStateOf(b.index.stored) || slices.Equal(stored.DuplicateHashes, hashes) {
			return false, nil
		}
		stored.DuplicateHashes = hashes
		return true, nil
	})
	return err
}

func (b backfill) loadCheckpoint(ctx context.Context) (reached checkpoint, err error) {
	err = runStep(ctx, b.engine, func(ctx context.Context) error {
		entry, err := b.engine.GetReader().GetEntry(ctx, b.getCheckpointKey(), read.Options{})
		if err == nil && !entry.IsTombstone() && json.Unmarshal([]byte(entry.Value), &reached) != nil {
			return fmt.Errorf("%w: the checkpoint of %v is malformed", ledger.ErrCorrupt, b.index.indexDeclaration)
		}
		return err
	})
	return reached, err
}

// finishPage stores reached if isComplete is set, and fails if the index has been dropped.
func (b backfill) finishPage(ctx context.Context, reached checkpoint, isComplete bool) error {
	return runStep(ctx, b.engine, func(ctx context.Context) error {
		c, err := loadCatalog(ctx, b.engine)
		if err != nil {
			return err
		}
		if stored := c.Tables[b.index.table.name].findIndex(b.index.name); stored == nil || stored.ID != b.index.stored.ID || stored.State == IndexDropping {
			return b.index.newNotReadyError("was dropped during the backfill")
		}
		data, err := json.Marshal(reached)
		if err != nil || !isComplete {
			return err
		}
		_, err = b.engine.RunTransaction(ctx, nil, func(tx *engine.Tx) error {
			tx.GetTransaction().AddWrite(head.Write{Operation: head.OperationPut, Key: b.getCheckpointKey(), Value: string(data)})
			return nil
		})
		return err
	})
}

func (b backfill) indexPage(ctx context.Context, records []tree.Entry) ([]Duplicate, error) {
	keys := make([]string, len(records))
	for position, record := range records {
		keys[position] = strings.Clone(record.Key)
	}
	batches := slices.Collect(slices.Chunk(keys, backfillBatchSize))
	duplicates := make([][]Duplicate, len(batches))
	err := background.RunParallel(ctx, len(batches), func(ctx context.Context, position int) (err error) {
		duplicates[position], err = b.indexBatch(ctx, batches[position])
		return err
	})
	return slices.Concat(duplicates...), err
}

var errBatchTooLarge = errors.New("the batch has too many entries")

// indexBatch indexes the records with keys in one transaction, or in halves if their entries are too large.
func (b backfill) indexBatch(ctx context.Context, keys []string) (duplicates []Duplicate, err error) {
	err = runStep(ctx, b.engine, func(ctx context.Context) error {
		_, err := b.engine.RunTransaction(ctx, nil, func(tx *engine.Tx) (err error) {
			duplicates, err = b.writeEntries(ctx, tx.GetTransaction(), keys)
			return err
		})
		return err
	})
	if !errors.Is(err, errBatchTooLarge) {
		return duplicates, err
	}
	if duplicates, err = b.indexBatch(ctx, keys[:len(keys)/2]); err != nil {
		return nil, err
	}
	more, err := b.indexBatch(ctx, keys[len(keys)/2:])
	return append(duplicates, more...), err
}

func (b backfill) writeEntries(ctx context.Context, t *txn.Transaction, keys []string) (duplicates []Duplicate, err error) {
	records, err := readStoredRecords(ctx, t, keys, func(int) bool { return true })
	if err != nil {
		return nil, err
	}
	var entries []indexEntry
	for _, record := range records {
		computed, err := b.index.table.computeEntries([]*boundIndex{b.index}, record.Entry)
		if err != nil {
			return nil, err
		}
		if err := b.index.checkManifest(record, selectValues(b.index, computed)); err != nil {
			return nil, err
		}
		entries = append(entries, computed...)
	}
	size := 0
	for _, entry := range entries {
		if err := entry.checkSize(); err != nil {
			return nil, err
		}
		size += len(entry.key) + len(entry.getStoredValue())
	}
	if len(keys) > 1 && (size > maxBackfillEntrySize || len(entries) > txn.MaxKeyCount) {
		return nil, errBatchTooLarge
	}
	if b.index.isUnique {
		if entries, duplicates, err = selectAvailableEntries(ctx, t, entries); err != nil {
			return nil, err
		}
	}
	entriesByRecord := make(map[string][]indexEntry, len(records))
	for _, entry := range entries {
		t.AddWrite(head.Write{Operation: head.OperationPut, Key: entry.key, Value: entry.getStoredValue()})
		entriesByRecord[entry.recordKey] = append(entriesByRecord[entry.recordKey], entry)
	}
	for _, record := range records {
		if !record.IsTombstone() {
			writeManifest(t, record, record.manifest.setSection(b.index, entriesByRecord[b.index.table.getTupleKey(record.Key)]))
		}
	}
	return duplicates, nil
}

// selectAvailableEntries returns the unique entries that no other record holds, and a Duplicate for each of the rest.
func selectAvailableEntries(ctx context.Context, t *txn.Transaction, entries []indexEntry) (available []indexEntry, duplicates []Duplicate, err error) {
	stored, err := t.GetEntries(ctx, listEntryKeys(entries)...)
	if err != nil {
		return nil, nil, err
	}
	holders := make(map[string]string, len(entries))
	for _, entry := range stored {
		if !entry.IsTombstone() {
			holders[entry.Key] = entry.Value
		}
	}
	for _, entry := range entries {
		if holder, isHeld := holders[entry.key]; !isHeld || holder == entry.recordKey {
			available, holders[entry.key] = append(available, entry), entry.recordKey
		} else {
			duplicates = append(duplicates, Duplicate{describeKey(entry.value), describeKey(holder), describeKey(entry.recordKey)})
		}
	}
	return available, duplicates, nil
}
