package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/peer"
)

// Raft assumes that a member never forgets a vote or an acknowledged entry. A
// node that may have forgotten therefore never uses its member ID again:
//
//   - An empty data directory gets a new random ID.
//   - A directory that was restored from a copy gets one when a neighbor has
//     received a higher sync count from one of its replicas than the directory holds. A replica
//     exchanges no Raft message before all nodes of its shard have answered, so its count cannot rise earlier.
//
// Messages to an old ID are dropped. Each shard's leader removes the old ID, adds
// the new one as a learner, and makes it a voter when it has caught up.

const (
	nodeIndexBits = 16
	// joinPollInterval applies until a neighbor is verified, describeInterval after.
	joinPollInterval = 25 * time.Millisecond
	describeInterval = 250 * time.Millisecond
	// At start, a node waits neighborTimeout for a connection to its neighbors, and joinTimeout
	// for their answers. If a later answer exposes a restored copy, the node must restart.
	neighborTimeout = time.Second
	joinTimeout     = 10 * time.Second
)

var errRestoredCopy = errors.New("the data directory is older than what this node has acknowledged")

// neighbor is what this node knows about a node that shares a shard with it.
type neighbor struct {
	// isVerified means that the neighbor is in the same cluster, and that it knows
	// of no write that this node has forgotten.
	isVerified atomic.Bool
	// memberID is zero while the neighbor does not answer.
	memberID atomic.Uint64
	// epoch is from the latest answer.
	epoch atomic.Uint64
	// logPositions is from the first verified answer of the neighbor's latest member ID, or nil.
	logPositions atomic.Pointer[map[int]logPosition]
}

func generateMemberID(nodeIndex int) uint64 {
	return uint64(rand.Int64())>>nodeIndexBits<<nodeIndexBits | uint64(nodeIndex+1)
}

func getNodeIndex(memberID uint64) int { return int(memberID&(1<<nodeIndexBits-1)) - 1 }

func (s *Store) isVerified(memberID uint64) bool {
	nodeIndex := getNodeIndex(memberID)
	return nodeIndex < len(s.neighbors) && s.neighbors[nodeIndex].isVerified.Load()
}

func (s *Store) loadIdentity() error {
	identity, err := s.disk.LoadIdentity()
	if err != nil {
		return err
	}
	if s.syncCounts, err = s.disk.LoadSyncCounts(); err != nil {
		return err
	}
	if s.syncCounts == nil {
		s.syncCounts = disk.SyncCounts{}
	}
	nodeIndex, nodeCount := s.options.NodeIndex, len(s.options.Addresses)
	if identity.MemberID == 0 {
		identity = disk.Identity{NodeIndex: nodeIndex, NodeCount: nodeCount, MemberID: generateMemberID(nodeIndex)}
	}
	if identity.NodeIndex != nodeIndex || identity.NodeCount != nodeCount {
		return fmt.Errorf("data directory %q belongs to node %d of %d, not node %d of %d",
			s.options.Directory, identity.NodeIndex, identity.NodeCount, nodeIndex, nodeCount)
	}
	return s.saveIdentity(identity)
}

func (s *Store) saveIdentity(identity disk.Identity) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.identity = identity
	s.hasFounders.Store(len(identity.FounderIDs) > 0)
	return s.disk.SaveIdentity(identity)
}

func (s *Store) getIdentity() disk.Identity {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.identity
}

// joinCluster returns the identity under which the node's replicas may start.
func (s *Store) joinCluster(ctx context.Context) (disk.Identity, error) {
	identity := s.getIdentity()
	for len(identity.FounderIDs) == 0 {
		if identity.FounderIDs = s.findFounders(ctx, identity); identity.FounderIDs == nil {
			if err := sleepUntil(ctx, time.Now().Add(joinPollInterval)); err != nil {
				return identity, err
			}
		}
	}
	if err := s.saveIdentity(identity); err != nil {
		return identity, err
	}
	startCounts, neighborNodes := s.getSyncCounts(identity.MemberID), s.getNeighborNodes()
	unasked, deadline := slices.Clone(neighborNodes), time.Now().Add(joinTimeout)
	for attempt := 0; len(unasked) > 0 && attempt < int(neighborTimeout/joinPollInterval) && time.Now().Before(deadline); attempt++ {
		isRestoredCopy := false
		unasked = slices.DeleteFunc(unasked, func(nodeIndex int) bool {
			answer := s.describeNode(ctx, nodeIndex, identity)
			isRestoredCopy = isRestoredCopy || answer != nil && answer.exposesCopy(startCounts)
			return answer != nil
		})
		if isRestoredCopy {
			slog.Warn("rejoining as a new member", "reason", errRestoredCopy)
			identity.MemberID = generateMemberID(identity.NodeIndex)
			if err := s.saveIdentity(identity); err != nil {
				return identity, err
			}
			break
		}
		time.Sleep(joinPollInterval)
	}
	for _, nodeIndex := range neighborNodes {
		go s.watchNeighbor(ctx, nodeIndex, identity, startCounts)
	}
	return identity, nil
}

// findFounders returns the founders that any node knows, or nil. Node 0 creates
// the cluster when every node has answered that it knows none.
func (s *Store) findFounders(ctx context.Context, identity disk.Identity) []uint64 {
	memberIDs := make([]uint64, identity.NodeCount)
	memberIDs[identity.NodeIndex] = identity.MemberID
	for nodeIndex := range memberIDs {
		if answer := s.describeNode(ctx, nodeIndex, identity); answer != nil {
			if len(answer.Identity.FounderIDs) > 0 {
				return answer.Identity.FounderIDs
			}
			memberIDs[nodeIndex] = answer.Identity.MemberID
		}
	}
	if identity.NodeIndex != 0 || slices.Contains(memberIDs, 0) {
		return nil
	}
	return memberIDs
}

