package table_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// editFirstIndex changes the first stored index of the table "tasks", and raises no fence.
func editFirstIndex(t *testing.T, db *ledger.DB, edit func(*catalog.StoredIndex)) {
	t.Helper()
	requireResult(catalog.UpdateCatalog(t.Context(), engine.UnwrapHandle(db), func(c *catalog.Catalog) (bool, error) {
		edit(c.Tables["tasks"].Indexes[0])
		return true, nil
	}))(t)
}

// removeZeroTexts gives the first index of "tasks", which has no records, its definition of format 3.
// The result is the edit with which BuildIndex starts its conversion.
func removeZeroTexts(t *testing.T, db *ledger.DB) (startConversion func(*catalog.StoredIndex)) {
	t.Helper()
	var definition string
	editFirstIndex(t, db, func(index *catalog.StoredIndex) {
		definition = index.Definition
		index.Definition = catalog.ParseDefinition(table.IndexInfo{Definition: definition}).WithoutZeroTexts().GetDefinition()
	})
	return func(index *catalog.StoredIndex) { index.Conversion.Definition = definition }
}

func insertZeroValue[K, V any](t *testing.T, db *ledger.DB, records *table.Table[K, V], key K) error {
	t.Helper()
	var value V
	return getError(commitWrites(t, db, func(tx *ledger.Tx) { records.InsertRecord(tx, key, value) }))
}

func TestConversionOfCountRefusesFormerDefinition(t *testing.T) {
	db, tasks, older := ledgertest.OpenDatabase(t), table.NewTable[int, rankedTask]("tasks"), table.NewTable[int, struct{ Rank string }]("tasks")
	table.DeclareCount[string](older, "count", table.OnField("Rank"))
	requireSuccess(t, table.DeclareCount[string](tasks, "count", table.OnField("Rank")).BuildIndex(t.Context(), db, table.BuildOptions{}))
	editFirstIndex(t, db, removeZeroTexts(t, db))
	requireError(t, insertZeroValue(t, db, older, 1), table.ErrSchemaMismatch)
	requireSuccess(t, insertZeroValue(t, db, tasks, 1))
}

func TestConversionKeepsValuesUnique(t *testing.T) {
	type stage struct {
		First, Second rank `json:",omitempty"`
	}
	type stageName struct{ First, Second string }
	db, tasks := ledgertest.OpenDatabase(t), table.NewTable[int, stage]("tasks")
	byName := table.DeclareUniqueIndex[stageName](tasks, "name", table.OnField("First"), table.OnField("Second"))
	requireSuccess(t, byName.BuildIndex(t.Context(), db, table.BuildOptions{}))
	startConversion := removeZeroTexts(t, db)
	values := []stage{{false, false}, {false, true}, {true, false}}
	insertStage := func(key int, value stage) error {
		return getError(commitWrites(t, db, func(tx *ledger.Tx) { tasks.InsertRecord(tx, key, value) }))
	}
	for key, value := range values {
		requireSuccess(t, insertStage(key, value))
	}
	editFirstIndex(t, db, startConversion)
	editFirstIndex(t, db, func(index *catalog.StoredIndex) { index.Conversion.IsFenced = true })
	for _, value := range values {
		requireError(t, insertStage(10, value), ledger.ErrKeyExists)
	}
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		tasks.DeleteRecord(tx, 0)
		tasks.InsertRecord(tx, 10, values[0])
	}))(t)
	requireSuccess(t, byName.BuildIndex(t.Context(), db, table.BuildOptions{}))
	if faultCount := requireResult(tasks.VerifyIndexes(t.Context(), db))(t).FaultCount; faultCount != 0 {
		t.Errorf("FaultCount=%d, expected 0", faultCount)
	}
}

func TestConversionKeepsValuesUniqueBeforeItsFence(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		db, tasks := d.openDatabase(), table.NewTable[int, rankedTask]("tasks")
		byRank := table.DeclareUniqueIndex[string](tasks, "rank", table.OnField("Rank"))
		requireSuccess(t, byRank.BuildIndex(t.Context(), db, table.BuildOptions{}))
		startConversion, staleWriter := removeZeroTexts(t, db), d.openDatabase()
		requireResult(tasks.ListIndexes(t.Context(), staleWriter))(t)
		editFirstIndex(t, db, startConversion)
		requireError(t, insertZeroValue(t, db, tasks, 1), table.ErrIndexNotReady)
		requireSuccess(t, insertZeroValue(t, staleWriter, tasks, 2))
		requireSuccess(t, byRank.BuildIndex(t.Context(), d.openDatabase(), table.BuildOptions{}))
		requireError(t, insertZeroValue(t, db, tasks, 1), ledger.ErrKeyExists)
	})
}

