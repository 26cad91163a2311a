// Package shard replicates objects across storage nodes with Raft.
//
// A cluster of N nodes has N shards. Shard s is one Raft group on nodes s, s+1
// and s+2 (modulo N), and prefers node s as its leader. An object belongs to the
// shard that its directory, the name up to the last '/', hashes to. Any node
// accepts any request, and forwards it at most one hop.
package shard

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/peer"
)

const (
	maxReplicaCount = 3
	// MaxNodeCount is the size of the largest cluster.
	MaxNodeCount = 256
	// maxMarkedDirectoryCount bounds Store.markedDirectories.
	maxMarkedDirectoryCount = 100_000
	forwardedObjectsSize    = 256 << 20
)

// Options configures OpenStore.
type Options struct {
	// Addresses holds the host:port of every node, in the same order on each.
	Addresses   []string
	NodeIndex   int
	Directory   string
	Credentials control.Credentials
	// ObjectBandwidth bounds the bytes per second that the node sends of one object.
	ObjectBandwidth float64
}

// Store is one node's view of the replicated objects. It is crash-only: there is
// no shutdown, and its files and goroutines are released by the process's exit.
type Store struct {
	options   Options
	disk      *disk.Disk
	transport *peer.Transport[message, request, response]
	// replicas is indexed by shard. An element is nil for a shard of other nodes,
	// and until this node has joined the cluster.
	replicas []atomic.Pointer[replica]
	// leaderHints holds, for each shard, the node that is asked first.
	leaderHints []atomic.Int32
	// slowNodeHints holds, for each shard, the last response.SlowNode.
	slowNodeHints []atomic.Int32
	health        *healthMonitor
	demand        demandTracker
	// neighbors is indexed by node. Only nodes that share a shard are filled in.
	neighbors         []neighbor
	markedDirectories *otter.Cache[string, struct{}]
	// forwardedObjects holds bodies from shards of other nodes. Every GET still
	// asks a replica, which leaves the body out if it is unchanged.
	forwardedObjects *otter.Cache[string, disk.Object]
	appendQueue      *queue[appendTask]
	// routedBytes is indexed by shard, and counts the bodies in PutObject.
	routedBytes []*semaphore.Weighted
	// retryingCounts is indexed by shard, and counts the requests whose first try has failed.
	retryingCounts []*semaphore.Weighted
	executingBytes *semaphore.Weighted
	processID      uint64
	// hasFounders means that the cluster has confirmed the node count, on which
	// the shard of every name depends.
	hasFounders atomic.Bool
	failures    chan error

	// mutex guards the fields below.
	mutex      sync.Mutex
	identity   disk.Identity
	syncCounts disk.SyncCounts
	// callers is indexed by member ID.
	callers map[uint64]callerEpoch
}

// OpenStore opens the node's data directory. The Store refuses requests until
// RunStore has joined the cluster.
func OpenStore(options Options) (*Store, error) {
	nodeCount := len(options.Addresses)
	database, err := disk.OpenDisk(options.Directory)
	if err != nil {
		return nil, err
	}
	store := &Store{
		options:           options,
		disk:              database,
		replicas:          make([]atomic.Pointer[replica], nodeCount),
		leaderHints:       make([]atomic.Int32, nodeCount),
		slowNodeHints:     make([]atomic.Int32, nodeCount),
		demand:            demandTracker{bandwidth: options.ObjectBandwidth},
		neighbors:         make([]neighbor, nodeCount),
		markedDirectories: otter.Must(&otter.Options[string, struct{}]{MaximumSize: maxMarkedDirectoryCount}),
		forwardedObjects:  disk.NewObjectCache(forwardedObjectsSize),
		appendQueue:       newQueue[appendTask](),
		routedBytes:       make([]*semaphore.Weighted, nodeCount),
		retryingCounts:    make([]*semaphore.Weighted, nodeCount),
		executingBytes:    semaphore.NewWeighted(maxExecutingBytes),
		processID:         rand.Uint64(),
		callers:           map[uint64]callerEpoch{},
		failures:          make(chan error, 1),
	}
	store.health = newHealthMonitor(options.NodeIndex, store.getNeighborNodes())
	store.transport = peer.NewTransport(options.NodeIndex, nodeCount, peerHandler{store})
	for shard := range store.leaderHints {
		store.leaderHints[shard].Store(int32(shard))
		store.routedBytes[shard] = semaphore.NewWeighted(computeRoutedBytesPerNode(nodeCount))
		store.retryingCounts[shard] = semaphore.NewWeighted(store.computeRetryingLimit(shard))
	}
	return store, store.loadIdentity()
}

