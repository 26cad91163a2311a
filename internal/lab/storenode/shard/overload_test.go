package shard

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
)

const testBodySize = 1 << 20

// openTestReplica returns node 0's replica of shard 0 in a cluster of three. It
// has no connections and no goroutines, so nothing is appended, sent or applied.
func openTestReplica(t *testing.T) (opened *replica, peerID uint64) {
	t.Helper()
	store, err := OpenStore(Options{Addresses: make([]string, maxReplicaCount), Directory: t.TempDir()})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.disk.Close()) })
	identity := store.getIdentity()
	identity.FounderIDs = []uint64{identity.MemberID, generateMemberID(1), generateMemberID(2)}
	requireNoError(t, store.saveIdentity(identity))
	for index := range store.neighbors {
		store.neighbors[index].logPositions.Store(&map[int]logPosition{})
	}
	opened, err = openReplica(store, 0, identity)
	requireNoError(t, err)
	store.replicas[0].Store(opened)
	return opened, identity.FounderIDs[1]
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *replica) receiveMessage(senderID, term uint64, messageType raftpb.MessageType, input *raftpb.Message) {
	input.From, input.To, input.Term, input.Type = &senderID, &r.memberID, &term, &messageType
	r.stepMessage(input, 0)
}

// finishQueuedAppends completes the queued appends in memory only.
func (r *replica) finishQueuedAppends(t *testing.T) {
	t.Helper()
	for len(r.store.appendQueue.items) > 0 {
		for _, task := range r.store.appendQueue.takeItems() {
			requireNoError(t, r.finishAppend(task.message))
		}
	}
}

// winElection makes r the leader of term, with the vote of peerID.
func (r *replica) winElection(t *testing.T, peerID, term uint64) {
	t.Helper()
	r.receiveMessage(peerID, term-1, raftpb.MsgHeartbeat, &raftpb.Message{})
	r.receiveMessage(peerID, term-1, raftpb.MsgTimeoutNow, &raftpb.Message{})
	r.finishQueuedAppends(t)
	r.receiveMessage(peerID, term, raftpb.MsgVoteResp, &raftpb.Message{})
	if !r.isLeader() {
		t.Fatalf("term=%d: leaderID=%d, expected %d", term, r.leaderID.Load(), r.memberID)
	}
}

// countLogBytes measures Raft's log independently of replica.backlog.
func (r *replica) countLogBytes(t *testing.T) (size int) {
	t.Helper()
	r.finishQueuedAppends(t)
	firstIndex, _ := r.log.FirstIndex()
	lastIndex, _ := r.log.LastIndex()
	entries, err := r.log.Entries(firstIndex, lastIndex+1, 1<<62)
	requireNoError(t, err)
	for _, entry := range entries {
		size += len(entry.GetData())
	}
	return size
}

// submitPut returns the PUT's status, which is statusUnknown if it was proposed.
func (r *replica) submitPut(put *disk.Put) status {
	statuses := make(chan status, 1)
	go func() {
		_, result := r.proposePut(put)
		statuses <- result
	}()
	for ; len(statuses) == 0; runtime.Gosched() {
		r.mutex.Lock()
		r.abandonProposalsLocked()
		r.mutex.Unlock()
	}
	return <-statuses
}

// The followers vote but acknowledge no entry, as on a saturated network.
func TestLeaderBoundsUncommittedBytesAcrossTerms(t *testing.T) {
	leader, peerID := openTestReplica(t)
	put := &disk.Put{Name: "object", Body: make([]byte, testBodySize)}
	for term := uint64(3); term <= 9; term += 2 {
		leader.winElection(t, peerID, term)
		var lastStatus status
		for range 2 * maxLeaderBacklogBytes / testBodySize {
			lastStatus = leader.submitPut(put)
		}
		size := leader.countLogBytes(t)
		if size < maxLeaderBacklogBytes-testBodySize || size > maxLeaderBacklogBytes+testBodySize || lastStatus != statusOverloaded {
			t.Fatalf("term=%d: log has %d bytes and lastStatus=%d, expected about %d and statusOverloaded", term, size, lastStatus, maxLeaderBacklogBytes)
		}
	}
	if _, err := leader.store.routeRequest(t.Context(), request{Put: put}, time.Now()); !errors.Is(err, ErrOverloaded) {
		t.Errorf("error=%v, expected ErrOverloaded", err)
	}
}

func TestFollowerBoundsUnappliedBytes(t *testing.T) {
	const term = uint64(2)
	follower, leaderID := openTestReplica(t)
	data := (&disk.Put{Name: "object", Body: make([]byte, testBodySize)}).EncodeEntry(0)
	receiveEntry := func(index uint64) {
		follower.receiveMessage(leaderID, term, raftpb.MsgApp, &raftpb.Message{
			Index: new(index - 1), LogTerm: new(min(index-1, term)), Commit: &index,
			Entries: []*raftpb.Entry{{Index: &index, Term: new(term), Data: data}},
		})
		follower.finishQueuedAppends(t)
	}
	for offset := range uint64(2 * maxFollowerBacklogBytes / testBodySize) {
		receiveEntry(2 + offset)
	}
	if size := follower.countLogBytes(t); size > maxFollowerBacklogBytes+testBodySize {
		t.Fatalf("log has %d bytes, expected at most about %d", size, maxFollowerBacklogBytes)
	}

	lastIndex, _ := follower.log.LastIndex()
	requireNoError(t, follower.applyMessages(follower.applyQueue.takeItems()))
	receiveEntry(lastIndex + 1)
	if nextIndex, _ := follower.log.LastIndex(); nextIndex != lastIndex+1 {
		t.Errorf("lastIndex=%d after applying entries, expected %d", nextIndex, lastIndex+1)
	}
}

func TestRepeatedProbeIsSentOncePerInterval(t *testing.T) {
	leader, peerID := openTestReplica(t)
	probe := &raftpb.Message{To: &peerID, Term: new(uint64(2)), Index: new(uint64(7))}
	const intervalCount = 3
	sentCount := 0
	for leader.tickCount = range intervalCount * probeIntervalTicks {
		for range 100 {
			if leader.admitAppendLocked(probe) {
				sentCount++
			}
		}
	}
	probe.Index = new(uint64(8))
	if isNextSent := leader.admitAppendLocked(probe); sentCount != intervalCount || !isNextSent {
		t.Errorf("sentCount=%d isNextSent=%t, expected %d and true", sentCount, isNextSent, intervalCount)
	}
}

func TestRequestsBeyondByteLimitsAreRefused(t *testing.T) {
	leader, peerID := openTestReplica(t)
	leader.winElection(t, peerID, 3)
	store, put := leader.store, &disk.Put{Name: "object", Body: make([]byte, testBodySize)}

	requireNoError(t, store.executingBytes.Acquire(t.Context(), maxExecutingBytes-testBodySize))
	if answer := (peerHandler{store}).HandleRequest(&request{Put: put}); answer.Status != statusOverloaded {
		t.Errorf("status=%d at maxExecutingBytes, expected statusOverloaded", answer.Status)
	}
	store.executingBytes.Release(maxExecutingBytes - testBodySize)

	requireNoError(t, store.routedBytes[store.findShard(put.Name)].Acquire(t.Context(), computeRoutedBytesPerNode(maxReplicaCount)))
	if _, err := store.PutObject(t.Context(), put, time.Now()); !errors.Is(err, ErrOverloaded) {
		t.Errorf("error=%v at the node's share of maxRoutedBytes, expected ErrOverloaded", err)
	}
}
