package head

import (
	"cmp"
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// resolveSupersededAppends moves the appends whose keys have later versions from the intent of a committed attempt to the history.
// Versions 0.1 to 0.3 wrote such keys without resolving the intent first, and that state may still be stored.
// After an error of nodes, h is unchanged.
func (h *Head) resolveSupersededAppends(ctx context.Context, nodes tree.Source, status Status) error {
	in := h.FindIntent(status.ID)
	if status.State != StateCommitted || h.MaxCommitTimestamp <= status.Timestamp {
		return nil
	}
	var remaining []TentativeWrite
	var superseded []tree.Entry
	var firstErr error
	for _, write := range in.Writes {
		entry := write.makeEntry(status.ID, status.Timestamp)
		if write.IsAppend {
			var err error
			entry.EndTimestamp, err = h.findNextTimestamp(ctx, nodes, entry.Key, entry.Timestamp)
			firstErr = cmp.Or(firstErr, err) // One round of fetches serves all appends.
		}
		if entry.EndTimestamp == 0 {
			remaining = append(remaining, write)
		} else {
			superseded = append(superseded, MakeHistoryEntry(entry))
		}
	}
	if firstErr == nil {
		in.Writes = remaining
		h.addHistoryEntries(superseded)
	}
	return firstErr
}

// findNextTimestamp returns the timestamp of the first version of key above timestamp, or 0.
func (h *Head) findNextTimestamp(ctx context.Context, nodes tree.Source, key string, timestamp uint64) (next uint64, err error) {
	visit := func(entries []tree.Entry) {
		for index := range entries {
			if later := entries[index].Timestamp; later > timestamp && (next == 0 || later < next) {
				next = later
			}
		}
	}
	liveKeys, historyKeys := keyrange.ForKey(key), keyrange.Range{Start: GetVersionKey(key, timestamp), End: GetVersionKey(key, MaxTimestamp+1)}
	visit(tree.SelectEntries(h.Live, liveKeys))
	visit(tree.SelectEntries(h.History, historyKeys))
	err = errors.Join(
		tree.VisitLaterNodes(ctx, nodes, h.LiveRoot, liveKeys, timestamp, visit),
		tree.VisitLaterNodes(ctx, nodes, h.HistoryRoot, historyKeys, timestamp, visit))
	return next, err
}
