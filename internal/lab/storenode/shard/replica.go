package shard

import (
	"context"
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/peer"
)

const (
	tickInterval = 50 * time.Millisecond
	// A follower campaigns after 500 to 1,000 ms without a leader.
	electionTicks  = 10
	reconcileTicks = 4
	// maxInflightBytes bounds the unacknowledged entries per follower.
	maxInflightBytes = 4 << 20
)

// replica is this node's member of one shard's Raft group.
//
// Whichever goroutine changes the Raft state also dispatches its output, under
// mutex. Disk writes go to the store's append queue and to applyQueue, so that
// heartbeats and reads never wait for an fsync.
type replica struct {
	store      *Store
	shard      int
	memberID   uint64
	neighbors  []*neighbor // The other nodes of the shard.
	objects    *disk.Shard
	applyQueue *queue[*raftpb.Message]
	leaderID   atomic.Uint64
	// isCurrent means that the last read barrier passed.
	isCurrent atomic.Bool
	// syncCount is the number of syncs of the replica's log under memberID.
	syncCount atomic.Uint64
	// hardState belongs to Store.appendLogs.
	hardState *raftpb.HardState

	// mutex guards the fields below.
	mutex   sync.Mutex
	raft    *raft.RawNode
	log     *memoryLog
	backlog backlog
	// ledTerms has the terms in which this process was the leader.
	ledTerms map[uint64]bool
	// receivedPosition is the end of the stored log, without the final entries of ledTerms.
	receivedPosition logPosition
	// lastAppends is indexed by node.
	lastAppends map[int]sentAppend
	// pendingApplyCount counts the messages in applyQueue or being applied.
	pendingApplyCount int
	// lastID numbers proposals and read barriers. Its random start keeps a
	// restarted process from taking an answer meant for its predecessor.
	lastID    uint64
	proposals map[uint64]proposal
	// openBarrier still accepts reads. sentBarriers wait for Raft.
	openBarrier     *readBarrier
	sentBarriers    []*readBarrier
	unsentSnapshots []*raftpb.Message
	tickCount       int
	// slowLeaderTicks counts the ticks for which shouldReplaceLeader has held.
	slowLeaderTicks        int
	commitIndexAtReconcile uint64
}

func openReplica(store *Store, shard int, identity disk.Identity) (*replica, error) {
	var founderIDs []uint64
	var neighbors []*neighbor
	for _, nodeIndex := range store.getReplicaNodes(shard) {
		founderIDs = append(founderIDs, identity.FounderIDs[nodeIndex])
		if nodeIndex != identity.NodeIndex {
			neighbors = append(neighbors, &store.neighbors[nodeIndex])
		}
	}
	objects, state, err := store.disk.OpenShard(shard, founderIDs)
	if err != nil {
		return nil, err
	}
	raftLog, err := newMemoryLog(state)
	if err != nil {
		return nil, err
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        identity.MemberID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		Storage:                   raftLog,
		Applied:                   state.Applied.GetIndex(),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             512 << 10,
		MaxCommittedSizePerReady:  16 << 20,
		MaxInflightMsgs:           4096,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	opened := &replica{
		store: store, shard: shard, memberID: identity.MemberID, neighbors: neighbors, objects: objects,
		applyQueue: newQueue[*raftpb.Message](), hardState: state.HardState,
		raft: node, log: raftLog, lastID: rand.Uint64(), proposals: map[uint64]proposal{},
		lastAppends: map[int]sentAppend{}, ledTerms: map[uint64]bool{},
	}
	opened.syncCount.Store(store.getSyncCounts(identity.MemberID)[shard])
	opened.recordStoredLocked(state.Applied, state.Entries)
	opened.backlog.appendEntries(state.Entries)
	return opened, err
}

func (r *replica) isLeader() bool { return r.leaderID.Load() == r.memberID }

// unlockAndDispatch releases mutex after it has dispatched all Raft output.
func (r *replica) unlockAndDispatch() {
	defer r.mutex.Unlock()
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		r.confirmBarriersLocked(ready.ReadStates)
		if ready.SoftState != nil && ready.RaftState == raft.StateLeader {
			r.ledTerms[r.raft.BasicStatus().GetTerm()] = true
		}
		if ready.SoftState != nil && r.leaderID.Swap(ready.Lead) != ready.Lead {
			r.resendBarriersLocked(r.tickCount)
		}
		for _, output := range ready.Messages {
			r.routeMessageLocked(output)
		}
	}
}

