// Package peer sends the requests and reads of a head to its owner: the member that
// package placement selects. The owner shares one PUT or GET among all that are waiting.
//
// Ownership is not exclusive and no result depends on it:
//   - An owner reports only what a stored revision shows.
//   - It answers a strong read only from a store request that it sent after the read arrived.
//   - A replica does the same, with a store request of the owner or of its own.
//   - An owner records every rejection, because other copies of a forwarded request may exist.
package peer

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/keyed"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mailbox"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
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
	methodAnnounceEdit
	methodReadRevisionAge
)

// Nodes is the node cache of an instance.
type Nodes interface {
	tree.Source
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
	// NoticeReply reports a view from a peer, and the final statuses of some of its intents.
	NoticeReply(view *delivery.View, statuses []head.Status)
	// WaitForLayoutChange returns once the head with headHash is no longer reserved for a split or a merge, or ctx ends.
	WaitForLayoutChange(ctx context.Context, headHash uint64)
}

// Service is one instance as a caller and as an owner.
type Service struct {
	instance.Services
	Mesh *mesh.Mesh

	store          *storeio.Client
	host           Host
	writers        Writers
	nodes          Nodes
	handlers       map[mesh.Method]mesh.Handler
	revisions      *revisionCache
	sliceMaps      *sliceMaps
	followers      *lru.Cache[sliceID, *follower]
	forwardedLoads forwardedLoads
	// announcedEdits is by start key. prefetchedNodes has the announced nodes that this instance has requested.
	announcedEdits  *lru.Cache[string, *announcedEdit]
	prefetchedNodes *lru.Cache[tree.ObjectID, struct{}]
	turns           *turn.Table
	turnWaiterCount atomic.Int64
	subscriber      *subscriber
	notifier        notifier
	waitReads       waitReads
	mailboxes       *mailbox.Service
	busyHeads       keyed.Map[busyState]
	// mailboxUsedAt is the uptime at which this instance last found a mailbox open, or received a call in one.
	mailboxUsedAt atomic.Int64

	// forwardedAt is the uptime at which the last forwarded request arrived, or 0.
	forwardedAt atomic.Int64
	// answeredAt is the uptime at the last reply of another member.
	answeredAt atomic.Int64
	// unjoinedCallCount counts the calls before the instance has joined.
	unjoinedCallCount atomic.Int64
}

// NewService returns a Service. It takes no part until Start is called.
func NewService(store *storeio.Client, names storeio.Names, host Host, nodes Nodes) *Service {
	s := &Service{
		Services: store.Services, Mesh: mesh.NewMesh(store, names), store: store, host: host, nodes: nodes,
		handlers: map[mesh.Method]mesh.Handler{}, revisions: newRevisionCache(store.Settings.CacheSize / revisionCacheRatio),
		sliceMaps: newSliceMaps(), forwardedLoads: forwardedLoads{byStart: map[string][]slicing.Load{}},
	}
	s.mailboxes = mailbox.NewService(store, names)
	// New fails only for a size below 1.
	s.followers, _ = lru.New[sliceID, *follower](maxFollowerCount)
	s.announcedEdits, _ = lru.New[string, *announcedEdit](maxAnnouncedCount)
	s.prefetchedNodes, _ = lru.New[tree.ObjectID, struct{}](maxAnnouncedCount)
	s.handleHeadMethod(methodReadRevision, "peer.read_revision", s.serveRevision)
	s.handleHeadMethod(methodReadOwner, "peer.read_head", compressReplies(s.serveOwnerRead))
	s.HandleMethod(methodReadReplica, "peer.read_replica", compressReplies(s.serveReplicaRead))
	s.HandleMethod(methodReadReplicaRevision, "peer.read_revision", compressReplies(s.serveReplicaRevision))
	s.handleHeadMethod(methodFollowSlice, "peer.follow_slice", compressReplies(s.serveSlice))
	s.handleHeadMethod(methodReportLoads, "peer.report_loads", s.serveLoads)
	s.HandleMethod(methodPrepareUnit, "peer.prepare_unit", s.servePreparation)
	s.Mesh.HandleMoves(s.prepareMove)
	s.HandleMethod(methodAnnounceEdit, "peer.announce_edit", s.serveEdit)
	s.handleHeadMethod(methodReadRevisionAge, "peer.read_revision_age", s.serveRevisionAge)
	s.handleHeadMethod(methodSubscribe, "peer.subscribe", s.serveSubscriptions)
	s.HandleMethod(methodNotify, "peer.notify", s.serveNotification)
	s.subscriber, s.notifier.slices = newSubscriber(), map[groupID]*watchedSlice{}
	return s
}

// Start joins the other members in the background.
func (s *Service) Start() {
	s.Mesh.Start()
}

// HashHead returns the hash that selects the owner of the head that starts at start.
func HashHead(start string) uint64 { return xxhash.Sum64String(start) }

// IsActingOwner reports whether this instance owns the head at start, and other members reach it.
// While it reaches none, they may be cut off from each other too, and then use its inboxes.
func (s *Service) IsActingOwner(start string) bool {
	const idleTimeout = 2 * time.Second
	owner, found := s.Mesh.FindOwner(HashHead(start))
	// Until its first call, a new owner would otherwise post its own requests to the inboxes of its predecessor.
	forwardedAt := max(time.Duration(s.forwardedAt.Load()), s.Mesh.GetHandoverTime())
	return found && owner == s.Mesh.GetSelf() && forwardedAt != 0 && (s.store.GetUptime()-forwardedAt < idleTimeout || s.Mesh.IsIsolated())
}
