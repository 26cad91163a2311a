package shard

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// takeoverTicks is how long a follower waits for a slow leader to hand the shard over.
const takeoverTicks = 6

// isMuchFaster reports whether a shard is to move between nodes with these penalties.
// The factor keeps two slow nodes from passing it back and forth.
func isMuchFaster(successorPenalty, leaderPenalty time.Duration) bool {
	return 2*successorPenalty <= leaderPenalty
}

// transferLeadershipLocked hands the shard to the voter with the lowest penalty,
// and among equals to the first in the shard's order. The S3 adapter sends PUTs by
// the same rule. successorIDs holds, in that order, the leader and the voters that
// have caught up.
func (r *replica) transferLeadershipLocked(successorIDs []uint64) {
	penalties := r.store.health.listPenalties()
	bestID := slices.MinFunc(successorIDs, func(leftID, rightID uint64) int {
		return cmp.Compare(findPenalty(penalties, getNodeIndex(leftID)), findPenalty(penalties, getNodeIndex(rightID)))
	})
	isWorthwhile := isMuchFaster(findPenalty(penalties, getNodeIndex(bestID)), findPenalty(penalties, r.store.options.NodeIndex))
	if bestID != r.memberID && isWorthwhile && r.raft.BasicStatus().LeadTransferee == raft.None {
		r.raft.TransferLeader(bestID)
	}
}

// deposeSlowLeaderLocked is called on a follower at every tick. A leader whose packets
// are queued for a second still sends every heartbeat, and never completes a handover. So
// the successor starts an election, as if the leader had told it to. An election is safe
// at any time, because no read depends on a lease.
func (r *replica) deposeSlowLeaderLocked() {
	status := r.raft.BasicStatus()
	if r.slowLeaderTicks++; status.Lead == raft.None || !r.shouldReplaceLeader(getNodeIndex(status.Lead)) {
		r.slowLeaderTicks = 0
		return
	}
	if r.slowLeaderTicks >= takeoverTicks || findPenalty(r.store.health.listPenalties(), getNodeIndex(status.Lead)) >= severeDelay {
		r.slowLeaderTicks = 0
		_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &status.Lead, To: &r.memberID, Term: status.Term})
	}
}

// shouldReplaceLeader reports whether this node is the successor of a slow leader. The third
// replica must agree, or the two ends of one broken link would depose each other in turn.
func (r *replica) shouldReplaceLeader(leaderNode int) bool {
	ownNode, penalties, nodes := r.store.options.NodeIndex, r.store.health.listPenalties(), r.store.getReplicaNodes(r.shard)
	bestNode := slices.MinFunc(nodes, func(left, right int) int {
		return cmp.Compare(findPenalty(penalties, left), findPenalty(penalties, right))
	})
	leaderPenalty := findPenalty(penalties, leaderNode)
	return bestNode == ownNode && leaderPenalty > 0 && isMuchFaster(findPenalty(penalties, ownNode), leaderPenalty) &&
		slices.ContainsFunc(nodes, func(witnessNode int) bool {
			return witnessNode != ownNode && witnessNode != leaderNode && r.store.health.isPenaltyConfirmed(leaderNode, witnessNode)
		})
}

// campaignAfterRefusedVoteLocked follows the receipt of a MsgVote. If this replica refused
// it because its own log is longer, it does not wait for an election timeout.
func (r *replica) campaignAfterRefusedVoteLocked(input *raftpb.Message) {
	if status := r.raft.BasicStatus(); status.GetTerm() == input.GetTerm() && status.GetVote() == raft.None && status.Lead == raft.None {
		_ = r.raft.Campaign()
	}
}
