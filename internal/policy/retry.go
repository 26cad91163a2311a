package policy

import (
	"math"
	"time"
)

const (
	// MaxIntentExpiry bounds the expiry of an attempt, which doubles after each abort.
	MaxIntentExpiry = 16 * time.Second

	// LockingReadCount is the count of reads from which a transaction queues for its keys after one failure, instead of two.
	LockingReadCount = 64

	// MaxRaceCount is how often a closure that is faster than MaxRaceDuration takes a turn without an owner, if only its Commit races.
	MaxRaceCount, MaxRaceDuration = 200, 20 * time.Millisecond

	// MaxRaceViewAge accepts the revision that a lost PUT has just loaded.
	MaxRaceViewAge = Interval(160 * time.Millisecond)

	minRaceBackoff, maxRaceBackoff = Interval(160 * time.Millisecond), Interval(2 * time.Second)
	// raceDuration is for how long the average call races. About eight then do so at a time, which commits fastest.
	raceDuration = Interval(240 * time.Millisecond)
	// queueHalfLife is the time without a commit after which half of a queue counts as gone.
	queueHalfLife = Interval(time.Second)
	// MaxQueueTime bounds the wait that a version can report. A longer one comes from a random ID or a wrong clock.
	MaxQueueTime = time.Minute
)

// GetTicketWait returns how long a call of age waits before it reads a key again, or 0 if it may race now. The last winner
// had waited for winnerAge, and committed idleTime ago. spareTime is the most that the call can wait.
//
// A call races from nine tenths of the winner's age, so that one late winner does not leave the key idle.
func GetTicketWait(age, winnerAge, idleTime, spareTime, roundTrip time.Duration) time.Duration {
	race := raceDuration.GetDuration(roundTrip)
	share := 0.9 * math.Exp2(-float64(max(idleTime-race, 0))/float64(queueHalfLife.GetDuration(roundTrip)))
	wait := min(time.Duration(share*float64(winnerAge))-race-age, spareTime)
	return max(min(wait-roundTrip, max(wait/2, 2*race)), 0)
}

// GetRaceBackoff returns the mean backoff after failureCount attempts, which spreads calls that have the same ticket.
// A call races in rounds: of four attempts, or of one that keeps its prewrites for as long as its lease lasts.
func GetRaceBackoff(failureCount int, hasPrewrites bool, remaining, roundTrip time.Duration) time.Duration {
	const attemptsPerRound = 4
	roundIndex, limit := failureCount/attemptsPerRound-1, maxRaceBackoff.GetDuration(roundTrip)
	if hasPrewrites {
		roundIndex, limit = failureCount, 2*limit
	} else if failureCount%attemptsPerRound != 0 {
		return 0
	}
	return min(minRaceBackoff.GetDuration(roundTrip)<<min(2*roundIndex, 16), limit, remaining/3)
}
