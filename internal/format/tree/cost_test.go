package tree

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
)

// The tests in this file count requests, and round trips on the virtual clock of synctest.
const roundTrip = 50 * time.Millisecond

func compareKeys(a, b Entry) int { return strings.Compare(a.Key, b.Key) }

func createEvents(start, count int) []Entry {
	entries := make([]Entry, count)
	for index := range entries {
		entries[index] = newEvent(start + index)
	}
	return entries
}

func TestPageNeedsOneRoundTripPerLevel(t *testing.T) {
	const eventCount, pageSize, depth = 60_000, 100, 2
	source := newMemorySource()
	root := source.buildTree(t, defaultLimits, eventCount, newEvent)
	source.latency = roundTrip
	synctest.Test(t, func(t *testing.T) {
		slowCount, expensiveCount, pageCount := 0, 0, 0
		for index := pageSize; index < eventCount-pageSize; index += 97 {
			options, expected := ScanOptions{Keys: keyrange.Range{Start: newEvent(index).Key}, ExpectedCount: pageSize}, index+pageSize-1
			if index%2 == 0 {
				options.Keys, options.Reverse, expected = keyrange.Range{End: newEvent(index).Key}, true, index-pageSize
			}
			source.getCount = 0
			start := time.Now()
			if page := source.scanEntries(t, root, options, pageSize); page[pageSize-1] != newEvent(expected) {
				t.Fatalf("page at index=%d ends with %q", index, page[pageSize-1].Key)
			}
			pageCount++
			if time.Since(start) > depth*roundTrip {
				slowCount++
			}
			if source.getCount > depth+1 {
				expensiveCount++
			}
		}
		// The exceptions are the pages that cross from one inner node into the next.
		if slowCount*50 > pageCount || expensiveCount*50 > pageCount {
			t.Fatalf("of %d pages, %d took an extra round trip and %d an extra GET; expected 2%% at most", pageCount, slowCount, expensiveCount)
		}
	})
}

func TestScanReadsAheadWithinWindow(t *testing.T) {
	const eventCount = 150_000
	source := newMemorySource()
	root := source.buildTree(t, defaultLimits, eventCount, newEvent)
	source.latency = roundTrip
	for expectedCount, maxDuration := range map[int]time.Duration{0: 5 * roundTrip, 1: 12 * roundTrip} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			count := len(source.scanEntries(t, root, ScanOptions{ExpectedCount: expectedCount}, -1))
			if elapsed := time.Since(start); count != eventCount || elapsed > maxDuration {
				t.Fatalf("ExpectedCount=%d: scanned %d entries in %v", expectedCount, count, elapsed)
			}
		})
	}
	synctest.Test(t, func(t *testing.T) {
		source.getCount = 0
		scanner := NewScanner(t.Context(), source, root, ScanOptions{})
		defer scanner.Close()
		time.Sleep(time.Minute)
		synctest.Wait()
		if source.getCount < maxWindowLeafCount/2 || source.getCount > maxWindowLeafCount+len(root) {
			t.Fatalf("an idle scanner fetched %d nodes, expected about %d", source.getCount, maxWindowLeafCount)
		}
	})
}

func TestScanYieldsBufferedEntriesWithoutFetchingLeaves(t *testing.T) {
	const eventCount, pageSize = 5000, 50
	source := newMemorySource()
	root := source.buildTree(t, defaultLimits, eventCount, newEvent)
	root, _ = source.insertEntries(t, defaultLimits, SectionLive, root, createEvents(eventCount, pageSize))
	source.getCount = 0
	source.scanEntries(t, root, ScanOptions{Reverse: true, ExpectedCount: pageSize}, pageSize)
	if source.getCount != 1 {
		t.Fatalf("getCount=%d, expected 1", source.getCount)
	}
}

func TestScanReportsFetchErrorAtItsPosition(t *testing.T) {
	source := newMemorySource()
	root := source.buildTree(t, defaultLimits, 500, newEvent)
	delete(source.bodies, root[2].ID)
	scanner := NewScanner(t.Context(), source, root, ScanOptions{})
	defer scanner.Close()
	for range root[:2].GetEntryCount() {
		_, err := scanner.GetNextEntry()
		mustSucceed(t, err)
	}
	for range 2 {
		if entry, err := scanner.GetNextEntry(); entry != nil || !errors.Is(err, failure.ErrReclaimed) {
			t.Fatalf("Next = %v, %v; expected ErrReclaimed", entry, err)
		}
	}
}

func TestAppendsFillLeavesAndRarelyRewriteThem(t *testing.T) {
	const flushCount, batchSize = 500, 30
	source := newMemorySource()
	var root Root
	for flush := range flushCount {
		root, _ = source.insertEntries(t, defaultLimits, SectionLive, root, createEvents(flush*batchSize, batchSize))
	}
	maxNodeCount := int(root.GetSummary().ByteCount)/defaultLimits.LeafSize + len(root) + 1
	if len(source.bodies) > maxNodeCount || source.putCount > flushCount+maxNodeCount || len(encodeRoot(root)) > 150*len(root) {
		t.Fatalf("nodeCount=%d putCount=%d rootSize=%d", len(source.bodies), source.putCount, len(encodeRoot(root)))
	}
}

