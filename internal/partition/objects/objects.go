// Package objects reads, writes and reclaims the immutable objects below the heads: nodes and external values.
package objects

import (
	"cmp"
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/partition/cache"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	rememberedObjectCount = 4096
	// maxReadAheadSize bounds the bytes of the nodes that all scans have requested or hold, beyond the minimum window of each.
	maxReadAheadSize = 48 << 20
	// maxFetchSize bounds the bytes of the nodes whose GETs are in flight. Read-ahead leaves half of it to other reads.
	maxFetchSize = 2 * maxReadAheadSize
	// fetchBudgetTimeout is the age from which a fetch does not count towards maxFetchSize, so that stalled GETs do not block all others.
	fetchBudgetTimeout = policy.Timeout(2 * time.Second)
	// The reads of one nodeRequestPeriod share a peer call. The count of waiting calls so shows the peer which nodes are popular.
	nodeRequestPeriod = 200 * time.Millisecond
)

// Store reads, writes and reclaims nodes and external values. It is the tree.Source of an instance.
type Store struct {
	// RequestNode is peer.Endpoint.RequestNode, or nil in store-only mode.
	RequestNode func(ctx context.Context, id tree.ObjectID) (body []byte, err error)

	client *storeio.Client
	names  storeio.Names
	// installed and marked have the objects that this instance has recently installed, and overwritten with the marker.
	installed, marked *lru.Cache[tree.ObjectID, struct{}]
	spares            sparePool

	nodes    *cache.Cache[tree.ObjectID, cachedNode]
	fetches  background.SharedCalls[nodeRequest, *tree.Node]
	requests background.SharedCalls[nodeRequest, *tree.Node]

	readAheadBudget, fetchBudget *semaphore.Weighted
}

// nodeRequest keeps a commit from sharing the waits of a read, while the store refuses requests.
type nodeRequest struct {
	id     tree.ObjectID
	isRead bool
	// period is the index of a nodeRequestPeriod for the peer call of a read, and otherwise 0.
	period int64
}

type cachedNode struct {
	*tree.Node
	// eTag saves a GET when the node is reclaimed. It may be NoETag.
	eTag objectstore.ETag
}

func NewStore(client *storeio.Client, names storeio.Names, budget int) *Store {
	o := &Store{client: client, names: names, nodes: cache.NewCache[tree.ObjectID, cachedNode](budget)}
	o.readAheadBudget, o.fetchBudget = semaphore.NewWeighted(maxReadAheadSize), semaphore.NewWeighted(maxFetchSize)
	// New fails only for a size below 1.
	o.installed, _ = lru.New[tree.ObjectID, struct{}](rememberedObjectCount)
	o.marked, _ = lru.New[tree.ObjectID, struct{}](rememberedObjectCount)
	return o
}

// GetCacheSize returns the bytes of the cached nodes.
func (o *Store) GetCacheSize() int { return o.nodes.GetSize() }

// SetCacheBudget replaces the budget of the node cache.
func (o *Store) SetCacheBudget(budget int) { o.nodes.SetBudget(budget) }

// BorrowCacheSpace lets the node cache exceed its budget by size bytes.
func (o *Store) BorrowCacheSpace(size int) { o.nodes.BorrowSpace(size) }

// NewID returns the ID of an object that a request with baseRevision installs in view's head.
func (o *Store) NewID(view *delivery.View, baseRevision uint64) tree.ObjectID {
	id := tree.ObjectID{Head: head.GetID(view.Keys.Start), BaseRevision: baseRevision}
	o.client.Settings.FillRandom(id.Nonce[:])
	return id
}

// GetCachedNode implements tree.Source.
func (o *Store) GetCachedNode(id tree.ObjectID) *tree.Node {
	cached, found := o.nodes.GetValue(id)
	if found {
		o.client.Telemetry.CountEvent(telemetry.CacheNodeHit)
	}
	return cached.Node
}

// GetNode implements tree.Source. Concurrent calls for one node share a GET.
func (o *Store) GetNode(ctx context.Context, id tree.ObjectID) (*tree.Node, error) {
	if node := o.GetCachedNode(id); node != nil {
		return node, nil
	}
	defer telemetry.GetOpenStep(ctx).BeginStep(telemetry.StepReadNode, "").EndStep()
	if priority := overload.GetPriority(ctx); o.RequestNode != nil && o.client.Overload.ShouldShareFetch(priority) {
		request := nodeRequest{id: id, isRead: priority <= overload.PriorityRead}
		if request.isRead {
			request.period = int64(o.client.GetUptime() / nodeRequestPeriod)
		}
		if node, err := o.requests.ShareCall(ctx, request, func() (*tree.Node, error) { return o.requestNode(ctx, id) }); node != nil || err != nil {
			return node, err
		}
	}
	return o.GetStoredNode(ctx, id)
}

