package shard

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/peer"
)

const (
	// A page grows by minCatchUpPageSize. While the sender's queueing delay exceeds maxCatchUpDelay
	// it halves, and a pause follows it, so that the catch-up yields to clients.
	minCatchUpPageSize, maxCatchUpPageSize = 64 << 10, 1 << 20
	maxCatchUpDelay                        = minSheddingDelay / 3
	catchUpPause                           = 100 * time.Millisecond
	catchUpTimeout                         = 30 * time.Second
)

// sendSnapshot catches up a follower that is behind the log in memory. It sends,
// one page at a time, the objects written after the follower's applied index,
// and then Raft's snapshot message. Objects are never deleted, so that is the
// whole difference. Pages may hold versions from after the snapshot's index,
// which disk.Shard.ApplyEntries allows.
func (r *replica) sendSnapshot(ctx context.Context, snapshot *raftpb.Message) {
	status := raft.SnapshotFailure
	if r.streamSnapshot(ctx, snapshot) {
		status = raft.SnapshotFinish
	}
	r.mutex.Lock()
	defer r.unlockAndDispatch()
	r.raft.ReportSnapshot(snapshot.GetTo(), status)
}

func (r *replica) streamSnapshot(ctx context.Context, snapshot *raftpb.Message) bool {
	sendStep := func(step catchUpRequest) (appliedIndex uint64, isAccepted bool) {
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		step.SenderID, step.MemberID = r.memberID, snapshot.GetTo()
		answer, err := r.store.transport.CallNode(ctx, getNodeIndex(step.MemberID), peer.LaneCalls, &request{Shard: r.shard, CatchUp: &step})
		if err != nil {
			return 0, false
		}
		return answer.AppliedIndex, answer.Status == statusDone && r.isLeader()
	}
	afterIndex, isAccepted := sendStep(catchUpRequest{})
	for firstName, pageSize := "", 0; isAccepted; {
		pageSize = r.store.paceCatchUp(pageSize)
		objects, err := r.objects.ReadChanges(afterIndex, firstName, pageSize)
		if err != nil {
			r.store.reportFailure(fmt.Errorf("read shard %d for catch-up: %w", r.shard, err))
			return false
		}
		if len(objects) == 0 {
			_, isAccepted = sendStep(catchUpRequest{AfterIndex: afterIndex, Snapshot: &raftMessage{snapshot}})
			return isAccepted
		}
		firstName = objects[len(objects)-1].Name + "\x00"
		_, isAccepted = sendStep(catchUpRequest{AfterIndex: afterIndex, Objects: objects})
	}
	return false
}

// paceCatchUp waits until the page after one of pageSize is due, and returns its size.
func (s *Store) paceCatchUp(pageSize int) int {
	if time.Duration(s.health.queue.delay.Load()) <= maxCatchUpDelay {
		return min(pageSize+minCatchUpPageSize, maxCatchUpPageSize)
	}
	time.Sleep(catchUpPause)
	return max(pageSize/2, minCatchUpPageSize)
}

// receiveSnapshot executes one step of sendSnapshot.
func (r *replica) receiveSnapshot(step *catchUpRequest) (response, error) {
	r.mutex.Lock()
	appliedIndex := r.log.applied.GetIndex()
	// Raft restores the snapshot's configuration at once, so no earlier change of
	// configuration may still be waiting in applyQueue.
	isAccepted := r.pendingApplyCount == 0 &&
		step.MemberID == r.memberID && step.AfterIndex <= appliedIndex && r.store.isVerified(step.SenderID) &&
		r.mayExchange(&raftpb.Message{Type: raftpb.MsgSnap.Enum()})
	if isAccepted && step.Snapshot != nil {
		r.routeMessageLocked(step.Snapshot.content)
	}
	r.unlockAndDispatch()
	if !isAccepted {
		return response{Status: statusRefused}, nil
	}
	return response{Status: statusDone, AppliedIndex: appliedIndex}, r.objects.InstallObjects(step.Objects)
}
