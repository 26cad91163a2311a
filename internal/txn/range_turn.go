package txn

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// A range that a closure scans and writes in, such as the stripes of a total, counts as one rewritten key: its start.
// In its turn the closure reads the stored entries from the view of the grant, and the predicted versions on top of them.
//
// Invariant: each key that such a scan has passed has one read. It is chained if the scan has used a predicted version of the key.

// rewrittenRange is a scan of a run that has written some of the keys that it has passed, so that any two such runs conflict.
type rewrittenRange struct {
	extent head.Extent
	// newest is the latest version that the scan has returned, with the start of the range as its key.
	newest tree.Entry
	// isPartial means that the scan has read only one end of the range. It need not conflict with the others in the queue, which may use the other end.
	isPartial bool
}

// listRewrittenRanges returns the ranges of t that can have turns. They do not overlap.
// An erasable run has none, because nothing could confirm its predicted reads before its prewrites.
func (t *Transaction) listRewrittenRanges() (ranges []rewrittenRange) {
	for _, result := range t.rangeResults {
		keys, writeCount := result.scan.Keys, 0
		if t.isErasable || !t.fitsTurn() || len(result.entries) > policy.MaxTurnRangeCount || !isPredictableScan(result.scan) ||
			slices.ContainsFunc(result.entries, isAppendedEntry) || slices.ContainsFunc(ranges, func(other rewrittenRange) bool { return other.extent.Keys.OverlapsRange(keys) }) {
			continue
		}
		passed, writesPassedKey := result.getPassedKeys(), false
		for key := range t.writes {
			if keys.ContainsKey(key) {
				writeCount, writesPassedKey = writeCount+1, writesPassedKey || passed.ContainsKey(key)
			}
		}
		// The queue includes all of keys, so that of a seek would hold up the writers of keys that it never reaches.
		isSeek := passed != keys && keys != keyrange.ForPrefix(keys.Start)
		if !writesPassedKey || isSeek || writeCount > policy.MaxTurnRangeWriteCount || !t.call.partitions.Turns.SupportsRange(keys) {
			continue
		}
		count := min(cmp.Or(result.scan.Limit, policy.MaxTurnRangeCount), policy.MaxTurnRangeCount)
		ranges = append(ranges, rewrittenRange{head.Extent{Keys: keys, Count: count, Reverse: result.scan.Reverse}, findNewestVersion(result.entries, keys.Start), passed != keys})
	}
	return ranges
}

// getPassedKeys returns the part of the scan's range that its result covers.
func (r *rangeResult) getPassedKeys() keyrange.Range {
	if r.scan.Limit == 0 || len(r.entries) < r.scan.Limit {
		return r.scan.Keys
	}
	lastKey := r.entries[len(r.entries)-1].Key
	return r.scan.GetKeysBefore(lastKey).ExtendRange(keyrange.ForKey(lastKey))
}

// isPredictableScan reports whether a predicted version has all that scan returns.
func isPredictableScan(scan read.Scan) bool { return !scan.OmitsValues && !scan.AcknowledgesGaps }

// isAppendedEntry reports whether entry has the key of an append. Its range has no turns: appends are never
// predicted, so they would wait for each turn and still invalidate its scan.
func isAppendedEntry(entry tree.Entry) bool {
	_, _, isAppended := head.ParseAppendKey(entry.Key)
	return isAppended
}

// findNewestVersion returns the one of entries with the highest timestamp, or a zero one, under key.
func findNewestVersion(entries []tree.Entry, key string) (newest tree.Entry) {
	for index := range entries {
		if entries[index].Timestamp > newest.Timestamp {
			newest = entries[index]
		}
	}
	newest.Key = key
	return newest
}

// recordRewrittenRanges follows the run t. For a run without a turn, it finds out on which of its ranges other closures take turns.
// A partial scan joins them only after a conflict of its own.
func (c *call) recordRewrittenRanges(ctx context.Context, t *Transaction) {
	c.queue.ranges = t.listRewrittenRanges()
	for _, r := range c.queue.ranges {
		if start := r.extent.Keys.Start; !r.isPartial && !t.turn.isGranted() && !t.hasIntents && c.partitions.Turns.HasRangeTurns(ctx, start) {
			t.keysWithTurns = append(t.keysWithTurns, start)
		}
	}
}

// findRange returns the rewritten range of the last run that contains key.
func (q *queuePosition) findRange(key string) (extent head.Extent, found bool) {
	for _, r := range q.ranges {
		if r.extent.Keys.ContainsKey(key) {
			return r.extent, true
		}
	}
	return extent, false
}

// getQueueKey returns the key whose queue has the writers of key.
func (q *queuePosition) getQueueKey(key string) string {
	if extent, found := q.findRange(key); found {
		return extent.Keys.Start
	}
	return key
}

// isRewritten reports whether the last run, which has read key, writes it or its range.
func (q *queuePosition) isRewritten(key string) bool {
	_, isInRange := q.findRange(key)
	return isInRange || len(q.lastRun.writes[key]) > 0
}

// listReadVersions returns a version for each queue key that the last run has read.
func (q *queuePosition) listReadVersions() []tree.Entry {
	if len(q.ranges) == 0 {
		return q.lastRun.readEntries
	}
	versions := slices.DeleteFunc(slices.Clone(q.lastRun.readEntries), func(entry tree.Entry) bool {
		_, isInRange := q.findRange(entry.Key)
		return isInRange
	})
	for _, r := range q.ranges {
		versions = append(versions, r.newest)
	}
	return versions
}

