package treecost

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// nodeCache is an LRU cache above the stored nodes. It implements tree.Source.
type nodeCache struct {
	stored map[tree.ObjectID]*tree.Node

	mutex             sync.Mutex
	sizes             *simplelru.LRU[tree.ObjectID, int]
	freeSize          int
	getCount, getSize int
}

func newNodeCache(stored map[tree.ObjectID]*tree.Node, budget int) *nodeCache {
	c := &nodeCache{stored: stored, freeSize: budget}
	c.sizes, _ = simplelru.NewLRU(math.MaxInt, func(_ tree.ObjectID, size int) { c.freeSize += size }) // It fails only for a size below 1.
	return c
}

func (c *nodeCache) addNode(node *tree.Node) {
	size := node.GetMemorySize()
	c.sizes.Add(node.ID, size)
	for c.freeSize -= size; c.freeSize < 0; {
		c.sizes.RemoveOldest()
	}
}

func (c *nodeCache) GetCachedNode(id tree.ObjectID) *tree.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, found := c.sizes.Get(id); found {
		return c.stored[id]
	}
	return nil
}

func (c *nodeCache) GetNode(_ context.Context, id tree.ObjectID) (*tree.Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node := c.stored[id]
	if node == nil {
		return nil, failure.ErrReclaimed
	}
	if _, found := c.sizes.Get(id); !found {
		c.getCount++
		c.getSize += getNodeSize(node)
		c.addNode(node)
	}
	return node, nil
}

// getNodeSize estimates the bytes of node before compression.
func getNodeSize(node *tree.Node) (size int) {
	const fixedPointerSize = 48
	for entry := range slices.Values(node.Entries) {
		size += entry.GetSize()
	}
	for _, child := range node.Children {
		size += fixedPointerSize + len(child.Keys.Start) + len(child.Keys.End) + len(child.Filter)
	}
	return size
}
