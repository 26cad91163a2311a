package placement

import (
	"slices"
	"testing"
)

// A spare has the CPU time for one busy head, and the coordinator's move of a second one begins with cold caches again.
func TestHeadsOfLostZoneSeldomShareSpare(t *testing.T) {
	lostCount, sharingCount := 0, 0
	for seed := range uint64(5) {
		f := newFleetModel(seed, 600, 40, 0)
		for index := 0; index < len(f.ids); index += 3 {
			f.members[f.ids[index]].health = Down
		}
		var spares []MemberID
		for _, unit := range f.table.Units {
			if spare := f.table.FindOwner(unit.ID, f.getHealth); spare != unit.Member {
				if lostCount++; slices.Contains(spares, spare) {
					sharingCount++
				}
				spares = append(spares, spare)
			}
		}
	}
	if lostCount == 0 || 6*sharingCount > lostCount {
		t.Errorf("%d of %d lost heads have gone to a spare that has another, expected at most a sixth", sharingCount, lostCount)
	}
}
