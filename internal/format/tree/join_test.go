package tree

import (
	"fmt"
	"slices"
	"testing"
)

// Each tree has one key, whose truncated bounds contain the keys of all the others.
func TestJoinedTreesStayValidAndShallow(t *testing.T) {
	const treeCount, maxDepth = 500, 8
	limits := Limits{LeafSize: 64, BufferSize: 64, MaxFanout: 4, MaxRootFanout: 4}
	source := newMemorySource()
	var root Root
	var expected []Entry
	for index := range treeCount {
		entry := Entry{Key: fmt.Sprintf("%0100d", index), Timestamp: 1}
		upper, _ := source.insertEntries(t, limits, SectionHistory, nil, []Entry{entry})
		editor := NewEditor(source, [2]Limits{limits, limits}, source.createID)
		var err error
		root, _, err = editor.JoinTrees(t.Context(), SectionHistory, root, upper, entry.Key)
		mustSucceed(t, err)
		source.applyEdit(t, editor)
		expected = append(expected, entry)
	}
	collector := source.collectNodes(t, SectionHistory, root)
	if len(collector.faults) > 0 || len(collector.nodes) != len(source.bodies) || root.GetDepth() > maxDepth {
		t.Fatalf("faults=%v nodeCount=%d depth=%d, expected no fault, %d nodes and a depth of at most %d",
			collector.faults, len(collector.nodes), root.GetDepth(), len(source.bodies), maxDepth)
	}
	if entries := source.scanEntries(t, root, ScanOptions{}, -1); !slices.Equal(entries, expected) {
		t.Errorf("the scan returned %d entries, expected the %d that were joined, in order", len(entries), treeCount)
	}
}
