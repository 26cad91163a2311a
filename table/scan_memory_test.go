//go:build !race

package table_test

import (
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

// Each large record is an object of its own, so the GETs before the first of them show how many the scan holds.
func TestIndexScanOfLargeRecordsAfterSmallOnesHasBoundedPages(t *testing.T) {
	const smallCount, largeCount, largeSize, maxPageSize = 3000, 300, 512 << 10, 96 << 20
	records := table.NewTable[int, string]("records")
	recordsByKey := table.NewIndex(records, "key", func(key int, _ string) int { return key }, table.WithPagination())
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		bug, writer := knownbug.ExpectFailure(t, "scan-memory-follows-record-size"), d.openDatabase()
		putRecords := func(start, count int, value string) {
			requireResult(commitWrites(t, writer, func(tx *ledger.Tx) {
				for key := start; key < start+count; key++ {
					records.ReplaceRecord(tx, key, value)
				}
			}))(t)
		}
		for start := 0; start < smallCount; start += 1000 {
			putRecords(start, 1000, "small")
		}
		for start := smallCount; start < smallCount+largeCount; start += 20 {
			putRecords(start, 20, strings.Repeat("x", largeSize))
		}
		reader := d.database.OpenInstance()
		for record, err := range recordsByKey.ScanRecords(t.Context(), reader.DB, table.Query{}) {
			if requireSuccess(t, err); record.Key < smallCount {
				continue
			}
			if size := reader.GetRequestCounts().GetCount * largeSize; size > maxPageSize+50*largeSize { // The other GETs are of heads and nodes.
				bug.Errorf("the scan has loaded about %d MiB before its first large record, expected at most %d", size>>20, maxPageSize>>20)
			}
			break
		}
	})
}
