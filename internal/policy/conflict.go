package policy

import (
	"time"
)

// The measurements behind this file are in journal/conflict-progress.md.

const (
	// WoundDelay is how long an attempt waits for a younger one, whatever the lease of that.
	WoundDelay = Timeout(1500 * time.Millisecond)
	// WideResolveDelay is the time in which the waiters of an attempt notice its commit and commit too.
	WideResolveDelay = Interval(400 * time.Millisecond)

	statusPollInterval     = Interval(50 * time.Millisecond)
	wideStatusPollInterval = Interval(15 * time.Millisecond)
	pollDivisor            = 16

	// maxLeaseFactor times an attempt's expiry bounds how long it blocks others after its death.
	maxLeaseFactor = 4

	// MaxYieldCount is how often a transaction waits for the writers of some keys before it reads them.
	MaxYieldCount = 2
	// minQueueLength keeps the keys busy: one transaction runs, one is next, and one is placing its locks.
	minQueueLength = 3
	// MaxRequeueCount is how often a transaction goes last in a queue. After that it keeps its priority.
	MaxRequeueCount = 8
	// MaxCombinerRaceCount is how many PUTs a queued transaction tries beside the combiner of a head.
	MaxCombinerRaceCount = 2
	// turnRoundTrips is the time from the end of one queued transaction to that of the next.
	turnRoundTrips = 8
)

// GetLeaseDuration returns the duration of a lease that an attempt renews at age. It
// grows with age, so that an attempt renews less often the later it is.
func GetLeaseDuration(expiry, age time.Duration) time.Duration {
	return min(max(expiry, age), maxLeaseFactor*expiry, max(expiry, MaxIntentExpiry))
}

// GetStatusPollInterval returns the time between two polls of a blocker, if none has ended for waited. The
// count of polls grows only with the logarithm of a long wait. They are a small share of the requests of a wide blocker.
func GetStatusPollInterval(waited, roundTrip time.Duration, isWide bool) time.Duration {
	interval := statusPollInterval
	if isWide {
		interval = wideStatusPollInterval
	}
	return max(interval.GetDuration(roundTrip), waited/pollDivisor)
}

// Queue describes the attempts that have advisory locks on the keys of a transaction.
type Queue struct {
	// Attempts on disjoint keys share a turn.
	AttemptCount, TurnCount int
	// Delay is how long the first has been queued.
	Delay time.Duration
}

// MayJoinQueue reports whether a transaction of age, with remaining until its deadline, joins queue. The limit
// rises with age, so no queue stays too long for the oldest transaction. It is also higher for one that spans
// the queues of several keys, which are seldom all short at once.
func MayJoinQueue(queue Queue, age, remaining, expiry, roundTrip time.Duration) bool {
	limit := minQueueLength + int(age/(2*expiry)) + min(queue.AttemptCount-queue.TurnCount, minQueueLength-1)
	return queue.TurnCount < limit && remaining > queue.Delay/2+time.Duration((queue.TurnCount+1)*turnRoundTrips)*roundTrip
}

// GetQueueBackoff returns the mean time until a transaction of age checks a full queue again, whose first member has waited for queueDelay.
func GetQueueBackoff(age, queueDelay, expiry time.Duration) time.Duration {
	return min(max(age, queueDelay, time.Millisecond), maxLeaseFactor*expiry)
}

// The polls and the cleanup of intents.
const (
	// MaxStatusPollCount bounds the outstanding polls of one blocker.
	MaxStatusPollCount = 4
	// CleanupTimeout bounds an Abort or a Resolve in the background. Whoever finds the intent later repeats it.
	CleanupTimeout = 30 * time.Second

	// ExpiryCheckRampRatio is the count of expiries over which the probability of a check rises to its maximum.
	ExpiryCheckRampRatio = 4
)
