package table

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// Declaration is a *Table of any types.
type Declaration interface{ getDeclaration() *tableDeclaration }

func (t *Table[K, V]) getDeclaration() *tableDeclaration { return t.declaration }

// ChangeReport is the result of Group.ImportParent and Group.RestoreParent. Values that were equal get no new version.
type ChangeReport struct {
	WrittenCount int64 `json:"written_count"`
	DeletedCount int64 `json:"deleted_count"`
	// ErasedCount counts the records that a restore has left as they are, because the value to restore has been erased.
	ErasedCount int64 `json:"erased_count"`
}

// changeSource passes the new states of ascending keys to visit.
type changeSource = transfer.Source[parentRecord]

// parentWriter applies changes to a parent through the ordinary maintenance of indexes.
type parentWriter struct {
	*recordRange
	// catalog also has newTables, which are registered once the changes are checked.
	catalog   *catalog
	newTables []*tableDeclaration
	tables    []Declaration
	declared  map[string]*tableDeclaration
	// validateBatch, if set, runs first in each transaction.
	validateBatch func(*engine.Run, []tableChange) error

	// contestedEntries has the unique entries that one changed record needs and another holds.
	contestedEntries map[string]contestedEntry
	// seenKeys has the changed records of tables, their new unique entries, and the new state of every changed key.
	seenKeys map[keyDigest]struct{}
	mutex    sync.Mutex
}

type contestedEntry struct {
	holderKey string
	// conflict is the error if the holder does not change.
	conflict error
}

type keyDigest [16]byte

func computeKeyDigest(key string) keyDigest {
	digest := sha256.Sum256([]byte(key))
	return keyDigest(digest[:])
}

func newParentWriter(snapshot *parentSnapshot, tables []Declaration) *parentWriter {
	c := snapshot.finder.catalog
	w := &parentWriter{
		recordRange: snapshot.recordRange, catalog: &catalog{Tables: maps.Clone(c.Tables), LastIndexID: math.MaxInt64}, // No stored index has such an ID.
		tables: tables, declared: map[string]*tableDeclaration{}, contestedEntries: map[string]contestedEntry{}, seenKeys: map[keyDigest]struct{}{},
	}
	for _, table := range tables {
		w.declared[table.getDeclaration().name] = table.getDeclaration()
	}
	return w
}

// addExportedTable makes w create the table of info if the database lacks it.
func (w *parentWriter) addExportedTable(info CollectionInfo) error {
	exported := newStoredDeclaration(info)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if d := cmp.Or(w.declared[info.Name], exported); w.catalog.Tables[d.name] == nil {
		w.catalog.addTable(d)
		w.newTables = append(w.newTables, d)
	}
	if stored := w.catalog.Tables[info.Name]; stored.KeyType != exported.keyType {
		return fmt.Errorf("%w: table %q has the key %s in the export, and %s in the database", ErrSchemaMismatch, info.Name, exported.keyType, stored.KeyType)
	}
	return nil
}

// newStoredDeclaration returns the declaration of a table and its indexes, without functions.
func newStoredDeclaration(info CollectionInfo) *tableDeclaration {
	table := newTableDeclaration(NewUntypedCollection(info).listing.records)
	for _, index := range info.Indexes {
		d := index.parseDefinition()
		d.table, table.indexes = table, append(table.indexes, d)
	}
	return table
}

// checkChanges counts the changes, and checks their index values before any is written.
func (w *parentWriter) checkChanges(ctx context.Context, source changeSource) (report ChangeReport, err error) {
	if report, err = w.visitBatches(ctx, source, w.checkBatch); err != nil {
		return ChangeReport{}, err
	}
	for _, key := range slices.Sorted(maps.Keys(w.contestedEntries)) {
		if _, isChanged := w.seenKeys[computeKeyDigest(w.contestedEntries[key].holderKey)]; !isChanged {
			return ChangeReport{}, w.contestedEntries[key].conflict
		}
	}
	return report, nil
}

