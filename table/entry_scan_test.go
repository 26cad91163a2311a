package table

import (
	"errors"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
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
	r := newRecordRange(engine.UnwrapHandle(db), items.declaration.getAllKeys())
	table, err := bindToCatalog(t.Context(), r.engine, items.declaration, func(c *catalog) (*boundTable, error) { return c.bindStoredTable("items") })
	if err := errors.Join(commitErr, err); err != nil {
		t.Fatal(err)
	}
	scans := map[*entryScan]bool{}
	for id := range uint64(recordCount) {
		key := table.makeKey(idCodec.EncodeKey(id))
		scan, err := r.scanEntries(t.Context(), table.indexes[0], key, maxRecordCount*scannedEntryOverhead)
		if err != nil {
			t.Fatal(err)
		}
		expected := []string{table.indexes[0].prefix + idCodec.EncodeKey(id*multiplier%recordCount)}
		if scans[scan] = true; !slices.Equal(scan.entryKeys[key], expected) || len(scan.entryKeys) > maxRecordCount || len(scans) > maxScanCount {
			t.Fatalf("id=%d entryKeys=%q recordCount=%d scanCount=%d, expected %q, at most %d and at most %d",
				id, scan.entryKeys[key], len(scan.entryKeys), len(scans), expected, maxRecordCount, maxScanCount)
		}
	}
}