// RunStore joins the cluster and replicates until ctx ends or the disk fails.
func (s *Store) RunStore(ctx context.Context) error {
	for nodeIndex, address := range s.options.Addresses {
		if nodeIndex != s.options.NodeIndex {
			go s.transport.MaintainConnection(ctx, nodeIndex, peer.LaneCalls, address, s.options.Credentials)
		}
	}
	for _, nodeIndex := range s.getNeighborNodes() {
		go s.transport.MaintainConnection(ctx, nodeIndex, peer.LaneControl, s.options.Addresses[nodeIndex], s.options.Credentials)
		go s.transport.MaintainConnection(ctx, nodeIndex, peer.LaneLog, s.options.Addresses[nodeIndex], s.options.Credentials)
		go s.probeNeighbor(ctx, nodeIndex)
	}
	identity, err := s.joinCluster(ctx)
	if err != nil {
		return err
	}
	for shard := range s.replicas {
		if slices.Contains(s.getReplicaNodes(shard), s.options.NodeIndex) {
			replica, err := openReplica(s, shard, identity)
			if err != nil {
				return err
			}
			s.replicas[shard].Store(replica)
			go replica.applyEntries()
		}
	}
	go s.appendLogs()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-s.failures:
			return err
		case <-time.After(tickInterval):
			s.health.setJoining(slices.ContainsFunc(s.getLocalReplicas(), (*replica).isJoining))
			s.health.updatePenalties(time.Now(), func(nodeIndex int) bool { return s.transport.IsConnected(nodeIndex, peer.LaneControl) })
			for _, replica := range s.getLocalReplicas() {
				replica.advanceClock(ctx)
			}
		}
	}
}

// reportFailure makes RunStore return err.
func (s *Store) reportFailure(err error) {
	select {
	case s.failures <- err:
	default:
	}
}

// ServePeer serves an authenticated request to control.PeerPath; see peer.Transport.ServeUpgrade.
func (s *Store) ServePeer(stream io.ReadWriteCloser, header http.Header) error {
	return s.transport.ServeUpgrade(stream, header)
}

// ListPenalties returns the nonzero penalties of this node and its neighbors. The
// caller must not modify the result.
func (s *Store) ListPenalties() []NodePenalty { return s.health.listPenalties() }

// ClearPenalty forgets that this node has been slow.
func (s *Store) ClearPenalty() { s.health.clearPenalty() }

// GetLink returns the link of all the node's connections.
func (s *Store) GetLink() *peer.Link { return &s.transport.Link }

// SetIsolated cuts the node off from all other nodes, or ends that.
func (s *Store) SetIsolated(isIsolated bool) { s.transport.SetIsolated(isIsolated) }

// GetStatus returns the fields of the node's status that concern replication.
func (s *Store) GetStatus() control.NodeStatus {
	replicas := s.getLocalReplicas()
	status := control.NodeStatus{
		IsReady:   len(replicas) == len(s.getReplicaNodes(0)) && s.countConnections(peer.LaneCalls) == len(s.replicas)-1,
		Penalty:   findPenalty(s.ListPenalties(), s.options.NodeIndex),
		DiskBytes: s.disk.GetSize(),
		LinkBytes: s.GetLink().GetTotalBytes(),
	}
	for _, replica := range replicas {
		replicaStatus := replica.getStatus()
		status.IsReady = status.IsReady && replicaStatus.IsReady
		status.Replicas = append(status.Replicas, replicaStatus)
	}
	return status
}

func (s *Store) countConnections(lane peer.Lane) int {
	peerCount := 0
	for nodeIndex := range s.options.Addresses {
		if s.transport.IsConnected(nodeIndex, lane) {
			peerCount++
		}
	}
	return peerCount
}

func (s *Store) getLocalReplicas() []*replica {
	var replicas []*replica
	for shard := range s.replicas {
		if replica := s.replicas[shard].Load(); replica != nil {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// getReplicaNodes returns the nodes of a shard, with the preferred leader first.
func (s *Store) getReplicaNodes(shard int) []int {
	nodes := make([]int, min(maxReplicaCount, len(s.replicas)))
	for offset := range nodes {
		nodes[offset] = (shard + offset) % len(s.replicas)
	}
	return nodes
}

func (s *Store) getReplica(shard int) *replica {
	if shard >= len(s.replicas) {
		return nil // The sender was started with a longer list of peers.
	}
	return s.replicas[shard].Load()
}

// peerHandler serves other nodes.
type peerHandler struct{ *Store }

// HandleMessage implements peer.Handler.
func (h peerHandler) HandleMessage(received *message) {
	replica := h.getReplica(received.Shard)
	if replica != nil && h.isVerified(received.Raft.content.GetFrom()) && h.recordMessage(received) {
		replica.stepMessage(received.Raft.content, received.ReadTerm)
	}
}

// HandleRequest implements peer.Handler.
func (h peerHandler) HandleRequest(received *request) *response {
	if received.Describe != nil {
		return &response{Status: statusDone, Description: h.describeSelf(received.Describe)}
	}
	if received.Probe != nil {
		return &response{Status: statusDone, Probe: h.health.answerProbe(received.Probe)}
	}
	if received.CatchUp == nil && !h.AdmitRequest(received.Put != nil) {
		return &response{Status: statusOverloaded}
	}
	result := h.executeLocally(received)
	if received.Get != nil && result.Status == statusDone {
		if size := len(result.Objects[0].Body); size > 0 && !h.demand.admitBody(received.Get.Name, size, time.Now()) {
			result.Status, result.Objects = statusOverloaded, nil
		}
	}
	result.SlowNode = h.findSlowestReplica(received.Shard) + 1
	return result
}

func (s *Store) executeLocally(input *request) *response {
	replica := s.getReplica(input.Shard)
	if replica == nil {
		return &response{Status: statusRefused}
	}
	result, err := replica.executeRequest(input)
	if err != nil {
		s.reportFailure(fmt.Errorf("shard %d: %w", input.Shard, err))
		result = response{Status: statusUnknown}
	}
	result.LeaderID = replica.leaderID.Load()
	return &result
}