func (w *parentWriter) commitChanges(ctx context.Context, source changeSource) error {
	for _, d := range w.newTables {
		if err := runStep(ctx, w.engine, func(ctx context.Context) error {
			_, err := loadTableCatalog(ctx, w.engine, d)
			return err
		}); err != nil {
			return err
		}
	}
	_, err := w.visitBatches(ctx, source, w.commitBatch)
	return err
}

// tableChange is a change and, for a record of a table, that table.
type tableChange struct {
	parentRecord
	table *boundTable
}

func listChangedKeys(batch []tableChange) []string {
	keys := make([]string, len(batch))
	for position, change := range batch {
		keys[position] = change.Key
	}
	return keys
}

func hasSameValue(first, second *tree.Entry) bool {
	return first.IsTombstone() == second.IsTombstone() && first.Value == second.Value
}

// visitBatches passes batches of the size of those of deleteInBatches to visit, as many at once.
func (w *parentWriter) visitBatches(ctx context.Context, source changeSource, visit func(context.Context, []tableChange) error) (report ChangeReport, err error) {
	settings := w.engine.GetResolver().Settings
	batcher := transfer.Batcher[parentRecord]{
		MaxCount: txn.MaxKeyCount, MaxSize: maxBatchReadSize, MaxInlineSize: settings.MaxHeadSize / headSizeRatio, Parallelism: batchWidth,
		GetSizes: func(record *parentRecord) (int, int) {
			return record.GetSize(), min(record.GetSize(), len(record.Key)+settings.MaxInlineValueSize)
		},
	}
	err = batcher.VisitBatches(ctx, report.countChanges(source), func(ctx context.Context, records []parentRecord) error {
		batch := make([]tableChange, len(records))
		for position, record := range records {
			batch[position].parentRecord = record
		}
		if err := w.bindTables(batch); err != nil {
			return err
		}
		return visit(ctx, batch)
	})
	return report, err
}

// countChanges returns a source that adds the changes of source to r.
func (r *ChangeReport) countChanges(source changeSource) changeSource {
	return func(ctx context.Context, visit func(parentRecord) error) error {
		return source(ctx, func(record parentRecord) error {
			if record.IsTombstone() {
				r.DeletedCount++
			} else {
				r.WrittenCount++
			}
			return visit(record)
		})
	}
}

// bindTables sets the tables of batch. One without a declaration takes its index values from batch.
func (w *parentWriter) bindTables(batch []tableChange) (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	finder := tableFinder{catalog: w.catalog}
	var last *boundTable
	for position := range batch {
		stored, err := finder.findTable(batch[position].Key)
		if err != nil {
			return err
		}
		if stored == nil {
			continue
		}
		if last == nil || last.name != stored.name {
			stored.computeValues = func(record tree.Entry, indexes []*boundIndex) ([][]string, error) {
				return findIndexValues(batch, record, indexes)
			}
			if last, err = w.catalog.bindTable(cmp.Or(w.declared[stored.name], stored.tableDeclaration)); err != nil {
				return err
			}
		}
		batch[position].table = last
	}
	return nil
}

// findIndexValues is tableDeclaration.computeValues for the records of batch. For any other, such as
// the version that one of them replaces, it fails, and the entries are taken from the manifest.
func findIndexValues(batch []tableChange, record tree.Entry, indexes []*boundIndex) (values [][]string, err error) {
	position, found := slices.BinarySearchFunc(batch, record.Key, func(change tableChange, key string) int { return strings.Compare(change.Key, key) })
	if !found || batch[position].IsTombstone() || batch[position].Value != record.Value {
		return nil, ErrSchemaMismatch
	}
	for _, index := range indexes {
		ordinal := slices.Index(batch[position].indexes, indexIdentity{index.name, index.stored.Definition})
		if ordinal < 0 {
			return nil, fmt.Errorf("%w: the values of record %v in %v are unknown, because the index is not ready or newer, or the record was edited (even by reordering its fields) or has another parent; pass the table's declaration in the option Tables",
				ErrSchemaMismatch, index.table.describeKey(record.Key), index.indexDeclaration)
		}
		values = append(values, batch[position].indexValues[ordinal])
	}
	return values, nil
}

