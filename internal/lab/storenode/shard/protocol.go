package shard

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
)

// message carries one Raft message.
type message struct {
	Shard int
	// SenderID differs from the origin of Raft if that is forwarded.
	SenderID uint64
	// Epoch is the last description.Epoch that the sender has from the receiver.
	Epoch uint64
	// SyncCount is the number of log syncs that the sender's replica had completed.
	SyncCount uint64
	// ReadTerm is the sender's term if Raft is its own MsgReadIndex, which carries none.
	ReadTerm uint64
	Raft     raftMessage
}

// raftMessage makes gob use the Protocol Buffers encoding.
type raftMessage struct{ content *raftpb.Message }

// MarshalBinary implements encoding.BinaryMarshaler.
func (m *raftMessage) MarshalBinary() ([]byte, error) { return proto.Marshal(m.content) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (m *raftMessage) UnmarshalBinary(data []byte) error {
	m.content = &raftpb.Message{}
	return proto.Unmarshal(data, m.content)
}

// request is a call to another node. Exactly one of its pointers is set.
type request struct {
	Shard int
	// Delay is the time from receipt until Get, List or Put is to take effect.
	Delay    time.Duration
	Get      *getRequest
	List     *ListQuery
	Put      *disk.Put
	CatchUp  *catchUpRequest
	Describe *describeRequest
	Probe    *probe
}

// GetPayloadSize implements peer.Payload. It excludes catch-up, which has one page
// in flight and restarts after a refusal.
func (r request) GetPayloadSize() int {
	if r.Put == nil {
		return 0
	}
	return len(r.Put.Body)
}

type getRequest struct {
	Name string
	// The response has no body if the client or the forwarding node has it.
	ClientDigest    disk.Digest
	ForwarderDigest disk.Digest
}

// ListQuery selects up to Limit objects whose names start with Prefix and
// follow AfterName.
type ListQuery struct {
	Prefix    string
	AfterName string
	Limit     int
}

// catchUpRequest is one step of sendSnapshot.
type catchUpRequest struct {
	SenderID uint64
	// The receiver refuses the step unless it is MemberID and has applied AfterIndex.
	MemberID   uint64
	AfterIndex uint64
	Objects    []disk.Object
	// Snapshot is set in the last step.
	Snapshot *raftMessage
}

type describeRequest struct {
	CallerID uint64
	// ProcessID is random for each start of the caller.
	ProcessID uint64
}

// description is a node's answer to a describeRequest.
type description struct {
	Identity disk.Identity
	// CallerSyncCounts has, by shard, the highest SyncCount that the caller has ever sent.
	CallerSyncCounts map[int]uint64
	// Epoch must be in each message of the caller; see Store.describeSelf.
	Epoch uint64
	// IsStarting means that the node has not opened all its replicas, so LogPositions is incomplete.
	IsStarting   bool
	LogPositions map[int]logPosition
}

type status byte

const (
	// statusRefused means that the request had no effect, and may be sent again.
	statusRefused status = iota
	// statusUnknown means that a Put may have been applied, or may be later.
	statusUnknown
	statusDone
	// statusOverloaded means that the request had no effect, and that the client must back off.
	statusOverloaded
)

type response struct {
	Status status
	// LeaderID is the shard's leader as far as the node knows, or zero.
	LeaderID uint64
	// Objects answers Get, with one element, and List.
	Objects []disk.Object
	// HasSubdirectories means that a List may also match objects of other shards.
	HasSubdirectories bool
	Put               PutResult
	AppliedIndex      uint64
	Description       *description
	Probe             *probe
	// SlowNode is one more than the index of the shard's replica with the highest penalty, or zero.
	SlowNode int
}

// GetPayloadSize implements peer.Payload. It is zero unless the request was a read.
func (r response) GetPayloadSize() int {
	const objectOverhead = 72
	size := 0
	for _, object := range r.Objects {
		size += objectOverhead + len(object.Name) + len(object.Body)
	}
	return size
}

// PutResult is the outcome of a PUT.
type PutResult struct {
	IsWritten bool
	// DidExist means that the condition was evaluated against an existing object.
	DidExist bool
	// HasRaced means that another PUT wrote the object while this one was waiting.
	HasRaced bool
}
