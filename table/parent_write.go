package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/tuple"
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

// changeGroup is changes that one transaction must commit together.
type changeGroup = []parentRecord

// parentWriter applies changes to a parent through the ordinary maintenance of indexes.
type parentWriter struct {
	*recordRange
	claim *parentClaim
	// catalog also has newTables, which are registered once the changes are checked.
	catalog   *catalog
	newTables []*tableDeclaration
	tables    []Declaration
	declared  map[string]*tableDeclaration
	// validateBatch, if set, runs first in each transaction.
	validateBatch func(*engine.Run, []tableChange) error
	// resolveConflict decides about a change whose key has the version stored, and not the one that the change was compared with.
	resolveConflict func(change, stored *tree.Entry) (isWritten bool, err error)
	// lastCheckedChange is the last change of checkChanges that is no idempotency record. Without one, its key is empty.
	lastCheckedChange tree.Entry
	// replacementSource has the changes that a repetition would make after errInputChanged. Only an import sets it.
	replacementSource changeSource

	dependencies dependencyGraph
	mutex        sync.Mutex
}

func newParentWriter(snapshot *parentSnapshot, claim *parentClaim, tables []Declaration) *parentWriter {
	c := snapshot.finder.catalog
	w := &parentWriter{
		recordRange: snapshot.recordRange, claim: claim, catalog: &catalog{Tables: maps.Clone(c.Tables), LastIndexID: math.MaxInt64}, // No stored index has such an ID.
		tables: tables, declared: map[string]*tableDeclaration{}, dependencies: dependencyGraph{nodes: map[string]*dependencyNode{}},
		resolveConflict: snapshot.parent.refuseConflict,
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
	if w.catalog.getTableState(info.Name) == targetDropping {
		return exported.newDroppedError()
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

// checkedChanges counts the changes of a check. idempotencyCount is the part of those that are idempotency records.
type checkedChanges struct {
	ChangeReport
	idempotencyCount int64
}

func (c checkedChanges) getTotalCount() int64 { return c.WrittenCount + c.DeletedCount }

// checkChanges counts the changes, and checks their index values before any is written.
func (w *parentWriter) checkChanges(ctx context.Context, source changeSource) (report checkedChanges, err error) {
	duplicates := &duplicateFinder{indexes: map[string]*boundIndex{}}
	defer duplicates.sorter.Close()
	err = w.visitBatches(ctx, batchWidth, &report.ChangeReport, func(ctx context.Context, visit func(changeGroup) error) error {
		return source(ctx, func(change parentRecord) error {
			if w.parent.getIdempotencyKeys().ContainsKey(change.Key) {
				report.idempotencyCount++
			} else {
				w.lastCheckedChange = change.Entry
			}
			return visit(changeGroup{change})
		})
	}, func(ctx context.Context, groups []changeGroup) error { return w.checkBatch(ctx, groups, duplicates) })
	if err == nil {
		err = duplicates.requireDistinctEntries(ctx)
	}
	if err == nil {
		err = w.dependencies.loadChanges(ctx, source)
	}
	if err != nil {
		return checkedChanges{}, err
	}
	return report, nil
}

// commitChanges writes each changed key once, so a record always has either its old state or its new one.
func (w *parentWriter) commitChanges(ctx context.Context, source changeSource) (report ChangeReport, err error) {
	for _, d := range w.newTables {
		if err := runStep(ctx, w.engine, func(ctx context.Context) error {
			_, err := loadTableCatalog(ctx, w.engine, d)
			return err
		}); err != nil {
			return report, err
		}
	}
	err = w.visitBatches(ctx, batchWidth, &report, func(ctx context.Context, visit func(changeGroup) error) error {
		return source(ctx, func(change parentRecord) error {
			if w.dependencies.nodes[change.Key] != nil {
				return nil
			}
			return visit(changeGroup{change})
		})
	}, w.commitBatch)
	if err == nil {
		err = w.visitBatches(ctx, 1, &report, w.dependencies.visitComponents, w.commitBatch)
	}
	return report, err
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

// getValueTimestamp returns the timestamp of version, or 0 if that is a deletion, which a read may not find.
func getValueTimestamp(version *tree.Entry) uint64 {
	if version.IsTombstone() {
		return 0
	}
	return version.Timestamp
}

// visitBatches passes batches of the size of those of deleteInBatches to visit, and adds their changes to report.
func (w *parentWriter) visitBatches(ctx context.Context, parallelism int, report *ChangeReport, source transfer.Source[changeGroup], visit func(context.Context, []changeGroup) error) error {
	settings, logPrefix := w.engine.GetResolver().Settings, w.parent.prefix+logTag
	batcher := transfer.Batcher[changeGroup]{
		MaxCount: txn.MaxKeyCount, MaxSize: maxBatchReadSize, MaxInlineSize: settings.MaxHeadSize / headSizeRatio, Parallelism: parallelism,
		GetSizes: func(group *changeGroup) (size, inlineSize int) {
			for _, change := range *group {
				size, inlineSize = size+change.GetSize(), inlineSize+min(change.GetSize(), len(change.Key)+settings.MaxInlineValueSize)
			}
			return size, inlineSize
		},
		// Events must commit in the order of their keys, because a consumer continues after the last position that it has read.
		RequiresOrder: func(group *changeGroup) bool { return strings.HasPrefix((*group)[0].Key, logPrefix) },
	}
	return batcher.VisitBatches(ctx, report.countChanges(source), visit)
}

// countChanges returns a source that adds the changes of source to r.
func (r *ChangeReport) countChanges(source transfer.Source[changeGroup]) transfer.Source[changeGroup] {
	return func(ctx context.Context, visit func(changeGroup) error) error {
		return source(ctx, func(group changeGroup) error {
			for _, change := range group {
				if change.IsTombstone() {
					r.DeletedCount++
				} else {
					r.WrittenCount++
				}
			}
			return visit(group)
		})
	}
}

// newBatch returns the changes of groups in key order, with their tables.
func (w *parentWriter) newBatch(groups []changeGroup) (batch []tableChange, err error) {
	for _, change := range slices.Concat(groups...) {
		batch = append(batch, tableChange{parentRecord: change})
	}
	slices.SortFunc(batch, func(first, second tableChange) int { return strings.Compare(first.Key, second.Key) })
	return batch, w.bindTables(batch)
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
			stored.hasCopiedValues = true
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
		if index.hasOneValuePerRecord() && len(batch[position].indexValues[ordinal]) == 0 {
			return nil, fmt.Errorf("%w: the export lacks the value of record %v in %v; pass the table's declaration in the option Tables",
				ErrSchemaMismatch, index.table.describeKey(record.Key), index.indexDeclaration)
		}
		values = append(values, batch[position].indexValues[ordinal])
	}
	return values, nil
}

// checkBatch computes the entries of batch, and finds the records that hold its unique values.
func (w *parentWriter) checkBatch(ctx context.Context, groups []changeGroup, duplicates *duplicateFinder) error {
	batch, err := w.newBatch(groups)
	if err != nil {
		return err
	}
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
	err = runStep(ctx, w.engine, func(ctx context.Context) (err error) {
		stored, err = newCurrentSession(w.engine).GetEntries(ctx, listEntryKeys(unique)...)
		return err
	})
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for position, entry := range unique {
		if err := duplicates.addEntry(entry); err != nil {
			return err
		}
		if stored[position].IsTombstone() || entry.isStoredAs(stored[position]) {
			continue
		}
		holderKey := entry.index.getRecordKey(stored[position])
		if !w.keys.ContainsKey(holderKey) {
			return entry.newUniquenessError()
		}
		if err := w.dependencies.addEdge(entry, holderKey); err != nil {
			return err
		}
	}
	return nil
}

// commitBatch halves a transaction that is too large.
func (w *parentWriter) commitBatch(ctx context.Context, groups []changeGroup) error {
	batch, err := w.newBatch(groups)
	if err != nil {
		return err
	}
	switch err := w.claim.runFencedTransaction(ctx, func(run *engine.Run) error { return w.writeBatch(getRunState(run), batch) }); {
	case !errors.Is(err, ledger.ErrTooLarge) || len(batch) == 1:
		return err
	case len(groups) == 1:
		return fmt.Errorf("%d records pass unique values to one another in a cycle, which takes one transaction; delete one of them, such as %s, and repeat the call: %w",
			len(batch), w.parent.describeRecord(batch[0].Key), err)
	}
	if err := w.commitBatch(ctx, groups[:len(groups)/2]); err != nil {
		return err
	}
	return w.commitBatch(ctx, groups[len(groups)/2:])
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
	if err := w.claim.requireUnerasedRecords(state.Context, batch); err != nil {
		return err
	}
	isRecreated, err := w.claim.findRecreatedKeys(state.Context, batch)
	if err != nil {
		return err
	}
	for position, change := range batch {
		if hasSameValue(&change.Entry, &stored[position]) {
			continue
		}
		if getValueTimestamp(&stored[position]) != change.replacedTimestamp || isRecreated[change.Key] {
			isWritten, err := w.resolveConflict(&change.Entry, &stored[position])
			if err != nil {
				return err
			}
			if !isWritten {
				continue
			}
		}
		write := transfer.NewWrite(&change.Entry)
		if change.table == nil {
			state.Transaction.AddWrite(write)
		} else {
			state.addRecordWrite(change.table.tableDeclaration, write, true)
			state.changesByKey[write.Key].isCopy = true
		}
		if change.origin.Timestamp != 0 {
			state.Transaction.AddWrite(transfer.NewWrite(&tree.Entry{Key: change.Key + txn.OriginSuffix, Value: txn.EncodeOrigin(change.origin)}))
		}
	}
	return nil
}

// refuseConflict is the default parentWriter.resolveConflict. The idempotency record of a commit stays, and replaces that of a failed call.
func (p *parentScope) refuseConflict(change, stored *tree.Entry) (isWritten bool, err error) {
	if p.getIdempotencyKeys().ContainsKey(stored.Key) {
		return txn.OutranksRecord(change, stored), nil
	}
	return false, fmt.Errorf("%w: it has written %s", ErrParentChanged, p.describeRecord(stored.Key))
}

// describeRecord names the record, event or counter with the internal key, for an error.
func (p *parentScope) describeRecord(key string) string {
	info, prefix := parseCollectionKey(key)
	elements, _, _ := tuple.CutElements(key[len(prefix):], len(info.KeyTypes)-info.ParentLength)
	return fmt.Sprintf("%v of %s %q", describeKey(p.key+elements), info.Kind, info.Name)
}
