package clock

import (
	"slices"
	"time"
)

// The rules of this file select the fleet's time, without I/O. They compare origins: a clock's origin is its time minus
// this instance's uptime. It is constant while that clock neither steps nor drifts, whatever the local wall clock does.

const (
	// fleetTolerance is how far a wall clock may be from the fleet's time, and still be used as it is.
	fleetTolerance = 2 * time.Millisecond
	// minStorePreference is how much closer to the store's time one of two clocks must be for that to decide between them.
	minStorePreference = 20 * time.Millisecond
)

// vote is the wall clock of one member.
type vote struct {
	origin  timeBounds
	reading Reading
}

// getUsedOrigin returns the origin of the time that the member uses, unless it has not selected one.
func (v vote) getUsedOrigin() (origin timeBounds, isSelected bool) {
	return shiftBounds(v.origin, toDuration(v.reading.Correction)), v.reading.Correction != noCorrection
}

func (v vote) getStoreDistance() time.Duration { return toDuration(v.reading.StoreOffset).Abs() }

// selectVotesNear returns the votes within tolerance of origin.
func selectVotesNear(votes []vote, origin timeBounds, tolerance time.Duration) []vote {
	return slices.DeleteFunc(slices.Clone(votes), func(v vote) bool { return getDistance(v.origin, origin) > tolerance })
}

// selectOrigin returns the origin of the fleet's time. votes is not empty, and has the same order in all members.
func selectOrigin(votes []vote) timeBounds {
	votes = selectVotePerMachine(votes)
	median := findMedian(votes)
	// The store's clock has a vote too, but is too coarse for the median.
	nearStore := slices.DeleteFunc(slices.Clone(votes), func(v vote) bool { return v.getStoreDistance() > clockTolerance })
	if len(nearStore) > 0 && len(nearStore)+1 >= len(selectVotesNear(votes, median, clockTolerance)) {
		return findMedian(nearStore)
	}
	return median
}

// selectVotePerMachine keeps the first vote of each machine. Members that report one machine but different times have separate clocks.
func selectVotePerMachine(votes []vote) (selected []vote) {
	for index, v := range votes {
		hasSameMachine := func(other vote) bool { return other.reading.MachineID == v.reading.MachineID }
		hasSeparateClock := func(other vote) bool {
			return hasSameMachine(other) && getDistance(v.origin, other.origin) > fleetTolerance
		}
		if !slices.ContainsFunc(votes[:index], hasSameMachine) || slices.ContainsFunc(votes, hasSeparateClock) {
			selected = append(selected, v)
		}
	}
	return selected
}

// findMedian returns bounds of the median of votes. Of two middle clocks it takes the one that is closer to the
// store's time, or else to the time that the first member uses, or else the earlier one.
func findMedian(votes []vote) timeBounds {
	byEarliest := slices.SortedStableFunc(slices.Values(votes), func(a, b vote) int { return a.origin.Earliest.Compare(b.origin.Earliest) })
	byLatest := slices.SortedStableFunc(slices.Values(votes), func(a, b vote) int { return a.origin.Latest.Compare(b.origin.Latest) })
	getBoundsAt := func(index int) timeBounds {
		return timeBounds{Earliest: byEarliest[index].origin.Earliest, Latest: byLatest[index].origin.Latest}
	}
	lower, upper := (len(votes)-1)/2, len(votes)/2
	upperAdvantage := byEarliest[lower].getStoreDistance() - byEarliest[upper].getStoreDistance()
	if upperAdvantage.Abs() < minStorePreference {
		upperAdvantage = 0
		for _, v := range votes {
			if used, isSelected := v.getUsedOrigin(); isSelected {
				upperAdvantage = getDistance(used, getBoundsAt(lower)) - getDistance(used, getBoundsAt(upper))
				break
			}
		}
	}
	if upperAdvantage > 0 {
		return getBoundsAt(upper)
	}
	return getBoundsAt(lower)
}

// hasSeveralMachines reports whether votes come from at least two machines.
func hasSeveralMachines(votes []vote) bool {
	return slices.ContainsFunc(votes, func(v vote) bool { return v.reading.MachineID != votes[0].reading.MachineID })
}
