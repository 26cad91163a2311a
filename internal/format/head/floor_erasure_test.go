package head

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/tuple"
)

const maxFloorCount = 256

func TestJoinedFloorsCoverTheirErasuresAndNoOtherTenant(t *testing.T) {
	const erasureCount = 2 * maxFloorCount
	getErasedKeys := func(index int) keyrange.Range {
		return keyrange.ForPrefix(fmt.Sprintf("k%c/%03d", "ac"[min(index, 1)], index))
	}
	trimmed := HistoryFloor{Keys: keyrange.ForPrefix("kc/10-sessions"), Timestamp: 1, Removal: RemovalTrimmed}
	floors := HistoryFloors{trimmed}
	for index := range erasureCount {
		floors = floors.AddFloors(HistoryFloor{Keys: getErasedKeys(index), Timestamp: uint64(index + 2), Removal: RemovalErased}).limitFloors(maxFloorCount)
	}
	for index := range erasureCount {
		if timestamp := floors.GetMinTimestamp(getErasedKeys(index), FloorFilter{}); timestamp < uint64(index+2) {
			t.Fatalf("erasure %d: minTimestamp=%d, expected at least %d", index, timestamp, index+2)
		}
	}
	neighbor, accepted := floors.GetMinTimestamp(keyrange.ForPrefix("kb/"), FloorFilter{}), floors.GetMinTimestamp(keyrange.Range{}, FloorFilter{AcceptsErasures: true})
	if len(floors) != maxFloorCount+1 || neighbor != 0 || accepted != trimmed.Timestamp {
		t.Fatalf("floorCount=%d neighborTimestamp=%d acceptedTimestamp=%d, expected %d, 0 and %d", len(floors), neighbor, accepted, maxFloorCount+1, trimmed.Timestamp)
	}
}

func TestFingerprintsAreBoundedAndHideEveryErasedEntry(t *testing.T) {
	const erasureCount = 100
	values, err := tuple.NewCodec[string]()
	if err != nil {
		t.Fatal(err)
	}
	indexPrefix := IndexEntryPrefix + values.EncodeKey("index ID")
	getPrefix := func(index int) string { return indexPrefix + values.EncodeKey(fmt.Sprint("team", index)) }
	var floors HistoryFloors
	for index := range erasureCount {
		purge := Purge{Ranges: keyrange.Set{keyrange.ForKey(getPrefix(index) + values.EncodeKey("record"))}}
		purge.SetEntryFingerprint()
		floors = floors.AddFloors(HistoryFloor{Keys: keyrange.ForPrefix(indexPrefix), Pattern: purge.Pattern, Timestamp: uint64(index + 1), Removal: RemovalErased}).limitFloors(maxFloorCount)
	}
	affectedCount := 0
	for index := range erasureCount {
		if timestamp := floors.GetMinTimestamp(keyrange.ForPrefix(getPrefix(index)), FloorFilter{}); timestamp <= uint64(index) {
			t.Fatalf("erasure %d: minTimestamp=%d, expected at least %d", index, timestamp, index+1)
		}
		if floors.GetMinTimestamp(keyrange.ForPrefix(getPrefix(erasureCount+index)), FloorFilter{}) > erasureCount-maxFingerprintCount+1 {
			affectedCount++
		}
	}
	if len(floors) > maxFingerprintCount || affectedCount > 2 {
		t.Fatalf("floorCount=%d, and the newest erasures affect %d of %d other values; expected at most %d and 2", len(floors), affectedCount, erasureCount, maxFingerprintCount)
	}
}

