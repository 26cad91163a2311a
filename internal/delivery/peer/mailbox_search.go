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
	return h.HasFormat(codec.Format4) && p.exceedsCache(h)
}

func (p *Endpoint) exceedsCache(h *head.Contents) bool {
	return h.GetTreeSize() >= uint64(p.Settings.CacheSize)
}

// SharesSearchWithOwner reports whether this instance searches for the inserted keys of a Commit to view's head through the mailbox.
func (p *Endpoint) SharesSearchWithOwner(view *delivery.View) bool {
	return p.needsMailbox(view.Keys.Start) && p.mailboxes.RequestsSearches(view.Keys.Start) && p.hasDividedSearches(view.Contents)
}

// maxOwnSearchCount bounds the searches for which an owner loads nodes at once. Each holds one node of up to a megabyte.
const maxOwnSearchCount = 32

// searchAbsence returns an AbsenceRevision for commit, a request from the mailbox of view's head, or 0. Without one, the
// request would wait in the writer's queue for one revision per uncached level, and keep its whole path in memory meanwhile.
func (o *Owner) searchAbsence(ctx context.Context, view *delivery.View, commit *head.Request) uint64 {
	keys := listInsertedKeys(commit)
	if len(keys) == 0 {
		return 0
	}
	replicaContext, cancel := ctx, func() {}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		replicaContext, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
	}
	defer cancel()
	if revision := o.host.SearchAbsenceAtReplicas(replicaContext, view, keys); revision != 0 || !o.exceedsCache(view.Contents) {
		return revision
	}
	if o.searches.Acquire(ctx, 1) != nil {
		return 0
	}
	defer o.searches.Release(1)
	if latest, err := o.host.LoadStoredView(ctx, view.Keys.Start, delivery.Freshness{}); err == nil {
		view = latest // A flush may have replaced nodes during the wait.
	}
	return o.host.SearchAbsenceInView(ctx, view, popularNodes{o.nodes, &o.encoder.misses}, keys)
}

func listInsertedKeys(commit *head.Request) (keys []string) {
	for writes := commit.Writes; len(writes) > 0; writes = writes[head.CountWritesToKey(writes):] {
		if writes[0].IsAbsenceCheck() {
			keys = append(keys, writes[0].Key)
		}
	}
	return keys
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
	mutex sync.Mutex
	// isSelected has an entry for each of those nodes, and selectedCount are true.
	isSelected    map[tree.ObjectID]bool
	selectedCount int
	startedAt     time.Time
}

// recordMiss reports whether the node id is among the first that two reads have lacked in this period. The reads of a busy head
// meet by chance in most nodes of a level that exceeds the cache. Loading all of those would evict the nodes of the next flush.
func (m *recentMisses) recordMiss(id tree.ObjectID) (isSelected bool) {
	const period, maxSelectedCount = 250 * time.Millisecond, 5
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.startedAt) >= period {
		m.isSelected, m.selectedCount, m.startedAt = map[tree.ObjectID]bool{}, 0, time.Now()
	}
	isSelected, isRepeated := m.isSelected[id]
	if isRepeated && !isSelected && m.selectedCount < maxSelectedCount {
		isSelected, m.selectedCount = true, m.selectedCount+1
	}
	m.isSelected[id] = isSelected
	return isSelected
}

// popularNodes caches only the nodes that misses selects.
type popularNodes struct {
	Nodes
	misses *recentMisses
}

func (n popularNodes) GetNode(ctx context.Context, id tree.ObjectID) (*tree.Node, error) {
	if n.HasNode(id) || n.misses.recordMiss(id) {
		return n.Nodes.GetNode(ctx, id)
	}
	return transientNodes{n.Nodes}.GetNode(ctx, id)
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