// checkBatch computes the entries of batch, and finds the records that hold its unique values.
func (w *parentWriter) checkBatch(ctx context.Context, batch []tableChange) error {
	var unique []indexEntry
	for _, change := range batch {
		if change.table == nil {
			continue
		}
		if len(change.table.unbuiltIndexes) > 0 {
			return change.table.unbuiltIndexes[0].newNotReadyError("is not built, so it cannot check the values")
		}
		entries, err := change.table.computeEntries(change.table.indexes, change.Entry)
		for _, entry := range entries {
			if err = cmp.Or(err, entry.checkSize()); entry.index.isUnique {
				unique = append(unique, entry)
			}
		}
		if err != nil {
			return err
		}
	}
	var stored []tree.Entry
	err := runStep(ctx, w.engine, func(ctx context.Context) (err error) {
		stored, err = newCurrentSession(w.engine).GetEntries(ctx, listEntryKeys(unique)...)
		return err
	})
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, change := range batch {
		if w.seenKeys[computeStateDigest(&change.Entry)] = struct{}{}; change.table != nil {
			w.seenKeys[computeKeyDigest(change.Key)] = struct{}{}
		}
	}
	for position, entry := range unique {
		digest := computeKeyDigest(entry.key)
		if _, isDuplicate := w.seenKeys[digest]; isDuplicate {
			return entry.newUniquenessError()
		}
		if w.seenKeys[digest] = struct{}{}; !stored[position].IsTombstone() && !entry.isStoredAs(stored[position]) {
			holderKey := entry.index.getRecordKey(stored[position])
			if !w.keys.ContainsKey(holderKey) {
				return entry.newUniquenessError()
			}
			w.contestedEntries[entry.key] = contestedEntry{holderKey, entry.newUniquenessError()}
		}
	}
	return nil
}

// commitBatch halves a transaction that is too large.
func (w *parentWriter) commitBatch(ctx context.Context, batch []tableChange) error {
	err := w.RunTransaction(ctx, func(run *engine.Run) error { return w.writeBatch(getRunState(run), batch) })
	if !errors.Is(err, ledger.ErrTooLarge) || len(batch) == 1 {
		return err
	}
	if err := w.commitBatch(ctx, batch[:len(batch)/2]); err != nil {
		return err
	}
	return w.commitBatch(ctx, batch[len(batch)/2:])
}

func (w *parentWriter) writeBatch(state *runState, batch []tableChange) error {
	if w.validateBatch != nil {
		if err := w.validateBatch(state.Run, batch); err != nil {
			return err
		}
	}
	// With these reads, an attempt with an unknown outcome cannot commit after its repetition.
	stored, err := state.Transaction.GetStoredEntries(state.Context, listChangedKeys(batch)...)
	if err != nil {
		return err
	}
	for position, change := range batch {
		if hasSameValue(&change.Entry, &stored[position]) {
			continue
		}
		write := transfer.NewWrite(&change.Entry)
		if change.table == nil {
			state.Transaction.AddWrite(write)
		} else {
			state.addRecordWrite(change.table.tableDeclaration, write, true)
		}
	}
	return w.deleteHolders(state)
}

// deleteHolders deletes the records of other batches that still hold a unique value of this one. Those batches
// have not committed, because the new states have no duplicates, so they will give the records their new state.
func (w *parentWriter) deleteHolders(state *runState) error {
	var needed []indexEntry
	for _, change := range state.changes {
		entries, err := state.getFinalEntries(change)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if contested, isContested := w.contestedEntries[entry.key]; isContested && state.changesByKey[contested.holderKey] == nil {
				needed = append(needed, entry)
			}
		}
	}
	stored, err := state.Transaction.GetStoredEntries(state.Context, listEntryKeys(needed)...)
	for position, holder := range stored {
		entry := needed[position]
		if key := w.contestedEntries[entry.key].holderKey; !holder.IsTombstone() && entry.index.getRecordKey(holder) == key {
			state.addRecordWrite(entry.index.table, head.Write{Operation: head.OperationDelete, Key: key}, true)
		}
	}
	return err
}
