//go:build !race

package table_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// samplingCodec stores bytes, and calls onDecode for each decoded value.
type samplingCodec struct {
	table.BytesCodec[[]byte]
	onDecode *func()
}

func (c samplingCodec) DecodeValue(data []byte) ([]byte, error) {
	if *c.onDecode != nil {
		(*c.onDecode)()
	}
	return data, nil
}

// measurePageGrowth returns the growth of the live heap when readPage decodes the record with sampledIndex.
func measurePageGrowth(onDecode *func(), sampledIndex int, readPage func()) (growth int64) {
	initialSize, index := getLiveHeapSize(), 0
	*onDecode = func() {
		if index++; index-1 == sampledIndex {
			growth = getLiveHeapSize() - initialSize
		}
	}
	defer func() { *onDecode = nil }()
	readPage()
	return growth
}

// Each selected record has one byte, and shares its leaf with 32 KB of another table. Those leaves have 47 MiB.
func TestPageOfScatteredRecordsDoesNotRetainTheirLeaves(t *testing.T) {
	const parentCount, paddingCount, paddingSize, maxGrowth = 1536, 8, 4000, 16 << 20
	codec := samplingCodec{onDecode: new(func())}
	records := table.NewTableWithCodec[agentKey, []byte]("records", codec, table.InGroup(Orgs))
	padding := table.NewTableWithCodec[agentKey]("padding", table.BytesCodec[[]byte]{}, table.InGroup(Orgs))
	byNumber := table.NewIndex(records, "number", func(key agentKey, _ []byte) int { return key.Number }, table.WithPagination())
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		writer := d.openDatabase()
		for start := 0; start < parentCount; start += 16 {
			requireResult(commitWrites(t, writer, func(tx *ledger.Tx) {
				for parent := start; parent < start+16; parent++ {
					records.InsertRecord(tx, agentKey{getOrg(parent), parent}, []byte{1})
					for number := range paddingCount {
						padding.InsertRecord(tx, agentKey{getOrg(parent), number}, make([]byte, paddingSize))
					}
				}
			}))(t)
		}
		requireSuccess(t, writer.Close(t.Context()))
		type page = []table.Record[agentKey, []byte]
		query := table.Query{Limit: parentCount}
		for name, readPage := range map[string]func(*ledger.DB) page{
			"range of the index": func(db *ledger.DB) page { return requireResult(byNumber.LoadRange(t.Context(), db, query))(t) },
			"page of the index": func(db *ledger.DB) page {
				return requireResult(byNumber.ListPage(t.Context(), db, query, ""))(t).Records
			},
			"reverse range across parents": func(db *ledger.DB) page {
				return requireResult(records.LoadRange(t.Context(), db, table.Query{Limit: parentCount, Reverse: true}))(t)
			},
			"range across parents": func(db *ledger.DB) page { return requireResult(records.LoadRange(t.Context(), db, query))(t) },
		} {
			db := d.openDatabase(ledger.WithCacheSize(2 << 20))
			growth := measurePageGrowth(codec.onDecode, 0, func() {
				if recordCount := len(readPage(db)); recordCount != parentCount {
					t.Errorf("%s: recordCount=%d, expected %d", name, recordCount, parentCount)
				}
			})
			if t.Logf("%s: %d MiB", name, growth>>20); growth > maxGrowth {
				t.Errorf("%s: the live heap has grown by %d MiB, expected at most %d", name, growth>>20, maxGrowth>>20)
			}
		}
	})
}

func TestPageOfLargeRecordsHoldsOneCopyOfEach(t *testing.T) {
	const recordCount, maxGrowth = 48, 48 * ledger.MaxValueSize * 3 / 2
	codec := samplingCodec{onDecode: new(func())}
	records := table.NewTableWithCodec[agentKey, []byte]("records", codec, table.InGroup(Orgs))
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		db := d.openDatabase()
		for number := range recordCount {
			requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
				records.InsertRecord(tx, agentKey{getOrg(0), number}, make([]byte, ledger.MaxValueSize))
			}))(t)
		}
		query := table.Query{Prefix: tuple.Tuple{getOrg(0)}}
		for name, readPage := range map[string]func(){
			"LoadRange": func() { requireResult(records.LoadRange(t.Context(), db, query))(t) },
			"ListPage":  func() { requireResult(records.ListPage(t.Context(), db, query, ""))(t) },
		} {
			growth := measurePageGrowth(codec.onDecode, recordCount-1, readPage)
			if t.Logf("%s: %d MiB", name, growth>>20); growth > maxGrowth {
				t.Errorf("%s: the live heap has grown by %d MiB for a page of %d, expected at most %d", name, growth>>20, recordCount, maxGrowth>>20)
			}
		}
	})
}
