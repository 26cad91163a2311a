package peer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// A caller that uses a mailbox reaches no replica, and the lower nodes for all its searches would take most of the owner's
// CPU time. So the owner descends as far as its cache goes, and the caller loads the rest of the path from the store.

// hasDividedSearches reports whether the trees of h exceed the cache. A member of version 0.5 would call the owner again for the rest of a path.
func (p *Endpoint) hasDividedSearches(h *head.Contents) bool {
	return h.HasFormat(codec.Format4) && h.GetTreeSize() >= uint64(p.Settings.CacheSize)
}

// SharesSearchWithOwner reports whether this instance searches for the inserted keys of a Commit to view's head through the mailbox.
func (p *Endpoint) SharesSearchWithOwner(view *delivery.View) bool {
	return p.needsMailbox(view.Keys.Start) && p.mailboxes.RequestsSearches(view.Keys.Start) && p.hasDividedSearches(view.Contents)
}

// maxOwnSearchRate is the requests per second up to which an isolated owner searches for Commits itself, with a quarter of a core.
// The search of a caller takes another call.
const maxOwnSearchRate = 120

// requestMeter finds whether the requests in one open mailbox have exceeded maxOwnSearchRate.
type requestMeter struct {
	count atomic.Int64
	// Only the writer of the status uses these.
	startedAt   time.Time
	hasExceeded bool
}

// requestsSearches reports whether callers should search before their Commits. An owner that reaches the replicas searches there.
func (h busyHead) requestsSearches() bool {
	m := h.requests
	if elapsed := time.Since(m.startedAt); elapsed >= 2*time.Second { // The first second has the backlog of the cut too.
		m.hasExceeded, m.startedAt = m.hasExceeded || float64(m.count.Swap(0)) > maxOwnSearchRate*elapsed.Seconds(), time.Now()
	}
	return m.hasExceeded && h.Mesh.IsIsolated()
}

// leavesNodesToCaller reports whether the handler with ctx reads extent of h only in cached nodes.
func (p *Endpoint) leavesNodesToCaller(ctx context.Context, h *head.Contents, extent *head.Extent) bool {
	return isMailboxCall(ctx) && extent.Count == 1 && extent.Keys.IsSingleKey() && !extent.HasHistory && p.hasDividedSearches(h)
}

// recentMisses has the nodes that reads have lacked in the current period of 250 ms. All callers would download a node that many paths share.
type recentMisses struct {
	mutex     sync.Mutex
	ids       map[tree.ObjectID]struct{}
	startedAt time.Time
}

// recordMiss reports whether another read has lacked the node id in this period.
func (m *recentMisses) recordMiss(id tree.ObjectID) (isRepeated bool) {
	const period = 250 * time.Millisecond
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.startedAt) >= period {
		m.ids, m.startedAt = map[tree.ObjectID]struct{}{}, time.Now()
	}
	_, isRepeated = m.ids[id]
	m.ids[id] = struct{}{}
	return isRepeated
}

// readStoredNodes is a point read of the only key of o, which has no known entry.
func (o *olderEntries) readStoredNodes(ctx context.Context) (*tree.Fragment, error) {
	f, err := tree.ReadFragment(ctx, transientNodes{o.tree.client.nodes}, nil, tree.Root{o.stored}, tree.ScanOptions{Keys: o.keys, ExpectedCount: 1}, func(*tree.Pointer) bool { return false })
	if err != nil {
		return nil, err
	}
	o.tree.linkSubtrees(f)
	return f, nil
}

// transientNodes does not cache the nodes that it loads. They would replace those of the member's replicas, which it needs after the cut.
type transientNodes struct{ Nodes }

func (n transientNodes) GetNode(ctx context.Context, id tree.ObjectID) (*tree.Node, error) {
	if node := n.GetCachedNode(id); node != nil {
		return node, nil
	}
	defer n.EvictReplacedNode(id)
	return n.GetStoredNode(ctx, id)
}
