package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// maxBarrierDelay is how long a barrier collects reads that are not yet due.
	maxBarrierDelay = 8 * time.Millisecond
	// busyBarrierDelay is how long it collects reads, at least, for each pending one.
	busyBarrierDelay = 500 * time.Microsecond
	// An unconfirmed barrier is sent again from resendTicks on, and fails after barrierTicks.
	resendTicks  = 2
	barrierTicks = 8
)

// readBarrier is one Raft ReadIndex round, shared by the reads that arrived
// before it was sent. After it has passed, the replica has applied every write
// that was acknowledged before those reads began. It depends on no clock.
type readBarrier struct {
	id uint64
	// index is zero until a majority has confirmed the leader's commit index.
	index uint64
	// term is the Raft term at sending. The leader of a one-replica group confirms
	// a read at once, even before it has recommitted the log of earlier terms.
	term     uint64
	sendTick int
	// hasPassed may be read after finished is closed.
	hasPassed bool
	finished  chan struct{}
}

// waitForBarrier reports whether any later read of the local objects is
// linearizable for a request that has already arrived. If so, it returns no earlier
// than effectTime.
func (r *replica) waitForBarrier(effectTime time.Time) bool {
	if r.leaderID.Load() == raft.None && !r.isCurrent.Load() {
		return false
	}
	r.mutex.Lock()
	barrier := r.joinBarrierLocked(time.Until(effectTime))
	r.mutex.Unlock()
	time.Sleep(time.Until(effectTime)) // Most barriers pass meanwhile, which saves a wake-up.
	<-barrier.finished
	return barrier.hasPassed
}

func (r *replica) joinBarrierLocked(slack time.Duration) *readBarrier {
	if r.openBarrier == nil {
		r.lastID++
		r.openBarrier = &readBarrier{id: r.lastID, finished: make(chan struct{})}
		time.AfterFunc(max(min(slack, maxBarrierDelay), time.Duration(len(r.sentBarriers))*busyBarrierDelay), r.sendBarrier)
	}
	return r.openBarrier
}

func (r *replica) sendBarrier() {
	r.mutex.Lock()
	defer r.unlockAndDispatch()
	barrier := r.openBarrier
	barrier.sendTick = r.tickCount
	r.openBarrier, r.sentBarriers = nil, append(r.sentBarriers, barrier)
	r.requestReadIndexLocked(barrier)
}

func (r *replica) requestReadIndexLocked(barrier *readBarrier) {
	if status := r.raft.BasicStatus(); status.Lead != raft.None {
		barrier.term = status.GetTerm()
		r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, barrier.id))
	}
}

// resendBarriersLocked repeats the last barrier if it is unconfirmed and was first sent
// by lastSendTick, so that a change of leader or a lost message fails no read.
func (r *replica) resendBarriersLocked(lastSendTick int) {
	if count := len(r.sentBarriers); count > 0 {
		if last := r.sentBarriers[count-1]; last.index == 0 && last.sendTick <= lastSendTick {
			r.requestReadIndexLocked(last)
		}
	}
}

// canConfirmReadLocked reports whether the leader may answer a follower's MsgReadIndex
// without a round of heartbeats. The follower was in readTerm after its reads had
// arrived, and the leader still is. If the two are a majority, no later term had a
// leader by then. The commit index is complete once an entry of this term is applied.
func (r *replica) canConfirmReadLocked(followerID, readTerm uint64) bool {
	if readTerm == 0 || followerID == r.memberID {
		return false
	}
	status := r.raft.BasicStatus()
	if status.RaftState != raft.StateLeader || status.GetTerm() != readTerm || r.log.applied.GetTerm() != readTerm {
		return false
	}
	voterCount, confirmationCount := 0, 0
	r.raft.WithProgress(func(memberID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner {
			voterCount++
			if memberID == followerID || memberID == r.memberID {
				confirmationCount++
			}
		}
	})
	return 2*confirmationCount > voterCount
}

func (r *replica) newReadConfirmationLocked(input *raftpb.Message) *raftpb.Message {
	status := r.raft.BasicStatus()
	return &raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), From: &r.memberID, To: input.From,
		Term: new(status.GetTerm()), Index: new(status.GetCommit()), Entries: input.Entries,
	}
}

// confirmBarriersLocked lets an answer also confirm the earlier barriers, whose reads
// had arrived before it was requested.
func (r *replica) confirmBarriersLocked(states []raft.ReadState) {
	for _, state := range states {
		position := slices.IndexFunc(r.sentBarriers, func(barrier *readBarrier) bool {
			return barrier.id == binary.BigEndian.Uint64(state.RequestCtx)
		})
		for _, barrier := range r.sentBarriers[:position+1] {
			if barrier.index == 0 {
				barrier.index, barrier.term = state.Index, r.sentBarriers[position].term
			}
		}
	}
	r.releaseBarriersLocked()
}

func (r *replica) releaseBarriersLocked() {
	r.finishBarriersLocked(true, func(barrier *readBarrier) bool {
		return barrier.index != 0 && barrier.index <= r.log.applied.GetIndex() && barrier.term <= r.log.applied.GetTerm()
	})
}

// finishBarriersLocked ends the sent barriers that isSelected accepts.
func (r *replica) finishBarriersLocked(hasPassed bool, isSelected func(*readBarrier) bool) {
	r.sentBarriers = slices.DeleteFunc(r.sentBarriers, func(barrier *readBarrier) bool {
		if !isSelected(barrier) {
			return false
		}
		barrier.hasPassed = hasPassed
		r.isCurrent.Store(hasPassed)
		close(barrier.finished)
		return true
	})
}
