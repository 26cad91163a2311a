package shard

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestLeaderConfirmsReadOnlyOfVoterInItsTerm(t *testing.T) {
	const term = 5
	leader, followerID := openTestReplica(t)
	leader.winElection(t, followerID, term)
	leader.finishQueuedAppends(t)
	if leader.canConfirmReadLocked(followerID, term) {
		t.Error("the leader confirms a read before it has applied an entry of its term")
	}
	lastIndex, _ := leader.log.LastIndex()
	leader.receiveMessage(followerID, term, raftpb.MsgAppResp, &raftpb.Message{Index: &lastIndex})
	requireNoError(t, leader.applyMessages(leader.applyQueue.takeItems()))
	for name, test := range map[string]struct {
		senderID, readTerm uint64
		isExpected         bool
	}{
		"voter":        {followerID, term, true},
		"later term":   {followerID, term + 1, false},
		"earlier term": {followerID, term - 1, false},
		"forwarded":    {followerID, 0, false},
		"no member":    {generateMemberID(1), term, false},
	} {
		if isConfirmed := leader.canConfirmReadLocked(test.senderID, test.readTerm); isConfirmed != test.isExpected {
			t.Errorf("%s: isConfirmed=%t, expected %t", name, isConfirmed, test.isExpected)
		}
	}
}