// includesRange reports whether keys are in a range of the turn.
func (t *activeTurn) includesRange(keys keyrange.Range) bool {
	return t.isGranted() && slices.ContainsFunc(t.request.Ranges, func(extent head.Extent) bool { return extent.Keys.ContainsRange(keys) })
}

// mergeRangeReads returns reads with one read for each range of the turn, in place of its pieces.
func (t *activeTurn) mergeRangeReads(reads []head.Read) []head.Read {
	if len(t.request.Ranges) == 0 {
		return reads
	}
	reads = slices.DeleteFunc(slices.Clone(reads), func(piece head.Read) bool { return t.includesRange(piece.Keys) })
	for _, extent := range t.request.Ranges {
		reads = append(reads, head.Read{Keys: extent.Keys})
	}
	return reads
}

// readRangeInTurn is readRange that returns the predicted versions in a range of the turn.
func (t *Transaction) readRangeInTurn(ctx context.Context, scan read.Scan) ([]tree.Entry, error) {
	if !t.turn.includesRange(scan.Keys) || !isPredictableScan(scan) {
		return t.readRange(ctx, scan)
	}
	predicted := slices.DeleteFunc(slices.Clone(t.turn.Versions), func(version turn.Version) bool {
		return !version.IsPredicted || !scan.Keys.ContainsKey(version.Key)
	})
	stored := scan
	for index := 0; index < len(predicted) && scan.Limit > 0; index++ {
		if predicted[index].IsTombstone() {
			stored.Limit++
		}
	}
	session := t.call.reader.NewSession(t.call.partitions.RequireFresh(), t.attemptID)
	session.Fences = t.session.Fences
	session.SetValueBudget(t.session.GetValueBudget())
	session.PinView(t.turn.View)
	entries, err := session.GetRange(ctx, stored)
	if err != nil {
		return t.readRange(ctx, scan) // That records the failure.
	}
	var used []tree.Entry
	for _, passed := range session.GetReads() {
		used = append(used, t.addChainedReads(passed, predicted)...)
	}
	entries = overlayVersions(entries, used, scan)
	if t.readCount++; t.readCount <= policy.MaxTurnKeyCount {
		t.rangeResults = append(t.rangeResults, rangeResult{scan: scan, entries: slices.Clone(entries)})
	}
	return entries, nil
}

// addChainedReads records passed, with a chained read in place of each key that has one of predicted. It returns those versions.
func (t *Transaction) addChainedReads(passed head.Read, predicted []turn.Version) (used []tree.Entry) {
	var keys []string
	for index := range predicted {
		if version := &predicted[index].Entry; passed.Keys.ContainsKey(version.Key) {
			used, keys = append(used, *version), append(keys, version.Key)
			t.reusedReads = append(t.reusedReads, head.NewChainedRead(version, true))
		}
	}
	for _, passed.Keys = range keyrange.NewSet(passed.Keys).SubtractSet(keyrange.NewKeySet(keys...)) {
		t.reusedReads = append(t.reusedReads, passed)
	}
	return used
}

// overlayVersions returns the result of scan after versions have replaced those of stored, which is in scan order.
func overlayVersions(stored, versions []tree.Entry, scan read.Scan) []tree.Entry {
	if head.SortEntries(versions); scan.Reverse {
		slices.Reverse(versions)
	}
	entries := make([]tree.Entry, 0, len(stored)+len(versions))
	for _, version := range slices.CompactFunc(versions, func(first, second tree.Entry) bool { return first.Key == second.Key }) {
		for ; len(stored) > 0 && (stored[0].Key == version.Key || (stored[0].Key < version.Key) != scan.Reverse); stored = stored[1:] {
			if stored[0].Key != version.Key {
				entries = append(entries, stored[0])
			}
		}
		if _, isRecord := keyrange.FindRecordRange(version.Key); !version.IsTombstone() && (!isRecord || scan.IncludesRecords) {
			entries = append(entries, version)
		}
	}
	if entries = append(entries, stored...); scan.Limit > 0 {
		return entries[:min(scan.Limit, len(entries))]
	}
	return entries
}

// predictWrite returns a put or a deletion with the result of the writes to key, if the run has read the version that they replace.
func (t *Transaction) predictWrite(key string) (write head.Write, found bool) {
	replaced := tree.Entry{Key: key, Flags: tree.FlagTombstone}
	hasKey := func(entry tree.Entry) bool { return entry.Key == key }
	if index := slices.IndexFunc(t.readEntries, hasKey); index >= 0 {
		replaced, found = t.readEntries[index], true
	}
	for _, result := range t.rangeResults {
		if found || !result.scan.Keys.ContainsKey(key) {
			continue
		}
		if index := slices.IndexFunc(result.entries, hasKey); index >= 0 {
			replaced, found = result.entries[index], true
		} else {
			found = result.getPassedKeys().ContainsKey(key)
		}
	}
	if next := t.applyOwnWrites(replaced); !next.IsTombstone() {
		return head.Write{Operation: head.OperationPut, Key: key, Value: next.Value}, found
	}
	return head.Write{Operation: head.OperationDelete, Key: key}, found
}
