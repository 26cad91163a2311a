package tree

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// smallLimits reach three levels with a few thousand entries.
var smallLimits = Limits{LeafSize: 2 << 10, BufferSize: 4 << 10, MaxFanout: 16, MaxRootFanout: 32}

const agentCount, recordCount = 6, 26

func newLogEntry(prefix string, index int) Entry {
	return Entry{Key: fmt.Sprintf("org/7/%s/%012d", prefix, index), Value: strings.Repeat("v", 200), Timestamp: uint64(1000 + 10*index)}
}

// newRecord returns one of the agents, which precede the logs, or one of the members, which follow them.
func newRecord(index int) Entry {
	return Entry{Key: fmt.Sprintf("org/7/%s/%04d", []string{"agent", "member"}[min(index/agentCount, 1)], index), Value: strings.Repeat("m", 200), Timestamp: 1}
}

// checkShallowReads checks that the newest entries of two logs, and the small tables beside them, are in leaves of the root.
func checkShallowReads(t *testing.T, root Root, logLength int) {
	t.Helper()
	const newestCount = 15
	for _, keys := range []keyrange.Range{
		{Start: newLogEntry("audit", max(logLength-newestCount, 0)).Key, End: "org/7/b"},
		{Start: newLogEntry("config", max(logLength-newestCount, 0)).Key, End: "org/7/d"},
		keyrange.ForPrefix("org/7/agent/"), keyrange.ForPrefix("org/7/member/"),
	} {
		pointers := Root(selectPointers(root, keys))
		if depth := pointers.GetDepth(); depth != 1 {
			t.Fatalf("logLength=%d: keys=%q are at depth %d, expected 1", logLength, keys, depth)
		}
	}
}

func TestLogTailsStayInRootWhileTreeGrows(t *testing.T) {
	const logLength, batchSize, expectedDepth = 20_000, 5, 4
	source := newMemorySource()
	root := source.buildTree(t, smallLimits, recordCount, newRecord)
	for start := 0; start < logLength; start += batchSize {
		for _, prefix := range []string{"audit", "config"} {
			entries := make([]Entry, batchSize)
			for index := range entries {
				entries[index] = newLogEntry(prefix, start+index)
			}
			root, _ = source.insertEntries(t, smallLimits, SectionLive, root, entries)
		}
		checkShallowReads(t, root, start+batchSize)
	}
	if faults := source.collectNodes(t, SectionLive, root).faults; len(faults) > 0 || root.GetDepth() > expectedDepth {
		t.Fatalf("faults=%v depth=%d, expected none and at most %d", faults, root.GetDepth(), expectedDepth)
	}
}

func TestBuilderLeavesLogTailsInRoot(t *testing.T) {
	for _, logLength := range []int{20, 200, 2000, 20_000} {
		source := newMemorySource()
		root := source.buildTree(t, smallLimits, 2*logLength+recordCount, func(index int) Entry {
			if index < agentCount {
				return newRecord(index)
			}
			if index -= agentCount; index >= 2*logLength {
				return newRecord(agentCount + index - 2*logLength)
			}
			return newLogEntry([]string{"audit", "config"}[index/logLength], index%logLength)
		})
		checkShallowReads(t, root, logLength)
	}
}

// A leaf in the root has no buffer above it, so random keys must not leave any there.
func TestRandomKeysKeepOneHeight(t *testing.T) {
	source, random := newMemorySource(), rand.New(rand.NewPCG(1, 1))
	var root Root
	for batch := range 400 {
		entries := make([]Entry, 20)
		for index := range entries {
			entries[index] = newLogEntry("slug", batch*len(entries)+index)
			entries[index].Key = fmt.Sprintf("slug/%016x", random.Uint64())
		}
		slices.SortFunc(entries, compareKeys)
		root, _ = source.insertEntries(t, smallLimits, SectionLive, root, entries)
		if runs := findPointerRuns(root, nil); len(runs) != 1 {
			t.Fatalf("batch=%d: the root has the runs %+v, expected one", batch, runs)
		}
	}
}

func TestAppendsDoNotRewriteNextKeyFamily(t *testing.T) {
	const loadedCount, batchSize = 30, 5
	for name, logLength := range map[string]int{"built with the log": loadedCount, "built without it": 0} {
		source := newMemorySource()
		root := source.buildTree(t, smallLimits, logLength+batchSize, func(index int) Entry {
			if index < logLength {
				return newLogEntry("config", index)
			}
			return newRecord(agentCount + index)
		})
		for start := logLength; start < 10*loadedCount; start += batchSize {
			entries := make([]Entry, batchSize)
			for index := range entries {
				entries[index] = newLogEntry("config", start+index)
			}
			memberLeaf := root[len(root)-1].ID
			if root, _ = source.insertEntries(t, smallLimits, SectionLive, root, entries); start >= loadedCount && root[len(root)-1].ID != memberLeaf {
				t.Fatalf("%s: the append at start=%d rewrote the members", name, start)
			}
		}
	}
}
