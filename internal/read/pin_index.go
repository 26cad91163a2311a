package read

import (
	"slices"
	"sort"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// pinIndex is ascending groups with disjoint keys.
type pinIndex []*pinGroup

// pinGroup has pins whose keys overlap, such as those of one head before and after a split. The pins of any one key are oldest first.
type pinGroup struct {
	keys keyrange.Range
	pins []*pin
}

// findGroup returns the index of the group that contains position, or else of the next one.
func (x *pinIndex) findGroup(position directory.Position) (index int, found bool) {
	groups := *x
	index = sort.Search(len(groups), func(index int) bool { return !position.IsAtOrAfter(groups[index].keys.Start) })
	if index > 0 && position.IsIn(groups[index-1].keys) {
		return index - 1, true
	}
	return index, false
}

// findCandidates returns a superset of the pins that own position.
func (x *pinIndex) findCandidates(position directory.Position) []*pin {
	if index, found := x.findGroup(position); found {
		return (*x)[index].pins
	}
	return nil
}

func (x *pinIndex) addPin(p *pin) {
	start, _ := x.findGroup(directory.Position{Key: p.view.Keys.Start})
	groups, joined, end := *x, &pinGroup{keys: p.view.Keys}, start
	for ; end < len(groups) && groups[end].keys.OverlapsRange(p.view.Keys); end++ {
		joined.keys, joined.pins = joined.keys.ExtendRange(groups[end].keys), append(groups[end].pins, joined.pins...)
	}
	joined.pins = append(joined.pins, p)
	*x = slices.Replace(groups, start, end, joined)
}

func (x *pinIndex) removePin(p *pin) {
	index, _ := x.findGroup(directory.Position{Key: p.view.Keys.Start})
	group := (*x)[index]
	if group.pins = slices.DeleteFunc(group.pins, func(other *pin) bool { return other == p }); len(group.pins) == 0 {
		*x = slices.Delete(*x, index, index+1)
	}
}
