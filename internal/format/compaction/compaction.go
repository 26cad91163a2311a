// Package compaction plans the steps in which a head's trees absorb its range
// deletions and lose the versions of its purges. Like a flush, a step only builds nodes.
//
// After every step, the stored versions of each key are a suffix of its history, apart from stubs.
package compaction

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Step is a bounded amount of work on one purge, or on all range deletions of a head.
type Step struct {
	deletions head.RangeDeletions
	purge     head.Purge
	// floors are those of the head before the step.
	floors head.HistoryFloors
	// liveKeys and historyKeys are the remaining keys, in the key space of each tree.
	liveKeys, historyKeys keyrange.Set
	// lastStream is the prefix of the last stream of which the step keeps a tombstone.
	lastStream string
	// lastValueKey is the key of the last value that the purge has reached.
	lastValueKey string

	// Result and ReleasedValues, the external values that no version references any more, are set by EditTrees.
	Result         head.Compaction
	ReleasedValues []tree.ObjectID
}

// maxStepCount bounds the purges on which one flush works.
const maxStepCount = 64

// ListSteps selects the steps of the next flush of h, which needs compaction. Deletions and purges take turns, and a purge follows
// the deletions that end its versions. The flush may omit any suffix after the first step: those let concurrent erasures share its PUTs.
func ListSteps(h *head.Head) (steps []*Step) {
	for index, purge := range h.Purges {
		followsDeletion := slices.ContainsFunc(h.RangeDeletions, func(d head.RangeDeletion) bool {
			return d.Timestamp <= purge.MaxEndTimestamp && purge.Ranges.OverlapsRange(d.Keys)
		})
		mayShareFlush := h.HasFormat(codec.Format4) && len(steps) < maxStepCount && purge.Removal != head.RemovalTrimmed && !purge.IsScrub()
		if followsDeletion || len(steps) > 0 && !mayShareFlush {
			continue
		}
		if h.RefusesRemoval(purge.Removal) {
			purge.Ranges = nil // The step ends the purge.
		}
		s := &Step{purge: purge, floors: h.HistoryFloors, Result: head.Compaction{PurgeNumber: uint64(index + 1)}}
		steps = append(steps, s.setKeys(len(purge.Ranges), func(index int) (keyrange.Range, string) { return purge.Ranges[index], purge.Cursor }))
	}
	if len(steps) > 0 && (len(h.RangeDeletions) == 0 || h.TreeVersion%2 == 1) {
		return steps
	}
	s := &Step{deletions: h.RangeDeletions, Result: head.Compaction{DeletionCount: uint64(len(h.RangeDeletions))}}
	return []*Step{s.setKeys(len(s.deletions), func(index int) (keyrange.Range, string) { return s.deletions[index].Keys, s.deletions[index].Cursor })}
}

// setKeys gives s the parts of rangeCount ranges that follow their cursors.
func (s *Step) setKeys(rangeCount int, getRange func(index int) (keys keyrange.Range, cursor string)) *Step {
	var liveKeys, historyKeys []keyrange.Range
	for index := range rangeCount {
		keys, cursor := getRange(index)
		liveKeys = append(liveKeys, keys.IntersectRange(keyrange.Range{Start: head.GetKeyOfBound(cursor)}))
		historyKeys = append(historyKeys, head.GetHistoryRange(keys).IntersectRange(keyrange.Range{Start: cursor}))
	}
	s.liveKeys, s.historyKeys = keyrange.NewSet(liveKeys...), keyrange.NewSet(historyKeys...)
	return s
}

// ExtendFlush adds the buffered entries of the step's keys to plan. EditTrees needs them in the trees.
func (s *Step) ExtendFlush(h *head.Head, plan head.FlushPlan) head.FlushPlan {
	extendEntries := func(planned, buffer []tree.Entry, keys keyrange.Set, getKey func(string) string) []tree.Entry {
		return slices.DeleteFunc(slices.Clone(buffer), func(entry tree.Entry) bool {
			isNeeded := keys.ContainsKey(entry.Key) && s.purge.Pattern.MatchesKey(getKey(entry.Key))
			return !isNeeded && len(tree.SelectEntries(planned, keyrange.ForKey(entry.Key))) == 0
		})
	}
	return head.FlushPlan{
		Live:    extendEntries(plan.Live, h.Live, s.liveKeys, func(key string) string { return key }),
		History: extendEntries(plan.History, h.History, s.historyKeys, head.GetKeyOfBound),
	}
}

// EditTrees does the step on the trees of piece, reading about maxLeafCount leaves of each.
func (s *Step) EditTrees(ctx context.Context, editor *tree.Editor, piece *head.Piece, maxLeafCount int, values ValueStore) error {
	items, err := s.collectItems(ctx, editor, piece, maxLeafCount)
	if err != nil {
		return err
	}
	if len(s.deletions) > 0 {
		return s.storeTombstones(ctx, editor, piece, items)
	}
	if s.purge.IsScrub() {
		return s.scrubManifests(ctx, editor, piece, items, values)
	}
	return s.removeItems(ctx, editor, piece, items)
}

