package compaction

import (
	"context"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// maxReleasedValueCount bounds what one step adds to the head's garbage list besides nodes.
const maxReleasedValueCount = 128

// removeItems removes the items that the purge selects, oldest first.
func (s *Step) removeItems(ctx context.Context, editor *tree.Editor, piece *head.Piece, items []item) error {
	var rewrites [2]tree.Rewrite
	retainedKey := ""
	retainKey := func(key string) {
		if retainedKey = key; s.Result.Cursor != "" {
			s.Result.Cursor = max(s.Result.Cursor, getEndOfVersions(key))
		}
	}
	for index := range items {
		current := &items[index]
		if current.key == retainedKey {
			continue
		}
		// A trim removes a deletion in the step that removes its value. Any other deletion stays until it has the age of a value.
		endsValue := current.IsTombstone() && index > 0 && items[index-1].key == current.key && items[index-1].isVersion && !items[index-1].IsTombstone()
		if len(s.ReleasedValues) == maxReleasedValueCount && !endsValue {
			s.Result.Cursor = current.historyKey
			break
		}
		if !current.isVersion {
			s.removeCommitRecord(current, &rewrites[current.section])
			continue
		}
		if !current.IsTombstone() {
			s.lastValueKey = current.key
		}
		successor, isKnown := s.findSuccessor(items, index)
		switch {
		case !isKnown && (!endsValue || streams.GetPosition(current.key) != "" || current.Flags&legacyFlags != 0):
		case current.IsTombstone() && !endsValue && s.isRecentDeletion(current):
			retainKey(current.key)
		case !current.IsTombstone() && (successor == nil || current.Timestamp > s.purge.MaxTimestamp), s.startsStream(items[index:]):
			// Without its tombstone, a retained value would become current again.
			retainKey(current.key)
		case s.mayBeLegacyRecord(items[index:]):
			retainKey(current.key)
			if err := s.trimLegacyRecord(current, successor, &rewrites[current.section]); err != nil {
				return err
			}
		default:
			if err := s.removeVersion(current, successor, &rewrites[current.section]); err != nil {
				return err
			}
		}
	}
	if s.purge.Removal != head.RemovalNone {
		passed := keyrange.Range{End: s.Result.Cursor}
		rewrites[tree.SectionHistory].ErasedKeys = s.historyKeys.IntersectRange(passed)
		if passed.End != "" {
			passed.End = keyrange.ForKey(head.GetKeyOfBound(passed.End)).End
		}
		rewrites[tree.SectionLive].ErasedKeys = s.liveKeys.IntersectRange(passed)
	}
	return rewriteTrees(ctx, editor, piece, &rewrites)
}

func rewriteTrees(ctx context.Context, editor *tree.Editor, piece *head.Piece, rewrites *[2]tree.Rewrite) error {
	roots := [2]*tree.Root{tree.SectionLive: &piece.LiveRoot, tree.SectionHistory: &piece.HistoryRoot}
	return background.RunParallel(ctx, len(roots), func(ctx context.Context, index int) (err error) {
		*roots[index], err = editor.RewriteEntries(ctx, *roots[index], &rewrites[index])
		return err
	})
}

// isRecentDeletion reports whether the step is a trim, and an application has written tombstone after its cutoff for versions.
func (s *Step) isRecentDeletion(tombstone *item) bool {
	return s.purge.Removal == head.RemovalTrimmed && tombstone.Timestamp > s.purge.MaxTimestamp && tombstone.Flags&head.FlagExpired == 0
}

func (s *Step) removeCommitRecord(record *item, rewrite *tree.Rewrite) {
	if record.Timestamp <= s.purge.MaxStatusTimestamp {
		baseRevision, _ := head.ParseCommitRecordKey(record.Key)
		rewrite.Removed = append(rewrite.Removed, record.Entry)
		s.raiseFloor(record.key, head.HistoryFloor{StatusBound: baseRevision + 1})
	}
}

// removeVersion removes version or replaces it with a stub. successor is not nil unless version is a tombstone.
func (s *Step) removeVersion(version, successor *item, rewrite *tree.Rewrite) error {
	endTimestamp := version.Timestamp
	if !version.IsTombstone() {
		endTimestamp, s.Result.MaxPurgedTimestamp = successor.Timestamp, max(s.Result.MaxPurgedTimestamp, version.Timestamp)
	}
	if s.purge.Removal != head.RemovalNone {
		s.Result.MaxPurgedTimestamp = max(s.Result.MaxPurgedTimestamp, s.getPassedTimestamp(version))
		rewrite.Removed = append(rewrite.Removed, version.Entry)
		s.raiseFloor(version.key, head.HistoryFloor{Timestamp: endTimestamp, Revision: version.Revision})
	} else if stub := version.Entry; !stub.IsTombstone() {
		stub.Value, stub.Flags = "", head.FlagErased
		rewrite.Replacements = append(rewrite.Replacements, stub)
	}
	return s.releaseValue(version)
}

// getPassedTimestamp bounds the deletions of appends that a consumer may have passed, and of which no trace remains without version.
// An import that returns those appends must know them. A standby copies the result of its primary.
//
// It is 0 for a trim, which leaves a floor and one deletion of each stream. That floor also covers the younger values
// that the trim keeps, so each increment with history would replace its keys if MaxPurgedTimestamp reached them.
func (s *Step) getPassedTimestamp(version *item) (timestamp uint64) {
	if s.purge.Removal == head.RemovalTrimmed || s.purge.OmitsFloor || !version.IsTombstone() || streams.GetPosition(version.key) != version.key {
		return 0
	}
	for _, floor := range s.floors {
		if floor.Removal == head.RemovalTrimmed && floor.OverlapsRange(keyrange.ForKey(version.key)) {
			timestamp = max(timestamp, floor.Timestamp)
		}
	}
	// No consumer has passed an append that was erased together with all later ones.
	laterEvents := keyrange.Range{Start: version.key, End: streams.GetKeys(streams.GetPrefix(version.key)).End}
	if head.IsErasureTombstone(&version.Entry) && s.purge.Scope.ContainsRange(laterEvents) {
		return timestamp
	}
	return max(timestamp, version.Timestamp)
}

func (s *Step) releaseValue(version *item) error {
	if version.Flags&tree.FlagExternal == 0 {
		return nil
	}
	reference, err := head.DecodeReference(version.Value)
	s.ReleasedValues = append(s.ReleasedValues, reference.ID)
	return err
}

func (s *Step) raiseFloor(key string, floor head.HistoryFloor) {
	if s.purge.OmitsFloor {
		return
	}
	floor.Keys, floor.Pattern, floor.Removal = s.purge.GetFloorKeys(key), s.purge.Pattern, s.purge.Removal
	if s.Result.Floor.Removal != head.RemovalNone {
		floor.Keys = floor.Keys.ExtendRange(s.Result.Floor.Keys)
	}
	s.Result.Floor = floor.RaiseFloor(s.Result.Floor)
}

// startsStream reports whether items[0] is a tombstone that trimming keeps, because package streams needs it: a marker
// that no deletion follows, the last expiry of a stream, or else its first deletion. Call it in the order of the items.
func (s *Step) startsStream(items []item) bool {
	key, prefix := items[0].key, streams.GetPrefix(items[0].key)
	if s.purge.Removal != head.RemovalTrimmed || !items[0].IsTombstone() || streams.GetPosition(key) == "" || streams.IsMarkerKey(key) && key == s.lastValueKey {
		return false
	}
	isExpiry := items[0].Flags&head.FlagExpired != 0
	if s.purge.OmitsFloor && !isExpiry && items[0].Transaction == (tree.TransactionID{}) {
		return false // A standby has added it in place of a tombstone that its primary has trimmed.
	}
	if isLastVersion := len(items) == 1 || items[1].key != key; streams.IsMarkerKey(key) || !isExpiry && (!isLastVersion || prefix == s.lastStream) {
		return isExpiry && isLastVersion
	}
	s.lastStream = prefix
	for _, later := range items[1:] {
		if !strings.HasPrefix(later.key, prefix+"@") {
			break
		}
		if later.Flags&head.FlagExpired != 0 && streams.GetPrefix(later.key) == prefix && !streams.IsMarkerKey(later.key) {
			return false
		}
	}
	return true
}
