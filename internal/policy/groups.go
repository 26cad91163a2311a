package policy

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// The groups of combined heads. See journal/combiner-groups.md.
const (
	// A head counts toward its group's rate for GroupIdleDelay after its last PUT. A group that has not been
	// worth its cost for that long returns its heads to their writers, and after twice that its combiner resigns.
	GroupIdleDelay = Interval(1500 * time.Millisecond)
	// GroupSettlingTime precedes a change that delays requests and is not urgent: a head's
	// move out of a light group, or the resignation of a combiner that its own role overloads.
	GroupSettlingTime = 15 * time.Second
)

// GetMinGroupRate returns the requests per second below which a group is not worth its cost:
// its LISTs and lease renewals cost as much as 54 PUTs per second, whatever its rate.
func GetMinGroupRate(settings *config.Config, roundTrip time.Duration) float64 {
	return ScaleRate(2*settings.CombineRate, roundTrip)
}

// GetGroupCapacity returns the requests per second up to which a group takes further heads. On a fast
// store, the polls of another group would cost more CPU time than its requests.
func GetGroupCapacity(settings *config.Config, roundTrip time.Duration) float64 {
	return max(settings.GroupRate, ScaleRate(settings.GroupRate, roundTrip), 1)
}

// GetCombineRate returns the requests per second from which a contended head is combined,
// or 0 if none is. It is higher for a head that would have a group to itself.
func GetCombineRate(settings *config.Config, roundTrip time.Duration, hasActiveGroup bool) float64 {
	if hasActiveGroup {
		return ScaleRate(settings.CombineRate, roundTrip)
	}
	return 1.5 * GetMinGroupRate(settings, roundTrip)
}

// GroupRates has the requests per second of each group, as far as one instance has seen its heads.
type GroupRates map[uint64]float64

// SelectGroup returns a group from first on for a head of headRate: one that is empty, or stays within capacity.
//
// Many instances choose at once, and each knows only some heads. The choice is therefore random, among
// the lowest groups with room. Their count grows with the load, so a light load has one group.
func (rates GroupRates) SelectGroup(first uint64, headRate, capacity float64, random uint64) uint64 {
	fullCount := 0.0
	for _, rate := range rates {
		fullCount += min(rate/capacity, 1)
	}
	skipCount := random % uint64(1+fullCount/2)
	for group := first; ; group++ {
		if rate := rates[group]; rate == 0 || rate+headRate <= capacity {
			if skipCount == 0 {
				return group
			}
			skipCount--
		}
	}
}

// ShouldLeaveGroup reports whether a head of headRate leaves a group whose headCount heads have groupRate. A move delays
// the requests that are on their way, so a group may exceed its capacity by half, and keeps its busier heads.
func ShouldLeaveGroup(headRate, groupRate, capacity float64, headCount int) bool {
	return groupRate > 1.5*capacity && headCount > 1 && headRate*float64(headCount) <= groupRate
}

// ShouldSeekLowerGroup reports whether a head that has been in a group of groupRate for duration looks for room in a lower one.
func ShouldSeekLowerGroup(groupRate, capacity float64, duration time.Duration) bool {
	return 3*groupRate < capacity && duration > GroupSettlingTime
}
