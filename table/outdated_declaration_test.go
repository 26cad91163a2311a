package table_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type (
	terminal    struct{ Serial string }
	terminalKey struct{ Org, ID string }
)

// declareTerminals returns a table, and that with its indexes.
func declareTerminals[K any]() (*table.Table[K, terminal], []any) {
	terminals := table.NewTable[K, terminal]("terminals")
	return terminals, []any{
		terminals, table.DeclareUniqueIndex[string](terminals, "serial", table.OnField("Serial"), table.WithPagination()),
		table.DeclareCount[string](terminals, "count", table.OnField("Serial")),
	}
}

// localMethods use no table of a database. The methods for logs and counters refuse a table.
var localMethods = []string{
	"GetName", "GetInternalKey", "GetIndex", "GetAggregate", "GetKeyPrefix", "DecodeChange", "StageRecord", "DeclareRetention",
	"AppendRecord", "AddBoundedValue", "EraseEvents", "EraseStream",
}

var writeMethods = []string{"InsertRecord", "PutRecord", "ReplaceRecord", "DeleteRecord", "DeleteRange"}

// callMethod passes "acme" for each key, and runs method in a transaction if it needs one. It returns the first error of the call or its iterator.
func callMethod(t *testing.T, db *ledger.DB, method reflect.Value) (err error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	recordError := func(results []reflect.Value) []reflect.Value {
		if last := len(results) - 1; last >= 0 && err == nil {
			err, _ = reflect.TypeAssert[error](results[last])
		}
		return []reflect.Value{reflect.ValueOf(false)}
	}
	call := func(tx *ledger.Tx) error {
		values := []any{ctx, db, tx, "acme", tuple.Tuple{"acme"}, []byte(`{}`), table.Query{Prefix: tuple.Tuple{"acme"}}, jobtest.WithNewID()}
		var arguments []reflect.Value
		for parameter := range method.Type().Ins() {
			isVariadic := method.Type().IsVariadic() && len(arguments) == method.Type().NumIn()-1
			if isVariadic {
				parameter = parameter.Elem()
			}
			index := slices.IndexFunc(values, func(value any) bool { return reflect.TypeOf(value).AssignableTo(parameter) })
			isCursor := parameter.Kind() == reflect.String && len(arguments) == 3
			if index >= 0 && !isCursor {
				arguments = append(arguments, reflect.ValueOf(values[index]))
			} else if !isVariadic {
				arguments = append(arguments, reflect.Zero(parameter))
			}
		}
		results := method.Call(arguments)
		if err = nil; len(results) == 1 && results[0].Kind() == reflect.Func {
			results[0].Call([]reflect.Value{reflect.MakeFunc(results[0].Type().In(0), recordError)})
		} else {
			recordError(results)
		}
		return err
	}
	if method.Type().In(0) == reflect.TypeFor[context.Context]() {
		return call(nil)
	}
	return getError(db.RunTransaction(ctx, call))
}

// runEachMethod calls test for each method of an outdated table, its indexes and their untyped forms. older has written the table, and has not seen its drop.
func runEachMethod(t *testing.T, test func(t *testing.T, database *ledgertest.Database, older *ledger.DB, name string, method reflect.Value)) {
	terminals, receivers := declareTerminals[string]()
	writeTerminal := func(t *testing.T, db *ledger.DB) {
		requireSuccess(t, putValue(t, db, terminals, terminal{"serial"}))
	}
	db := ledgertest.OpenDatabase(t)
	writeTerminal(t, db)
	untyped := requireResult(table.OpenCollection(t.Context(), db, "terminals", table.KindTable))(t)
	for _, receiver := range append(receivers, untyped, requireResult(untyped.GetIndex("serial"))(t), requireResult(untyped.GetAggregate("count"))(t)) {
		for method, value := range reflect.ValueOf(receiver).Methods() {
			if slices.Contains(localMethods, method.Name) {
				continue
			}
			t.Run(fmt.Sprintf("%.12s/%s", reflect.TypeOf(receiver).Elem().Name(), method.Name), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					database := ledgertest.NewDatabase(t)
					older := database.OpenInstance().DB
					writeTerminal(t, older)
					requireSuccess(t, terminals.DropTable(t.Context(), database.OpenInstance().DB, jobtest.WithNewID()))
					test(t, database, older, method.Name, value)
				})
			})
		}
	}
}

