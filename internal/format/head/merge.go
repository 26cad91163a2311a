package head

import (
	"cmp"
	"slices"
	"sort"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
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
func (h *Contents) IsActive() bool { return h.Phase == PhaseActive }

// HasEntries reports whether h holds any version or commit record.
func (h *Contents) HasEntries() bool {
	return len(h.Live)+len(h.History)+len(h.LiveRoot)+len(h.HistoryRoot) > 0
}

// CanFreeze reports whether h may give up its keys. The first head of a namespace never
// does. Neither does one with the only copy of another head's initial state.
func (h *Contents) CanFreeze() bool {
	return h.IsActive() && len(h.Keys.Start) > len(keyrange.UserNamespace) && len(h.GetUncreatedLinks()) == 0
}

// NewFreeze returns the request that freezes h, unless that has an intent or has had a later commit.
// With MaxTimestamp as its MaxTimestamp, it has neither condition.
func (h *Contents) NewFreeze(wallTime uint64) *Request {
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
	return r.Edit.Head == GetID(h.Keys.Start) && h.CanFreeze() && h.MaxCommitTimestamp <= r.MaxTimestamp && (len(h.Intents) == 0 || r.MaxTimestamp == MaxTimestamp)
}

// absorbNeighbor extends h over the frozen head at its end, except for the roots, which the edit has joined.
//
// Every number that orders the owners of a key continues at or above those of both heads. The requests
// and attempts that are above both watermarks continue, except those that isRefusedByMergeBoundary.
func (h *Head) absorbNeighbor(upper *Head, wallTime uint64) {
	h.MaxCommitTimestamp = max(h.getLastCommitBeside(upper), upper.getLastCommitBeside(h))
	h.Keys.End, h.HasAbsorbed, h.HasFrozenNeighbor = upper.Keys.End, true, upper.HasFrozenNeighbor
	h.OriginalEnd = keyrange.Range{End: h.OriginalEnd}.ExtendRange(keyrange.Range{End: upper.OriginalEnd}).End
	h.Links = slices.Concat(upper.Links, slices.DeleteFunc(h.Links, func(link Link) bool {
		return keyrange.Range{End: upper.OriginalEnd}.EndsAfter(link.Start)
	}))

	h.Revision = max(h.Revision, upper.Revision+1)
	h.TreeVersion = max(h.TreeVersion, upper.TreeVersion)
	h.Clock = max(h.Clock, upper.Clock)
	h.FlushedStatusBound = max(h.FlushedStatusBound, upper.FlushedStatusBound)
	h.HistoryFloors = mergeFloors(h.HistoryFloors, upper.HistoryFloors, upper.Keys.Start, h.HasFormat(codec.Format4))
	h.RangeDeletions, h.Purges = slices.Concat(h.RangeDeletions, upper.RangeDeletions), slices.Concat(h.Purges, upper.Purges)
	h.MaxPurgedTimestamp, h.MaxExpiredTimestamp = max(h.MaxPurgedTimestamp, upper.MaxPurgedTimestamp), max(h.MaxExpiredTimestamp, upper.MaxExpiredTimestamp)
	h.PurgeClocks, h.CopiedSequences = h.PurgeClocks.addClocks(upper.PurgeClocks...), h.CopiedSequences.addRanges(upper.CopiedSequences...)
	h.Garbage = append(h.Garbage, upper.Garbage...)
	h.raiseFences(upper.Fences)
	h.Load.Window = Window{StartedAt: wallTime, SampleRevision: h.Revision, Credit: max(h.Load.Credit, upper.Load.Credit)}
	h.Load.IsCoarse = h.Load.IsCoarse || upper.Load.IsCoarse
	h.Load.PeakDemand = max(h.Load.PeakDemand, upper.Load.PeakDemand) + min(h.Load.PeakDemand, upper.Load.PeakDemand)/2 // Two peaks seldom coincide.

	h.index = nil // It lacks the records of upper.
	h.Live = append(h.Live, upper.Live...)
	h.History = append(h.History, upper.History...)
	h.absorbIntents(upper)
	h.MergeBoundaries = slices.Concat(h.MergeBoundaries, []MergeBoundary{{upper.Keys.Start, h.Revision}}, upper.MergeBoundaries)
	for _, result := range upper.Results {
		if h.FindResult(result.RequestID) == nil { // Both may have inherited it.
			h.Results = append(h.Results, result)
		}
	}
	h.Statuses = append(h.Statuses, upper.Statuses...)
	h.endAttemptsBelow(max(h.LowWatermark, upper.LowWatermark), wallTime) // An older hold would lower the reclaim horizon of the other head's keys.
	if h.FormatVersion != upper.FormatVersion {
		h.upgradeFormat(max(h.FormatVersion, upper.FormatVersion), wallTime)
	}
}

// getLastCommitBeside returns the MaxCommitTimestamp that the keys of h need once they share a head with those of other.
// An intent whose status object is other may have committed, and GetRemoteAppenders then no longer reports it.
func (h *Contents) getLastCommitBeside(other *Head) uint64 {
	if slices.ContainsFunc(h.Intents, func(in Intent) bool { return other.Keys.ContainsKey(in.PrimaryKey) }) {
		return max(h.MaxCommitTimestamp, other.Clock)
	}
	return h.MaxCommitTimestamp
}

// absorbIntents adds the intents of upper. An attempt that has one in both heads gets their union.
func (h *Head) absorbIntents(upper *Head) {
	for _, added := range upper.Intents {
		in := h.FindIntent(added.ID)
		if in == nil {
			h.Intents = append(h.Intents, added)
			continue
		}
		if len(in.Writes) == 0 { // As in placeIntent.
			in.Owner, in.MinTimestamp = added.Owner, added.MinTimestamp
		}
		in.MinTimestamp = min(in.MinTimestamp, added.MinTimestamp)
		in.Writes, in.Locks = slices.Concat(in.Writes, added.Writes), slices.Concat(in.Locks, added.Locks)
		h.index.addIntent(in)
		in.MergeBoundaryKeys = slices.Concat(in.MergeBoundaryKeys, []string{upper.Keys.Start}, added.MergeBoundaryKeys)
		slices.Sort(in.MergeBoundaryKeys) // A split leaves all of them in each piece.
	}
}

// GetWriteSpans returns ranges that cover the writes of the intent, and in which its attempt has no other write.
// The keys between two united intents may belong to a third Prewrite.
func (in *Intent) GetWriteSpans() (spans []keyrange.Range) {
	spans = make([]keyrange.Range, len(in.MergeBoundaryKeys)+1)
	for index := range in.Writes {
		write := &in.Writes[index]
		keys, span := write.getSpan(), &spans[sort.Search(len(in.MergeBoundaryKeys), func(index int) bool { return in.MergeBoundaryKeys[index] > write.getRoutingKey() })]
		*span = cmp.Or(*span, keys).ExtendRange(keys)
	}
	return slices.DeleteFunc(spans, func(span keyrange.Range) bool { return span == keyrange.Range{} })
}

// isRefusedByMergeBoundary reports whether r precedes a merge, and its sender relies on the ranges from before that. A head has
// perhaps refused a request that spans the merge boundary, which is final. A Purge, whose Span is unbounded, has perhaps applied on one side only.
func (h *Head) isRefusedByMergeBoundary(r *Request) bool {
	return slices.ContainsFunc(h.MergeBoundaries, func(boundary MergeBoundary) bool {
		return r.BaseRevision < boundary.Revision && r.Span.Start < boundary.Key && r.Span.EndsAfter(boundary.Key)
	})
}

// pruneMergeBoundaries drops the merge boundaries that no applicable request precedes.
func (h *Head) pruneMergeBoundaries() {
	if len(h.MergeBoundaries) > 0 {
		horizon := h.GetReclaimHorizon()
		h.MergeBoundaries = slices.DeleteFunc(slices.Clone(h.MergeBoundaries), func(boundary MergeBoundary) bool { return boundary.Revision <= horizon })
	}
}

// SetAbsorbed completes an Absorb whose trees were joined from those of frozen.
func (e *Edit) SetAbsorbed(frozen *Head) {
	absorbed := *frozen
	absorbed.Live, absorbed.History = slices.Clone(frozen.Live), slices.Clone(frozen.History)
	absorbed.dropFlushedEntries(e.Flushed)
	e.Absorbed = &absorbed
}

// MakeForwardingRecord returns the last revision of a frozen head that the head at absorber has absorbed.
func (h *Contents) MakeForwardingRecord(absorber string) *Head {
	return &Head{Contents: Contents{
		FormatVersion: h.FormatVersion, Keys: h.Keys, OriginalEnd: h.Keys.End, Parent: h.Parent, Phase: PhaseForwarding, Absorber: absorber,
		Revision: h.Revision + 1, SweptRevision: h.SweptRevision, LegacyRevision: h.LegacyRevision,
	}}
}
