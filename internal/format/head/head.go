// Package head defines the one mutable object of a partition and the
// deterministic function that changes it, ApplyRequest. It performs no I/O.
//
// Invariants of every stored head:
//   - Revision grows with every PUT, so no content repeats.
//   - Clock >= MaxCommitTimestamp >= the timestamp of every version and history floor here.
//   - An intent placed at clock c commits, if at all, above c.
//   - A request with a base revision below LowWatermark never applies, unless
//     it is the Commit of an attempt that has a hold.
//   - A request that the watermark governs applies only if its base revision has the head's FormatVersion.
//   - Every node is reachable from exactly one head that owns keys.
//   - Revision, LowWatermark, Clock and TreeVersion never decrease from one owner
//     of a key to the next, and no two heads ever have the same start key.
package head

import (
	"crypto/sha256"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Head is one revision of a partition. A stored revision is immutable;
// MakeNextRevision returns a copy that ApplyRequest may modify.
type Head struct {
	Contents
	Checkpoints []Checkpoint
	Results     []Result
	// Purges, with RangeDeletions, is what compaction has to do. It is not modified in place.
	Purges []Purge
	// Garbage lists replaced nodes that may not be reclaimed yet.
	Garbage []Garbage
	// PurgeClocks has the recent purges. CopiedSequences is set in a standby. Both need format 3.
	PurgeClocks     PurgeClocks
	CopiedSequences SequenceSet
	Lease           ReadLease
}

// Contents is what a Head and a PartialView have in common. It can be read, and no request can be applied to it.
type Contents struct {
	// FormatVersion is the storage format in which the head is encoded. It never decreases. A head of format 1 is decoded as format 2.
	FormatVersion int
	// Keys is the authoritative range. Keys.Start never changes and names the head.
	Keys keyrange.Range
	// OriginalEnd is the highest Keys.End that this head, or one that it absorbed, has had.
	// Links lead to the keys in [Keys.End, OriginalEnd).
	OriginalEnd string
	// Parent is the start key of the head that this one was split from. It is
	// Keys.Start for a head that was created with the database.
	Parent string
	Links  []Link

	Phase Phase
	// Absorber is, in PhaseForwarding, the start key of the head that took over Keys, or "" once that has been erased.
	Absorber string
	// Retirement is set in a forwarding record whose start key has been erased.
	Retirement *Retirement
	// HasAbsorbed means that other heads may once have started inside Keys.
	HasAbsorbed bool
	// HasFrozenNeighbor makes the next maintenance an Absorb, which would otherwise lose to constant flushes.
	HasFrozenNeighbor bool
	// IsCopied means that nodes under the name of a lower neighbor may have entries of this head, from a merge that was prepared.
	IsCopied bool
	// MergeBoundaries has the merges that are later than the base revision of some request that can still apply.
	MergeBoundaries []MergeBoundary

	Revision, LowWatermark    uint64
	Clock, MaxCommitTimestamp uint64
	// MaxWallTime is the highest reading of any wall clock that the head's writers knew. A commit
	// timestamp above it follows a timestamp reservation, and not a wall clock that is ahead.
	MaxWallTime uint64

	Intents  []Intent
	Statuses []Status
	Fences   []Fence

	// Live buffers the newest version of recently written keys, above LiveRoot.
	// History buffers superseded versions and commit records, above HistoryRoot.
	// Both are sorted by key.
	Live, History         []tree.Entry
	LiveRoot, HistoryRoot tree.Root
	// HistoryFloors bound the timestamps at which keys can be read.
	HistoryFloors HistoryFloors
	// RangeDeletions hides versions until compaction has removed them. It is not modified in place.
	RangeDeletions RangeDeletions
	// MaxPurgedTimestamp is the highest timestamp of a value that a purge has removed, or of the deletion of an append in an erased stream,
	// and MaxExpiredTimestamp that of an append that has expired.
	MaxPurgedTimestamp, MaxExpiredTimestamp uint64
	// TreeVersion grows whenever either root changes.
	TreeVersion uint64
	// FlushedStatusBound is above the base revision of every commit record in HistoryRoot.
	FlushedStatusBound uint64

	// SweptRevision is the base revision below which the objects written for
	// this head have been checked for ones that were never installed.
	SweptRevision uint64
	// LegacyRevision is the last revision that was stored in format 1, or 0.
	LegacyRevision uint64

	Load Load

	index *lookupIndex
}

// Link names a head that was split off. Links are sorted by Start.
type Link struct {
	Start string
	// InitialState is the encoded head, until it is known to exist in the store.
	InitialState string
}

// MergeBoundary is the start key of an absorbed head, and the revision that absorbed it.
type MergeBoundary struct {
	Key      string
	Revision uint64
}

// Checkpoint records the wall time at which a revision was written.
type Checkpoint struct{ Revision, WallTime uint64 }

// Garbage is a node or external value that an edit released at WallTime.
type Garbage struct {
	ID       tree.ObjectID
	WallTime uint64
}

// NewHead returns the first revision of an empty partition of a new database.
func NewHead(keys keyrange.Range) *Head {
	return &Head{Contents: Contents{FormatVersion: codec.FormatVersion, Keys: keys, OriginalEnd: keys.End, Parent: keys.Start, Revision: 1}}
}

// GetID returns the ID of the head whose range starts at start.
func GetID(start string) (id tree.HeadID) {
	digest := sha256.Sum256([]byte(start))
	copy(id[:], digest[:])
	return id
}

// MakeNextRevision returns a modifiable copy of h with the next revision.
func (h *Head) MakeNextRevision() *Head {
	next := *h
	next.Revision++
	next.Links = slices.Clone(h.Links)
	next.Checkpoints = slices.Clone(h.Checkpoints)
	next.Intents = slices.Clone(h.Intents)
	next.Results = slices.Clone(h.Results)
	next.Statuses = slices.Clone(h.Statuses)
	next.Fences = slices.Clone(h.Fences)
	next.Live = slices.Clone(h.Live)
	next.History = slices.Clone(h.History)
	next.Garbage = slices.Clone(h.Garbage)
	next.Load.LegacySamples, next.index = nil, h.index.cloneIndex()
	return &next
}

// GetReclaimHorizon returns the base revision below which no request can add a
// reference to a write-once object.
func (h *Contents) GetReclaimHorizon() uint64 {
	horizon := h.LowWatermark
	for index := range h.Statuses {
		if status := &h.Statuses[index]; status.State == StatePending {
			horizon = min(horizon, status.BaseRevision)
		}
	}
	return horizon
}

// GetWriteSize estimates the bytes of versions and intents in h.
func (h *Contents) GetWriteSize() int {
	size := GetEntriesSize(h.Live) + GetEntriesSize(h.History)
	for index := range h.Intents {
		for _, write := range h.Intents[index].Writes {
			size += len(write.Key) + len(write.Value) + len(write.End)
		}
	}
	return size
}

// GetEntriesSize estimates the encoded size of entries.
func GetEntriesSize(entries []tree.Entry) (size int) {
	for index := range entries {
		size += entries[index].GetSize()
	}
	return size
}

// GetDistance returns the absolute difference of two wall times. They come from
// different clocks, so either may be the larger.
func GetDistance(first, second uint64) uint64 { return max(first, second) - min(first, second) }
