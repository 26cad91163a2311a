package peer

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// revisionCacheRatio is the cache size divided by the bytes of the revisions that a member retains.
const revisionCacheRatio = 6

// minRetainedCount revisions stay whatever their size. Each reply for a revision that exceeds the budget would otherwise summarize all its entries.
const minRetainedCount = 4

// sliceID names a slice of the head that starts at start. With zero bounds, it names the complete head.
type sliceID struct {
	start  string
	bounds keyrange.Range
}

type revisionKey struct {
	sliceID
	revision uint64
}

// servedRevision is a revision of which a caller holds a partial view.
type servedRevision struct {
	head.Slice
	memorySize int
}

// servedView is a servedRevision, and what this instance knows about it beyond its content.
type servedView struct {
	*servedRevision
	// sequence and requestedAt are as in delivery.View.
	sequence    uint64
	requestedAt time.Time
	// receivedAt is when a replica last learned the owner's latest revision.
	receivedAt time.Time
	// stored is set if this instance has read or written the revision itself.
	// Otherwise finalStatuses has the statuses with which the owner is going to resolve its intents.
	stored        *delivery.View
	finalStatuses []head.Status
	// leasedKeys is set in the answer to one read under a lease. The revision may be outdated for other keys.
	leasedKeys *keyrange.Range
}

// revisionCache retains revisions, so that all reads of one transaction in one head need one store request.
type revisionCache struct {
	mutex        sync.Mutex
	revisions    *simplelru.LRU[revisionKey, *servedRevision]
	size, budget int
	log          revisionLog
}

func newRevisionCache(budget int) *revisionCache {
	c := &revisionCache{budget: budget}
	// NewLRU fails only for a size below 1.
	c.revisions, _ = simplelru.NewLRU(math.MaxInt, func(_ revisionKey, evicted *servedRevision) { c.size -= evicted.memorySize })
	return c
}

// findRevision returns the slice of key or its complete head, or nil.
func (c *revisionCache) findRevision(key revisionKey) *servedRevision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	served, found := c.revisions.Get(key)
	if !found {
		key.bounds = keyrange.Range{}
		served, _ = c.revisions.Get(key)
	}
	return served
}

func (c *revisionCache) retainRevision(served *servedRevision) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := revisionKey{sliceID{served.Keys.Start, served.Bounds}, served.Revision}
	if _, found := c.revisions.Get(key); found {
		return
	}
	c.revisions.Add(key, served)
	for c.size += served.memorySize; c.size > c.budget && c.revisions.Len() > minRetainedCount; {
		c.revisions.RemoveOldest()
	}
}

// retainStoredView returns the servedView of a complete view.
func (c *revisionCache) retainStoredView(view *delivery.View) *servedView {
	served := c.findRevision(revisionKey{sliceID{start: view.Keys.Start}, view.Revision})
	if served == nil {
		served = &servedRevision{head.NewSlice(view.Head), view.MemorySize}
		c.retainRevision(served)
		c.log.recordRevision(view)
	}
	return &servedView{servedRevision: served, sequence: view.Sequence, requestedAt: view.RequestedAt, stored: view}
}
