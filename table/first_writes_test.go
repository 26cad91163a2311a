package table_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

func openSlowInstance(t *testing.T) *ledger.DB {
	instance := ledgertest.NewDatabase(t).OpenInstance()
	instance.SetProfile(faultstore.Profile{MinLatency: 100 * time.Millisecond, MaxLatency: 100 * time.Millisecond})
	return instance.DB
}

// The first round registers the tables, and the second records their schema versions.
func TestConcurrentFirstWritesShareCommitsOfCatalog(t *testing.T) {
	const tableCount, maxCatalogVersion = 300, 30
	synctest.Test(t, func(t *testing.T) {
		db := openSlowInstance(t)
		for _, options := range [][]table.Option{nil, {table.WithSchemaVersion(1)}} {
			var writers sync.WaitGroup
			for index := range tableCount {
				writers.Go(func() {
					if err := putValue(t, db, table.NewTable[string, rankedTask](fmt.Sprint("tasks", index), options...), rankedTask{}); err != nil {
						t.Errorf("index=%d: err=%v", index, err)
					}
				})
			}
			writers.Wait()
		}
		c := requireResult(catalog.LoadCatalog(t.Context(), engine.UnwrapHandle(db)))(t)
		if t.Logf("version=%d", c.Version); len(c.Tables) != tableCount || c.Version > maxCatalogVersion {
			t.Errorf("tableCount=%d version=%d, expected %d and at most %d", len(c.Tables), c.Version, tableCount, maxCatalogVersion)
		}
		for name, stored := range c.Tables {
			if stored.SchemaVersion != 1 {
				t.Errorf("name=%s schemaVersion=%d, expected 1", name, stored.SchemaVersion)
			}
		}
	})
}

func TestTableThatExceedsCatalogFailsNoConcurrentFirstWrite(t *testing.T) {
	const tableCount, freeSize = 8, 2000
	synctest.Test(t, func(t *testing.T) {
		db := openSlowInstance(t)
		requireSuccess(t, putValue(t, db, accountTexts, ""))
		requireSuccess(t, table.FillCatalog(t.Context(), db, accountTexts.GetName(), ledger.MaxValueSize*7/8-freeSize))
		var writers sync.WaitGroup
		for index := range tableCount {
			tasks, expected := table.NewTable[string, rankedTask](fmt.Sprint("tasks", index)), error(nil)
			if index%2 == 1 {
				for number := range freeSize / 100 {
					table.DeclareIndex[string](tasks, fmt.Sprint(strings.Repeat("x", 40), number), table.OnField("Rank"))
				}
				expected = ledger.ErrTooLarge
			}
			writers.Go(func() {
				if err := putValue(t, db, tasks, rankedTask{}); !errors.Is(err, expected) {
					t.Errorf("index=%d: err=%v, expected %v", index, err, expected)
				}
			})
		}
		writers.Wait()
	})
}

// The second transaction reads an index of an absent table, so its tables are registered between two runs.
func TestTransactionRegistersItsNewTablesInOneCommit(t *testing.T) {
	const tableCount, maxCatalogVersion = 200, 2 // One commit registers the tables, and one records their schema versions.
	expectation := knownbug.ExpectFailure(t, "first-writes-queue")
	for _, readsIndex := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			db := openSlowInstance(t)
			var tables []*table.Table[string, rankedTask]
			for index := range tableCount {
				tables = append(tables, table.NewTable[string, rankedTask](fmt.Sprint("tasks", index), table.WithSchemaVersion(1)))
			}
			byRank, startedAt := table.DeclareIndex[string](tables[0], "rank", table.OnField("Rank")), time.Now()
			_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) (err error) {
				if readsIndex {
					_, err = byRank.GetRange(tx, table.Query{})
				}
				for _, tasks := range tables {
					tasks.ReplaceRecord(tx, "key", rankedTask{})
				}
				return err
			})
			t.Logf("readsIndex=%t: %v", readsIndex, time.Since(startedAt))
			if !readsIndex && errors.Is(err, ledger.ErrRetryable) {
				expectation.Errorf("RunTransaction: %v, expected a commit", err)
				return
			}
			requireSuccess(t, err)
			c := requireResult(catalog.LoadCatalog(t.Context(), engine.UnwrapHandle(db)))(t)
			if len(c.Tables) != tableCount || c.Version > maxCatalogVersion {
				t.Errorf("readsIndex=%t: tableCount=%d version=%d, expected %d and at most %d", readsIndex, len(c.Tables), c.Version, tableCount, maxCatalogVersion)
			}
			for name, stored := range c.Tables {
				if stored.SchemaVersion != 1 {
					t.Errorf("name=%s schemaVersion=%d, expected 1", name, stored.SchemaVersion)
				}
			}
		})
	}
}
