package peer

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// revisionCacheRatio is the cache size divided by the bytes of the revisions that an owner retains.
const revisionCacheRatio = 6

type revisionKey struct {
	start    string
	revision uint64
}

// servedRevision is a revision of which a caller holds an excerpt.
type servedRevision struct {
	view *delivery.View
	// summaries is indexed by tree.Section.
	summaries [2]tree.Summary
}

// revisionCache retains revisions, so that all reads of one transaction in one head need one store request.
type revisionCache struct {
	mutex        sync.Mutex
	revisions    *simplelru.LRU[revisionKey, *servedRevision]
	size, budget int
}

func newRevisionCache(budget int) *revisionCache {
	c := &revisionCache{budget: budget}
	// NewLRU fails only for a size below 1.
	c.revisions, _ = simplelru.NewLRU(math.MaxInt, func(_ revisionKey, evicted *servedRevision) { c.size -= evicted.view.MemorySize })
	return c
}

func (c *revisionCache) findRevision(key revisionKey) *servedRevision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	served, _ := c.revisions.Get(key)
	return served
}

func (c *revisionCache) retainRevision(view *delivery.View) *servedRevision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := revisionKey{view.Keys.Start, view.Revision}
	if served, found := c.revisions.Get(key); found {
		return served
	}
	served := &servedRevision{view, [2]tree.Summary{
		tree.SummarizeTree(tree.SectionLive, view.Live, view.LiveRoot), tree.SummarizeTree(tree.SectionHistory, view.History, view.HistoryRoot),
	}}
	c.revisions.Add(key, served)
	for c.size += view.MemorySize; c.size > c.budget; {
		c.revisions.RemoveOldest()
	}
	return served
}
