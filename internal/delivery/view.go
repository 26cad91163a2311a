package delivery

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// View is a stored revision of a head, and when it is known to have been current.
type View struct {
	*head.Contents
	// Contents belongs to Head or to Partial. The other one is nil.
	Head    *head.Head
	Partial *head.PartialView
	ETag    objectstore.ETag
	// The revision was current at some time after this point in the instance's
	// sequence, which was at RequestedAt.
	Sequence    uint64
	RequestedAt time.Time
	// LeasedSequence replaces Sequence in a view from a read lease, which was current only in the keys that HasIntentsIn accepts.
	LeasedSequence uint64
	MemorySize     int
	// IsCongested means that the store was overloaded with the head when its GET ended.
	IsCongested bool
	// HasTurns means that closures are taking turns at the owner on the first key of a partial view's extent.
	HasTurns bool
}

// NewView returns a complete View that is not known to have been current.
func NewView(h *head.Head, eTag objectstore.ETag, memorySize int) *View {
	return &View{Contents: &h.Contents, Head: h, ETag: eTag, MemorySize: memorySize}
}

// GetReadSequence returns a point in the instance's sequence after which the keys that can be read from v were current.
func (v *View) GetReadSequence() uint64 { return max(v.Sequence, v.LeasedSequence) }

// IsPartial reports whether v has Partial instead of Head.
func (v *View) IsPartial() bool { return v.Partial != nil }

// HasIntentsIn reports whether v has every intent of its revision that writes in keys.
func (v *View) HasIntentsIn(keys keyrange.Range) bool {
	return !v.IsPartial() || v.Partial.HasIntentsIn(keys)
}

// HasStatusOf reports whether v has the status of attempt if its revision does.
func (v *View) HasStatusOf(attempt head.Attempt) bool {
	return !v.IsPartial() || v.Partial.HasStatusOf(attempt)
}

// OwnsStatusOf reports whether GetStatus can answer for attempt.
func (v *View) OwnsStatusOf(attempt head.Attempt) bool {
	return v.Keys.ContainsKey(attempt.PrimaryKey) && v.HasStatusOf(attempt)
}

// GetStatus returns the status of attempt at this revision. v must own attempt.PrimaryKey.
func (v *View) GetStatus(ctx context.Context, source tree.Source, attempt head.Attempt) (head.Status, error) {
	if v.IsPartial() {
		return v.Partial.GetStatus(ctx, source, attempt)
	}
	return v.Contents.GetStatus(ctx, source, attempt)
}

// GetMemorySize estimates the bytes that v retains.
func (v *View) GetMemorySize() int { return v.MemorySize }

// Freshness says which views a caller accepts. The zero value accepts all.
type Freshness struct {
	// Sequence, from Heads.RequireFresh, excludes GETs that were sent before that call.
	Sequence uint64
	// MaxAge, if set, excludes GETs that were sent longer ago.
	MaxAge time.Duration
	// AcceptsLease lets a read lease satisfy Sequence. Only the reads of an application set it.
	AcceptsLease bool
	// NeedsOwner excludes replicas, whose last revision may be older than the owner's.
	NeedsOwner bool
	// OwnerMaxAge, if set, also accepts the last revision that the head's owner knows, if a store request has confirmed it
	// within that time. Such a view has no Sequence, so its reader must validate it.
	OwnerMaxAge time.Duration
	// SharesCalls makes a caller wait for a running call to an owner for the same partial view, before it makes its own.
	SharesCalls bool
	// SpeculativeSequence, if set, accepts the last view that a wait has received for a key too. The caller compares View.Sequence with it.
	SpeculativeSequence uint64
	// MayDefer lets the read of a wait fail with a peer.DeferredReadError.
	MayDefer bool
	// Deferred is the result of the read that has ended the wait's previous run in that way, or nil.
	Deferred *DeferredRead
}

// DeferredRead is the partial view that a batch has read for Extent.
type DeferredRead struct {
	Extent head.Extent
	View   *View
}

// AcceptsRequest reports whether a store request with that sequence and time is recent enough.
func (f Freshness) AcceptsRequest(sequence uint64, requestedAt time.Time) bool {
	return f.AcceptsRequestAt(time.Now(), sequence, requestedAt)
}

// AcceptsRequestAt is AcceptsRequest at the time now.
func (f Freshness) AcceptsRequestAt(now time.Time, sequence uint64, requestedAt time.Time) bool {
	return sequence >= f.Sequence && (f.MaxAge == 0 || now.Sub(requestedAt) < f.MaxAge)
}

// SelectLaterView returns the higher revision with the later sequence of the
// two views: if a revision was current after some point, so is each later one.
func SelectLaterView(first, second *View) *View {
	if first == nil {
		return second
	}
	if first.Revision > second.Revision {
		first, second = second, first
	}
	if first.Sequence <= second.Sequence {
		return second
	}
	later := *second
	later.Sequence, later.RequestedAt = first.Sequence, first.RequestedAt
	return &later
}
