package policy

import "time"

// The measurements behind this file are in journal/hot-closures.md.

const (
	// MaxExclusiveDuration bounds the time for which one call without intents stops writers: its turn, its announcement or its barrier.
	MaxExclusiveDuration = Timeout(time.Second)
	// MaxTurnWait bounds one request for a turn. It is below PeerCallTimeout. A repeated request keeps its priority.
	MaxTurnWait = 2 * time.Second
	// MaxRequestedKeyCount bounds the keys of one turn, and so those that a transaction with turns rewrites. A record with indexes has two.
	MaxRequestedKeyCount = 2 * MaxSmallCount
	// MaxTurnKeyCount is the count of reads up to which a transaction takes turns.
	MaxTurnKeyCount = LockingReadCount - 1
	// A range has turns if a closure has read at most MaxTurnRangeCount entries of it, and writes at most MaxTurnRangeWriteCount.
	// The first covers the stripes of a total.
	MaxTurnRangeCount, MaxTurnRangeWriteCount = 2048, 64
	// MaxPredictedCount and MaxPredictedSize bound the predicted versions of one range in a grant. The Commit has a chained read of each.
	MaxPredictedCount, MaxPredictedSize = 256, 2 << 20
	// MaxPendingValueSize bounds the bytes of the predicted values that one queue holds.
	MaxPendingValueSize = 16 << 20
	// TurnRecheckInterval is the time between the checks of a Commit that waits for those before it.
	TurnRecheckInterval = Interval(5 * time.Millisecond)
	// PrewriteDuration covers the wait for a PUT in flight and the PUT itself, in nearly all attempts. A read at an owner takes no longer.
	PrewriteDuration = Interval(200 * time.Millisecond)
	// YieldDelay covers a GET and a PUT of another instance.
	YieldDelay = Interval(160 * time.Millisecond)
	// WaitersPerBackoff divides the count of calls that wait behind a racing one. The result divides its backoff.
	WaitersPerBackoff = 4
	// MaxAddDelay is how long an add or a merge waits for the closures of its key. It is twice what one batch of them stops those for.
	MaxAddDelay = 2 * PrewriteDuration
	// ContentionMemory is for how long after a conflict or a wait the closures of a key take turns,
	// and for how long after an unlocked read an instance renews the timestamp reservation.
	ContentionMemory = Timeout(2 * time.Second)
	// ContendedKeyMemory is for how long an instance avoids an intent on a key after it has met another one there, or after an add.
	ContendedKeyMemory = 30 * time.Second
	// MaxRerunCount is how often a closure runs again, in turns or in the repair of one attempt, before its call takes advisory locks.
	MaxRerunCount = 8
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
