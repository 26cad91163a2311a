package tenant

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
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
	*ParentSnapshot
	// Catalog also has newTables, which are registered once the changes are checked.
	Catalog   *catalog.Catalog
	newTables []*catalog.TableDeclaration
	// job commits the changes. It is nil during their first check.
	job *jobs.Job
	// isCancellation means that a change is skipped if another record has one of its unique values. conflictCount counts those.
	isCancellation bool
	conflictCount  atomic.Int64

	dependencies dependencyGraph
	mutex        sync.Mutex
}

// NewParentWriter takes over snapshot.
func NewParentWriter(snapshot *ParentSnapshot, tables []*catalog.TableDeclaration) *ParentWriter {
	c := snapshot.Finder.Catalog
	snapshot.declared = map[string]*catalog.TableDeclaration{}
	w := &ParentWriter{
		ParentSnapshot: snapshot, Catalog: &catalog.Catalog{Tables: maps.Clone(c.Tables), LastIndexID: math.MaxInt64}, // No stored index has such an ID.
		dependencies: dependencyGraph{nodes: map[string]*dependencyNode{}},
	}
	w.Catalog.HasFormat4 = snapshot.Engine.GetResolver().Partitions.Directory.Format.HasFormat(codec.Format4)
	for _, table := range tables {
		w.declared[table.Name] = table
	}
	return w
}

// Close releases the snapshot of w, which may be nil. It may be repeated.
func (w *ParentWriter) Close(ctx context.Context) {
	if w != nil && w.protection != nil {
		w.protection.Release(ctx)
		w.protection = nil
	}
}

// addExportedTable makes w create the table exported if the database lacks it.
func (w *ParentWriter) addExportedTable(exported *catalog.TableDeclaration) error {
	exported.BuildIndexIfEmpty = schema.BuildIndexIfEmpty
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if d := cmp.Or(w.declared[exported.Name], exported); w.Catalog.Tables[d.Name] == nil {
		w.Catalog.AddTable(d)
		w.newTables = append(w.newTables, d)
	}
	if schema.GetTableState(w.Catalog, exported.Name) == schema.TargetDropping {
		return exported.NewDroppedError()
	}
	stored := *w.Catalog.Tables[exported.Name]
	if stored.KeyType != exported.KeyType {
		return fmt.Errorf("%w: table %q has the key %s in the export, and %s in the database", catalog.ErrSchemaMismatch, exported.Name, exported.KeyType, stored.KeyType)
	}
	if exported.HasLeases && !stored.HasLeases {
		stored.HasLeases, w.Catalog.Tables[exported.Name] = true, &stored
	}
	return nil
}

// CheckChanges counts the changes, and checks their index values before any is written.
func (w *ParentWriter) CheckChanges(ctx context.Context, source changeSource) (report tabletype.ChangeReport, err error) {
	duplicates := &duplicateFinder{indexes: map[string]*catalog.BoundIndex{}}
	defer duplicates.sorter.Close()
	err = w.visitBatches(ctx, recordremoval.BatchWidth, &report, func(ctx context.Context, visit func(changeGroup) error) error {
		return source(ctx, func(change ParentRecord) error { return visit(changeGroup{change}) })
	}, func(ctx context.Context, groups []changeGroup) error { return w.checkBatch(ctx, groups, duplicates) })
	if err == nil && !w.isCancellation {
		err = duplicates.requireDistinctEntries(ctx)
	}
	if err == nil {
		err = w.dependencies.loadChanges(ctx, source)
	}
	if err == nil && !w.isCancellation {
		err = w.dependencies.requireChanges()
	}
	if err != nil {
		return tabletype.ChangeReport{}, err
	}
	return report, nil
}

// commitChanges writes each changed key once, so a record always has either its old state or its new one.
func (w *ParentWriter) commitChanges(ctx context.Context, source changeSource) (report tabletype.ChangeReport, err error) {
	if len(w.newTables) > 0 {
		if _, err := w.job.RunBatch(ctx, func(batch *jobs.Batch) error { return catalog.AddTables(batch.Run, w.newTables...) }); err != nil {
			return report, err
		}
	}
	if report, err = w.commitIndependentChanges(ctx, source); err == nil {
		err = w.visitBatches(ctx, 1, &report, w.dependencies.visitComponents, w.commitBatch)
	}
	return report, err
}

// commitIndependentChanges omits the changes in w.dependencies.
func (w *ParentWriter) commitIndependentChanges(ctx context.Context, source changeSource) (report tabletype.ChangeReport, err error) {
	err = w.visitBatches(ctx, recordremoval.BatchWidth, &report, func(ctx context.Context, visit func(changeGroup) error) error {
		return source(ctx, func(change ParentRecord) error {
			if w.dependencies.nodes[change.Key] != nil {
				return nil
			}
			return visit(changeGroup{change})
		})
	}, w.commitBatch)
	return report, err
}

// tableChange is a change and, for a record of a table, that table.
type tableChange struct {
	ParentRecord
	table *catalog.BoundTable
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
			// The commit records a mark that only the export has.
			stored.HasCopiedValues, stored.HasLeases = true, w.Catalog.Tables[stored.Name].HasLeases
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
		if ordinal < 0 && index.Stored.State == tabletype.IndexDeleteOnly { // It gets no entry.
			values = append(values, nil)
			continue
		}
		if ordinal < 0 {
			return nil, fmt.Errorf("%w: the values of record %v in %v are unknown, because the index is not ready or newer, or the record was edited (even by reordering its fields) or has another parent; pass the table's declaration in the option Tables, or in table.WithJobTables to admin.CancelJob or admin.ResumeJob",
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

// checkBatch computes the entries and subtotals of batch, and finds the records that hold its unique values.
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
		if _, err := catalog.ReplaceContributions(change.table.Aggregates, nil, change.Entry, 0, catalog.Subtotals{}); err != nil {
			return err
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
		if !w.Keys.ContainsKey(holderKey) && !w.isCancellation {
			return entry.NewUniquenessError()
		}
		if err := w.dependencies.addEdge(entry, holderKey); err != nil {
			return err
		}
	}
	return nil
}
