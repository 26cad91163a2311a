package tree

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// A tree that takes no writes must not get deeper with the count of its cuts and joins.
func TestRepeatedJoinsKeepDepthLogarithmic(t *testing.T) {
	const entryCount, joinCount = 256, 600
	var entries []Entry
	for index := range entryCount {
		entries = append(entries, Entry{Key: fmt.Sprintf("key/%04d", index), Timestamp: 10})
	}
	for _, shape := range []struct{ fanout, rootFanout, maxDepth int }{{4, 2, 8}, {8, 4, 7}, {16, 4, 4}, {16, 32, 3}} {
		limits := Limits{LeafSize: 64, BufferSize: 32, MaxFanout: shape.fanout, MaxRootFanout: shape.rootFanout}
		source, random := newMemorySource(), rand.New(rand.NewPCG(1, 1))
		root, _ := source.insertEntries(t, limits, SectionLive, nil, entries)
		for joinIndex := range joinCount {
			if root = cutAndJoinTree(t, source, limits, root, entries[random.IntN(entryCount)].Key); root.GetDepth() > shape.maxDepth {
				t.Fatalf("limits=%+v joinIndex=%d: depth=%d, expected at most %d", limits, joinIndex, root.GetDepth(), shape.maxDepth)
			}
		}
	}
}