func (r *replica) routeMessageLocked(output *raftpb.Message) {
	switch receiverID := output.GetTo(); {
	case receiverID == raft.LocalAppendThread:
		if output.Snapshot != nil {
			r.backlog = backlog{}
		}
		r.backlog.appendEntries(output.Entries)
		r.store.appendQueue.pushItem(appendTask{replica: r, message: output})
	case receiverID == raft.LocalApplyThread:
		r.pendingApplyCount++
		r.applyQueue.pushItem(output)
	case receiverID == r.memberID:
		_ = r.raft.Step(output) // Raft refuses only messages that it may also lose.
	case output.GetType() == raftpb.MsgSnap:
		r.unsentSnapshots = append(r.unsentSnapshots, output)
	case isAppendWithEntries(output) && !r.admitAppendLocked(output):
	default:
		if !r.store.isVerified(receiverID) || !r.mayExchange(output) || !r.sendMessageLocked(output) {
			r.raft.ReportUnreachable(receiverID)
		}
	}
}

// newEnvelope has the sync count of this replica, also if it only forwards output.
func (r *replica) newEnvelope(output *raftpb.Message) *message {
	return &message{
		Shard: r.shard, SenderID: r.memberID, Epoch: r.store.neighbors[getNodeIndex(output.GetTo())].epoch.Load(),
		SyncCount: r.syncCount.Load(), Raft: raftMessage{output},
	}
}

func (r *replica) sendMessageLocked(output *raftpb.Message) bool {
	envelope, lane := r.newEnvelope(output), peer.LaneControl
	if output.GetType() == raftpb.MsgApp {
		lane = peer.LaneLog
	} else if output.GetType() == raftpb.MsgReadIndex && output.GetFrom() == r.memberID {
		envelope.ReadTerm = r.raft.BasicStatus().GetTerm()
	}
	return r.store.transport.SendMessage(getNodeIndex(output.GetTo()), lane, envelope)
}

// stepMessage delivers a message from another node, unless it is addressed to
// an earlier member ID of this node. Raft repeats a dropped MsgApp.
func (r *replica) stepMessage(input *raftpb.Message, readTerm uint64) {
	if input.GetTo() == r.memberID && r.mayExchange(input) {
		r.mutex.Lock()
		defer r.unlockAndDispatch()
		if r.canConfirmReadLocked(input.GetFrom(), readTerm) {
			r.routeMessageLocked(r.newReadConfirmationLocked(input))
		} else if !isAppendWithEntries(input) || !r.isApplyBehindLocked() {
			r.routeMessageLocked(input)
		}
		if input.GetType() == raftpb.MsgVote {
			r.campaignAfterRefusedVoteLocked(input)
		}
	}
}

// advanceClock is called every tickInterval.
func (r *replica) advanceClock(ctx context.Context) {
	r.mutex.Lock()
	defer r.unlockAndDispatch()
	r.raft.Tick()
	r.tickCount++
	r.finishBarriersLocked(false, func(barrier *readBarrier) bool { return r.tickCount > barrier.sendTick+barrierTicks })
	r.resendBarriersLocked(r.tickCount - resendTicks)
	for _, snapshot := range r.unsentSnapshots {
		go r.sendSnapshot(ctx, snapshot)
	}
	r.unsentSnapshots = nil
	switch {
	case r.leaderID.Load() == raft.None:
		// At start, the preferred node does not wait for an election timeout.
		// Pre-vote keeps it from disturbing an existing leader.
		if r.shard == r.store.options.NodeIndex && r.tickCount < electionTicks && r.tickCount%reconcileTicks == 2 {
			_ = r.raft.Campaign()
		}
	case !r.isCurrent.Load() && len(r.sentBarriers) == 0:
		r.joinBarrierLocked(0)
	}
	if !r.isLeader() {
		r.deposeSlowLeaderLocked()
	} else if r.tickCount%reconcileTicks == 0 {
		r.reconcileMembersLocked()
	}
}

func (r *replica) isJoining() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.isVoterLocked()
}

func (r *replica) isVoterLocked() bool {
	return slices.Contains(r.log.applied.GetConfState().GetVoters(), r.memberID)
}

func (r *replica) getStatus() control.ReplicaStatus {
	usage := r.objects.GetUsage()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return control.ReplicaStatus{
		Shard:        r.shard,
		AppliedIndex: r.log.applied.GetIndex(),
		IsLeader:     r.isLeader(),
		IsReady:      r.isCurrent.Load() && r.leaderID.Load() != raft.None && r.isVoterLocked(),
		Usage:        usage,
	}
}
