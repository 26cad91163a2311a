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

	// Before it reads, a transaction waits up to MaxYieldCount times for the writers of its keys. It
	// does not wait for more than MaxYieldWriterCount at once, because others would have started by then.
	MaxYieldCount, MaxYieldWriterCount = 2, 3
	// minQueueLength keeps the keys busy: one transaction runs, one is next, and one is placing its locks.
	minQueueLength = 3
	// turnRoundTrips is the time from the end of one queued transaction to that of the next.
	turnRoundTrips = 8
)

// GetLeaseDuration returns the duration of a lease that an attempt renews at age. It
// grows with age, so that an attempt renews less often the later it is.
func GetLeaseDuration(expiry, age time.Duration) time.Duration {
	return min(max(expiry, age), maxLeaseFactor*expiry)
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

// MayJoinQueue reports whether a transaction of age, with remaining until its deadline, queues behind queueLength
// others. The limit rises with age, so no queue stays too long for the oldest transaction.
func MayJoinQueue(queueLength int, age, remaining, expiry, roundTrip time.Duration) bool {
	return queueLength < minQueueLength+int(age/(2*expiry)) && remaining > time.Duration((queueLength+1)*turnRoundTrips)*roundTrip
}

// GetQueueBackoff returns the mean time until a transaction of age checks a full queue again, whose first member has waited for queueDelay.
func GetQueueBackoff(age, queueDelay, expiry time.Duration) time.Duration {
	return min(max(age, queueDelay, time.Millisecond), maxLeaseFactor*expiry)
}
