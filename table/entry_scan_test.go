package table

import (
	"errors"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// The order of the index is unrelated to that of the records.
func TestEntryScanFindsEveryEntryInBoundedMemory(t *testing.T) {
	const recordCount, maxRecordCount, maxScanCount, multiplier = 101, 20, 15, 37
	db, err := ledger.OpenDatabase(t.Context(), memstore.NewStore())
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close(t.Context())
	items := NewTable[uint64, uint64]("items")
	NewUniqueIndex(items, "value", func(_, value uint64) uint64 { return value })
	_, commitErr := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		for id := range uint64(recordCount) {
			items.PutRecord(tx, id, id*multiplier%recordCount)
		}
		return nil
	})
	r := recordremoval.NewRecordRange(engine.UnwrapHandle(db), items.declaration.GetAllKeys())
	table, err := catalog.BindToCatalog(t.Context(), r.Engine, items.declaration, func(c *catalog.Catalog) (*catalog.BoundTable, error) { return c.BindStoredTable("items") })
	if err := errors.Join(commitErr, err); err != nil {
		t.Fatal(err)
	}
	scans := map[*recordremoval.EntryScan]bool{}
	for id := range uint64(recordCount) {
		key := table.MakeKey(catalog.IDCodec.EncodeKey(id))
		scan, err := r.ScanEntries(t.Context(), table.Indexes[0], key, maxRecordCount*recordremoval.ScannedEntryOverhead)
		if err != nil {
			t.Fatal(err)
		}
		expected := []string{table.Indexes[0].Prefix + catalog.IDCodec.EncodeKey(id*multiplier%recordCount)}
		if scans[scan] = true; !slices.Equal(scan.EntryKeys[key], expected) || len(scan.EntryKeys) > maxRecordCount || len(scans) > maxScanCount {
			t.Fatalf("id=%d entryKeys=%q recordCount=%d scanCount=%d, expected %q, at most %d and at most %d",
				id, scan.EntryKeys[key], len(scan.EntryKeys), len(scans), expected, maxRecordCount, maxScanCount)
		}
	}
}
