package peer

import (
	"maps"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// watch is a subscription at its replica or owner.
type watch struct {
	id     uint64
	member *memberWatches
	read   head.Read
	fences []head.Fence
	maxAge time.Duration
	// addedSequence is the point in the instance's sequence at which it arrived.
	addedSequence uint64
	// firedRevision is the last that may have changed it. A watch that has ended is in no index.
	firedRevision uint64
	hasEnded      bool
	// index is its position in its group of a watchIndex.
	index int
}

// watchIndex finds the watches of a changed key without visiting those of other single keys.
type watchIndex struct {
	// Each group has the watches with equal read.Keys.
	keyGroups, rangeGroups map[keyrange.Range][]*watch
	countsByMaxAge         map[time.Duration]int
}

func newWatchIndex() watchIndex {
	return watchIndex{map[keyrange.Range][]*watch{}, map[keyrange.Range][]*watch{}, map[time.Duration]int{}}
}

func (x watchIndex) selectGroups(keys keyrange.Range) map[keyrange.Range][]*watch {
	if keys.IsSingleKey() {
		return x.keyGroups
	}
	return x.rangeGroups
}

func (x watchIndex) addWatch(w *watch) {
	groups := x.selectGroups(w.read.Keys)
	w.index = len(groups[w.read.Keys])
	groups[w.read.Keys] = append(groups[w.read.Keys], w)
	x.countsByMaxAge[w.maxAge]++
}

func (x watchIndex) removeWatch(w *watch) {
	groups := x.selectGroups(w.read.Keys)
	group := groups[w.read.Keys]
	last := len(group) - 1
	group[w.index], group[last].index = group[last], w.index
	if group[last], groups[w.read.Keys] = nil, group[:last]; last == 0 {
		delete(groups, w.read.Keys)
	}
	if x.countsByMaxAge[w.maxAge]--; x.countsByMaxAge[w.maxAge] == 0 {
		delete(x.countsByMaxAge, w.maxAge)
	}
}

// findMaxAge returns the lowest maxAge. found is false if there is no watch.
func (x watchIndex) findMaxAge() (maxAge time.Duration, found bool) {
	if len(x.countsByMaxAge) == 0 {
		return 0, false
	}
	return slices.Min(slices.Collect(maps.Keys(x.countsByMaxAge))), true
}

// selectWatches returns the watches that overlap changes. One may be listed twice.
func (x watchIndex) selectWatches(changes []keyrange.Range) (watches []*watch) {
	set := keyrange.NewSet(changes...)
	addOverlapping := func(groups map[keyrange.Range][]*watch) {
		for keys, group := range groups {
			if set.OverlapsRange(keys) {
				watches = append(watches, group...)
			}
		}
	}
	if len(set) > 0 {
		addOverlapping(x.rangeGroups)
	}
	for _, keys := range set {
		if !keys.IsSingleKey() {
			addOverlapping(x.keyGroups)
			break
		}
		watches = append(watches, x.keyGroups[keys]...)
	}
	return watches
}
