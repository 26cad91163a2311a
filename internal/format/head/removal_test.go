package head

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func TestStoredFormKeepsEachRemoval(t *testing.T) {
	table, grouped := keyrange.ForPrefix("trusers"), keyrange.Pattern{Offset: 4, ElementCount: 1, Infix: "rusers"}
	for _, test := range []struct {
		floor    HistoryFloor
		expected StoredRemoval // These are the values of format 3.
	}{
		{HistoryFloor{}, 0},
		{HistoryFloor{Keys: table, Removal: RemovalTrimmed}, 1},
		{HistoryFloor{Pattern: keyrange.Pattern{Records: keyrange.OnlyRecords}, Removal: RemovalTrimmed}, 1},
		{HistoryFloor{Keys: keyrange.ForPrefix("ja"), Removal: RemovalJobCleanup}, 1},
		{HistoryFloor{Keys: table, Removal: RemovalDropped}, 1},
		{HistoryFloor{Keys: keyrange.ForPrefix("tg"), Pattern: grouped, Removal: RemovalDropped}, 1},
		{HistoryFloor{Keys: table, Removal: RemovalErased}.joinFloor(HistoryFloor{Keys: keyrange.ForPrefix("trv"), Removal: RemovalErased}), 1},
		{HistoryFloor{Keys: table, Removal: RemovalErased}, 2},
	} {
		var e codec.Encoder
		putHistoryFloor(&e, test.floor, false)
		PutPurge(&e, Purge{Scope: test.floor.Keys, Pattern: test.floor.Pattern, Removal: test.floor.Removal, OmitsFloor: true})
		d := codec.NewDecoder(string(e.Bytes))
		floor, purge := getHistoryFloor(d), GetPurge(d)
		stored, _ := EncodeRemoval(floor.Removal, floor.Pattern)
		if floor != test.floor || purge.Removal != floor.Removal || purge.Pattern != floor.Pattern || !purge.OmitsFloor || stored != test.expected {
			t.Errorf("floor=%+v purge=%+v stored=%d, expected %+v and %d", floor, purge, stored, test.floor, test.expected)
		}
	}
}

func TestLaterTrimReplacesNoJoinedErasure(t *testing.T) {
	first, second := HistoryFloor{Keys: keyrange.ForPrefix("ka/"), Timestamp: 1, Removal: RemovalErased}, HistoryFloor{Keys: keyrange.ForPrefix("kc/"), Timestamp: 2, Removal: RemovalErased}
	floors := HistoryFloors{first, second}.limitFloors(1).AddFloors(HistoryFloor{Keys: keyrange.ForPrefix("k"), Timestamp: 3, Removal: RemovalTrimmed})
	if timestamp := floors.GetErasureTimestamp("ka/1"); timestamp != second.Timestamp {
		t.Errorf("erasureTimestamp=%d, expected %d", timestamp, second.Timestamp)
	}
}

func TestFlushRecordsProgressOfSeveralPurges(t *testing.T) {
	h := &Head{}
	for id := range uint64(4) {
		h.Purges = append(h.Purges, Purge{ID: id + 1, Ranges: keyrange.Set{keyrange.ForPrefix("k")}})
	}
	var e codec.Encoder
	putCompaction(&e, &Compaction{PurgeNumber: 1, Further: []Compaction{{PurgeNumber: 2, Cursor: "km"}, {PurgeNumber: 4, MaxPurgedTimestamp: 7}}})
	h.recordCompaction(new(getCompaction(codec.NewDecoder(string(e.Bytes)))), maxFloorCount)
	if len(h.Purges) != 2 || h.Purges[0].ID != 3 || h.Purges[1].ID != 2 || h.Purges[1].Ranges[0].Start != "km" || h.MaxPurgedTimestamp != 7 {
		t.Errorf("purges=%+v maxPurgedTimestamp=%d, expected purge 3, purge 2 at its cursor, and 7", h.Purges, h.MaxPurgedTimestamp)
	}
}
