package shard

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A request that would exceed one of these limits has no effect, and fails with
// ErrOverloaded. Package peer limits the send queues.
const (
	// maxRoutedBytes bounds the PUT bodies that all nodes together have in progress
	// for one shard. Each node admits an equal share, at least minRoutedBytesPerNode.
	maxRoutedBytes        = maxLeaderBacklogBytes
	minRoutedBytesPerNode = 1 << 20
	// minRoutedPutCount PUTs of any size fit into a node's share.
	minRoutedPutCount = 4
	// overloadBackoff is how long a PUT that a replica refused as overloaded keeps its
	// part of the share. It limits the rate of bodies that are forwarded and refused.
	overloadBackoff = 2 * time.Second
	// maxExecutingBytes bounds the requests in progress on all replicas of a node.
	// Each counts as its body plus requestOverhead.
	maxExecutingBytes = 256 << 20
	requestOverhead   = 8 << 10
	// maxLeaderBacklogBytes is the backlog at which a leader stops proposing. Raft's
	// MaxUncommittedEntriesSize is no bound, because each term restarts its count.
	maxLeaderBacklogBytes = 32 << 20
	// maxFollowerBacklogBytes is the backlog at which a follower stops appending.
	maxFollowerBacklogBytes = 128 << 20
	// probeIntervalTicks is the minimum interval between two copies of one MsgApp.
	probeIntervalTicks = 4
)

func computeRoutedBytesPerNode(nodeCount int) int64 {
	return int64(max(maxRoutedBytes/nodeCount, minRoutedBytesPerNode))
}

// backlog measures a replica's unapplied entries, including those that are not
// yet on disk. Their index is ascending.
type backlog struct {
	entries    []*raftpb.Entry
	totalBytes int
}

func getEntrySize(entry *raftpb.Entry) int { return entryOverhead + len(entry.GetData()) }

// appendEntries replaces the backlog from the index of the first of entries on.
func (b *backlog) appendEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		for last := len(b.entries) - 1; last >= 0 && b.entries[last].GetIndex() >= entry.GetIndex(); last-- {
			b.totalBytes -= getEntrySize(b.entries[last])
			b.entries = slices.Delete(b.entries, last, last+1)
		}
		b.totalBytes += getEntrySize(entry)
		b.entries = append(b.entries, entry)
	}
}

// removeApplied removes the entries up to appliedIndex.
func (b *backlog) removeApplied(appliedIndex uint64) {
	for len(b.entries) > 0 && b.entries[0].GetIndex() <= appliedIndex {
		b.totalBytes -= getEntrySize(b.entries[0])
		b.entries[0], b.entries = nil, b.entries[1:]
	}
}

func isAppendWithEntries(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && len(message.GetEntries()) > 0
}

// isApplyBehindLocked reports whether a follower must drop new entries. It
// acknowledges an entry before applying it, so Raft's flow control does not bound
// its backlog. A backlog without committed entries shrinks only through an append.
func (r *replica) isApplyBehindLocked() bool {
	return r.backlog.totalBytes >= maxFollowerBacklogBytes && r.pendingApplyCount > 0
}

// sentAppend identifies the last MsgApp with entries that was sent to a node.
type sentAppend struct {
	receiverID, term, previousIndex uint64
	tickCount                       int
}

// admitAppendLocked reports whether output may be sent, and records it. While Raft
// probes a follower it repeats a full MsgApp for every heartbeat response, and every
// read barrier causes one, so the copies would saturate the leader's network.
func (r *replica) admitAppendLocked(output *raftpb.Message) bool {
	nodeIndex := getNodeIndex(output.GetTo())
	last := r.lastAppends[nodeIndex]
	isCopy := last.receiverID == output.GetTo() && last.term == output.GetTerm() && last.previousIndex == output.GetIndex()
	if isCopy && r.tickCount < last.tickCount+probeIntervalTicks {
		return false
	}
	r.lastAppends[nodeIndex] = sentAppend{
		receiverID: output.GetTo(), term: output.GetTerm(), previousIndex: output.GetIndex(), tickCount: r.tickCount,
	}
	return true
}