// GetStoredNode implements peer.Nodes.
func (o *Store) GetStoredNode(ctx context.Context, id tree.ObjectID) (*tree.Node, error) {
	if node := o.GetCachedNode(id); node != nil {
		return node, nil
	}
	if err := o.client.Overload.WaitUntilFetchIsDue(ctx, func() string { return o.names.GetObjectName(id) }); err != nil {
		return nil, err
	}
	request := nodeRequest{id: id}
	if o.RequestNode != nil && o.client.Overload.IsStoreRefusing() {
		request.isRead = overload.GetPriority(ctx) <= overload.PriorityRead
	}
	return o.fetches.ShareCall(ctx, request, func() (*tree.Node, error) { return o.fetchNode(ctx, id) })
}

// requestNode returns neither a node nor an error if no peer has sent it.
func (o *Store) requestNode(ctx context.Context, id tree.ObjectID) (*tree.Node, error) {
	body, err := o.RequestNode(ctx, id)
	if node, decodeErr := tree.DecodeNode(id, body); decodeErr == nil {
		o.storeNode(node, objectstore.NoETag)
		return node, nil
	}
	return nil, err
}

// FetchInnerNodes caches the inner nodes in root.
func (o *Store) FetchInnerNodes(ctx context.Context, root tree.Root) error {
	return background.RunParallel(ctx, len(root), func(ctx context.Context, index int) (err error) {
		if pointer := &root[index]; pointer.Height > 0 {
			_, err = o.GetNode(ctx, pointer.ID)
		}
		return err
	})
}

// GetReadAheadBudget implements tree.BudgetedSource.
func (o *Store) GetReadAheadBudget() *semaphore.Weighted { return o.readAheadBudget }

func (o *Store) fetchNode(ctx context.Context, id tree.ObjectID) (*tree.Node, error) {
	if node := o.GetCachedNode(id); node != nil {
		return node, nil // A commit has loaded it during WaitUntilFetchIsDue.
	}
	size := tree.GetSizeHint(ctx)
	if err := o.fetchBudget.Acquire(ctx, size); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { o.fetchBudget.Release(size) })
	defer release()
	defer time.AfterFunc(o.client.GetDelay(fetchBudgetTimeout), release).Stop()
	o.client.Telemetry.CountEvent(telemetry.CacheNodeMiss)
	if priority := overload.GetPriority(ctx); priority < overload.PriorityMaintenance && o.client.Overload.MayRetryRefusal(priority) {
		ctx = storeio.WithUrgentGets(ctx) // A commit waits for the node.
	}
	name := o.names.GetObjectName(id)
	object, err := o.client.GetRequiredObject(ctx, name)
	if err != nil {
		return nil, err
	}
	node, err := tree.DecodeNode(id, object.Body)
	if err != nil {
		return nil, &failure.ObjectError{Name: name, Err: err}
	}
	o.storeNode(node, object.ETag)
	o.client.Overload.ReleaseFetchWaiters(name)
	return node, nil
}

func (o *Store) storeNode(node *tree.Node, eTag objectstore.ETag) {
	o.nodes.SetValue(node.ID, cachedNode{node, eTag})
}

// HasNode implements peer.Nodes.
func (o *Store) HasNode(id tree.ObjectID) bool { return o.nodes.HasValue(id) }

// EvictReplacedNode implements peer.Nodes.
func (o *Store) EvictReplacedNode(id tree.ObjectID) { o.nodes.RemoveValue(id) }

// evictNode removes a node from the cache, and returns its ETag or NoETag.
func (o *Store) evictNode(id tree.ObjectID) objectstore.ETag {
	cached, _ := o.nodes.GetValue(id)
	o.nodes.RemoveValue(id)
	return cached.eTag
}

// One edit's unanswered PUTs may share a server. They have at most maxOutstandingNodeSize
// bytes, or outstandingSizeRatio times those of the head, which each of its PUTs sends anyway.
const maxOutstandingNodeSize, outstandingSizeRatio = 1 << 20, 3

// isNearSizeLimit reports whether view's head is so large that its writers would wait for a late flush.
func (o *Store) isNearSizeLimit(view *delivery.View) bool {
	return view.GetWriteSize() > o.client.Settings.MaxHeadSize
}

