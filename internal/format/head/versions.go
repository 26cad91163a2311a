package head

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// FlagReadModifyWrite marks a version whose transaction read the key. It is a
// hint for contention management.
const FlagReadModifyWrite tree.Flags = 1 << 3

// Read is a key range that a transaction read, in a form that can be validated.
type Read struct {
	Keys keyrange.Range
	// Revision is the head revision that was read.
	Revision uint64
	// Observed lists the attempts whose intents were read as committed, with all their writes in Keys.
	Observed []tree.TransactionID
	// IsChained marks a read of one key that is valid if Observed[0] names the newest version. See NewChainedRead.
	IsChained bool
}

func searchEntries(entries []tree.Entry, key string) (int, bool) {
	index := len(entries) - len(tree.SelectEntries(entries, keyrange.Range{Start: key}))
	return index, index < len(entries) && entries[index].Key == key
}

func findBufferedEntry(entries []tree.Entry, key string) (tree.Entry, bool) {
	if index, found := searchEntries(entries, key); found {
		return entries[index], true
	}
	return tree.Entry{}, false
}

// SortEntries sorts entries by key.
func SortEntries(entries []tree.Entry) {
	slices.SortFunc(entries, func(first, second tree.Entry) int { return strings.Compare(first.Key, second.Key) })
}

// FindBufferedVersion returns the newest version of key if it is in the head itself.
func (h *Contents) FindBufferedVersion(key string) (tree.Entry, bool) {
	entry, found := findBufferedEntry(h.Live, key)
	return h.RangeDeletions.ApplyDeletions(entry), found
}

// FindVersion returns the newest version of key, without intents. A deleted key
// has either a tombstone or no version.
func (h *Contents) FindVersion(ctx context.Context, source tree.Source, key string) (tree.Entry, bool, error) {
	if entry, found := h.FindBufferedVersion(key); found {
		return entry, true, nil
	}
	entry, found, err := tree.FindEntry(ctx, source, h.LiveRoot, key)
	return h.RangeDeletions.ApplyDeletions(entry), found, err
}

// HasChanged reports whether h has a version in read.Keys that the read did not
// see. It compares revisions, not timestamps: an intent can resolve below the clock.
func (h *Contents) HasChanged(ctx context.Context, source tree.Source, read Read) (bool, error) {
	if read.IsChained {
		entry, found, err := h.FindVersion(ctx, source, read.Keys.Start)
		return err == nil && (!found || !read.NamesVersion(&entry)), err
	}
	return h.HasSelectedChange(ctx, source, read, func(string) bool { return true })
}

// FindOverwrittenRead returns the start of a read of r that a buffered version has invalidated, so that no later revision accepts r either.
// It skips the reads that can become valid: those that name other attempts, whose versions may supersede the buffered one.
func (h *Contents) FindOverwrittenRead(ctx context.Context, r *Request) (key string, found bool) {
	buffer := Contents{Live: h.Live}
	for _, read := range r.Reads {
		if len(read.Observed) > 0 {
			continue
		}
		if hasChanged, _ := buffer.HasChanged(ctx, nil, read); hasChanged { // Only the read of a node can fail.
			return read.Keys.Start, true
		}
	}
	return "", false
}

// HasSelectedChange is HasChanged without the versions of the keys that selectsKey rejects.
func (h *Contents) HasSelectedChange(ctx context.Context, source tree.Source, read Read, selectsKey func(string) bool) (bool, error) {
	if h.RangeDeletions.hasUnseenDeletion(&read) || h.HistoryFloors.hidesChange(&read) {
		return true, nil
	}
	isIgnored := func(entry *tree.Entry) bool {
		return slices.Contains(read.Observed, entry.Transaction) || !selectsKey(entry.Key)
	}
	isIgnoredInHistory := func(entry *tree.Entry) bool {
		key, _ := ParseHistoryKey(entry.Key)
		return isIgnored(&tree.Entry{Key: key, Transaction: entry.Transaction})
	}
	historyKeys := GetHistoryRange(read.Keys)
	hasNewEntry := func(buffer []tree.Entry, keys keyrange.Range, isIgnored func(*tree.Entry) bool) bool {
		entries := tree.SelectEntries(buffer, keys)
		for index := range entries {
			if entry := &entries[index]; entry.Revision > read.Revision && !isIgnored(entry) {
				return true
			}
		}
		return false
	}
	if hasNewEntry(h.Live, read.Keys, isIgnored) || hasNewEntry(h.History, historyKeys, isIgnoredInHistory) {
		return true, nil
	}
	if _, found := h.FindBufferedVersion(read.Keys.Start); found && read.Keys.IsSingleKey() {
		return false, nil
	}
	if changed, err := tree.FindChange(ctx, source, h.LiveRoot, read.Keys, read.Revision, isIgnored); changed || err != nil {
		return changed, err
	}
	return tree.FindChange(ctx, source, h.HistoryRoot, historyKeys, read.Revision, isIgnoredInHistory)
}

// addVersions applies the writes of a committed attempt. The clock rises even
// if there are none, so that a later writer follows the attempt's reads.
func (h *Head) addVersions(writes []TentativeWrite, status Status) {
	var added, superseded []tree.Entry
	h.RangeDeletions = h.RangeDeletions.AppendDeletions(writes, status, h.Revision)
	for index := range writes {
		if writes[index].End != "" {
			continue
		}
		entry := writes[index].makeEntry(status.ID, status.Timestamp)
		entry.Revision = h.Revision
		h.RecordExpiry(&entry)
		position, found := searchEntries(h.Live, entry.Key)
		if !found {
			added = append(added, entry)
			continue
		}
		h.Live[position].EndTimestamp = entry.Timestamp
		superseded = append(superseded, MakeHistoryEntry(h.Live[position]))
		h.Live[position] = entry
	}
	h.Live = insertEntries(h.Live, added)
	h.addHistoryEntries(superseded)
	h.Clock = max(h.Clock, status.Timestamp)
	if len(writes) > 0 {
		h.MaxCommitTimestamp = max(h.MaxCommitTimestamp, status.Timestamp)
	}
}

func (h *Head) addHistoryEntries(entries []tree.Entry) { h.History = insertEntries(h.History, entries) }

// insertEntries sorts added, whose keys are not in entries, and merges it into entries in place.
func insertEntries(entries, added []tree.Entry) []tree.Entry {
	SortEntries(added)
	end := len(entries)
	entries = append(entries, added...)
	for index, entry := range slices.Backward(added) {
		position, _ := searchEntries(entries[:end], entry.Key)
		copy(entries[position+index+1:], entries[position:end])
		entries[position+index], end = entry, position
	}
	return entries
}
