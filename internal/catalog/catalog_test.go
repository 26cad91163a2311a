package catalog

import (
	"encoding/json"
	"testing"
)

// A stored Timestamp would replace that of the commit when the catalog is decoded.
func TestStoredCatalogOmitsInstanceState(t *testing.T) {
	const expected = `{"format":0,"version":0,"last_index_id":0,"tables":null}`
	data, err := json.Marshal(&Catalog{Timestamp: 1, MinNextTimestamp: 2, LoadedSequence: 3})
	if err != nil || string(data) != expected {
		t.Fatalf("data=%s err=%v, expected %s", data, err, expected)
	}
}
