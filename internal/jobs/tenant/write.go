package tenant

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
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// changeSource passes the new states of ascending keys to visit.
type changeSource = transfer.Source[ParentRecord]

// changeGroup is changes that one transaction must commit together.
type changeGroup = []ParentRecord

// ParentWriter applies changes to a parent through the ordinary maintenance of indexes.
type ParentWriter struct {
	*recordremoval.RecordRange
	claim *recordremoval.ParentClaim
	// Catalog also has newTables, which are registered once the changes are checked.
	Catalog   *catalog.Catalog
	newTables []*catalog.TableDeclaration
	tables    []*catalog.TableDeclaration
	declared  map[string]*catalog.TableDeclaration
	// validateBatch, if set, runs first in each transaction.
	validateBatch func(*engine.Run, []tableChange) error
	// resolveConflict decides about a change whose key has the version stored, and not the one that the change was compared with.
	resolveConflict func(change, stored *tree.Entry) (isWritten bool, err error)
	// lastCheckedChange is the last change of CheckChanges that is no idempotency record. Without one, its key is empty.
	lastCheckedChange tree.Entry
	// replacementSource has the changes that a repetition would make after errInputChanged. Only an import sets it.
	replacementSource changeSource

	dependencies dependencyGraph
	mutex        sync.Mutex
}

func NewParentWriter(snapshot *ParentSnapshot, claim *recordremoval.ParentClaim, tables []*catalog.TableDeclaration) *ParentWriter {
	c := snapshot.Finder.Catalog
	w := &ParentWriter{
		RecordRange: snapshot.RecordRange, claim: claim, Catalog: &catalog.Catalog{Tables: maps.Clone(c.Tables), LastIndexID: math.MaxInt64}, // No stored index has such an ID.
		tables: tables, declared: map[string]*catalog.TableDeclaration{}, dependencies: dependencyGraph{nodes: map[string]*dependencyNode{}},
		resolveConflict: func(change, stored *tree.Entry) (isWritten bool, err error) {
			return refuseConflict(snapshot.Parent, change, stored)
		},
	}
	for _, table := range tables {
		w.declared[table.Name] = table
	}
	return w
}

// addExportedTable makes w create the table of info if the database lacks it.
func (w *ParentWriter) addExportedTable(info tabletype.CollectionInfo) error {
	exported := catalog.NewStoredDeclaration(info)
	exported.BuildIndexIfEmpty = schema.BuildIndexIfEmpty
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if d := cmp.Or(w.declared[info.Name], exported); w.Catalog.Tables[d.Name] == nil {
		w.Catalog.AddTable(d)
		w.newTables = append(w.newTables, d)
	}
	if schema.GetTableState(w.Catalog, info.Name) == schema.TargetDropping {
		return exported.NewDroppedError()
	}
	if stored := w.Catalog.Tables[info.Name]; stored.KeyType != exported.KeyType {
		return fmt.Errorf("%w: table %q has the key %s in the export, and %s in the database", catalog.ErrSchemaMismatch, info.Name, exported.KeyType, stored.KeyType)
	}
	return nil
}

// checkedChanges counts the changes of a check. idempotencyCount is the part of those that are idempotency records.
type checkedChanges struct {
	tabletype.ChangeReport
	idempotencyCount int64
}

func (c checkedChanges) getTotalCount() int64 { return c.WrittenCount + c.DeletedCount }

