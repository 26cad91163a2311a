package tree

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// cachingSource keeps every node, and counts the first fetch of each.
type cachingSource struct {
	*memorySource
	nodes      sync.Map
	fetchCount int
}

func (s *cachingSource) GetNode(ctx context.Context, id ObjectID) (*Node, error) {
	node, err := s.memorySource.GetNode(ctx, id)
	if _, isCached := s.nodes.LoadOrStore(id, node); !isCached {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.fetchCount++
	}
	return node, err
}

func TestPrefetchLoadsMostNodesOfNextInsertion(t *testing.T) {
	const entryCount, batchSize, insertionCount = 60_000, 40, 300
	limits := Limits{LeafSize: 1 << 10, BufferSize: 1 << 10, MaxFanout: 16, MaxRootFanout: 2, UpperBufferSize: 8 << 10, UpperFanout: 8, MaxRunSize: 512}
	countFetches := func(prefetches bool) (insertionFetchCount, totalFetchCount int) {
		source, random := &cachingSource{memorySource: newMemorySource()}, rand.New(rand.NewPCG(1, 1))
		root := source.buildTree(t, limits, entryCount, func(index int) Entry { return Entry{Key: fmt.Sprintf("%06d", index), Timestamp: 1} })
		for index := range insertionCount {
			entries := make([]Entry, batchSize)
			for position := range entries {
				entries[position] = Entry{Key: fmt.Sprintf("%06d/%x", random.IntN(entryCount), random.Uint64()), Timestamp: uint64(2 + index)}
			}
			slices.SortFunc(entries, compareKeys)
			editor, earlierCount := NewEditor(source, [2]Limits{limits, limits}, source.createID), source.fetchCount
			var err error
			root, _, err = editor.InsertEntries(t.Context(), SectionLive, root, entries)
			mustSucceed(t, err)
			insertionFetchCount += source.fetchCount - earlierCount
			if newNodes, replaced := maps.Clone(editor.newNodes), editor.GetReplacedNodes(); prefetches {
				mustSucceed(t, editor.PrefetchNextInsertion(t.Context(), SectionLive, root, entries))
				if !maps.Equal(editor.newNodes, newNodes) || !slices.Equal(editor.GetReplacedNodes(), replaced) {
					t.Fatalf("insertion %d: the prefetch has changed the editor", index)
				}
			}
			source.applyEdit(t, editor)
			for _, node := range editor.GetNewNodes() {
				source.nodes.Store(node.ID, node)
			}
		}
		return insertionFetchCount, source.fetchCount
	}
	requiredCount, _ := countFetches(false)
	remainingCount, totalCount := countFetches(true)
	t.Logf("requiredCount=%d remainingCount=%d totalCount=%d", requiredCount, remainingCount, totalCount)
	if requiredCount < insertionCount || 2*remainingCount > requiredCount || 4*totalCount > 5*requiredCount {
		t.Errorf("insertions fetched %d nodes instead of %d, with %d fetches in all; expected at most half, and 25%% more in all", remainingCount, requiredCount, totalCount)
	}
}
