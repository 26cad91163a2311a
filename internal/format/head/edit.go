package head

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// applyEdit applies an InstallFlush, a Split or an Absorb and records its result.
func (h *Head) applyEdit(r *Request, environment *Environment) (rejection Rejection) {
	edit := r.Edit
	if edit.Head != GetID(h.Keys.Start) || edit.TreeVersion != h.TreeVersion || h.RefusesRemoval(edit.Compaction.Floor.Removal) {
		rejection.Reason = ReasonTreeChanged
	}
	result := Result{RequestID: r.ID, BaseRevision: r.BaseRevision, Rejection: rejection}
	if r.Kind == KindAbsorb && rejection.Reason == ReasonNone {
		h.absorbNeighbor(edit.Absorbed, environment.WallTime)
	}
	if rejection.Reason == ReasonNone {
		result.BaseRevision = h.Revision // A merge or the end of the claim can raise the watermark above that of the request.
	}
	h.addResult(result)
	if rejection.Reason != ReasonNone {
		return rejection
	}
	h.TreeVersion++
	h.Load.releaseClaim()
	h.cleanUp(edit)
	h.recordCompaction(&edit.Compaction, environment.Settings.MaxErasureFloorCount)
	h.dropFlushedEntries(edit.Flushed)
	h.addHistoryEntries(slices.Clone(edit.Displaced))
	if r.Kind == KindSplit {
		h.splitOffPieces(edit.Pieces, environment)
	}
	h.LiveRoot, h.HistoryRoot = edit.Pieces[0].LiveRoot, edit.Pieces[0].HistoryRoot
	for _, id := range edit.Replaced {
		h.Garbage = append(h.Garbage, Garbage{id, environment.WallTime})
	}
	return rejection
}

// dropFlushedEntries drops exactly the flushed entries. A flushed live entry
// may have moved to the history buffer since the flush was planned.
func (h *Head) dropFlushedEntries(historyKeys []string) {
	flushed := make(map[string]bool, len(historyKeys))
	for _, key := range historyKeys {
		flushed[key] = true
		if baseRevision, isCommitRecord := ParseCommitRecordKey(key); isCommitRecord {
			h.FlushedStatusBound = max(h.FlushedStatusBound, baseRevision+1)
		}
	}
	h.Live = slices.DeleteFunc(h.Live, func(entry tree.Entry) bool { return flushed[GetVersionKey(entry.Key, entry.Timestamp)] })
	h.History = slices.DeleteFunc(h.History, func(entry tree.Entry) bool { return flushed[entry.Key] })
}

// splitOffPieces moves all pieces but the first to new heads, which inherit the
// revision, clock, watermark and results.
func (h *Head) splitOffPieces(pieces []Piece, environment *Environment) {
	end := h.Keys.End
	for _, piece := range slices.Backward(pieces[1:]) {
		child := *h
		child.Lease = ReadLease{}
		child.restrictKeys(keyrange.Range{Start: piece.Start, End: end})
		child.Load = h.getLoadShare(child.Keys, len(pieces), environment)
		child.OriginalEnd, child.Parent, child.IsCopied = end, h.Keys.Start, false
		child.LiveRoot, child.HistoryRoot = piece.LiveRoot, piece.HistoryRoot
		child.Links, child.Garbage, child.SweptRevision, child.LegacyRevision = nil, nil, h.Revision, 0
		h.Links = slices.Insert(h.Links, 0, Link{piece.Start, string(EncodeHead(&child))})
		end = piece.Start
	}
	kept := keyrange.Range{Start: h.Keys.Start, End: end}
	h.Load = h.getLoadShare(kept, len(pieces), environment)
	h.restrictKeys(kept)
}

// restrictKeys drops the state outside keys, without modifying any slice in place.
func (h *Head) restrictKeys(keys keyrange.Range) {
	h.Keys, h.HasFrozenNeighbor = keys, h.HasFrozenNeighbor && keys.End == h.Keys.End
	h.Intents = restrictIntents(h.Intents, keys)
	h.Live = tree.SelectEntries(h.Live, keys)
	h.History = tree.SelectEntries(h.History, GetHistoryRange(keys))
	h.HistoryFloors = h.HistoryFloors.SelectFloors(keys)
	h.RangeDeletions, h.Purges = h.RangeDeletions.restrictDeletions(keys), restrictPurges(h.Purges, keys)
	h.Statuses = slices.DeleteFunc(slices.Clone(h.Statuses), func(status Status) bool { return !keys.ContainsKey(status.PrimaryKey) })
	h.Fences = slices.DeleteFunc(slices.Clone(h.Fences), func(fence Fence) bool { return !keys.OverlapsRange(keyrange.ForPrefix(fence.Prefix)) })
}

func (h *Head) needsCleanUp(edit *Edit) bool {
	return edit.Head == GetID(h.Keys.Start) && (edit.SweptRevision > h.SweptRevision || edit.IsCopied && !h.IsCopied || !h.HasFrozenNeighbor && edit.hasFrozen(h.Keys.End) ||
		slices.ContainsFunc(h.Garbage, edit.hasReclaimed) || slices.ContainsFunc(h.Links, edit.hasCreated))
}

func (e *Edit) hasFrozen(start string) bool { return start != "" && start == e.FrozenStart }

func (e *Edit) hasReclaimed(garbage Garbage) bool { return slices.Contains(e.Reclaimed, garbage.ID) }

func (e *Edit) hasCreated(link Link) bool {
	return link.InitialState != "" && slices.Contains(e.CreatedLinks, link.Start)
}

func (h *Head) cleanUp(edit *Edit) {
	h.SweptRevision, h.IsCopied = max(h.SweptRevision, edit.SweptRevision), h.IsCopied || edit.IsCopied
	h.HasFrozenNeighbor = h.HasFrozenNeighbor || edit.hasFrozen(h.Keys.End)
	h.Garbage = slices.DeleteFunc(h.Garbage, edit.hasReclaimed)
	for index, link := range h.Links {
		if edit.hasCreated(link) {
			h.Links[index].InitialState = ""
		}
	}
}
