package shard

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestOnlyOwnMessagesCarrySyncCount(t *testing.T) {
	const ownID, otherID, syncCount = 1, 2, 700
	r := &replica{store: &Store{}, memberID: ownID}
	r.store.syncCount.Store(syncCount)
	for originID, expected := range map[uint64]uint64{ownID: syncCount, otherID: 0} {
		envelope := r.newEnvelope(&raftpb.Message{Type: raftpb.MsgReadIndex.Enum(), From: &originID})
		if envelope.SyncCount != expected {
			t.Errorf("originID=%d: SyncCount=%d, expected %d", originID, envelope.SyncCount, expected)
		}
	}
}
