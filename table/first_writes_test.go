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
