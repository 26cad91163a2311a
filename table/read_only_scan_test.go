package table_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

// unwritableStore has credentials without write access.
type unwritableStore struct{ objectstore.Store }

func (unwritableStore) PutObject(context.Context, string, []byte, objectstore.ETag) (objectstore.ETag, error) {
	return "", objectstore.ErrRejected
}

// The records have 20 MiB, and one of them is in a partition whose clock is behind.
func TestShortIndexScanOfLargeRecordsNeedsNoWriteAccess(t *testing.T) {
	const recordCount, valueSize = 40, 512 << 10
	s, name := newSchema("placement"), strings.Repeat("x", valueSize)
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		writer := d.openDatabase()
		for number := range recordCount {
			requireResult(commitWrites(t, writer, func(tx *ledger.Tx) {
				s.agents.ReplaceRecord(tx, agentKey{getOrg(min(number, 1)), number}, agent{Name: name, Revision: number})
			}))(t)
		}
		requireSuccess(t, writer.Close(t.Context()))
		reader := requireResult(ledger.OpenDatabase(t.Context(), unwritableStore{d.database.GetStore()}))(t)
		defer reader.Close(t.Context())
		for _, query := range []table.Query{{}, {Limit: recordCount - 1}, {Reverse: true}} {
			var numbers, expected []int
			for record, err := range s.byPlacement.ScanRecords(t.Context(), reader, query) {
				if requireSuccess(t, err); record.Value.Name != name {
					t.Errorf("key=%v: the name has %d bytes, expected %d", record.Key, len(record.Value.Name), valueSize)
				}
				numbers = append(numbers, record.Key.Number)
			}
			for number := range recordCount - min(query.Limit, 1) {
				expected = append(expected, number)
			}
			if query.Reverse {
				slices.Reverse(expected)
			}
			if !slices.Equal(numbers, expected) {
				t.Errorf("query=%+v numbers=%v, expected %v", query, numbers, expected)
			}
		}
	})
}

func TestIndexScanOfLargeRecordsContinuesAfterShortRange(t *testing.T) {
	const smallCount, largeCount = 280, 20
	s := newSchema("placement")
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		db, recordCount := d.openDatabase(), 0
		putRecords := func(start, count int, name string) {
			requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
				for number := start; number < start+count; number++ {
					s.agents.ReplaceRecord(tx, agentKey{getOrg(0), number}, agent{Name: name, Revision: number})
				}
			}))(t)
		}
		putRecords(0, largeCount/2, strings.Repeat("x", 1000<<10))
		putRecords(largeCount/2, largeCount/2, strings.Repeat("y", 1000<<10))
		putRecords(largeCount, smallCount, "small")
		for record, err := range s.byPlacement.ScanRecords(t.Context(), db, table.Query{}) {
			if requireSuccess(t, err); record.Key.Number != recordCount {
				t.Fatalf("number=%d, expected %d", record.Key.Number, recordCount)
			}
			recordCount++
		}
		if recordCount != smallCount+largeCount {
			t.Errorf("recordCount=%d, expected %d", recordCount, smallCount+largeCount)
		}
	})
}