// describeNode returns nil if the node does not answer as node nodeIndex of a
// cluster of the same size.
func (s *Store) describeNode(ctx context.Context, nodeIndex int, caller disk.Identity) *description {
	ctx, cancel := context.WithTimeout(ctx, neighborTimeout)
	defer cancel()
	answer, err := s.transport.CallNode(ctx, nodeIndex, peer.LaneCalls, &request{Describe: &describeRequest{CallerID: caller.MemberID, ProcessID: s.processID}})
	if err != nil {
		return nil
	}
	if other := answer.Description.Identity; other.NodeIndex != nodeIndex || other.NodeCount != caller.NodeCount {
		slog.Error("peer lists differ", "address", s.options.Addresses[nodeIndex],
			"node_index", other.NodeIndex, "node_count", other.NodeCount,
			"expected_node_index", nodeIndex, "expected_node_count", caller.NodeCount)
		_ = sleepUntil(ctx, time.Now().Add(neighborTimeout)) // This limits the rate of the message.
		return nil
	}
	return answer.Description
}

func (s *Store) getNeighborNodes() []int {
	var nodes []int
	for shard := range s.replicas {
		if replicaNodes := s.getReplicaNodes(shard); slices.Contains(replicaNodes, s.options.NodeIndex) {
			nodes = append(nodes, replicaNodes...)
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(nodeIndex int) bool { return nodeIndex == s.options.NodeIndex })
}

// watchNeighbor verifies a neighbor, and then tracks its member ID.
func (s *Store) watchNeighbor(ctx context.Context, nodeIndex int, identity disk.Identity, startCounts map[int]uint64) {
	neighbor := &s.neighbors[nodeIndex]
	warning := time.AfterFunc(joinTimeout, func() {
		slog.Warn("the replicas that share a shard with a peer wait for its first answer; start that peer",
			"address", s.options.Addresses[nodeIndex])
	})
	defer warning.Stop()
	// Once verifiedID is set, the neighbor receives sync counts above startCounts from this process.
	var verifiedID uint64
	for interval := time.Duration(0); sleepUntil(ctx, time.Now().Add(interval)) == nil; {
		answer := s.describeNode(ctx, nodeIndex, identity)
		switch {
		case answer == nil || len(answer.Identity.FounderIDs) == 0:
			neighbor.memberID.Store(0)
			interval = joinPollInterval
		case !slices.Equal(answer.Identity.FounderIDs, identity.FounderIDs):
			neighbor.isVerified.Store(false)
			neighbor.memberID.Store(0)
			slog.Error("peer's data directory belongs to another cluster", "address", s.options.Addresses[nodeIndex])
			interval = neighborTimeout
		case verifiedID == 0 && answer.exposesCopy(startCounts):
			identity.MemberID = generateMemberID(identity.NodeIndex)
			s.reportFailure(errors.Join(
				fmt.Errorf("%w: start the node again, and it rejoins as a new member", errRestoredCopy),
				s.saveIdentity(identity)))
			return
		case answer.IsStarting:
			neighbor.memberID.Store(0)
			interval = joinPollInterval
		default:
			neighbor.epoch.Store(answer.Epoch)
			if verifiedID != answer.Identity.MemberID {
				verifiedID = answer.Identity.MemberID
				neighbor.logPositions.Store(&answer.LogPositions)
				warning.Stop()
			}
			neighbor.isVerified.Store(true)
			neighbor.memberID.Store(answer.Identity.MemberID)
			interval = describeInterval
		}
	}
}

// reconcileMembersLocked makes the leader take the next step toward a group that
// has each node's current member ID as a voter and its healthiest node as leader.
// Raft ignores a change while another is pending, and the next call repeats it.
func (r *replica) reconcileMembersLocked() {
	status := r.raft.Status()
	var successorIDs []uint64
	for _, nodeIndex := range r.store.getReplicaNodes(r.shard) {
		if nodeIndex == r.store.options.NodeIndex {
			successorIDs = append(successorIDs, r.memberID)
		}
		currentID := r.store.neighbors[nodeIndex].memberID.Load()
		if currentID == 0 {
			continue
		}
		for memberID := range status.Progress {
			if getNodeIndex(memberID) == nodeIndex && memberID != currentID {
				r.proposeMemberChangeLocked(raftpb.ConfChangeRemoveNode, memberID)
				return
			}
		}
		progress, isMember := status.Progress[currentID]
		hasCaughtUp := progress.RecentActive && progress.Match >= r.commitIndexAtReconcile
		switch {
		case !isMember:
			r.log.discardFirstEntry()
			r.proposeMemberChangeLocked(raftpb.ConfChangeAddLearnerNode, currentID)
			return
		case hasCaughtUp && progress.IsLearner:
			r.proposeMemberChangeLocked(raftpb.ConfChangeAddNode, currentID)
			return
		case hasCaughtUp:
			successorIDs = append(successorIDs, currentID)
		}
	}
	r.transferLeadershipLocked(successorIDs)
	r.commitIndexAtReconcile = status.GetCommit()
}

func (r *replica) proposeMemberChangeLocked(changeType raftpb.ConfChangeType, memberID uint64) {
	_ = r.raft.ProposeConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: &memberID})
}
