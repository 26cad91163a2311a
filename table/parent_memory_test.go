package table

import (
	"context"
	"errors"
	"runtime"
	"strconv"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/jobs/tenant"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// The last change repeats the unique value of the first.
func TestCheckOfParentChangesFindsDuplicateInBoundedMemory(t *testing.T) {
	const changeCount, maxGrowthPerChange = 600_000, 25
	db, err := ledger.OpenDatabase(t.Context(), memstore.NewStore())
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close(t.Context())
	type itemKey struct{ Parent, ID int }
	group := NewGroup[int]("parents")
	items := NewTable[itemKey, int]("items", InGroup(group))
	NewUniqueIndex(items, "value", func(_ itemKey, value int) int { return value })
	var heapSizes []int64
	source := func(_ context.Context, visit func(tenant.ParentRecord) error) (err error) {
		for id := 0; id <= changeCount && err == nil; id++ {
			if id == changeCount/3 || id == changeCount {
				var stats runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&stats)
				heapSizes = append(heapSizes, int64(stats.HeapAlloc))
			}
			err = visit(tenant.ParentRecord{Entry: tree.Entry{Key: items.declaration.MakeKey(items.listing.records.keys.EncodeKey(itemKey{1, id})), Value: strconv.Itoa(id % changeCount)}})
		}
		return err
	}
	err = group.runParentOperation(t.Context(), db, "restore_parent", 1, func(ctx context.Context, r *recordremoval.RecordRange) error {
		writer := tenant.NewParentWriter(&tenant.ParentSnapshot{RecordRange: r, Finder: catalog.TableFinder{Catalog: &catalog.Catalog{Tables: map[string]*catalog.StoredTable{}}}}, []*catalog.TableDeclaration{items.declaration})
		writer.Catalog.AddTable(items.declaration)
		_, err := writer.CheckChanges(ctx, source)
		return err
	})
	if !errors.As(err, new(*UniquenessError)) {
		t.Fatalf("err=%v, expected a *UniquenessError", err)
	}
	if growth := (heapSizes[1] - heapSizes[0]) / (changeCount * 2 / 3); growth > maxGrowthPerChange {
		t.Errorf("the heap has grown by %d bytes per change, expected at most %d", growth, maxGrowthPerChange)
	}
}
