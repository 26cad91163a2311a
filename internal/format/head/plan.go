package head

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// maxResidentEntrySize is the size of the largest entry that stays in a head.
const maxResidentEntrySize = 256

// FlushPlan is the buffered entries that a flush moves into the trees, sorted by key.
type FlushPlan struct{ Live, History []tree.Entry }

// IsEmpty reports whether there is nothing to flush.
func (p FlushPlan) IsEmpty() bool { return len(p.Live)+len(p.History) == 0 }

// PlanFlush selects what to flush. Every run of entries below one root child
// costs a PUT, so it takes the large runs, and small ones only when the buffers
// are past twice FlushSize or refuse writes.
func (h *Head) PlanFlush(settings *config.Config) (plan FlushPlan) {
	shape, size := h.GetShape(settings), GetEntriesSize(h.Live)+GetEntriesSize(h.History)
	flushSize := shape.FlushSize
	if size < flushSize {
		return plan
	}
	live := excludeResidentEntries(h.Live, settings.ResidentSize)
	remainingSize := GetEntriesSize(live) + GetEntriesSize(h.History)
	maxRemainingSize := shape.MaxHeadSize - (size - remainingSize)
	if remainingSize < flushSize && remainingSize <= maxRemainingSize {
		return plan
	}
	type run struct {
		entries     []tree.Entry
		size        int
		destination *[]tree.Entry
	}
	var runs []run
	for _, entries := range tree.GroupEntries(h.LiveRoot, live) {
		runs = append(runs, run{entries, GetEntriesSize(entries), &plan.Live})
	}
	for _, entries := range tree.GroupEntries(h.HistoryRoot, h.History) {
		runs = append(runs, run{entries, GetEntriesSize(entries), &plan.History})
	}
	slices.SortStableFunc(runs, func(first, second run) int { return cmp.Compare(second.size, first.size) })
	isOverfull := remainingSize >= 2*flushSize
	for _, run := range runs {
		if run.size >= flushSize/2 || isOverfull && remainingSize > flushSize*3/2 || remainingSize > maxRemainingSize {
			*run.destination = append(*run.destination, run.entries...)
			remainingSize -= run.size
		}
	}
	SortEntries(plan.Live)
	SortEntries(plan.History)
	return plan
}

// CanBeResident reports whether entry is a small updated value, which a head
// keeps so that reading it takes one GET.
func CanBeResident(entry *tree.Entry) bool {
	return entry.Flags&tree.FlagUpdated != 0 && entry.GetSize() <= maxResidentEntrySize
}

// excludeResidentEntries returns entries without the newest resident ones that fit in budget.
func excludeResidentEntries(entries []tree.Entry, budget int) []tree.Entry {
	var others []tree.Entry
	var candidates []*tree.Entry
	for index := range entries {
		if entry := &entries[index]; CanBeResident(entry) {
			candidates, budget = append(candidates, entry), budget-entry.GetSize()
		} else {
			others = append(others, *entry)
		}
	}
	if budget >= 0 {
		return others
	}
	slices.SortStableFunc(candidates, func(first, second *tree.Entry) int { return cmp.Compare(first.Timestamp, second.Timestamp) })
	for ; budget < 0; candidates = candidates[1:] {
		others, budget = append(others, *candidates[0]), budget+candidates[0].GetSize()
	}
	SortEntries(others)
	return others
}

// FlushEntries inserts the entries of plan into the trees of piece, and records the result in e.
// e.Displaced may already have entries that left the live tree.
func (e *Edit) FlushEntries(ctx context.Context, editor *tree.Editor, shape Shape, piece Piece, plan FlushPlan) (err error) {
	for _, entry := range plan.Live {
		e.Flushed = append(e.Flushed, GetVersionKey(entry.Key, entry.Timestamp))
	}
	for _, entry := range plan.History {
		e.Flushed = append(e.Flushed, entry.Key)
	}
	if len(plan.Live) > 0 {
		var displaced []tree.Entry
		if piece.LiveRoot, displaced, err = editor.InsertEntries(ctx, tree.SectionLive, piece.LiveRoot, plan.Live); err != nil {
			return err
		}
		e.Displaced = append(e.Displaced, displaced...)
	}
	for index, entry := range e.Displaced {
		e.Displaced[index] = MakeHistoryEntry(entry)
	}
	history := plan.History
	if GetEntriesSize(e.Displaced) >= shape.FlushSize/2 {
		history, e.Displaced = slices.Concat(history, e.Displaced), nil
	}
	SortEntries(history)
	SortEntries(e.Displaced)
	if len(history) > 0 {
		if piece.HistoryRoot, _, err = editor.InsertEntries(ctx, tree.SectionHistory, piece.HistoryRoot, history); err != nil {
			return err
		}
	}
	e.Pieces = []Piece{piece}
	return nil
}
