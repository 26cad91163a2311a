package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
)

const (
	// logSegmentSize is the unit in which applied entries leave memory. A replica
	// keeps one to two segments for followers that lag; others get a snapshot.
	logSegmentSize = 32 << 20
	// entryOverhead estimates the memory of an entry apart from its data.
	entryOverhead = 256
)

// memoryLog is the raft.Storage of a replica: the unapplied entries, and the
// most recently applied ones. replica.mutex guards its own fields.
type memoryLog struct {
	*raft.MemoryStorage
	applied *raftpb.SnapshotMetadata
	// segmentBytes counts what was applied after segmentStartIndex.
	segmentBytes      int
	segmentStartIndex uint64
}

func newMemoryLog(state disk.RaftState) (*memoryLog, error) {
	log := &memoryLog{MemoryStorage: raft.NewMemoryStorage(), applied: state.Applied}
	return log, errors.Join(
		log.ApplySnapshot(&raftpb.Snapshot{Metadata: state.Applied}),
		log.SetHardState(state.HardState),
		log.Append(state.Entries),
	)
}

// Snapshot implements raft.Storage. The objects travel apart, in sendSnapshot.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: proto.CloneOf(l.applied)}, nil
}

func (l *memoryLog) recordApplied(entries []*raftpb.Entry, members *raftpb.ConfState) {
	last := entries[len(entries)-1]
	l.applied = &raftpb.SnapshotMetadata{Index: last.Index, Term: last.Term, ConfState: members}
	for _, entry := range entries {
		l.segmentBytes += getEntrySize(entry)
	}
	if l.segmentBytes >= logSegmentSize {
		_ = l.Compact(l.segmentStartIndex) // It fails only if those entries are gone.
		l.segmentBytes, l.segmentStartIndex = 0, last.GetIndex()
	}
}

// discardFirstEntry makes a new member catch up by snapshot. The log would send it
// every overwritten body too, with maxInflightBytes queued ahead of clients' requests.
func (l *memoryLog) discardFirstEntry() {
	if firstIndex, _ := l.FirstIndex(); firstIndex <= l.applied.GetIndex() { // MemoryStorage returns no error.
		_ = l.Compact(firstIndex)
	}
}

// appendTask is a MsgStorageAppend of one replica.
type appendTask struct {
	replica *replica
	message *raftpb.Message
}

// appendLogs is the group commit: it writes what all replicas have queued, syncs
// once, and only then releases their votes and acknowledgements.
func (s *Store) appendLogs() {
	for {
		tasks := s.appendQueue.takeItems()
		if err := s.writeTasks(tasks); err != nil {
			s.reportFailure(fmt.Errorf("append to the log: %w", err))
			return
		}
		for _, task := range tasks {
			if err := task.replica.finishAppend(task.message); err != nil {
				s.reportFailure(fmt.Errorf("append to the log of shard %d: %w", task.replica.shard, err))
				return
			}
		}
	}
}

func (s *Store) writeTasks(tasks []appendTask) error {
	var written []*replica
	s.health.startWrite()
	defer func() { s.health.finishWrite(len(written) > 0) }()
	for _, task := range tasks {
		replica, input, previous := task.replica, task.message, task.replica.hardState
		if input.Term != nil {
			replica.hardState = &raftpb.HardState{Term: input.Term, Vote: input.Vote, Commit: input.Commit}
		}
		// A new commit index alone is saved with the next write.
		if input.Snapshot != nil || raft.MustSync(replica.hardState, previous, len(input.Entries)) {
			if !slices.Contains(written, replica) {
				written = append(written, replica)
			}
			if err := replica.objects.AppendLog(replica.hardState, input.GetSnapshot().GetMetadata(), input.Entries); err != nil {
				return err
			}
		}
	}
	if len(written) == 0 {
		return nil
	}
	s.mutex.Lock()
	for _, r := range written {
		s.syncCounts[disk.ReplicaID{Shard: r.shard, MemberID: r.memberID}] = r.syncCount.Load() + 1
	}
	counts := maps.Clone(s.syncCounts)
	s.mutex.Unlock()
	if err := s.disk.SyncLogs(counts); err != nil {
		return err
	}
	for _, r := range written {
		r.syncCount.Add(1)
	}
	return nil
}

func (r *replica) finishAppend(input *raftpb.Message) error {
	r.mutex.Lock()
	defer r.unlockAndDispatch()
	if input.Snapshot != nil {
		if err := r.log.ApplySnapshot(input.Snapshot); err != nil {
			return err
		}
		r.log.applied = input.Snapshot.GetMetadata()
		r.abandonProposalsLocked()
		r.releaseBarriersLocked()
	}
	if err := r.log.Append(input.Entries); err != nil {
		return err
	}
	r.recordStoredLocked(input.GetSnapshot().GetMetadata(), input.Entries)
	for _, output := range input.Responses {
		r.routeMessageLocked(output)
	}
	return nil
}

// applyEntries applies the replica's committed entries until the disk fails.
func (r *replica) applyEntries() {
	for {
		if err := r.applyMessages(r.applyQueue.takeItems()); err != nil {
			r.store.reportFailure(fmt.Errorf("apply the log of shard %d: %w", r.shard, err))
			return
		}
	}
}

func (r *replica) applyMessages(inputs []*raftpb.Message) error {
	var entries []*raftpb.Entry
	for _, input := range inputs {
		entries = append(entries, input.Entries...)
	}
	members, err := r.applyMemberChanges(entries)
	if err != nil {
		return err
	}
	outcomes, err := r.objects.ApplyEntries(entries, members)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.unlockAndDispatch()
	previousTerm := r.log.applied.GetTerm()
	r.log.recordApplied(entries, members)
	r.backlog.removeApplied(r.log.applied.GetIndex())
	r.pendingApplyCount -= len(inputs)
	r.finishProposalsLocked(outcomes, previousTerm)
	r.releaseBarriersLocked()
	for _, input := range inputs {
		for _, output := range input.Responses {
			r.routeMessageLocked(output)
		}
	}
	return nil
}

// applyMemberChanges returns the Raft configuration after entries.
func (r *replica) applyMemberChanges(entries []*raftpb.Entry) (*raftpb.ConfState, error) {
	r.mutex.Lock()
	defer r.unlockAndDispatch()
	members := r.log.applied.GetConfState()
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			change := &raftpb.ConfChange{}
			if err := proto.Unmarshal(entry.GetData(), change); err != nil {
				return nil, err
			}
			members = r.raft.ApplyConfChange(change)
		}
	}
	return members, nil
}

// queue is a FIFO with one consumer. A push never blocks, because it happens
// under replica.mutex; the limits on replica.backlog bound its entries.
type queue[Item any] struct {
	condition *sync.Cond
	items     []Item
}

func newQueue[Item any]() *queue[Item] { return &queue[Item]{condition: sync.NewCond(&sync.Mutex{})} }

func (q *queue[Item]) pushItem(item Item) {
	q.condition.L.Lock()
	defer q.condition.L.Unlock()
	q.items = append(q.items, item)
	q.condition.Signal()
}

// takeItems waits until the queue is not empty, and empties it.
func (q *queue[Item]) takeItems() []Item {
	q.condition.L.Lock()
	defer q.condition.L.Unlock()
	for len(q.items) == 0 {
		q.condition.Wait()
	}
	items := q.items
	q.items = nil
	return items
}
