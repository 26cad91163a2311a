package feed

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

// The position of an idle head is that of its last commit. A history floor also covers keys that have lost no version, such as
// those of a merged neighbor. A feed therefore keeps its positions well within the history that retention policies keep.

// planRefreshes sets the lowest positions that policies allow. Any goroutine may call it.
func (f *follower) planRefreshes(policies []registry.Policy) {
	now, _ := f.reader.Store.GetConfirmedTime()
	var refreshes []position
	for _, stored := range policies {
		if !f.selection.Keys.OverlapsRange(stored.Keys) || !f.selection.SelectsFloor(head.HistoryFloor{Keys: stored.Keys, Pattern: stored.Pattern}) {
			continue
		}
		if f.options.IsOrdered {
			stored.Keys = keyrange.Range{} // The cursor is the lowest position of all keys.
		}
		refreshes = append(refreshes, position{stored.Keys.IntersectRange(f.selection.Keys.GetSpan()), stored.GetMinCursorTimestamp(now)})
	}
	f.refreshes.Store(&refreshes)
}

// getRefreshTimestamp returns the timestamp to which the clock of the head of keys must advance, or 0.
func (f *follower) getRefreshTimestamp(keys keyrange.Range) (timestamp uint64) {
	for _, refresh := range *f.refreshes.Load() {
		if refresh.keys.OverlapsRange(keys) {
			timestamp = max(timestamp, refresh.timestamp)
		}
	}
	if timestamp == 0 {
		return 0
	}
	return min(timestamp, f.reader.Settings.GetWallMicros(), f.ceiling.Load())
}

// completesRefresh reports whether next has reached a refresh that the last cursor has not.
func (f *follower) completesRefresh(next frontier) bool {
	return slices.ContainsFunc(*f.refreshes.Load(), func(refresh position) bool {
		return f.delivered.selectRange(refresh.keys).getMinTimestamp() < refresh.timestamp && next.selectRange(refresh.keys).getMinTimestamp() >= refresh.timestamp
	})
}