// requireBuildWaits checks that index is not built beside an instance that has made many calls of callOlder.
func requireBuildWaits(t *testing.T, d deployment, index *table.Index[string, int, rankedTask], callOlder func(db *ledger.DB, key int)) (older *ledger.DB) {
	t.Helper()
	older = d.openDatabase()
	for key := range 15 {
		callOlder(older, key)
	}
	time.Sleep(time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	requireError(t, index.BuildIndex(ctx, d.openDatabase(), table.BuildOptions{}), table.ErrIndexNotReady)
	return older
}

func TestConversionWaitsForWriterWithoutZeroTexts(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		olderTasks := table.NewTable[int, struct{ Rank string }]("tasks")
		table.DeclareIndex[string](olderTasks, "rank", table.OnField("Rank"))
		index := table.DeclareIndex[string](table.NewTable[int, rankedTask]("tasks"), "rank", table.OnField("Rank"))
		older := requireBuildWaits(t, d, index, func(db *ledger.DB, key int) { requireSuccess(t, insertZeroValue(t, db, olderTasks, key)) })
		requireSuccess(t, insertZeroValue(t, older, olderTasks, 100))
	})
}

func TestBuildOfUnwrittenTableWaitsForOlderInstance(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		olderTasks, notes := table.NewTable[int, rankedTask]("tasks"), table.NewTable[int, string]("notes")
		index := table.DeclareIndex[string](table.NewTable[int, rankedTask]("tasks"), "rank", table.OnField("Rank"))
		older := requireBuildWaits(t, d, index, func(db *ledger.DB, key int) {
			requireError(t, getError(olderTasks.LoadRecord(t.Context(), db, key)), ledger.ErrNotFound)
			requireSuccess(t, insertZeroValue(t, db, notes, key))
		})
		requireSuccess(t, insertZeroValue(t, older, olderTasks, 1))
	})
}

func TestImportCreatesSparseIndexWithZeroTexts(t *testing.T) {
	type taskKey struct {
		Org string
		ID  int
	}
	orgs := table.NewGroup[string]("orgs")
	source, target, tasks := ledgertest.OpenDatabase(t), ledgertest.OpenDatabase(t), table.NewTable[taskKey, rankedTask]("tasks", table.InGroup(orgs))
	table.DeclareUniqueIndex[string](tasks, "machine", table.OnField("Machine"), table.WithoutZeroValue())
	requireSuccess(t, errors.Join(insertZeroValue(t, source, tasks, taskKey{"acme", 1}), insertZeroValue(t, source, tasks, taskKey{"acme", 2})))
	var export bytes.Buffer
	requireResult(orgs.ExportParent(t.Context(), source, "acme", &export, table.ExportOptions{}))(t)
	requireResult(orgs.ImportParent(t.Context(), target, "acme", bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobtest.NewID()}))(t)
	if recordCount := requireResult(tasks.CountRange(t.Context(), target, table.Query{}))(t); recordCount != 2 {
		t.Errorf("CountRange=%d, expected 2", recordCount)
	}
}

func TestConversionKeepsVersionsOfRecords(t *testing.T) {
	for name, options := range map[string][]table.IndexOption{"unversioned": nil, "versioned": {table.WithPagination()}} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, 2, func(t *testing.T, d deployment) {
				ctx, db, tasks := t.Context(), d.openDatabase(), table.NewTable[int, rankedTask]("tasks")
				byRank := table.DeclareIndex[string](tasks, "rank", append(options, table.OnField("Rank"))...)
				requireSuccess(t, byRank.BuildIndex(ctx, db, table.BuildOptions{}))
				removeZeroTexts(t, db)
				requireSuccess(t, insertZeroValue(t, db, tasks, 1))
				expected, zeroText := requireResult(tasks.LoadRecord(ctx, db, 1))(t), string(requireResult(rank(false).MarshalText())(t))
				requireSuccess(t, byRank.BuildIndex(ctx, db, table.BuildOptions{}))
				// MaxAge and conditions on a version use this timestamp.
				page := requireResult(byRank.ListPage(ctx, d.openDatabase(), table.Query{Prefix: tuple.Tuple{zeroText}}, ""))(t)
				if len(page.Records) != 1 || page.Records[0].Timestamp != expected.Timestamp {
					t.Errorf("records=%+v, expected only %+v", page.Records, expected)
				}
				if faultCount := requireResult(tasks.VerifyIndexes(ctx, db))(t).FaultCount; faultCount != 0 {
					t.Errorf("FaultCount=%d, expected 0", faultCount)
				}
			})
		})
	}
}

func TestIndexedTextFieldBecomesPointer(t *testing.T) {
	bug, db := knownbug.ExpectFailure(t, "zero-text-refuses-pointer-field"), ledgertest.OpenDatabase(t)
	older, newer := table.NewTable[int, rankedTask]("tasks"), table.NewTable[int, struct{ Machine *machineID }]("tasks")
	table.DeclareIndex[string](older, "machine", table.OnField("Machine"))
	table.DeclareIndex[string](newer, "machine", table.OnField("Machine"))
	requireSuccess(t, insertZeroValue(t, db, older, 1))
	if err := insertZeroValue(t, db, newer, 2); err != nil {
		requireError(t, err, table.ErrSchemaMismatch)
		bug.Errorf("InsertRecord: %v, expected a commit", err)
	}
}
