package policy

import (
	"math"
	"time"
)

// The retries of a transaction. journal/hot-records.md has the measurements.
const (
	// MaxIntentExpiry bounds the expiry of an attempt, which doubles after each abort.
	MaxIntentExpiry = 16 * time.Second

	// LockingReadCount is the count of reads from which a transaction queues for its keys after one failure, instead of two.
	LockingReadCount = 64
	// MaxRaceCount replaces MaxRerunCount for a closure that is faster than MaxRaceDuration, if only its Commit races.
	MaxRaceCount, MaxRaceDuration = 200, 20 * time.Millisecond

	// MaxRaceViewAge accepts the revision that a lost PUT has just loaded.
	MaxRaceViewAge = Interval(160 * time.Millisecond)
	// raceDuration is for how long the average call races. About eight then do so at a time, which commits fastest.
	raceDuration = Interval(240 * time.Millisecond)
	// MaxOlderAttemptCount is the count of older racing calls from which a call would probably lose its whole round.
	MaxOlderAttemptCount = 16
	// MaxQueueTime bounds the wait that a version can report. A longer one comes from a random ID or a wrong clock.
	MaxQueueTime = time.Minute
)

// GetRaceRoundDuration returns for how long a call races before it backs off.
func GetRaceRoundDuration(roundTrip time.Duration) time.Duration {
	return 2 * raceDuration.GetDuration(roundTrip)
}

// GetTicketWait returns how long a call of age waits before it reads a key again, or 0 if it may race now. The last winner
// had waited for winnerAge, and committed idleTime ago. spareTime is the most that the call can wait.
//
// A call races from nine tenths of the winner's age, so that one late winner does not leave the key idle.
// That share halves in two rounds without a commit.
func GetTicketWait(age, winnerAge, idleTime, spareTime, roundTrip time.Duration) time.Duration {
	race, round := raceDuration.GetDuration(roundTrip), GetRaceRoundDuration(roundTrip)
	share := 0.9 * math.Exp2(-float64(max(idleTime-race, 0))/float64(2*round))
	wait := min(time.Duration(share*float64(winnerAge))-race-age, spareTime)
	return max(min(wait-roundTrip, max(wait/2, round)), 0)
}

// GetRoundBackoff returns the mean wait after a lost round, which spreads the calls that have the same ticket.
// contendedTime is the time since the call's first round.
func GetRoundBackoff(contendedTime, remaining, roundTrip time.Duration) time.Duration {
	race := raceDuration.GetDuration(roundTrip)
	return min(max(contendedTime, race), MaxOlderAttemptCount*race, remaining/3)
}
