package head

import (
	"cmp"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Copy is the payload of a KindCopy: versions of another database, with their timestamps and transaction IDs.
// Each version that a standby ever gets has a sequence number of its own, so that no repetition adds it twice.
type Copy struct {
	// Versions ascend by key and then by timestamp. They follow all stored versions of their keys.
	Versions []tree.Entry
	// FirstSequence is the number of Versions[0]. All heads have applied the numbers below CompleteSequence.
	FirstSequence, CompleteSequence uint64
}

// SequenceRange is the numbers in [Start, End).
type SequenceRange struct{ Start, End uint64 }

// SequenceSet is an immutable list of ascending ranges that do not touch. Whether a version is applied
// does not depend on its head, so a split copies the set, and a merge unites two.
type SequenceSet []SequenceRange

func (s SequenceSet) addRanges(added ...SequenceRange) (union SequenceSet) {
	all := slices.Concat(s, added)
	slices.SortFunc(all, func(first, second SequenceRange) int { return cmp.Compare(first.Start, second.Start) })
	for _, next := range all {
		if last := len(union) - 1; last >= 0 && next.Start <= union[last].End {
			union[last].End = max(union[last].End, next.End)
		} else if next.Start < next.End {
			union = append(union, next)
		}
	}
	return union
}

func (s SequenceSet) containsRange(numbers SequenceRange) bool {
	return slices.ContainsFunc(s, func(member SequenceRange) bool { return member.Start <= numbers.Start && numbers.End <= member.End })
}

func (c *Copy) getSequences() SequenceRange {
	return SequenceRange{c.FirstSequence, c.FirstSequence + uint64(len(c.Versions))}
}

// findCopyOutcome is FindOutcome for a KindCopy. The watermark protects the external values, which have the request's base revision.
func (h *Head) findCopyOutcome(r *Request) Outcome {
	switch {
	case h.CopiedSequences.containsRange(r.Edit.Copy.getSequences()):
		return Outcome{Code: CodeDone}
	case !h.Keys.ContainsRange(r.Span) || h.isRefusedByMergeBoundary(r):
		return Outcome{Code: CodeWrongRange}
	case r.BaseRevision < h.LowWatermark:
		return Outcome{Code: CodeBelowWatermark}
	}
	return Outcome{}
}

func (h *Head) applyCopy(r *Request, environment *Environment) Outcome {
	if h.IsOverloaded(r, environment.Settings) {
		return Outcome{Code: CodeOverloaded}
	}
	c := &r.Edit.Copy
	var newest, superseded []tree.Entry
	for index, version := range c.Versions {
		if sequence := c.FirstSequence + uint64(index); h.CopiedSequences.containsRange(SequenceRange{sequence, sequence + 1}) {
			continue
		}
		version.Revision, version.EndTimestamp = h.Revision, 0
		h.RecordExpiry(&version)
		h.MaxCommitTimestamp = max(h.MaxCommitTimestamp, version.Timestamp)
		var previous *tree.Entry
		if last := len(newest) - 1; last >= 0 && newest[last].Key == version.Key {
			previous = &newest[last]
		} else if position, found := searchEntries(h.Live, version.Key); found {
			previous = &h.Live[position]
		} else {
			newest = append(newest, version)
			continue
		}
		previous.EndTimestamp = version.Timestamp
		superseded, *previous = append(superseded, MakeHistoryEntry(*previous)), version
	}
	h.Live, h.Clock = insertEntries(h.Live, newest), max(h.Clock, h.MaxCommitTimestamp)
	h.addHistoryEntries(superseded)
	h.CopiedSequences = h.CopiedSequences.addRanges(SequenceRange{End: c.CompleteSequence}, c.getSequences())
	return Outcome{Code: CodeDone}
}

func putCopy(e *codec.Encoder, c *Copy) {
	// A list of entries has each key once.
	codec.PutList(e, c.Versions, func(e *codec.Encoder, version tree.Entry) { tree.PutEntries(e, []tree.Entry{version}) })
	e.PutUint(c.FirstSequence)
	e.PutUint(c.CompleteSequence)
}

func getCopy(d *codec.Decoder) Copy {
	return Copy{slices.Concat(codec.GetList(d, tree.GetEntries)...), d.GetUint(), d.GetUint()}
}

// putReplication appends the fields that a standby needs of its own heads and of those of its primary.
func (h *Head) putReplication(e *codec.Encoder) {
	codec.PutList(e, h.PurgeClocks, putPurgeClock)
	codec.PutList(e, h.CopiedSequences, func(e *codec.Encoder, numbers SequenceRange) {
		e.PutUint(numbers.Start)
		e.PutUint(numbers.End)
	})
}

func (h *Head) getReplication(d *codec.Decoder) {
	h.PurgeClocks = codec.GetList(d, getPurgeClock)
	h.CopiedSequences = codec.GetList(d, func(d *codec.Decoder) SequenceRange { return SequenceRange{d.GetUint(), d.GetUint()} })
}
