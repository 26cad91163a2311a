package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

// entryHeaderSize covers the term and the type that precede an entry's data.
const entryHeaderSize = 9

// Shard is the stored state of one replica. No write is durable before the next
// Disk.SyncLogs, and a crash loses only a suffix of the writes.
type Shard struct {
	disk   *Disk
	number uint16
	// lastIndex belongs to the one goroutine that calls AppendLog.
	lastIndex uint64

	// mutex serializes changes to objects, and guards the fields below.
	mutex   sync.Mutex
	usage   control.Usage
	applied *raftpb.SnapshotMetadata
}

// RaftState is what a replica restarts from.
type RaftState struct {
	HardState *raftpb.HardState
	Applied   *raftpb.SnapshotMetadata
	// Entries follow Applied.
	Entries []*raftpb.Entry
}

// OpenShard loads a shard. A new shard starts at index 1 with founderIDs as its
// voters, which is a prefix of the log of every replica of that shard.
func (d *Disk) OpenShard(number int, founderIDs []uint64) (*Shard, RaftState, error) {
	shard := &Shard{disk: d, number: uint16(number), applied: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: founderIDs},
	}}
	state, err := shard.loadRaftState()
	if err != nil {
		return nil, state, fmt.Errorf("load shard %d: %w", number, err)
	}
	shard.lastIndex = state.Applied.GetIndex() + uint64(len(state.Entries))
	return shard, state, nil
}

func (s *Shard) loadRaftState() (RaftState, error) {
	state := RaftState{HardState: &raftpb.HardState{}, Applied: s.applied}
	value, err := readValue(s.disk.database, s.encodeKey(kindAppliedState, ""))
	if err != nil {
		return state, err
	}
	if value != nil {
		usageSize, err := binary.Decode(value, binary.BigEndian, &s.usage)
		if err = errors.Join(err, proto.Unmarshal(value[usageSize:], s.applied)); err != nil {
			return state, err
		}
	}
	value, err = readValue(s.disk.database, s.encodeKey(kindHardState, ""))
	if err = errors.Join(err, proto.Unmarshal(value, state.HardState)); err != nil {
		return state, err
	}
	state.HardState.Term = new(max(state.HardState.GetTerm(), s.applied.GetTerm()))
	state.HardState.Commit = new(max(state.HardState.GetCommit(), s.applied.GetIndex()))

	iterator, err := s.disk.database.NewIter(&pebble.IterOptions{
		LowerBound: s.encodeIndexKey(kindLogEntry, s.applied.GetIndex()+1),
		UpperBound: s.encodeIndexKey(kindLogEntry, math.MaxUint64),
	})
	if err != nil {
		return state, err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return state, errors.Join(err, iterator.Close())
		}
		state.Entries = append(state.Entries, &raftpb.Entry{
			Index: new(binary.BigEndian.Uint64(iterator.Key()[3:])),
			Term:  new(binary.BigEndian.Uint64(value)),
			Type:  raftpb.EntryType(value[entryHeaderSize-1]).Enum(),
			Data:  slices.Clone(value[entryHeaderSize:]),
		})
	}
	return state, iterator.Close()
}

// AppendLog atomically saves hardState and replaces the log from the first of
// entries on. A snapshot, if not nil, first replaces the whole log; InstallObjects
// must have received its objects, and no ApplyEntries may be running.
func (s *Shard) AppendLog(hardState *raftpb.HardState, snapshot *raftpb.SnapshotMetadata, entries []*raftpb.Entry) error {
	batch := s.disk.database.NewBatch()
	defer closeBatch(batch)
	value, err := proto.Marshal(hardState)
	if err = errors.Join(err, batch.Set(s.encodeKey(kindHardState, ""), value, nil)); err != nil {
		return err
	}
	if snapshot != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err := s.truncateLog(batch, s.applied.GetIndex()); err != nil {
			return err
		}
		s.applied, s.lastIndex = snapshot, snapshot.GetIndex()
		if err := s.writeAppliedState(batch); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		if err := s.truncateLog(batch, entry.GetIndex()-1); err != nil {
			return err
		}
		s.lastIndex = entry.GetIndex()
		key := s.encodeIndexKey(kindLogEntry, s.lastIndex)
		operation := batch.SetDeferred(len(key), entryHeaderSize+len(entry.GetData()))
		copy(operation.Key, key)
		binary.BigEndian.PutUint64(operation.Value, entry.GetTerm())
		operation.Value[entryHeaderSize-1] = byte(entry.GetType())
		copy(operation.Value[entryHeaderSize:], entry.GetData())
		if err := operation.Finish(); err != nil {
			return err
		}
	}
	return s.disk.commitBatch(batch)
}

// truncateLog deletes the entries after lastKeptIndex. None of them is applied,
// so no Version points at them.
func (s *Shard) truncateLog(batch *pebble.Batch, lastKeptIndex uint64) error {
	for ; s.lastIndex > lastKeptIndex; s.lastIndex-- {
		if err := batch.Delete(s.encodeIndexKey(kindLogEntry, s.lastIndex), nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shard) writeAppliedState(batch *pebble.Batch) error {
	value, err := binary.Append(nil, binary.BigEndian, s.usage)
	if err != nil {
		return err
	}
	if value, err = (proto.MarshalOptions{}).MarshalAppend(value, s.applied); err != nil {
		return err
	}
	return batch.Set(s.encodeKey(kindAppliedState, ""), value, nil)
}

// GetUsage returns the count and size of the shard's objects.
func (s *Shard) GetUsage() control.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usage
}

// closeBatch returns batch to Pebble's pool, which fails only on a second call.
func closeBatch(batch *pebble.Batch) { _ = batch.Close() }