func TestDepthUnderRandomInserts(t *testing.T) {
	source, random := newMemorySource(), rand.New(rand.NewPCG(1, 1))
	var root Root
	for _, step := range []struct{ byteCount, batchSize, expectedDepth int }{{500_000, 4, 1}, {15_000_000, 400, 2}} {
		for int(root.GetSummary().ByteCount) < step.byteCount {
			entries := make([]Entry, step.batchSize)
			for index := range entries {
				entries[index] = Entry{Key: fmt.Sprintf("%016x", random.Uint64()), Value: strings.Repeat("v", 1000), Timestamp: 1}
			}
			slices.SortFunc(entries, compareKeys)
			root, _ = source.insertEntries(t, defaultLimits, SectionLive, root, entries)
		}
		if root.GetDepth() != step.expectedDepth {
			t.Fatalf("byteCount=%d: depth=%d, expected %d", step.byteCount, root.GetDepth(), step.expectedDepth)
		}
	}
}

func TestLongKeysHaveShortBounds(t *testing.T) {
	root := newMemorySource().buildTree(t, defaultLimits, 200, func(index int) Entry {
		return Entry{Key: fmt.Sprintf("%04d", index) + strings.Repeat("k", 2000)}
	})
	if size := len(encodeRoot(root)); size > 50*len(root) {
		t.Fatalf("%d pointers take %d bytes", len(root), size)
	}
}

func TestQueueChurnKeepsListingCostFlat(t *testing.T) {
	const liveCount, batchSize = 5000, 50
	// Each deleted entry comes with its tombstone.
	maxSkippedCount := 2 * (defaultLimits.BufferSize / 2 / len(eventValue))
	source := newMemorySource()
	root := source.buildTree(t, defaultLimits, liveCount, newEvent)
	for start := 0; start < 4*liveCount; start += batchSize {
		entries := createEvents(start, batchSize)
		for index := range entries {
			entries[index] = Entry{Key: entries[index].Key, Timestamp: entries[index].Timestamp + 1, Flags: FlagTombstone}
		}
		// The second half of the run only deletes, so the tree shrinks.
		if start < 3*liveCount {
			entries = append(entries, createEvents(start+liveCount, batchSize)...)
		}
		root, _ = source.insertEntries(t, defaultLimits, SectionLive, root, entries)
		dead := source.scanEntries(t, root, ScanOptions{Keys: keyrange.Range{End: newEvent(start + batchSize).Key}}, -1)
		if len(dead) > maxSkippedCount {
			t.Fatalf("start=%d: a listing skips %d entries", start, len(dead))
		}
	}
	if root != nil || len(source.bodies) != 0 {
		t.Fatalf("an empty queue has depth %d and %d nodes", root.GetDepth(), len(source.bodies))
	}
}

func TestScatteredDeletesMergeLeaves(t *testing.T) {
	const eventCount = 20_000
	source := newMemorySource()
	root := source.buildTree(t, defaultLimits, eventCount, newEvent)
	for residue := 1; residue < 40; residue++ {
		var tombstones []Entry
		for index := residue; index < eventCount; index += 40 {
			tombstones = append(tombstones, Entry{Key: newEvent(index).Key, Timestamp: 1 << 60, Flags: FlagTombstone})
		}
		root, _ = source.insertEntries(t, defaultLimits, SectionLive, root, tombstones)
	}
	if maxNodeCount := 2*int(root.GetSummary().ByteCount)/defaultLimits.LeafSize + 2; len(source.bodies) > maxNodeCount {
		t.Fatalf("nodeCount=%d, expected at most %d", len(source.bodies), maxNodeCount)
	}
}

func TestEditFetchesNodesInParallel(t *testing.T) {
	const eventCount = 6000
	limits := Limits{LeafSize: 32 << 10, MaxFanout: 8, MaxRootFanout: 16}
	source := newMemorySource()
	root := source.buildTree(t, limits, eventCount, newEvent)
	source.latency = roundTrip
	synctest.Test(t, func(t *testing.T) {
		entries, start := createEvents(0, eventCount), time.Now()
		for index := range entries {
			entries[index].Timestamp++
		}
		_, displaced := source.insertEntries(t, limits, SectionLive, root, entries)
		if elapsed := time.Since(start); len(displaced) != eventCount || elapsed != time.Duration(root.GetDepth())*roundTrip {
			t.Fatalf("displaced %d entries in %v at depth %d", len(displaced), elapsed, root.GetDepth())
		}
	})
}
