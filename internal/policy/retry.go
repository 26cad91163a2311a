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

	// raceDuration is for how long the average call races. About eight then do so at a time, which commits fastest.
	raceDuration = Interval(240 * time.Millisecond)
	// MaxQueueTime bounds the wait that a version can report. A longer one comes from a random ID or a wrong clock.
	MaxQueueTime = time.Minute
)

// GetTicketWait returns how long a call waits before it reads a key again, or a value up to 0 if it may race now. The last
// winner had waited for lead longer than the call has, and committed idleTime ago. spareTime is the most that the call can wait.
//
// The winners' waits grow while calls race for longer than raceDuration, and shrink otherwise.
func GetTicketWait(lead, idleTime, spareTime, roundTrip time.Duration) time.Duration {
	race := raceDuration.GetDuration(roundTrip)
	wait := min(lead-race-4*max(idleTime-race, 0), spareTime)
	if wait < roundTrip/2 {
		return 0 // Another read would take longer.
	}
	return min(wait-roundTrip/2, max(wait/2, 2*race))
}

// GetRaceBackoff returns the mean backoff of a call that has lost lossCount races. It spreads calls that have the same ticket.
func GetRaceBackoff(lossCount int, hasPrewrites bool, remaining, roundTrip time.Duration) time.Duration {
	const immediateRetryCount = 3
	minimum, limit := minRaceBackoff.GetDuration(roundTrip), maxRaceBackoff.GetDuration(roundTrip)
	if hasPrewrites { // Such an attempt races for as long as its lease lasts.
		minimum, limit = 4*minimum, 2*limit
	}
	if lossCount <= immediateRetryCount {
		return 0
	}
	return min(minimum<<min(lossCount-immediateRetryCount, 16), limit, remaining/3)
}