// item is a version or a commit record.
type item struct {
	// Entry is as stored in the tree of section.
	tree.Entry
	section         tree.Section
	key, historyKey string
	isVersion       bool
}

// collectItems returns the items that concern the step, in history order. If there
// are more, it sets the cursor to the history key below which the result is complete.
func (s *Step) collectItems(ctx context.Context, editor *tree.Editor, piece *head.Piece, maxLeafCount int) ([]item, error) {
	var entries [2][]tree.Entry
	var ends [2]string
	err := background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		section, root, keys := tree.Section(index), piece.LiveRoot, s.liveKeys
		if section == tree.SectionHistory {
			root, keys = piece.HistoryRoot, s.historyKeys
		}
		entries[index], ends[index], err = editor.CollectEntries(ctx, root, keys, func(pointer *tree.Pointer) bool {
			return s.includesTimes(section, pointer.MinTimestamp, pointer.MaxTimestamp) && s.purge.Pattern.MayMatchRange(getKeysOfBounds(section, pointer.Keys))
		}, maxLeafCount)
		return err
	})
	complete := keyrange.Range{End: head.EscapeKey(ends[tree.SectionLive])}.IntersectRange(keyrange.Range{End: ends[tree.SectionHistory]})
	s.Result.Cursor = complete.End
	items := make([]item, 0, len(entries[0])+len(entries[1]))
	for index := range entries {
		for _, entry := range entries[index] {
			next := item{entry, tree.Section(index), entry.Key, entry.Key, true}
			if next.section == tree.SectionLive {
				next.historyKey = head.GetVersionKey(entry.Key, entry.Timestamp)
			} else {
				next.key, next.isVersion = head.ParseHistoryKey(entry.Key)
			}
			if complete.ContainsKey(next.historyKey) && s.historyKeys.ContainsKey(next.historyKey) &&
				s.includesTimes(next.section, entry.Timestamp, entry.EndTimestamp) && s.purge.Pattern.MatchesKey(next.key) {
				items = append(items, next)
			}
		}
	}
	slices.SortFunc(items, func(first, second item) int { return strings.Compare(first.historyKey, second.historyKey) })
	return items, err
}

// includesTimes reports whether the step needs an entry or subtree that starts at timestamp and, in the history, ends by endTimestamp.
func (s *Step) includesTimes(section tree.Section, timestamp, endTimestamp uint64) bool {
	if len(s.deletions) == 0 {
		return timestamp <= s.purge.MaxEndTimestamp || s.purge.Removal.ErasesKeys() && timestamp <= s.purge.MaxStatusTimestamp
	}
	return section == tree.SectionLive || slices.ContainsFunc(s.deletions, func(d head.RangeDeletion) bool { return endTimestamp >= d.Timestamp })
}

// getKeysOfBounds returns a range with the key of every entry within the bounds of a pointer.
func getKeysOfBounds(section tree.Section, bounds keyrange.Range) keyrange.Range {
	if section == tree.SectionLive {
		return bounds
	}
	return keyrange.Range{Start: head.GetKeyOfBound(bounds.Start), End: keyrange.ForPrefix(head.GetKeyOfBound(bounds.End)).End}
}

// findSuccessor returns the version that follows items[index], or nil. If that may be beyond
// the collected items, isKnown is false and the next step starts with items[index].
func (s *Step) findSuccessor(items []item, index int) (successor *item, isKnown bool) {
	if index+1 < len(items) && items[index+1].key == items[index].key {
		return &items[index+1], true
	}
	if index+1 == len(items) && s.Result.Cursor != "" && s.Result.Cursor < getEndOfVersions(items[index].key) {
		s.Result.Cursor = items[index].historyKey
		return nil, false
	}
	return nil, true
}

// getEndOfVersions returns a history key above all of key, and below all of the next key.
func getEndOfVersions(key string) string { return head.GetVersionKey(key, head.MaxTimestamp+1) }

// storeTombstones adds the tombstones that the range deletions stand for.
func (s *Step) storeTombstones(ctx context.Context, editor *tree.Editor, piece *head.Piece, items []item) (err error) {
	var newest, superseded []tree.Entry
	for index := range items {
		version := items[index].Entry
		version.Key = items[index].key
		successor, isKnown := s.findSuccessor(items, index)
		switch tombstone, isDeleted := s.deletions.FindTombstone(&version); {
		case !isKnown || !isDeleted:
		case successor == nil:
			newest = append(newest, tombstone)
		case successor.Timestamp > tombstone.Timestamp:
			tombstone.EndTimestamp = successor.Timestamp
			superseded = append(superseded, tombstone)
		}
	}
	var displaced []tree.Entry
	if piece.LiveRoot, displaced, err = editor.InsertEntries(ctx, tree.SectionLive, piece.LiveRoot, newest); err != nil {
		return err
	}
	superseded = append(superseded, displaced...)
	for index, entry := range superseded {
		superseded[index] = head.MakeHistoryEntry(entry)
	}
	head.SortEntries(superseded)
	piece.HistoryRoot, _, err = editor.InsertEntries(ctx, tree.SectionHistory, piece.HistoryRoot, superseded)
	return err
}
