package policy

import "time"

// The measurements behind this file are in journal/hot-closures.md.

const (
	// MaxTurnDuration bounds a turn, in which application code runs, and the delay that an announcement declares.
	MaxTurnDuration = Timeout(time.Second)
	// MaxTurnWait bounds one request for a turn. It is below PeerCallTimeout. A repeated request keeps its priority.
	MaxTurnWait = 2 * time.Second
	// MaxTurnKeyCount is the count of reads up to which a transaction takes turns. A record with indexes has two keys.
	MaxTurnKeyCount = 2 * MaxSmallCount
	// TurnReadTime is added to a turn in which the closure has to read a contended key itself.
	TurnReadTime = Interval(100 * time.Millisecond)
	// TurnRecheckInterval is the time between the checks of a Commit that waits for those before it.
	TurnRecheckInterval = Interval(5 * time.Millisecond)
	// PrewriteDuration covers the wait for a PUT in flight and the PUT itself, in nearly all attempts.
	PrewriteDuration = Interval(200 * time.Millisecond)
	// ContentionMemory is for how long after a conflict or a wait the closures of a key take turns.
	ContentionMemory = Timeout(2 * time.Second)
	// ContendedKeyMemory is for how long an instance avoids an intent on a key after it has met another one there.
	ContendedKeyMemory = 30 * time.Second
	// MaxTurnLossCount is how many turns of a call may fail before it records its position in the heads, with advisory locks.
	MaxTurnLossCount = 8
)

// GetTurnTimeout returns for how long an owner waits for a closure whose last run or turn took previous, and that has failed lossCount times.
// That is what the others lose if its instance dies or pauses.
func GetTurnTimeout(previous time.Duration, lossCount int) time.Duration {
	const slack = 10 * time.Millisecond
	return 2*previous + slack<<min(lossCount, 6)
}

// GetContendedCommitTime returns how long before its deadline a call with timeout stops to contend for
// a key, so that its outcome is known in time. It covers its prewrites, those of others, and two PUTs.
func GetContendedCommitTime(timeout, roundTrip time.Duration) time.Duration {
	return min(3*PrewriteDuration.GetDuration(roundTrip), timeout/3)
}
