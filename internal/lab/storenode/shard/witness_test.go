package shard

import (
	"maps"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
)

// storeQueuedAppends is appendLogs until the queue is empty.
func (s *Store) storeQueuedAppends(t *testing.T) {
	t.Helper()
	for len(s.appendQueue.items) > 0 {
		tasks := s.appendQueue.takeItems()
		requireNoError(t, s.writeTasks(tasks))
		for _, task := range tasks {
			requireNoError(t, task.replica.finishAppend(task.message))
		}
	}
}

// reopenReplica returns the replica of shard as a new process would load it.
func (s *Store) reopenReplica(t *testing.T, shard int) *replica {
	t.Helper()
	requireNoError(t, s.loadIdentity())
	opened, err := openReplica(s, shard, s.getIdentity())
	requireNoError(t, err)
	return opened
}

func (r *replica) receiveEntry(leaderID, term uint64, previous logPosition) {
	r.receiveMessage(leaderID, term, raftpb.MsgApp, &raftpb.Message{
		LogTerm: &previous.Term, Index: &previous.Index, Entries: []*raftpb.Entry{{Term: &term, Index: new(previous.Index + 1)}},
	})
}

// A restored copy runs the shards whose other nodes have answered, and then restarts.
func TestSyncsOfOneShardDoNotHideLossInAnother(t *testing.T) {
	running, peerID := openTestReplica(t)
	store, last := running.store, logPosition{1, 1}
	for range 5 {
		running.receiveEntry(peerID, 2, last)
		store.storeQueuedAppends(t)
		last = logPosition{2, last.Index + 1}
	}
	if count := store.reopenReplica(t, 1).newEnvelope(&raftpb.Message{To: &peerID}).SyncCount; count != 0 {
		t.Errorf("SyncCount=%d for the shard without writes, expected 0", count)
	}
	startCounts := store.getSyncCounts(running.memberID)
	for shard, expected := range []bool{false, true} {
		if isExposed := (&description{CallerSyncCounts: map[int]uint64{shard: 5}}).exposesCopy(startCounts); isExposed != expected {
			t.Errorf("shard=%d startCounts=%v: isExposed=%t, expected %t", shard, startCounts, isExposed, expected)
		}
	}
}

func TestWitnessReportsOwnEntriesOnlyAfterRestart(t *testing.T) {
	witness, peerID := openTestReplica(t)
	verifyPosition := func(r *replica, expected logPosition) {
		t.Helper()
		if position := getLogPositions([]*replica{r})[0]; position != expected {
			t.Errorf("position=%v, expected %v", position, expected)
		}
	}
	witness.receiveEntry(peerID, 2, logPosition{1, 1})
	witness.receiveMessage(peerID, 2, raftpb.MsgTimeoutNow, &raftpb.Message{})
	witness.store.storeQueuedAppends(t)
	witness.receiveMessage(peerID, 3, raftpb.MsgVoteResp, &raftpb.Message{})
	witness.store.storeQueuedAppends(t) // The leader's empty entry, which no other node has.
	verifyPosition(witness, logPosition{2, 2})
	verifyPosition(witness.store.reopenReplica(t, 0), logPosition{3, 3})

	witness.receiveEntry(peerID, 4, logPosition{3, 3})
	witness.store.storeQueuedAppends(t)
	verifyPosition(witness, logPosition{4, 4})
}

// The acknowledgement of a killed process can wait in a socket until its successor has got an answer.
func TestMessageOfEarlierProcessIsDropped(t *testing.T) {
	witness, peerID := openTestReplica(t)
	store := witness.store
	store.neighbors[getNodeIndex(peerID)].isVerified.Store(true)
	sendHeartbeat := func(epoch, term uint64) {
		peerHandler{store}.HandleMessage(&message{SenderID: peerID, Epoch: epoch, SyncCount: term, Raft: raftMessage{
			&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &peerID, To: &witness.memberID, Term: &term},
		}})
	}
	earlier := store.describeSelf(&describeRequest{CallerID: peerID, ProcessID: 1})
	store.describeSelf(&describeRequest{CallerID: peerID, ProcessID: 1})
	sendHeartbeat(earlier.Epoch, 2)
	later := store.describeSelf(&describeRequest{CallerID: peerID, ProcessID: 2})
	sendHeartbeat(earlier.Epoch, 3)
	if term := witness.raft.BasicStatus().GetTerm(); term != 2 || later.CallerSyncCounts[0] != 2 {
		t.Errorf("term=%d CallerSyncCounts=%v, expected only the effects of term 2", term, later.CallerSyncCounts)
	}
	if sendHeartbeat(later.Epoch, 4); witness.raft.BasicStatus().GetTerm() != 4 {
		t.Error("the message with the later epoch was dropped")
	}
}

// Otherwise the origin would take itself for a restored copy at its next start.
func TestForwardedMessageRaisesNoSyncCountOfOrigin(t *testing.T) {
	const syncCount = 700
	forwarder, originID := openTestReplica(t)
	receiver, _ := openTestReplica(t)
	forwarder.syncCount.Store(syncCount)
	forwarder.store.neighbors[0].epoch.Store(receiver.store.describeSelf(&describeRequest{CallerID: forwarder.memberID}).Epoch)
	receiver.store.recordMessage(forwarder.newEnvelope(&raftpb.Message{Type: raftpb.MsgReadIndex.Enum(), From: &originID, To: &receiver.memberID}))
	if expected := (disk.SyncCounts{{MemberID: forwarder.memberID}: syncCount}); !maps.Equal(receiver.store.syncCounts, expected) {
		t.Errorf("syncCounts=%v, expected %v", receiver.store.syncCounts, expected)
	}
}
