package table_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// rankedTask omits the Rank whose text is "low", and writes the zero machineID.
type rankedTask struct {
	Rank    rank `json:",omitempty"`
	Machine machineID
}

type rankedTasks struct {
	*table.Table[int, rankedTask]
	byRank    *table.Index[string, int, rankedTask]
	byMachine *table.UniqueIndex[string, int, rankedTask]
	counts    *table.Aggregate[string]
}

func declareRankedTasks() rankedTasks {
	tasks := table.NewTable[int, rankedTask]("tasks")
	return rankedTasks{
		tasks, table.DeclareIndex[string](tasks, "rank", table.OnField("Rank"), table.WithPagination()),
		table.DeclareUniqueIndex[string](tasks, "machine", table.OnField("Machine"), table.WithoutZeroValue()), table.DeclareCount[string](tasks, "count", table.OnField("Rank")),
	}
}

func (s rankedTasks) buildIndexes(t *testing.T, db *ledger.DB) {
	t.Helper()
	options := table.BuildOptions{}
	requireSuccess(t, errors.Join(s.byRank.BuildIndex(t.Context(), db, options), s.byMachine.BuildIndex(t.Context(), db, options), s.counts.BuildIndex(t.Context(), db, options)))
}

// requireCounts checks the records of the rank "low" in the index and the count, and the entries of machines.
func (s rankedTasks) requireCounts(t *testing.T, db *ledger.DB, lowCount, machineCount int) {
	t.Helper()
	page := requireResult(s.byRank.ListPage(t.Context(), db, table.Query{Prefix: tuple.Tuple{"low"}, Limit: 1000}, ""))(t)
	counts := fmt.Sprint(len(page.Records), requireResult(s.counts.LoadTotal(t.Context(), db, "low"))(t),
		requireResult(s.byMachine.CountRange(t.Context(), db, table.Query{}))(t), requireResult(s.VerifyIndexes(t.Context(), db))(t).FaultCount)
	if expected := fmt.Sprint(lowCount, lowCount, machineCount, 0); counts != expected {
		t.Errorf("listed, counted, machines and faults are %s, expected %s", counts, expected)
	}
}

func TestAbsentFieldHasTextOfZeroValue(t *testing.T) {
	db, s := ledgertest.OpenDatabase(t), declareRankedTasks()
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) { table.NewTable[int, struct{}]("tasks").InsertRecord(tx, 0, struct{}{}) }))(t)
	s.buildIndexes(t, db)
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		s.InsertRecord(tx, 1, rankedTask{})
		s.InsertRecord(tx, 2, rankedTask{})
		s.InsertRecord(tx, 3, rankedTask{true, machineID{1}})
	}))(t)
	untyped := requireResult(table.OpenCollection(t.Context(), db, "tasks", table.KindTable))(t)
	requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error { return untyped.InsertRecord(tx, tuple.Tuple{4}, []byte(`{"Rank":null}`)) }))(t)
	s.requireCounts(t, db, 4, 1)
}

func TestBuildAddsZeroTextsAfterFinalization(t *testing.T) {
	const taskCount = 300
	ctx, s, store := t.Context(), declareRankedTasks(), memstore.NewStore()
	db := requireResult(ledger.OpenDatabase(ctx, store, func(c *config.Config) { c.CreationFormatVersion = 3 }))(t)
	defer db.Close(ctx)
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		for key := range taskCount {
			s.InsertRecord(tx, key, rankedTask{Machine: machineID{byte(key), byte(key >> 8)}})
		}
	}))(t)
	s.buildIndexes(t, db)
	if definition, expected := requireResult(s.ListIndexes(ctx, db))(t)[0].Definition, "(string) unique=false multivalued=false sparse=false version=0 fields=value.Rank"; definition != expected {
		t.Errorf("definition=%q, expected %q, which version 0.5 reads", definition, expected)
	}
	writer := requireResult(ledger.OpenDatabase(ctx, store))(t)
	defer writer.Close(ctx)
	requireResult(commitWrites(t, writer, func(tx *ledger.Tx) { s.DeleteRecord(tx, 1) }))(t)

	requireSuccess(t, admin.FinalizeUpgrade(ctx, db))
	s.buildIndexes(t, db)
	s.requireCounts(t, db, taskCount-1, taskCount-2)
	requireResult(commitWrites(t, writer, func(tx *ledger.Tx) { s.InsertRecord(tx, 1, rankedTask{}) }))(t)
	s.requireCounts(t, db, taskCount, taskCount-2)
}