func TestNarrowFloorsAreBoundedAndCoverTheirKeys(t *testing.T) {
	const erasureCount = 100
	values, err := tuple.NewCodec[string]()
	if err != nil {
		t.Fatal(err)
	}
	index, group := IndexEntryPrefix+values.EncodeKey("index ID"), groupPrefix+values.EncodeKey("orgs")+"\x15\x01"
	infix := "r" + values.EncodeKey("members")
	for suffix, purge := range map[string]Purge{
		"":    {Scope: keyrange.ForPrefix(index), Pattern: keyrange.Pattern{Offset: fullFingerprint}, Removal: RemovalErased},
		infix: {Scope: keyrange.ForPrefix(group), Pattern: keyrange.Pattern{Offset: uint64(len(group)), ElementCount: 1, Infix: infix}, Removal: RemovalDropped},
	} {
		getKey := func(number int) string {
			return purge.Scope.Start + values.EncodeKey(string(rune('!'+number*37%erasureCount))+"name") + suffix
		}
		var floors HistoryFloors
		for number := range erasureCount {
			floor := HistoryFloor{Keys: purge.GetFloorKeys(getKey(number)), Pattern: purge.Pattern, Timestamp: uint64(number + 1), Removal: purge.Removal}
			floors = floors.AddFloors(floor).limitFloors(maxFloorCount)
		}
		for number := range erasureCount {
			timestamp, expected := floors.GetRemovalTimestamp(getKey(number), purge.Removal), uint64(number+1)
			if timestamp < expected || timestamp > max(expected, erasureCount-maxFingerprintCount+1) || len(floors) > maxFingerprintCount {
				t.Fatalf("removal=%d number=%d: timestamp=%d floorCount=%d, expected %d or that of the joined older floors", purge.Removal, number, timestamp, len(floors), expected)
			}
		}
	}
}

func TestJoinedFloorsOfParentsSpareMostOtherParents(t *testing.T) {
	const parentCount = 8 * maxFloorCount
	getKeys := func(number int) keyrange.Range {
		key, err := tuple.EncodeTuple(tuple.Tuple{"orgs", 1, fmt.Sprintf("org-%04d", number)})
		if err != nil {
			t.Fatal(err)
		}
		return keyrange.ForPrefix(groupPrefix + key)
	}
	var floors HistoryFloors
	for number := 0; number < parentCount; number += 2 {
		floors = floors.AddFloors(HistoryFloor{Keys: getKeys(number), Timestamp: uint64(number + 1), Removal: RemovalErased}).limitFloors(maxFloorCount)
	}
	refusedCount := 0
	for number := 0; number < parentCount; number += 2 {
		erased := getKeys(number)
		for _, keys := range []keyrange.Range{erased, keyrange.ForKey(erased.Start + "r"), keyrange.ForPrefix(erased.Start[:len(erased.Start)-2])} {
			if timestamp := floors.GetMinTimestamp(keys, FloorFilter{}); timestamp <= uint64(number) {
				t.Fatalf("keys=%q: minTimestamp=%d, expected at least %d", keys, timestamp, number+1)
			}
		}
		if floors.GetMinTimestamp(getKeys(number+1), FloorFilter{}) != 0 {
			refusedCount++
		}
	}
	if t.Logf("refusedCount=%d of %d", refusedCount, parentCount/2); refusedCount > parentCount/2/20 {
		t.Errorf("refusedCount=%d, expected at most 5%% of the %d other parents", refusedCount, parentCount/2)
	}
}

func TestLatestErasuresAreNotJoined(t *testing.T) {
	var floors HistoryFloors
	addErasure := func(prefix string, timestamp int) {
		floors = floors.AddFloors(HistoryFloor{Keys: keyrange.ForPrefix(prefix), Timestamp: uint64(timestamp), Removal: RemovalErased}).limitFloors(maxFloorCount)
	}
	for index := range maxFloorCount {
		addErasure(fmt.Sprintf("ka/%03d/", index), 1+index)
	}
	addErasure("kcontacts/user-1/", 1000)
	addErasure("kcontacts/user-3/", 1001)
	if timestamp := floors.GetMinTimestamp(keyrange.ForPrefix("kcontacts/user-2/"), FloorFilter{}); timestamp != 0 || len(floors) != maxFloorCount {
		t.Errorf("minTimestamp=%d floorCount=%d, expected 0 and %d", timestamp, len(floors), maxFloorCount)
	}
}
