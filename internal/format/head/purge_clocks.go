package head

import (
	"cmp"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// A head names up to maxPurgeClockCount purges, none of them maxPurgeClockAge microseconds before the last.
const maxPurgeClockCount, maxPurgeClockAge = 32, 60e6

// PurgeClock is the Clock of a head when the purge ID last removed a version or changed a floor. ID 0 stands for any purges.
type PurgeClock struct{ ID, Clock uint64 }

// PurgeClocks is an immutable list, latest first. It tells a standby which purges it has not followed yet.
type PurgeClocks []PurgeClock

func (clocks PurgeClocks) addClocks(added ...PurgeClock) (union PurgeClocks) {
	all := slices.Concat(added, clocks)
	slices.SortStableFunc(all, func(first, second PurgeClock) int { return cmp.Compare(second.Clock, first.Clock) })
	for _, next := range all {
		if slices.ContainsFunc(union, func(later PurgeClock) bool { return later.ID == next.ID }) {
			continue
		}
		if len(union) == maxPurgeClockCount || all[0].Clock-next.Clock > maxPurgeClockAge {
			return append(union, PurgeClock{Clock: next.Clock})
		}
		union = append(union, next)
	}
	return union
}

// SelectSince returns the members at or above clock.
func (clocks PurgeClocks) SelectSince(clock uint64) PurgeClocks {
	if count := slices.IndexFunc(clocks, func(member PurgeClock) bool { return member.Clock < clock }); count >= 0 {
		return clocks[:count]
	}
	return clocks
}

func (h *Head) recordPurgeClock(id uint64) {
	if h.HasFormat(codec.Format3) {
		h.PurgeClocks = h.PurgeClocks.addClocks(PurgeClock{id, h.Clock})
	}
}

func putPurgeClock(e *codec.Encoder, clock PurgeClock) {
	e.PutUint(clock.ID)
	e.PutUint(clock.Clock)
}

func getPurgeClock(d *codec.Decoder) PurgeClock { return PurgeClock{d.GetUint(), d.GetUint()} }
