package peer

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Each flush replaces a large upper node, of which a replica needs only the entries and the children in its slice. The owner
// sends it that part. A part is equivalent to its node only within its bounds, so it never enters the node cache.

// partCacheRatio is the cache size divided by the bytes of the parts that a member retains.
const partCacheRatio = 16

// selectNodePart returns the part of node in bounds, or nil if a GET of the node is cheaper.
func selectNodePart(node *tree.Node, bounds keyrange.Range) *tree.Node {
	if node.Height < 2 {
		return nil
	}
	keys, part := getSectionKeys(node.Section, bounds), *node
	part.Entries = tree.SelectEntries(node.Entries, keys)
	part.Children = slices.DeleteFunc(slices.Clone(node.Children), func(child tree.Pointer) bool { return !child.Keys.OverlapsRange(keys) })
	if 2*head.GetEntriesSize(part.Entries) > head.GetEntriesSize(node.Entries) {
		return nil
	}
	return &part
}

func putNodePart(e *codec.Encoder, part *tree.Node) {
	tree.PutNodeID(e, part.ID)
	e.PutByte(byte(part.Section))
	e.PutByte(byte(part.Height))
	tree.PutRoot(e, part.Children)
	tree.PutEntries(e, part.Entries)
}

func getNodePart(d *codec.Decoder) *tree.Node {
	return &tree.Node{ID: tree.GetNodeID(d), Section: tree.Section(d.GetByte()), Height: int(d.GetByte()), Children: tree.GetRoot(d), Entries: tree.GetEntries(d)}
}

type partKey struct {
	id     tree.ObjectID
	bounds keyrange.Range
}

// partCache has the parts that owners have sent. A replica that lacks one loads the node.
type partCache struct {
	mutex        sync.Mutex
	parts        *simplelru.LRU[partKey, *tree.Node]
	size, budget int
}

func newPartCache(budget int) *partCache {
	c := &partCache{budget: budget}
	// NewLRU fails only for a size below 1.
	c.parts, _ = simplelru.NewLRU(math.MaxInt, func(_ partKey, evicted *tree.Node) { c.size -= evicted.GetMemorySize() })
	return c
}

func (c *partCache) storePart(part *tree.Node, bounds keyrange.Range) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := partKey{part.ID, bounds}
	c.parts.Remove(key)
	c.parts.Add(key, part)
	for c.size += part.GetMemorySize(); c.size > c.budget; {
		c.parts.RemoveOldest()
	}
}

// sliceNodes is the Nodes of the reads that stay within bounds.
type sliceNodes struct {
	Nodes
	cache  *partCache
	bounds keyrange.Range
}

// getNodes returns the source for reads of the keys in bounds.
func (p *Endpoint) getNodes(bounds keyrange.Range) Nodes {
	if bounds == (keyrange.Range{}) {
		return p.nodes
	}
	return &sliceNodes{p.nodes, p.nodeParts, bounds}
}

func (n *sliceNodes) findPart(id tree.ObjectID) *tree.Node {
	n.cache.mutex.Lock()
	defer n.cache.mutex.Unlock()
	part, _ := n.cache.parts.Get(partKey{id, n.bounds})
	return part
}

func (n *sliceNodes) GetCachedNode(id tree.ObjectID) *tree.Node {
	if part := n.findPart(id); part != nil {
		return part
	}
	return n.Nodes.GetCachedNode(id)
}

func (n *sliceNodes) GetNode(ctx context.Context, id tree.ObjectID) (*tree.Node, error) {
	if part := n.findPart(id); part != nil {
		return part, nil
	}
	return n.Nodes.GetNode(ctx, id)
}

func (n *sliceNodes) HasNode(id tree.ObjectID) bool {
	return n.findPart(id) != nil || n.Nodes.HasNode(id)
}

func (n *sliceNodes) EvictReplacedNode(id tree.ObjectID) {
	n.Nodes.EvictReplacedNode(id)
	n.cache.mutex.Lock()
	defer n.cache.mutex.Unlock()
	n.cache.parts.Remove(partKey{id, n.bounds})
}