// CheckChanges counts the changes, and checks their index values before any is written.
func (w *ParentWriter) CheckChanges(ctx context.Context, source changeSource) (report checkedChanges, err error) {
	duplicates := &duplicateFinder{indexes: map[string]*catalog.BoundIndex{}}
	defer duplicates.sorter.Close()
	err = w.visitBatches(ctx, recordremoval.BatchWidth, &report.ChangeReport, func(ctx context.Context, visit func(changeGroup) error) error {
		return source(ctx, func(change ParentRecord) error {
			if w.Parent.GetIdempotencyKeys().ContainsKey(change.Key) {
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
func (w *ParentWriter) commitChanges(ctx context.Context, source changeSource) (report tabletype.ChangeReport, err error) {
	for _, d := range w.newTables {
		if err := catalog.RunStep(ctx, w.Engine, func(ctx context.Context) error {
			_, err := catalog.LoadTableCatalog(ctx, w.Engine, d)
			return err
		}); err != nil {
			return report, err
		}
	}
	err = w.visitBatches(ctx, recordremoval.BatchWidth, &report, func(ctx context.Context, visit func(changeGroup) error) error {
		return source(ctx, func(change ParentRecord) error {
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
	ParentRecord
	table *catalog.BoundTable
}

func listChangedKeys(batch []tableChange) []string {
	keys := make([]string, len(batch))
	for position, change := range batch {
		keys[position] = change.Key
	}
	return keys
}

// getValueTimestamp returns the timestamp of version, or 0 if that is a deletion, which a read may not find.
func getValueTimestamp(version *tree.Entry) uint64 {
	if version.IsTombstone() {
		return 0
	}
	return version.Timestamp
}

// visitBatches passes batches of the size of those of deleteInBatches to visit, and adds their changes to report.
func (w *ParentWriter) visitBatches(ctx context.Context, parallelism int, report *tabletype.ChangeReport, source transfer.Source[changeGroup], visit func(context.Context, []changeGroup) error) error {
	settings, logPrefix := w.Engine.GetResolver().Settings, w.Parent.Prefix+catalog.LogTag
	batcher := transfer.Batcher[changeGroup]{
		MaxCount: txn.MaxKeyCount, MaxSize: recordremoval.MaxBatchReadSize, MaxInlineSize: settings.MaxHeadSize / recordremoval.HeadSizeRatio, Parallelism: parallelism,
		GetSizes: func(group *changeGroup) (size, inlineSize int) {
			for _, change := range *group {
				size, inlineSize = size+change.GetSize(), inlineSize+min(change.GetSize(), len(change.Key)+settings.MaxInlineValueSize)
			}
			return size, inlineSize
		},
		// Events must commit in the order of their keys, because a consumer continues after the last position that it has read.
		RequiresOrder: func(group *changeGroup) bool { return strings.HasPrefix((*group)[0].Key, logPrefix) },
	}
	return batcher.VisitBatches(ctx, countChanges(report, source), visit)
}

// countChanges returns a source that adds the changes of source to r.
func countChanges(r *tabletype.ChangeReport, source transfer.Source[changeGroup]) transfer.Source[changeGroup] {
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
func (w *ParentWriter) newBatch(groups []changeGroup) (batch []tableChange, err error) {
	for _, change := range slices.Concat(groups...) {
		batch = append(batch, tableChange{ParentRecord: change})
	}
	slices.SortFunc(batch, func(first, second tableChange) int { return strings.Compare(first.Key, second.Key) })
	return batch, w.bindTables(batch)
}

// bindTables sets the tables of batch. One without a declaration takes its index values from batch.
func (w *ParentWriter) bindTables(batch []tableChange) (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	finder := catalog.TableFinder{Catalog: w.Catalog}
	var last *catalog.BoundTable
	for position := range batch {
		stored, err := finder.FindTable(batch[position].Key)
		if err != nil {
			return err
		}
		if stored == nil {
			continue
		}
		if last == nil || last.Name != stored.Name {
			stored.HasCopiedValues = true
			stored.ComputeValues = func(record tree.Entry, indexes []*catalog.BoundIndex) ([][]string, error) {
				return findIndexValues(batch, record, indexes)
			}
			if last, err = w.Catalog.BindTable(cmp.Or(w.declared[stored.Name], stored.TableDeclaration)); err != nil {
				return err
			}
		}
		batch[position].table = last
	}
	return nil
}

// findIndexValues is TableDeclaration.ComputeValues for the records of batch. For any other, such as
// the version that one of them replaces, it fails, and the entries are taken from the manifest.
func findIndexValues(batch []tableChange, record tree.Entry, indexes []*catalog.BoundIndex) (values [][]string, err error) {
	position, found := slices.BinarySearchFunc(batch, record.Key, func(change tableChange, key string) int { return strings.Compare(change.Key, key) })
	if !found || batch[position].IsTombstone() || batch[position].Value != record.Value {
		return nil, catalog.ErrSchemaMismatch
	}
	for _, index := range indexes {
		ordinal := slices.Index(batch[position].indexes, indexIdentity{index.Name, index.Stored.Definition})
		if ordinal < 0 {
			return nil, fmt.Errorf("%w: the values of record %v in %v are unknown, because the index is not ready or newer, or the record was edited (even by reordering its fields) or has another parent; pass the table's declaration in the option Tables",
				catalog.ErrSchemaMismatch, index.Table.DescribeKey(record.Key), index.IndexDeclaration)
		}
		if index.HasOneValuePerRecord() && len(batch[position].indexValues[ordinal]) == 0 {
			return nil, fmt.Errorf("%w: the export lacks the value of record %v in %v; pass the table's declaration in the option Tables",
				catalog.ErrSchemaMismatch, index.Table.DescribeKey(record.Key), index.IndexDeclaration)
		}
		values = append(values, batch[position].indexValues[ordinal])
	}
	return values, nil
}

// checkBatch computes the entries of batch, and finds the records that hold its unique values.
func (w *ParentWriter) checkBatch(ctx context.Context, groups []changeGroup, duplicates *duplicateFinder) error {
	batch, err := w.newBatch(groups)
	if err != nil {
		return err
	}
	var unique []catalog.IndexEntry
	for _, change := range batch {
		if change.table == nil {
			continue
		}
		if len(change.table.UnbuiltIndexes) > 0 {
			return change.table.UnbuiltIndexes[0].NewNotReadyError("is not built, so it cannot check the values")
		}
		entries, err := change.table.ComputeEntries(change.table.Indexes, change.Entry)
		for _, entry := range entries {
			if err = cmp.Or(err, entry.CheckSize()); entry.Index.IsUnique {
				unique = append(unique, entry)
			}
		}
		if err != nil {
			return err
		}
	}
	var stored []tree.Entry
	err = catalog.RunStep(ctx, w.Engine, func(ctx context.Context) (err error) {
		stored, err = catalog.NewCurrentSession(w.Engine).GetEntries(ctx, catalog.ListEntryKeys(unique)...)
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
		if stored[position].IsTombstone() || entry.IsStoredAs(stored[position]) {
			continue
		}
		holderKey := entry.Index.GetRecordKey(stored[position])
		if !w.Keys.ContainsKey(holderKey) {
			return entry.NewUniquenessError()
		}
		if err := w.dependencies.addEdge(entry, holderKey); err != nil {
			return err
		}
	}
	return nil
}

// commitBatch halves a transaction that is too large.
func (w *ParentWriter) commitBatch(ctx context.Context, groups []changeGroup) error {
	batch, err := w.newBatch(groups)
	if err != nil {
		return err
	}
	switch err := w.claim.RunFencedTransaction(ctx, func(run *engine.Run) error { return w.writeBatch(indexing.GetRunState(run), batch) }); {
	case !errors.Is(err, ledger.ErrTooLarge) || len(batch) == 1:
		return err
	case len(groups) == 1:
		return fmt.Errorf("%d records pass unique values to one another in a cycle, which takes one transaction; delete one of them, such as %s, and repeat the call: %w",
			len(batch), w.Parent.DescribeRecord(batch[0].Key), err)
	}
	if err := w.commitBatch(ctx, groups[:len(groups)/2]); err != nil {
		return err
	}
	return w.commitBatch(ctx, groups[len(groups)/2:])
}

func (w *ParentWriter) writeBatch(state *indexing.RunState, batch []tableChange) error {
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
	if err := requireUnerasedRecords(state.Context, w.claim, batch); err != nil {
		return err
	}
	isRecreated, err := findRecreatedKeys(state.Context, w.claim, batch)
	if err != nil {
		return err
	}
	for position, change := range batch {
		if recordremoval.HasSameValue(&change.Entry, &stored[position]) {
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
			state.AddRecordWrite(change.table.TableDeclaration, write, true)
			state.ChangesByKey[write.Key].IsCopy = true
		}
		if change.origin.Timestamp != 0 {
			state.Transaction.AddWrite(transfer.NewWrite(&tree.Entry{Key: change.Key + txn.OriginSuffix, Value: txn.EncodeOrigin(change.origin)}))
		}
	}
	return nil
}

// refuseConflict is the default ParentWriter.resolveConflict. The idempotency record of a commit stays, and replaces that of a failed call.
func refuseConflict(p *recordremoval.ParentScope, change, stored *tree.Entry) (isWritten bool, err error) {
	if p.GetIdempotencyKeys().ContainsKey(stored.Key) {
		return txn.OutranksRecord(change, stored), nil
	}
	return false, fmt.Errorf("%w: it has written %s", recordremoval.ErrParentChanged, p.DescribeRecord(stored.Key))
}
