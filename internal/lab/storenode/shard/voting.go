package shard

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// logPosition identifies an entry of a replica's stored log.
type logPosition struct{ Term, Index uint64 }

// isBefore is Raft's comparison of the logs of a candidate and a voter.
func (p logPosition) isBefore(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// recordStoredLocked updates receivedPosition after the log has got snapshot, which may be nil, and entries.
func (r *replica) recordStoredLocked(snapshot *raftpb.SnapshotMetadata, entries []*raftpb.Entry) {
	if snapshot != nil {
		r.receivedPosition = logPosition{snapshot.GetTerm(), snapshot.GetIndex()}
	}
	for _, entry := range slices.Backward(entries) {
		if !r.ledTerms[entry.GetTerm()] {
			r.receivedPosition = logPosition{entry.GetTerm(), entry.GetIndex()}
			return
		}
	}
}

// getLogPositions returns the position of each local voter, by shard. A replica
// that is no voter cannot be elected, so no candidate may ever reach its position.
//
// It omits the entries that this process has created as a leader, which nobody else may have. Each
// acknowledgement of those came with a sync count, so a neighbor that has forgotten one is exposed.
func getLogPositions(replicas []*replica) map[int]logPosition {
	positions := map[int]logPosition{}
	for _, r := range replicas {
		r.mutex.Lock()
		if r.isVoterLocked() {
			positions[r.shard] = r.receivedPosition
		}
		r.mutex.Unlock()
	}
	return positions
}

// mayExchange reports whether the replica may send or receive content.
//
// Any other replica may be the only witness of a write that this node has forgotten, so all must be
// verified. The sync count of a witness that has restarted, or was a follower, can lack the last write. Its log has it,
// so this node supports no candidate, itself included, whose log is behind that of a witness.
func (r *replica) mayExchange(content *raftpb.Message) bool {
	isVoteRequest := content.GetType() == raftpb.MsgVote || content.GetType() == raftpb.MsgPreVote
	candidate := logPosition{content.GetLogTerm(), content.GetIndex()}
	return !slices.ContainsFunc(r.neighbors, func(witness *neighbor) bool {
		positions := witness.logPositions.Load()
		return positions == nil || isVoteRequest && candidate.isBefore((*positions)[r.shard])
	})
}
