package policy

import "time"

const (
	// MaxIntentExpiry bounds the expiry of an attempt, which doubles after each abort.
	MaxIntentExpiry = 16 * time.Second

	// LockingReadCount is the count of reads from which a transaction queues for its keys after one failure, instead of two.
	LockingReadCount = 64

	// MaxRaceCount is how often a closure that is faster than MaxRaceDuration takes a turn without an owner, if only its Commit races.
	MaxRaceCount, MaxRaceDuration = 200, 20 * time.Millisecond

	// MaxRaceViewAge accepts the revision that a lost PUT has just loaded.
	MaxRaceViewAge = Interval(160 * time.Millisecond)

	minRaceBackoff = Interval(20 * time.Millisecond)
	maxRaceBackoff = Interval(4500 * time.Millisecond)
	raceAgingStart = Interval(12 * time.Second)
)

// GetRaceBackoff returns the mean backoff of a closure of age that has backed off backoffCount times. Closures that rewrite one key
// commit fastest if about ten race for it. The others back off, for less the older they are and the less time remains, so that none starves.
func GetRaceBackoff(backoffCount int, hasPrewrites bool, age, remaining, roundTrip time.Duration) time.Duration {
	minimum := minRaceBackoff.GetDuration(roundTrip)
	aging := min(float64(raceAgingStart.GetDuration(roundTrip))/float64(age), 1)
	limit := time.Duration(float64(maxRaceBackoff.GetDuration(roundTrip)) * aging * aging * aging)
	if hasPrewrites { // Such an attempt races for as long as its lease lasts.
		limit *= 4
	}
	return min(minimum<<min(2*backoffCount, 16), limit, max(remaining/3, minimum))
}
