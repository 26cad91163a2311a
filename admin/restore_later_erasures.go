package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
)

// ErrStateErased is the ErrHistoryUnavailable of [RestoreDatabase] for a state with a value whose erasure is in a later backup.
var ErrStateErased = fmt.Errorf("%w: a later backup has an erasure of values that the selected state has", ledger.ErrHistoryUnavailable)

// laterErasures applies the erasures of the passes after the restored ones to the versions of one part. It removes those that had ended
// in the restored state, and refuses a current one: a record cannot leave that state without its index entries, counts and sums.
type laterErasures struct {
	// timestamp is that of the restored state.
	timestamp uint64
	// ended is nil if there are no such passes.
	ended *erasureFilter
	visit func(tree.Entry) error
	// erasedRanges has the keys of the floors above timestamp.
	erasedRanges map[keyrange.Pattern]keyrange.Set
}

// loadLaterErasures returns a filter that passes the remaining versions to visit.
func (j *restoreJob) loadLaterErasures(ctx context.Context, partIndex int, visit func(tree.Entry) error) (*laterErasures, error) {
	l := &laterErasures{timestamp: j.getTimestamp(), visit: visit, erasedRanges: map[keyrange.Pattern]keyrange.Set{}}
	if j.laterPassCount == 0 {
		return l, nil
	}
	chain, floors := &exportChain{erasedKeys: map[removal.KeyDigest]uint64{}}, make([]head.HistoryFloors, j.laterPassCount)
	err := j.visitExports(ctx, partIndex, len(j.passes), j.laterPassCount, func(passIndex int, _ exportedPart, input section) error {
		next, err := chain.checkIncrement(ctx, fmt.Sprint("pass ", passIndex), input)
		if err == nil {
			floors[passIndex-len(j.passes)] = selectErasures(slices.Concat(next.bounds.floors, next.bounds.replaced))
		}
		return err
	})
	all := slices.Concat(floors...)
	for index, floor := range all {
		if all[index].Timestamp = min(floor.Timestamp, l.timestamp); floor.Timestamp > l.timestamp {
			l.erasedRanges[floor.Pattern] = append(l.erasedRanges[floor.Pattern], floor.Keys)
		}
	}
	for pattern, ranges := range l.erasedRanges {
		l.erasedRanges[pattern] = keyrange.NewSet(ranges...)
	}
	l.ended = &erasureFilter{
		erasedKeys: chain.erasedKeys, sharedErasedKeys: j.laterErasedKeys, last: &increment{},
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
	if last := l.ended.pending; last.Key != next.Key && !last.IsTombstone() && isApplicationKey(last.Key) &&
		(l.ended.getErasureTimestamp(last.Key) > l.timestamp || containsKey(l.erasedRanges, last.Key)) {
		return ErrStateErased
	}
	return l.ended.addVersion(next)
}

// isApplicationKey reports whether key is a raw key or a record. An index entry is erased only with its record.
func isApplicationKey(key string) bool {
	return slices.ContainsFunc([]string{keyrange.UserNamespace, "tr", "tl", "tc", "tg"}, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// listFloors returns those that cover the removed versions. It follows the last version.
func (l *laterErasures) listFloors() head.HistoryFloors {
	if l.ended == nil {
		return nil
	}
	return slices.Collect(maps.Keys(l.ended.addedFloors))
}
