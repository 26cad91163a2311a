package head

import (
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Slice is one revision of a head for the readers of some of its keys. It has both roots, and
// the buffered entries and the intents of Bounds.
type Slice struct {
	PartialView
	// Complete is set if the slice has all keys.
	Complete *Head
	Bounds   keyrange.Range
	// Summaries, which is indexed by tree.Section, covers the trees and buffers of the whole head.
	Summaries [2]tree.Summary
}

// NewSlice returns the Slice with all keys of a complete head.
func NewSlice(h *Head) Slice {
	return Slice{PartialView: PartialView{Contents: h.Contents, HasAllStatuses: true}, Complete: h, Summaries: [2]tree.Summary{
		tree.SummarizeTree(tree.SectionLive, h.Live, h.LiveRoot), tree.SummarizeTree(tree.SectionHistory, h.History, h.HistoryRoot),
	}}
}

// GetMemorySize estimates the bytes of s besides those of the message that carried it.
func (s *Slice) GetMemorySize() int {
	const entrySize, fixedSize = 96, 1024
	return s.GetWriteSize() + entrySize*(len(s.Live)+len(s.History)) + fixedSize
}

// GetHeadBufferSize returns the bytes of the buffered entries of the whole head.
func (s *Slice) GetHeadBufferSize() uint64 {
	return s.Summaries[tree.SectionLive].ByteCount + s.Summaries[tree.SectionHistory].ByteCount - s.GetTreeSize()
}

// CanAnswer reports whether s has the intents, the statuses and the links of extent.
func (s *Slice) CanAnswer(extent *Extent) bool {
	span := extent.GetSpan()
	return s.Complete != nil || !extent.NeedsCompleteHead() && s.HasIntentsIn(span) && (s.Keys.ContainsRange(span) || !s.Keys.ContainsRange(s.Bounds))
}

// HasSameVersions reports whether s and other, a revision of the same head, have the same trees, and the same buffered entries of keys.
func (s *Slice) HasSameVersions(other *Slice, keys keyrange.Range) bool {
	if s.Revision == other.Revision {
		return true
	}
	historyKeys := GetHistoryRange(keys)
	return s.TreeVersion == other.TreeVersion && s.Keys == other.Keys &&
		slices.Equal(tree.SelectEntries(s.Live, keys), tree.SelectEntries(other.Live, keys)) &&
		slices.Equal(tree.SelectEntries(s.History, historyKeys), tree.SelectEntries(other.History, historyKeys))
}

// PutSlice appends the Slice with bounds of current. If base is not nil, the receiver has the Slice
// with the same bounds of that revision, and gets only the changes. current and base are complete. It returns the intents that it has sent.
func PutSlice(e *codec.Encoder, current, base *Slice, bounds keyrange.Range) []Intent {
	part := current.MakePartialView(&Extent{Keys: bounds})
	hasBaseTrees := base != nil && base.TreeVersion == current.TreeVersion
	if e.PutBool(hasBaseTrees); !hasBaseTrees {
		part.LiveRoot, part.HistoryRoot = current.LiveRoot, current.HistoryRoot
	}
	if base == nil {
		base = &Slice{}
	}
	historyBounds := GetHistoryRange(bounds)
	part.Live = putRetainedRuns(e, tree.SelectEntries(current.Live, bounds), tree.SelectEntries(base.Live, bounds))
	part.History = putRetainedRuns(e, tree.SelectEntries(current.History, historyBounds), tree.SelectEntries(base.History, historyBounds))
	PutPartialView(e, part)
	PutSummaries(e, current.Summaries)
	return part.Intents
}

// GetSlice reads what PutSlice wrote for the head that starts at start.
func GetSlice(d *codec.Decoder, start string, base *Slice, bounds keyrange.Range) Slice {
	if base == nil {
		base = &Slice{}
	}
	hasBaseTrees := d.GetBool()
	live := getRetainedRuns(d, tree.SelectEntries(base.Live, bounds))
	history := getRetainedRuns(d, tree.SelectEntries(base.History, GetHistoryRange(bounds)))
	part := GetPartialView(d, start)
	part.Live, part.History = insertEntries(live, cloneEntries(part.Live)), insertEntries(history, cloneEntries(part.History))
	if hasBaseTrees {
		part.LiveRoot, part.HistoryRoot = base.LiveRoot, base.HistoryRoot
	}
	return Slice{PartialView: *part, Bounds: bounds, Summaries: GetSummaries(d)}
}

// retainedRun is count consecutive entries of a base revision, which follow skippedCount that the next one lacks.
type retainedRun struct{ skippedCount, count uint64 }

// putRetainedRuns appends which entries of base are in current, and returns the other entries of current.
func putRetainedRuns(e *codec.Encoder, current, base []tree.Entry) (added []tree.Entry) {
	var runs []retainedRun
	var skippedCount uint64
	for index := range current {
		entry := &current[index]
		for ; len(base) > 0 && base[0].Key < entry.Key; base = base[1:] {
			skippedCount++
		}
		if len(base) == 0 || base[0] != *entry {
			added = append(added, *entry)
			continue
		}
		if len(runs) == 0 || skippedCount > 0 {
			runs = append(runs, retainedRun{skippedCount: skippedCount})
		}
		runs[len(runs)-1].count++
		base, skippedCount = base[1:], 0
	}
	codec.PutList(e, runs, func(e *codec.Encoder, run retainedRun) {
		e.PutUint(run.skippedCount)
		e.PutUint(run.count)
	})
	return added
}

// getRetainedRuns returns a copy of the entries of base that putRetainedRuns has listed.
func getRetainedRuns(d *codec.Decoder, base []tree.Entry) (retained []tree.Entry) {
	for _, run := range codec.GetList(d, func(d *codec.Decoder) retainedRun { return retainedRun{d.GetUint(), d.GetUint()} }) {
		if run.skippedCount > uint64(len(base)) || run.count > uint64(len(base))-run.skippedCount {
			d.RecordError("a run exceeds the entries of the base revision")
			return nil
		}
		base = base[run.skippedCount:]
		retained, base = append(retained, base[:run.count]...), base[run.count:]
	}
	return retained
}

// cloneEntries copies the strings of entries, which outlast their message by many revisions.
func cloneEntries(entries []tree.Entry) []tree.Entry {
	for index := range entries {
		entry := &entries[index]
		entry.Key, entry.Value = strings.Clone(entry.Key), strings.Clone(entry.Value)
	}
	return entries
}

func listSummaryNumbers(s *tree.Summary) [5]*uint64 {
	return [...]*uint64{&s.EntryCount, &s.ByteCount, &s.MaxRevision, &s.MinTimestamp, &s.MaxTimestamp}
}

// PutSummaries appends Slice.Summaries.
func PutSummaries(e *codec.Encoder, summaries [2]tree.Summary) {
	for index := range summaries {
		for _, number := range listSummaryNumbers(&summaries[index]) {
			e.PutUint(*number)
		}
	}
}

// GetSummaries reads what PutSummaries wrote.
func GetSummaries(d *codec.Decoder) (summaries [2]tree.Summary) {
	for index := range summaries {
		for _, number := range listSummaryNumbers(&summaries[index]) {
			*number = d.GetUint()
		}
	}
	return summaries
}
