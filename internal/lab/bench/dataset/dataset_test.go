package dataset

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
)

const testEndTime = 1_800_000_000_000_000

func TestPartitionsContainTheAnnouncedRecordsInKeyOrder(t *testing.T) {
	for _, recordCount := range []int{0, 40_000, 100_000} {
		d := NewDataset(Parameters{Seed: 7, OrgCount: 40, RecordCount: recordCount, EventCount: 300, SlugPartitionCount: 9, EndTime: testEndTime})
		values, versionCount, previousKey := map[string]string{}, 0, ""
		for _, partition := range d.GetPartitions() {
			if partition.Start != "" && partition.Start <= previousKey {
				t.Fatalf("partition %q starts at or below the key %q", partition.Start, previousKey)
			}
			for record := range partition.Records {
				if record.Key <= previousKey || record.Key < partition.Start {
					t.Fatalf("key %q follows %q in partition %q", record.Key, previousKey, partition.Start)
				}
				previousKey, versionCount = record.Key, versionCount+len(record.Versions)
				values[record.Key] = string(record.Versions[len(record.Versions)-1].Value)
			}
		}
		if versionCount != d.GetRecordCount() || versionCount < recordCount-d.OrgCount*ChannelCount {
			t.Errorf("RecordCount=%d: versionCount=%d, GetRecordCount=%d", recordCount, versionCount, d.GetRecordCount())
		}
		checkReferences(t, d, values)
	}
}

func checkReferences(t *testing.T, d *Dataset, values map[string]string) {
	t.Helper()
	for org := range d.OrgCount {
		for identity := range IdentityCount {
			if key := values[d.GetIndexKey(org, identity)]; key != d.GetIdentityKey(org, identity) || values[key] == "" {
				t.Fatalf("org=%d identity=%d: the index entry names %q", org, identity, key)
			}
		}
		for channel := range ChannelCount {
			if version := values[GetPointerKey(org, channel)]; values[GetConfigPrefix(org)+version] == "" {
				t.Fatalf("org=%d channel=%d: config version %q is missing", org, channel, version)
			}
		}
	}
	if slug := d.GetLoadedSlug(5); values[GetSlugKey(slug)] == "" || !d.IsLoadedSlug(slug) || d.IsLoadedSlug(slug+1) {
		t.Errorf("slug %x is not loaded, or its successor is", slug)
	}
	if key := d.GetLoadedEventKey(EventOrg, 123); values[key] == "" {
		t.Errorf("event %q is not loaded", key)
	}
}

func TestTwoBillionRecordsAreDescribedExactly(t *testing.T) {
	const recordCount = 2_000_000_000
	d := NewDataset(Parameters{OrgCount: 40_000, RecordCount: recordCount, EndTime: testEndTime})
	if count := d.GetRecordCount(); count > recordCount || count <= recordCount-recordsPerPublish {
		t.Errorf("GetRecordCount=%d, expected %d", count, recordCount)
	}
	if series := d.GetPointerSeries(d.OrgCount-1, ChannelCount-1); series.Count < HistoryDepth {
		t.Errorf("the last pointer has %d versions, expected at least %d", series.Count, HistoryDepth)
	}
}

func TestValuesAreJSONAndCompressLessThanThreefold(t *testing.T) {
	d := NewDataset(Parameters{Seed: 1})
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	const valueCount = 100
	for index := range valueCount {
		config, event := d.GenerateValue(GetSlugKey(uint64(index)), ConfigSize), d.GenerateEvent(d.NewID(1, uint64(index)<<16, 0, 0), 0)
		if len(config) != ConfigSize || len(event) != EventSize || !json.Valid(config) || !json.Valid(event) {
			t.Fatalf("config %q or event %q has the wrong size or is not JSON", config, event)
		}
		_, _ = writer.Write(config)
	}
	writer.Close()
	if ratio := float64(valueCount*ConfigSize) / float64(compressed.Len()); ratio > 3 {
		t.Errorf("compression ratio=%.1f, expected at most 3", ratio)
	}
}

func TestChecksRejectAnotherOwnerAndEveryChangedByte(t *testing.T) {
	d := NewDataset(Parameters{Seed: 1})
	id := d.NewID(testEndTime, 42<<16, 3, 9)
	event := d.GenerateEvent(id, 9)
	if parsed, err := d.ParseEvent(event, 3); err != nil || parsed != id {
		t.Fatalf("ParseEvent=%v, %v, expected %v", parsed, err, id)
	}
	_, eventErr := d.ParseEvent(event, 4)
	_, pointerErr := d.ParsePointer([]byte(id.String()), 3, 8)
	if eventErr == nil || pointerErr == nil || d.CheckValue("a", d.GenerateValue("b", RecordSize), RecordSize) == nil {
		t.Error("a value of another org, channel or key was accepted")
	}
	for index := range event {
		changed := bytes.Clone(event)
		changed[index] ^= 1
		if _, err := d.ParseEvent(changed, 3); err == nil {
			t.Errorf("ParseEvent accepted a change of byte %d", index)
		}
	}
}

func TestCheckNeighborsFindsGaps(t *testing.T) {
	series := Series{Newest: 50, Step: 10, Count: 3}
	for _, test := range []struct {
		older, newer uint64
		isValid      bool
	}{
		{50, math.MaxUint64, true}, {77, math.MaxUint64, true}, {77, 77, true}, {50, 77, true}, {40, 50, true}, {0, 30, true},
		{40, math.MaxUint64, false}, {0, math.MaxUint64, false}, {40, 77, false}, {30, 50, false}, {0, 40, false},
		{20, 30, false}, {40, 40, false}, {78, 77, false},
	} {
		if err := series.CheckNeighbors(test.older, test.newer); (err == nil) != test.isValid {
			t.Errorf("CheckNeighbors(%d, %d)=%v, expected isValid=%t", test.older, test.newer, err, test.isValid)
		}
	}
}

func TestZipfFollowsItsExponent(t *testing.T) {
	zipf, random := NewZipf(100, 0.8), rand.New(rand.NewPCG(1, 2))
	var counts [100]float64
	for range 200_000 {
		counts[zipf.DrawRank(random)]++
	}
	if ratio, expected := counts[0]/counts[9], math.Pow(10, 0.8); math.Abs(ratio/expected-1) > 0.05 {
		t.Errorf("rank 0 is %.2f times as frequent as rank 9, expected %.2f", ratio, expected)
	}
}
