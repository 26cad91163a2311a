package head

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// RequestKind is the type of a Request.
type RequestKind byte

// Request types.
const (
	// KindPrewrite validates Reads, evaluates Writes and places an intent.
	KindPrewrite RequestKind = iota
	// KindCommit validates Reads, applies Writes and records the status. It is the commit point.
	KindCommit
	// KindAbort records that a pending attempt is aborted.
	KindAbort
	// KindHold exempts a pending attempt from the watermark, and renews its lease unless that is from MinTimestamp or later.
	KindHold
	// KindResolve applies the final Status to its attempt's intent.
	KindResolve
	// KindAdvanceClock raises the clock to the highest of the three timestamps, unless it is at MinTimestamp already.
	KindAdvanceClock
	// KindRaiseFence raises Fences. If that changes the head, it also raises the clock to Timestamp.
	KindRaiseFence
	// KindInstallFlush replaces the roots and drops the flushed entries.
	KindInstallFlush
	// KindSplit divides the partition.
	KindSplit
	// KindCleanUp drops records of work that is complete.
	KindCleanUp
	// KindFreeze raises the clock to Timestamp and ends the changes to a head, unless that has a commit above MaxTimestamp.
	KindFreeze
	// KindAbsorb takes over the keys of the frozen upper neighbor.
	KindAbsorb
	// KindPurge adds Edit.Purge to the head's tasks. On a standby, it may add the floor of Edit.Compaction instead.
	KindPurge
	// KindForget raises the watermark above BaseRevision.
	KindForget
	// KindSetCoarse and KindSetFine select the Shape of a head that has no owner.
	KindSetCoarse
	KindSetFine
	// KindUpgradeFormat gives the head the storage format in its MinTimestamp, and ends all requests and attempts that precede that.
	// It also adds the floor of its Edit.Compaction.
	KindUpgradeFormat
	// KindEraseStarts removes the start keys of retired heads. It needs format 3.
	KindEraseStarts
	// KindCopy adds Edit.Copy to a head of a standby. It needs format 3.
	KindCopy
	kindCount
)

// Request is one change to a head. It is immutable once submitted, and applying
// it again, to any later revision, has no further effect.
type Request struct {
	Kind RequestKind
	// ID and BaseRevision stay the same in every retry. Commit, Abort and Hold
	// carry the attempt's base revision.
	ID, BaseRevision uint64
	RoutingKey       string
	// Span covers every key of a Prewrite or Commit. The head must own all of it.
	Span keyrange.Range

	Owner Owner
	Reads []Read
	// Writes to one key are adjacent and in program order.
	Writes []Write
	Locks  []Lock
	Fences []Fence
	// IsStackable is set on the Prewrite to the status object of an attempt with unlocked reads.
	IsStackable bool
	// IsAppendOrdered is set on a Commit whose MinTimestamp is above every append to
	// its prefixes that had committed when its call began.
	IsAppendOrdered bool
	// AbsenceRevision, if set on a Commit, is a revision in or after which each key whose first write is an absence check had no value.
	AbsenceRevision uint64
	// IsFromOwner asks a combiner to return the head to its owner in peer mode. It changes only hints.
	IsFromOwner bool

	// Timestamp is the sender's wall time. A Commit picks the first timestamp at or after
	// it that is above the clock and within [MinTimestamp, MaxTimestamp].
	Timestamp, MinTimestamp, MaxTimestamp uint64

	// Prerequisite, if its RequestID is set, is the attempt's only Prewrite. Such a
	// Commit was posted before that completed, and no head applies it. The combiner
	// replaces it with an ordinary Commit once it has read the Prewrite's result.
	Prerequisite Prerequisite

	Status Status
	Edit   *Edit
}

// Prerequisite identifies a Prewrite.
type Prerequisite struct {
	RoutingKey string
	RequestID  uint64
}

// HasMerge reports whether r needs a merge function.
func (r *Request) HasMerge() bool {
	return slices.ContainsFunc(r.Writes, func(w Write) bool { return w.Operation == OperationMerge })
}

// Edit is the payload of InstallFlush and of the kinds that follow it.
type Edit struct {
	// Head and TreeVersion identify the trees that the edit replaces.
	Head        tree.HeadID
	TreeVersion uint64
	// Pieces has the new roots: one for a flush or an Absorb, one per resulting head for a split.
	Pieces []Piece
	// Flushed has the history keys of the buffered entries that the new trees contain.
	Flushed []string
	// Displaced has history entries that left the live tree and are not in the history tree.
	Displaced []tree.Entry
	// Replaced has the nodes and external values that the new trees no longer reference.
	Replaced []tree.ObjectID
	// Absorbed is the frozen head of an Absorb, without its buffers.
	Absorbed *Head
	// Compaction belongs to an InstallFlush, and Purge to a KindPurge.
	Compaction Compaction
	Purge      Purge

	// Reclaimed, CreatedLinks and SweptRevision report complete work, in any request but a Freeze.
	Reclaimed     []tree.ObjectID
	CreatedLinks  []string
	SweptRevision uint64
	// FrozenStart, if set, is the start key of a frozen head.
	FrozenStart string
	// IsCopied sets Head.IsCopied.
	IsCopied bool
	// ErasedStarts is the argument of a KindEraseStarts.
	ErasedStarts []ErasedStart
	// Copy is the argument of a KindCopy.
	Copy Copy
}

// Piece is the trees of the keys from Start.
type Piece struct {
	Start                 string
	LiveRoot, HistoryRoot tree.Root
}

// Code classifies an Outcome.
type Code byte

// Outcome codes. Only CodeDone can be recorded in a head.
const (
	// CodeNotApplied means that the request has had no effect yet.
	CodeNotApplied Code = iota
	// CodeDone means that the request took effect, or was rejected.
	CodeDone
	// CodeBlocked means that Outcome.Blocker must be resolved first.
	CodeBlocked
	// CodeWrongRange means that the head is not active, or does not own the routing key or all of Span.
	CodeWrongRange
	// CodeBelowWatermark means that the request can never apply, and may have been applied.
	CodeBelowWatermark
	// CodeOverloaded means that the head takes no more writes until it is flushed.
	CodeOverloaded
	// CodeNeedsNodes means that the source failed to provide a node.
	CodeNeedsNodes
	// CodeUnsupported means that this instance lacks a merge function.
	CodeUnsupported
)

// Outcome is the effect of a request on one revision.
type Outcome struct {
	Code Code
	// Status is set for Commit, Abort and Hold.
	Status Status
	// MinTimestamp is set for a Prewrite that placed its intent.
	MinTimestamp uint64
	Rejection    Rejection
	Blocker      Owner
}
