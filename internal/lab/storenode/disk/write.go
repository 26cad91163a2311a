package disk

import (
	"crypto/md5"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

// HiddenPrefix starts the names of a node's own objects, which are neither
// listed nor counted.
const HiddenPrefix = "\x00"

// Digest is the MD5 of a body.
type Digest [md5.Size]byte

// ComputeDigest returns the Digest of body.
func ComputeDigest(body []byte) Digest { return md5.Sum(body) }

// Condition is the precondition of a Put.
type Condition byte

// The preconditions.
const (
	Unconditional Condition = iota
	IfAbsent
	IfMatch
)

// Put is the content of a log entry.
type Put struct {
	Name           string
	Condition      Condition
	ExpectedDigest Digest
	Digest         Digest
	Body           []byte
}

// IsAllowed reports whether the condition of p holds for current.
func (p *Put) IsAllowed(current Version) bool {
	if p.Condition == IfMatch {
		return current.Exists() && current.Digest == p.ExpectedDigest
	}
	return p.Condition == Unconditional || !current.Exists()
}

// EncodeEntry returns the data of the log entry for p. It ends with the body.
func (p *Put) EncodeEntry(proposalID uint64) []byte {
	header := append(binary.BigEndian.AppendUint64(nil, proposalID), byte(p.Condition))
	nameSize := binary.BigEndian.AppendUint16(nil, uint16(len(p.Name)))
	return slices.Concat(header, p.ExpectedDigest[:], p.Digest[:], nameSize, []byte(p.Name), p.Body)
}

func decodeEntry(data []byte) (proposalID uint64, put Put) {
	proposalID, put.Condition, data = binary.BigEndian.Uint64(data), Condition(data[8]), data[9:]
	data = data[copy(put.ExpectedDigest[:], data):]
	data = data[copy(put.Digest[:], data):]
	nameSize, data := binary.BigEndian.Uint16(data), data[2:]
	put.Name, put.Body = string(data[:nameSize]), data[nameSize:]
	return proposalID, put
}

// Outcome is the result of an applied Put.
type Outcome struct {
	ProposalID uint64
	IsWritten  bool
	// IsSkipped means that this replica cannot tell what the entry did.
	IsSkipped bool
	// Previous is the version that the condition was evaluated against.
	Previous Version
}

// ApplyEntries applies committed entries that AppendLog has saved. members is
// the Raft configuration after the last of them.
//
// An interrupted catch-up can leave an object at a version from a later entry.
// Earlier entries for that object are skipped. Objects are
// independent, so all other entries have the same effect on every replica.
func (s *Shard) ApplyEntries(entries []*raftpb.Entry, members *raftpb.ConfState) ([]Outcome, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch := s.disk.database.NewBatch()
	defer closeBatch(batch)
	outcomes := make([]Outcome, 0, len(entries))
	written := map[string]Object{}
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			proposalID, put := decodeEntry(entry.GetData())
			current, err := s.getPendingVersion(written, put.Name)
			if err != nil {
				return nil, err
			}
			isSkipped := current.Index >= entry.GetIndex()
			isWritten := !isSkipped && put.IsAllowed(current)
			outcomes = append(outcomes, Outcome{ProposalID: proposalID, IsWritten: isWritten, IsSkipped: isSkipped, Previous: current})
			if isWritten {
				next := Version{Index: entry.GetIndex(), Size: uint32(len(put.Body)), Digest: put.Digest, bodyKind: kindLogEntry}
				if err := s.replaceVersion(batch, put.Name, current, next); err != nil {
					return nil, err
				}
				written[put.Name] = Object{Name: put.Name, Version: next, Body: put.Body}
				continue
			}
		}
		if err := batch.Delete(s.encodeIndexKey(kindLogEntry, entry.GetIndex()), nil); err != nil {
			return nil, err
		}
	}
	last := entries[len(entries)-1]
	s.applied = &raftpb.SnapshotMetadata{Index: last.Index, Term: last.Term, ConfState: members}
	return outcomes, s.commitObjects(batch, written)
}

func (s *Shard) getPendingVersion(written map[string]Object, name string) (Version, error) {
	if object, isWritten := written[name]; isWritten {
		return object.Version, nil
	}
	return s.GetVersion(name)
}

// commitObjects commits a batch that stores the written objects. Their cache
// entries are absent during the commit, so that the cache and the database never
// show a reader different versions.
func (s *Shard) commitObjects(batch *pebble.Batch, written map[string]Object) error {
	if err := s.writeAppliedState(batch); err != nil {
		return err
	}
	for name := range written {
		s.disk.cache.Invalidate(name)
	}
	if err := s.disk.commitBatch(batch); err != nil {
		return err
	}
	for name, object := range written {
		s.disk.cache.Set(name, object)
	}
	return nil
}

// InstallObjects durably stores committed objects from another replica, except
// those of which this replica has the same or a later version.
func (s *Shard) InstallObjects(objects []Object) error {
	if err := s.writeInstalledObjects(objects); err != nil {
		return err
	}
	return s.disk.syncBatches()
}

func (s *Shard) writeInstalledObjects(objects []Object) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch := s.disk.database.NewBatch()
	defer closeBatch(batch)
	written := map[string]Object{}
	for _, object := range objects {
		current, err := s.GetVersion(object.Name)
		if err != nil {
			return err
		}
		if current.Index >= object.Version.Index {
			continue
		}
		object.Version.bodyKind = kindInstalledBody
		written[object.Name] = object
		if err := errors.Join(
			batch.Set(s.encodeIndexKey(kindInstalledBody, object.Version.Index), object.Body, nil),
			s.replaceVersion(batch, object.Name, current, object.Version),
		); err != nil {
			return err
		}
	}
	return s.commitObjects(batch, written)
}

func (s *Shard) replaceVersion(batch *pebble.Batch, name string, current, next Version) error {
	s.countVersion(name, next, 1)
	if current.Exists() {
		s.countVersion(name, current, -1)
		if err := batch.DeleteSized(s.encodeIndexKey(current.bodyKind, current.Index), current.Size, nil); err != nil {
			return err
		}
	}
	return batch.Set(s.encodeKey(kindVersion, name), encodeVersion(next), nil)
}

func (s *Shard) countVersion(name string, version Version, count int64) {
	switch size := int64(version.Size); {
	case strings.HasPrefix(name, HiddenPrefix):
	case size <= control.MaxMarkerSize:
		s.usage = s.usage.AddUsage(control.Usage{MarkerCount: count, MarkerBytes: count * size})
	default:
		s.usage = s.usage.AddUsage(control.Usage{ObjectCount: count, ObjectBytes: count * size})
	}
}