func TestEachMethodRefusesOutdatedKeyType(t *testing.T) {
	for _, cacheState := range []string{"empty", "before drop", "after drop"} {
		t.Run(cacheState, func(t *testing.T) {
			t.Parallel()
			runEachMethod(t, func(t *testing.T, database *ledgertest.Database, older *ledger.DB, _ string, method reflect.Value) {
				terminals, _ := declareTerminals[terminalKey]()
				newer := database.OpenInstance().DB
				switch cacheState {
				case "empty":
					older = database.OpenInstance().DB
				case "after drop":
					requireResult(table.ListCollections(t.Context(), older, table.InventoryOptions{}))(t)
				}
				for _, serial := range []string{"former", "acme"} {
					requireResult(commitWrites(t, newer, func(tx *ledger.Tx) { terminals.PutRecord(tx, terminalKey{"acme", "d1"}, terminal{serial}) }))(t)
				}
				describeState := func() string {
					history := requireResult(collectRecords(terminals.ScanHistory(t.Context(), newer, terminalKey{"acme", "d1"}, ledger.HistoryQuery{})))(t)
					report := requireResult(terminals.VerifyIndexes(t.Context(), newer))(t)
					return fmt.Sprint(history, report.Indexes, report.RecordCount, report.FaultCount)
				}
				expected := describeState()
				requireError(t, callMethod(t, older, method), table.ErrSchemaMismatch)
				if state := describeState(); state != expected {
					t.Errorf("state=%s, expected %s", state, expected)
				}
			})
		})
	}
}

func TestOnlyWriteRegistersDroppedTable(t *testing.T) {
	for _, laterDropCount := range []int{0, 256} {
		t.Run(fmt.Sprint(laterDropCount, " later drops"), func(t *testing.T) {
			t.Parallel()
			runEachMethod(t, func(t *testing.T, database *ledgertest.Database, older *ledger.DB, name string, method reflect.Value) {
				db := database.OpenInstance().DB
				requireSuccess(t, table.RecordTableDrops(t.Context(), db, laterDropCount))
				if err := callMethod(t, older, method); err != nil && !errors.Is(err, ledger.ErrNotFound) && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, ledger.ErrHistoryUnavailable) {
					t.Errorf("err=%v, expected the result of an empty table", err)
				}
				if found := requireResult(table.ListCollections(t.Context(), db, table.InventoryOptions{}))(t).Collections; (len(found) > 0) != slices.Contains(writeMethods, name) {
					t.Errorf("collections=%v, expected a table only after a write", found)
				}
			})
		})
	}
}

// Nothing stores the key type of a log or counter, so two releases can use one name with different ones.
func TestRemovalOfStreamOrCounterSparesLongerKeys(t *testing.T) {
	ctx, db := t.Context(), ledgertest.OpenDatabase(t)
	olderLog, newerLog := table.NewLog[string, int]("events"), table.NewLog[terminalKey, int]("events")
	olderCounter, newerCounter := table.NewCounter[string]("usage"), table.NewCounter[terminalKey]("usage")
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		olderLog.AppendRecord(tx, "acme", 1)
		newerLog.AppendRecord(tx, terminalKey{"acme", "d1"}, 1)
		newerCounter.AddValue(tx, terminalKey{"acme", "d1"}, 1)
	}))(t)
	requireError(t, olderLog.EraseStream(ctx, db, "acme", jobtest.WithNewID()), table.ErrSchemaMismatch)
	requireError(t, olderCounter.EraseRecord(ctx, db, "acme", jobtest.WithNewID()), table.ErrSchemaMismatch)
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) { olderLog.DeleteStream(tx, "acme") }))(t)
	events, sums := requireResult(newerLog.LoadRange(ctx, db, table.Query{}))(t), requireResult(newerCounter.LoadRange(ctx, db, table.Query{}))(t)
	if len(events) != 1 || len(sums) != 1 {
		t.Errorf("events=%v sums=%v, expected one of each", events, sums)
	}
}
