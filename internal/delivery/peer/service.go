// Package peer sends the requests and reads of a head to its owner: the member that
// package placement selects. The owner shares one PUT or GET among all that are waiting.
//
// Ownership is not exclusive and no result depends on it:
//   - An owner reports only what a stored revision shows.
//   - It answers a strong read only from a store request that it sent after the read arrived, or under a read lease.
//   - A replica does the same, with a store request of the owner or of its own.
//   - An owner records every rejection, because other copies of a forwarded request may exist.
package peer

import (
	"context"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/mailbox"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/readlease"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

const (
	methodReadRevision mesh.Method = iota + 2
	_
	methodSubmitRequest
	// MethodReserveMerge and the methods after it are served by package partition.
	MethodReserveMerge
	MethodFinishMerge
	MethodCreateHead
	MethodPrefetchHead
)

// Methods of reads and replicas.
const (
	methodReadOwner mesh.Method = iota + 26
	methodReadReplica
	methodReadReplicaRevision
	methodFollowSlice
	methodReportLoads
	_
	methodReadRevisionAge
)

// Nodes is the node cache of an instance.
type Nodes interface {
	tree.BudgetedSource
	// GetStoredNode is GetNode without a call to a peer.
	GetStoredNode(ctx context.Context, id tree.ObjectID) (*tree.Node, error)
	// HasNode reports whether the node is cached, without marking it as used.
	HasNode(id tree.ObjectID) bool
	// EvictReplacedNode drops a node that an edit has replaced.
	EvictReplacedNode(id tree.ObjectID)
}

// Host is the instance that a Service reads and writes for.
type Host interface {
	// RequireFresh returns the Freshness that accepts only store requests sent from now on.
	RequireFresh() delivery.Freshness
	// LoadStoredView returns a complete view of the head that starts at start, without a peer.
	LoadStoredView(ctx context.Context, start string, freshness delivery.Freshness) (*delivery.View, error)
	// ConfirmStoredView is LoadStoredView that passes an earlier view to prefetch while it waits for the store.
	ConfirmStoredView(ctx context.Context, start string, freshness delivery.Freshness, prefetch func(cached *delivery.View)) (*delivery.View, error)
	// LoadExtent returns a view of the head that owns the first key of extent.
	LoadExtent(ctx context.Context, extent head.Extent, freshness delivery.Freshness) (*delivery.View, error)
	// SearchAbsenceAtReplicas returns an AbsenceRevision for a Commit to view's head that inserts keys, or 0. keys is not empty.
	SearchAbsenceAtReplicas(ctx context.Context, view *delivery.View, keys []string) uint64
	// SearchAbsenceInView is SearchAbsenceAtReplicas that reads view itself, from nodes.
	SearchAbsenceInView(ctx context.Context, view *delivery.View, nodes tree.Source, keys []string) uint64
	// NoticeReply reports a view from a peer, and the final statuses of some of its intents.
	NoticeReply(view *delivery.View, statuses []head.Status)
	// WaitForLayoutChange returns once the head with headHash is no longer reserved for a split or a merge, or ctx ends.
	WaitForLayoutChange(ctx context.Context, headHash uint64)
}

// Service connects the roles of one instance.
type Service struct {
	*Client
	Owner      *Owner
	Publisher  *Publisher
	SliceMaps  *SliceMaps
	Notifier   *Notifier
	Subscriber *Subscriber
	WaitReads  *WaitReads
	replicas   *replicaServer
}

// NewService returns a Service. It takes no part until Start is called.
func NewService(store *storeio.Client, names storeio.Names, host Host, nodes Nodes, mailboxes *mailbox.Service) *Service {
	endpoint := &Endpoint{
		Services: store.Services, Mesh: mesh.NewMesh(store, names), store: store, host: host, nodes: nodes, mailboxes: mailboxes,
		handlers: map[mesh.Method]mesh.Handler{}, revisions: newRevisionCache(store.Settings.CacheSize / revisionCacheRatio),
	}
	endpoint.nodeParts = newPartCache(store.Settings.CacheSize / partCacheRatio)
	endpoint.Leases = readlease.NewService(store.Services, endpoint.Mesh, leaseHost{endpoint}, store.GetFleetClock().GetMachineID())
	sliceMaps := newSliceMaps(endpoint)
	client, encoder := &Client{Endpoint: endpoint, sliceMaps: sliceMaps}, &viewEncoder{Endpoint: endpoint, sliceMaps: sliceMaps}
	replicas, subscriber := &replicaServer{Endpoint: endpoint, encoder: encoder, sliceMaps: sliceMaps}, newSubscriber(client)
	s := &Service{
		Client: client, SliceMaps: sliceMaps, Subscriber: subscriber, replicas: replicas,
		Owner:     &Owner{Endpoint: endpoint, encoder: encoder, sliceMaps: sliceMaps, searches: semaphore.NewWeighted(maxOwnSearchCount)},
		Publisher: &Publisher{Endpoint: endpoint, encoder: encoder, sliceMaps: sliceMaps, forwardedLoads: forwardedLoads{byStart: map[string][]slicing.Load{}}},
		Notifier:  &Notifier{Endpoint: endpoint, encoder: encoder, replicas: replicas, sliceMaps: sliceMaps, slices: map[groupID]*watchedSlice{}},
		WaitReads: &WaitReads{Endpoint: endpoint, client: client, sliceMaps: sliceMaps, subscriber: subscriber},
	}
	// New fails only for a size below 1.
	replicas.followers, _ = lru.New[sliceID, *follower](maxFollowerCount)
	s.handleHeadMethod(methodReadRevision, "peer.read_revision", s.Owner.serveRevision)
	s.handleHeadMethod(methodReadOwner, "peer.read_head", compressReplies(s.Owner.serveOwnerRead))
	s.HandleMethod(methodReadReplica, "peer.read_replica", compressReplies(s.replicas.serveReplicaRead))
	s.HandleMethod(methodReadReplicaRevision, "peer.read_revision", compressReplies(s.replicas.serveReplicaRevision))
	s.handleHeadMethod(methodFollowSlice, "peer.follow_slice", compressReplies(s.Publisher.serveSlice))
	s.handleHeadMethod(methodReportLoads, "peer.report_loads", s.Publisher.serveLoads)
	s.HandleMethod(methodPrepareUnit, "peer.prepare_unit", s.replicas.servePreparation)
	s.Mesh.HandleMoves(s.replicas.prepareMove)
	s.HandleMethod(methodLoadNodes, "peer.load_nodes", s.replicas.serveNewNodes)
	s.HandleMethod(methodGetNode, "peer.get_node", s.serveNode)
	s.handleHeadMethod(methodReadRevisionAge, "peer.read_revision_age", s.Owner.serveRevisionAge)
	s.handleHeadMethod(methodSubscribe, "peer.subscribe", s.Notifier.serveSubscriptions)
	s.HandleMethod(methodNotify, "peer.notify", s.Subscriber.serveNotification)
	s.HandleMethod(readlease.MethodReadClock, "peer.read_clock", s.Leases.ServeClock)
	s.HandleMethod(readlease.MethodInvalidate, "peer.invalidate_slice", s.replicas.serveInvalidation)
	s.HandleMethod(readlease.MethodRelease, "peer.release_lease", s.Leases.ServeRelease)
	return s
}

// Start joins the other members in the background.
func (s *Service) Start() {
	s.Mesh.Start()
}

// HashHead returns the hash that selects the owner of the head that starts at start.
func HashHead(start string) uint64 { return xxhash.Sum64String(start) }
