package head

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Phase is how far a head is on its way into its lower neighbor. It never decreases.
//
// A merge is three PUTs: Freeze on the upper head, Absorb on the lower one, and the
// upper head's forwarding record. Ownership of the keys passes with Absorb.
type Phase byte

// Phases of a head.
const (
	// PhaseActive is the only phase in which requests apply.
	PhaseActive Phase = iota
	// PhaseFrozen holds the final state. That is current for as long as a head ends at Keys.Start.
	PhaseFrozen
	// PhaseForwarding has no state. Absorber has taken it over.
	PhaseForwarding
)

// IsActive reports whether requests can apply to h.
func (h *Head) IsActive() bool { return h.Phase == PhaseActive }

// HasEntries reports whether h holds any version or commit record.
func (h *Head) HasEntries() bool {
	return len(h.Live)+len(h.History)+len(h.LiveRoot)+len(h.HistoryRoot) > 0
}

// CanFreeze reports whether h may give up its keys. The first head of a namespace never
// does. Neither does one with intents, or with the only copy of another head's initial state.
func (h *Head) CanFreeze() bool {
	return h.IsActive() && len(h.Keys.Start) > len(keyrange.UserNamespace) && len(h.Intents) == 0 && len(h.GetUncreatedLinks()) == 0
}

// NewFreeze returns the request that freezes h, unless that has had a later commit.
func (h *Head) NewFreeze(wallTime uint64) *Request {
	return &Request{
		Kind: KindFreeze, RoutingKey: h.Keys.Start, Edit: &Edit{Head: GetID(h.Keys.Start)},
		Timestamp: wallTime, MaxTimestamp: h.MaxCommitTimestamp,
	}
}

// refusesRequest reports whether the phase of h sends r on to its successor. A frozen
// head can confirm its clock, because that of every later owner is at least as high.
func (h *Head) refusesRequest(r *Request) bool {
	isConfirmed := h.Phase == PhaseFrozen && r.Kind == KindAdvanceClock && h.isSatisfied(r)
	return !h.IsActive() && !isConfirmed
}

func (h *Head) acceptsFreeze(r *Request) bool {
	return r.Edit.Head == GetID(h.Keys.Start) && h.CanFreeze() && h.MaxCommitTimestamp <= r.MaxTimestamp
}

// absorbNeighbor extends h over the frozen head at its end, except for the versions, which the edit has put into the trees.
//
// Every number that orders the owners of a key continues above both heads. The watermark
// rises to the new revision and the holds are dropped, so no earlier request applies any
// more: its sender may have concluded from CodeWrongRange that it never would.
func (h *Head) absorbNeighbor(upper *Head, wallTime uint64) {
	h.Keys.End, h.HasAbsorbed, h.HasFrozenNeighbor = upper.Keys.End, true, upper.HasFrozenNeighbor
	h.OriginalEnd = keyrange.Range{End: h.OriginalEnd}.ExtendRange(keyrange.Range{End: upper.OriginalEnd}).End
	h.Links = slices.Concat(upper.Links, slices.DeleteFunc(h.Links, func(link Link) bool {
		return keyrange.Range{End: upper.OriginalEnd}.EndsAfter(link.Start)
	}))

	h.Revision = max(h.Revision, upper.Revision+1)
	h.TreeVersion = max(h.TreeVersion, upper.TreeVersion)
	h.Clock = max(h.Clock, upper.Clock)
	h.MaxCommitTimestamp = max(h.MaxCommitTimestamp, upper.MaxCommitTimestamp)
	if slices.ContainsFunc(h.Intents, func(in Intent) bool { return upper.Keys.ContainsKey(in.PrimaryKey) }) {
		// Such an intent may have committed, and GetRemoteAppenders no longer reports it.
		h.MaxCommitTimestamp = max(h.MaxCommitTimestamp, upper.Clock)
	}
	h.FlushedStatusBound = max(h.FlushedStatusBound, upper.FlushedStatusBound)
	h.HistoryFloors = h.HistoryFloors.AddFloors(upper.HistoryFloors...)
	h.RangeDeletions, h.Purges = slices.Concat(h.RangeDeletions, upper.RangeDeletions), slices.Concat(h.Purges, upper.Purges)
	h.MaxPurgedTimestamp, h.MaxExpiredTimestamp = max(h.MaxPurgedTimestamp, upper.MaxPurgedTimestamp), max(h.MaxExpiredTimestamp, upper.MaxExpiredTimestamp)
	h.Garbage = append(h.Garbage, upper.Garbage...)
	h.raiseFences(upper.Fences)
	h.Load.Sampling = Sampling{}

	h.Statuses = append(h.Statuses, upper.Statuses...)
	h.Statuses = slices.DeleteFunc(h.Statuses, func(status Status) bool { return status.State == StatePending })
	h.LowWatermark = h.Revision
	h.pruneRecords(wallTime)
}

// MakeForwardingRecord returns the last revision of a frozen head that the head at absorber has absorbed.
func (h *Head) MakeForwardingRecord(absorber string) *Head {
	return &Head{
		Keys: h.Keys, OriginalEnd: h.Keys.End, Parent: h.Parent, Phase: PhaseForwarding, Absorber: absorber,
		Revision: h.Revision + 1, SweptRevision: h.SweptRevision, LegacyRevision: h.LegacyRevision,
	}
}
