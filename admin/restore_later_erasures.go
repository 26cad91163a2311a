package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
)

// ErrStateErased is the ErrHistoryUnavailable of [RestoreDatabase] for a state with a value whose erasure is in a later backup.
var ErrStateErased = fmt.Errorf("%w: a later backup has an erasure of values that the selected state has", ledger.ErrHistoryUnavailable)

// errUnlistedErasures is the ErrStateErased for later backups that may have an erasure.
var errUnlistedErasures = fmt.Errorf("%w, or may have one: backups without history by version 0.5 or earlier list no erased key, until this version adds one to that source", ErrStateErased)

// laterErasures applies the erasures of the passes after the restored ones to the versions of one part. It removes those that had ended
// in the restored state, and refuses a current one: a record cannot leave that state without its index entries, counts and sums.
type laterErasures struct {
	// timestamp is that of the restored state.
	timestamp uint64
	// ended is nil if there are no such passes.
	ended      *erasureFilter
	visit      func(tree.Entry) error
	hasHistory bool
	// erasedRanges has the keys of the erasures' floors above timestamp, and replaced those whose later versions may be incomplete.
	erasedRanges, replaced map[keyrange.Pattern]keyrange.Set
	// loggedKeys has the later entries of the erasure log. One does not say whether its erasure has kept the current value.
	loggedKeys map[removal.KeyDigest]uint64

	mutex sync.Mutex
	// successors has the lowest timestamp above timestamp of a version of each of loggedKeys.
	successors map[removal.KeyDigest]uint64
}

// loadLaterErasures returns a filter that passes the remaining versions to visit.
func (j *restoreJob) loadLaterErasures(ctx context.Context, partIndex int, visit func(tree.Entry) error) (*laterErasures, error) {
	l := &laterErasures{timestamp: j.getTimestamp(), visit: visit, hasHistory: j.plan.History, loggedKeys: j.laterErasedKeys, successors: map[removal.KeyDigest]uint64{}}
	if j.laterPassCount == 0 {
		return l, nil
	}
	var all, replaced head.HistoryFloors
	stubbedKeys := map[removal.KeyDigest]uint64{}
	err := j.visitExports(ctx, partIndex, len(j.passes), j.laterPassCount, func(passIndex int, _ exportedPart, input section) error {
		bounds, err := input.readRecords(0, true, func(version tree.Entry) error {
			l.recordSuccessor(version)
			return ctx.Err()
		})
		if err != nil {
			return fmt.Errorf("pass %d: %w", passIndex, err)
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		all, replaced = append(all, selectErasedRanges(slices.Concat(bounds.floors, bounds.replaced))...), append(replaced, bounds.replaced...)
		addErasedKeys(stubbedKeys, bounds.erasedKeys)
		return nil
	})
	l.replaced = groupKeysByPattern(replaced)
	l.erasedRanges = groupKeysByPattern(slices.DeleteFunc(slices.Clone(all), func(floor head.HistoryFloor) bool { return floor.Timestamp <= l.timestamp }))
	for index := range all {
		all[index].Timestamp = min(all[index].Timestamp, l.timestamp)
	}
	l.ended = &erasureFilter{
		erasedKeys: stubbedKeys, sharedErasedKeys: j.laterErasedKeys, last: &increment{},
		addedFloors: map[head.HistoryFloor]bool{}, laterFloors: head.HistoryFloors{}.AddFloors(all...),
		visit: func(version tree.Entry) error {
			if version.Timestamp == 0 { // It stands for a removed key.
				return nil
			}
			return visit(version)
		},
	}
	return l, err
}

// addVersion takes the versions of the restored state in the order of an export, and then the zero value.
func (l *laterErasures) addVersion(next tree.Entry) error {
	switch {
	case l.ended == nil && next.Key == "":
		return nil
	case l.ended == nil:
		return l.visit(next)
	}
	if last := l.ended.pending; last.Key != next.Key && !last.IsTombstone() && isApplicationKey(last.Key) && l.isCurrentValueErased(last.Key) {
		return ErrStateErased
	}
	return l.ended.addVersion(next)
}

// recordSuccessor takes the versions of all passes. It is safe for concurrent use.
func (l *laterErasures) recordSuccessor(version tree.Entry) {
	if version.Timestamp <= l.timestamp || len(l.loggedKeys) == 0 {
		return
	}
	if digest := removal.ComputeKeyDigest(version.Key); l.loggedKeys[digest] != 0 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.successors[digest] = min(cmp.Or(l.successors[digest], version.Timestamp), version.Timestamp)
	}
}

// isCurrentValueErased reports whether the value that key has in the restored state may have been erased.
func (l *laterErasures) isCurrentValueErased(key string) bool {
	digest := removal.ComputeKeyDigest(key)
	if l.ended.erasedKeys[digest] > l.timestamp || containsKey(l.erasedRanges, key) {
		return true
	}
	// Without history, an unlisted version may have ended the value earlier than the successor.
	erasedAt, endedAt := l.loggedKeys[digest], l.successors[digest]
	return erasedAt > l.timestamp && (containsKey(l.replaced, key) || endedAt != 0 && (endedAt <= erasedAt || !l.hasHistory))
}

// isApplicationKey reports whether key is a raw key, a record or the result of a call. An index entry is erased only with its record.
func isApplicationKey(key string) bool {
	return slices.ContainsFunc([]string{keyrange.UserNamespace, keyrange.IdempotencyNamespace, "tr", "tl", "tc", "tg"}, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// listFloors returns those that cover the removed versions. It follows the last version.
func (l *laterErasures) listFloors() head.HistoryFloors {
	if l.ended == nil {
		return nil
	}
	return slices.Collect(maps.Keys(l.ended.addedFloors))
}