// putNodes stores new nodes in parallel. spares has the content that each replaces.
func (o *Store) putNodes(ctx context.Context, view *delivery.View, nodes []*tree.Node, spares map[tree.Slot]Spare) error {
	maxSize, isUrgent := int64(max(maxOutstandingNodeSize, outstandingSizeRatio*view.GetWriteSize())), o.isNearSizeLimit(view)
	outstanding := semaphore.NewWeighted(maxSize)
	return background.RunParallel(ctx, len(nodes), func(ctx context.Context, index int) error {
		node, body := nodes[index], tree.EncodeNode(nodes[index])
		size := min(int64(len(body)), maxSize)
		if err := outstanding.Acquire(ctx, size); err != nil {
			return err
		}
		defer outstanding.Release(size)
		if len(body) > o.client.Settings.NodeBufferSize && !isUrgent {
			ctx = storeio.WithLateHedges(ctx)
		}
		eTag, err := o.putNode(ctx, node, body, spares[node.ID.GetSlot()].eTag)
		if err == nil {
			o.client.Telemetry.CountEvent(telemetry.MaintenanceNodeWritten)
			o.storeNode(node, eTag)
		}
		return err
	})
}

// putNode replaces the placeholder or spare that has replacedETag. A refused PUT does not show that another copy of it has applied.
func (o *Store) putNode(ctx context.Context, node *tree.Node, body []byte, replacedETag objectstore.ETag) (objectstore.ETag, error) {
	errLost := ErrEditOutdated // A sweep has found that no edit can install the node.
	if node.ID.IsReusing() {
		errLost = ErrSpareLost
	}
	object, isOwn, err := o.client.SwapObject(ctx, storeio.Swap{Name: o.names.GetObjectName(node.ID), Body: body, ExpectedETag: replacedETag})
	if err != nil || !isOwn {
		return objectstore.NoETag, cmp.Or(err, errLost)
	}
	if node.ID.IsReusing() {
		o.client.Telemetry.CountEvent(telemetry.MaintenanceReused)
	}
	return object.ETag, nil
}

func (o *Store) RecordInstalled(ids []tree.ObjectID) {
	for _, id := range ids {
		if !id.IsReusing() {
			o.installed.Add(id, struct{}{})
		}
	}
}

// HasInstalled reports whether a recent edit of this instance installed id. Its
// object is then referenced, in a head's Garbage or reclaimed, and needs no sweep.
func (o *Store) HasInstalled(id tree.ObjectID) bool { return o.installed.Contains(id) }

// PutValue stores the large value of a write to view's head, and returns the reference to it.
func (o *Store) PutValue(ctx context.Context, id tree.ObjectID, view *delivery.View, write *head.Write) (string, error) {
	value := head.ExternalValue{Key: write.Key, IsAppend: write.Operation == head.OperationAppend, Bytes: write.Value}
	if view.Keys.ContainsKey(write.GetRoutingKey()) {
		value.MinTimestamp = view.Clock // Every later owner of the key inherits this clock.
	}
	err := o.client.CreateObject(ctx, o.names.GetObjectName(id), head.EncodeExternalValue(value))
	return head.EncodeReference(head.Reference{ID: id, Digest: sha256.Sum256([]byte(write.Value))}), err
}

// PutCopiedValue stores the large value of a version that a standby or a compaction adds to view's head, and replaces it with the reference.
func (o *Store) PutCopiedValue(ctx context.Context, view *delivery.View, version *tree.Entry) error {
	id, value := tree.ObjectID{Head: head.GetID(view.Keys.Start), BaseRevision: view.Revision}, head.ExternalValue{Key: version.Key, MinTimestamp: version.Timestamp, Bytes: version.Value}
	o.client.Settings.FillRandom(id.Nonce[:])
	version.Value, version.Flags = head.EncodeReference(head.Reference{ID: id, Digest: sha256.Sum256([]byte(value.Bytes))}), version.Flags|tree.FlagExternal
	return o.client.CreateObject(ctx, o.names.GetObjectName(id), head.EncodeExternalValue(value))
}

// GetValue returns the value of a committed entry, which may be a separate object.
func (o *Store) GetValue(ctx context.Context, entry *tree.Entry) (string, error) {
	if entry.Flags&tree.FlagExternal == 0 {
		return entry.Value, nil
	}
	reference, err := head.DecodeReference(entry.Value)
	if err != nil {
		return "", err
	}
	name := o.names.GetObjectName(reference.ID)
	object, err := o.client.GetRequiredObject(ctx, name)
	if err != nil {
		return "", err
	}
	value, err := reference.DecodeValue(object.Body)
	if err != nil {
		return "", &failure.ObjectError{Name: name, Err: err}
	}
	return value, nil
}
