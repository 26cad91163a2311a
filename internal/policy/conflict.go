package policy

import (
	"math"
	"time"
)

// The measurements behind this file are in journal/conflict-progress.md.

const (
	// WoundDelay is how long an attempt waits for a younger one, whatever the lease of that.
	WoundDelay = Timeout(1500 * time.Millisecond)
	// PrewritePollInterval is the least time between the polls of a combined head for advisory locks, or for one of several parallel Prewrites.
	PrewritePollInterval = Interval(40 * time.Millisecond)

	statusPollInterval     = Interval(50 * time.Millisecond)
	wideStatusPollInterval = Interval(15 * time.Millisecond)
	pollDivisor            = 16

	// MaxLeaseFactor times an attempt's expiry bounds how long it blocks others after its death.
	MaxLeaseFactor = 4

	// MaxYieldCount is how often a transaction waits for the writers of some keys before it reads them.
	MaxYieldCount = 2
	// PrewriteRoundTrips is about the time of the slowest of several Prewrites.
	PrewriteRoundTrips = 2
	// MaxRequeueCount is how often a transaction goes last in a queue. After that it keeps its priority.
	MaxRequeueCount = 8
	// MaxCombinerRaceCount is how many PUTs a queued transaction tries beside the combiner of a head.
	MaxCombinerRaceCount = 2
	// turnRoundTrips is the least time from the end of one queued transaction to that of the next.
	// ownTurnRoundTrips also covers the placing of its locks, and its prewrites.
	turnRoundTrips, ownTurnRoundTrips = 4, 12
)

// GetLeaseDuration returns the duration of a lease that an attempt renews at age. It
// grows with age, so that an attempt renews less often the later it is.
func GetLeaseDuration(expiry, age time.Duration) time.Duration {
	return min(max(expiry, age), MaxLeaseFactor*expiry, max(expiry, MaxIntentExpiry))
}

// EstimateOwnerRetention returns when the watermark passes a revision of a head that retains revisionCount revisions and those of retention.
// Its owner writes it back to back, with two copies of each PUT, of which the quicker takes about two thirds of medianRoundTrip.
func EstimateOwnerRetention(retention time.Duration, revisionCount uint64, medianRoundTrip time.Duration) time.Duration {
	return max(retention, time.Duration(revisionCount)*medianRoundTrip*2/3)
}

// GetAbortAllowance returns how long before its deadline an attempt ends a wait that begins with remaining left.
func GetAbortAllowance(remaining, roundTrip time.Duration) time.Duration {
	return min(6*roundTrip, remaining/2)
}

// GetStatusPollInterval returns the time between two polls of a blocker, if none has ended for waited. The
// count of polls grows only with the logarithm of a long wait. They are a small share of the requests of a wide blocker.
// A waiter behind a queue of turnCount turns polls slowly until it is next.
func GetStatusPollInterval(waited, roundTrip time.Duration, isWide bool, turnCount int) time.Duration {
	interval := statusPollInterval
	if isWide {
		interval = wideStatusPollInterval
	}
	return max(interval.GetDuration(roundTrip), waited/pollDivisor, time.Duration(min(turnCount-1, turnRoundTrips))*roundTrip)
}

// Queue describes the attempts that have advisory locks on the keys of a transaction.
type Queue struct {
	// Attempts on disjoint keys share a turn.
	TurnCount int
	// Delay is how long the first has been queued.
	Delay time.Duration
}

// MayJoinQueue reports whether a transaction of age, with remaining until its deadline, joins queue. draw is random, in (0, 1].
//
// The chance falls by a factor of e with each turn. Locks take several round trips to appear, and with a fixed limit all who
// look meanwhile would join. The chance rises with age, so no queue stays too long for the oldest transaction.
func MayJoinQueue(queue Queue, draw float64, age, remaining, expiry, roundTrip time.Duration) bool {
	const secondTurnChance = 0.2
	chance := secondTurnChance * math.Exp(float64(2-queue.TurnCount)+float64(age)/float64(2*expiry))
	wait := max(2*queue.Delay, queue.estimateDuration(roundTrip))
	return (queue.TurnCount < 2 || draw <= chance) && remaining > wait+ownTurnRoundTrips*roundTrip
}

func (q Queue) estimateDuration(roundTrip time.Duration) time.Duration {
	return time.Duration(q.TurnCount*turnRoundTrips) * roundTrip
}

// GetQueueBackoff returns the mean time until a transaction that has not joined queue checks it again. totalBackoff is the
// sum of its earlier backoffs. Time that it or the queue's members have spent otherwise does not predict when the queue ends.
func GetQueueBackoff(queue Queue, totalBackoff, expiry, roundTrip time.Duration) time.Duration {
	return min(max(totalBackoff, queue.estimateDuration(roundTrip), time.Millisecond), MaxLeaseFactor*expiry)
}

// GetMaxQueueBackoff leaves half of remaining to the next check, unless that is too little for a turn.
func GetMaxQueueBackoff(remaining, roundTrip time.Duration) time.Duration {
	return max(remaining/2, ownTurnRoundTrips*roundTrip, time.Millisecond)
}

// The polls and the cleanup of intents.
const (
	// MaxStatusPollCount bounds the outstanding polls of one blocker.
	MaxStatusPollCount = 4
	// CleanupTimeout bounds an Abort or a Resolve in the background. Whoever finds the intent later repeats it.
	CleanupTimeout = 30 * time.Second
)
