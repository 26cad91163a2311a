package policy

import "time"

// The direct route.
const (
	// HeadRecheckInterval is between the reloads of a head whose requests cannot be applied yet.
	HeadRecheckInterval = Interval(100 * time.Millisecond)
	// IgnoredWideConflictCount lost races start neither backoff nor combining on a head of a wide
	// attempt. One of its many heads loses that many by chance, and the slowest sets its latency.
	IgnoredWideConflictCount = 5
	// From ContendedRate requests per second, the first PUT of a head that has had races is polled too.
	ContendedRate = 1

	// From TailAge, a transaction is about to be among the slowest percent. From DeliveryTimeout it waits for something else than a PUT.
	TailAge = Timeout(200 * time.Millisecond)
)

// GetPutBackoff returns the mean wait of a writer that has lost conflictCount races for a head.
func GetPutBackoff(conflictCount int) Interval {
	const immediateRetryCount, maxDoublingCount = 3, 3
	if conflictCount <= immediateRetryCount {
		return 0
	}
	return Interval(25*time.Millisecond) << min(conflictCount-immediateRetryCount-1, maxDoublingCount)
}

// Posted requests.
const (
	// PollInterval is between the pipelined requests that wait for one step of a posted request: a
	// combiner's LISTs and its GETs of a Prewrite's head, and a sender's GETs of the lease and the result.
	PollInterval = Interval(25 * time.Millisecond)
	// FirstPollDelay is the time before which a posted request is rarely applied. After DeliveryTimeout, it has met a fault.
	FirstPollDelay  = Interval(115 * time.Millisecond)
	DeliveryTimeout = Timeout(500 * time.Millisecond)
	// OutboxSlotExpiry is the age of its last PUT at which a slot counts as free.
	OutboxSlotExpiry = 5 * time.Minute
)

// GetResultPollInterval returns the time between the GETs of a head by a sender that has waited for elapsed. The count
// of polls grows only with the logarithm of the wait: each downloads a head that is large because its combiner is late.
func GetResultPollInterval(elapsed, roundTrip time.Duration) time.Duration {
	return max((elapsed-FirstPollDelay.GetDuration(roundTrip))/5, PollInterval.GetDuration(roundTrip))
}

// EstimatePostingTime returns the time that a transaction needs if it waits for late combiners for delay,
// which may still be growing. A transaction that hasStarted needs less, since its Abort would be posted too.
func EstimatePostingTime(delay time.Duration, hasStarted bool) time.Duration {
	if hasStarted {
		return 2 * delay
	}
	return 3 * delay
}

// GetRepostTimeout returns how long after its posting a head must still lack a request, for the request to count as lost.
func GetRepostTimeout(repostCount int) Timeout {
	return Timeout(700*time.Millisecond) << min(repostCount, 3)
}

// GetBypassTimeout returns how long a combined head must stay unchanged before senders write it themselves.
// If the store refuses requests for the head, it delays the combiner too, and their PUTs would add to that.
func GetBypassTimeout(isCongested bool) Timeout {
	if isCongested {
		return Timeout(10 * time.Second)
	}
	return Timeout(1200 * time.Millisecond)
}

// GetBypassSpread returns the time over which the senders to a head of rate and size begin to write it themselves.
// All at once, their PUTs of a large head would keep its server too busy to accept any.
func GetBypassSpread(rate float64, size int) time.Duration {
	return time.Duration(min(rate*float64(max(size, 0))/minUploadRate, 2*CleanupTimeout.Seconds()) * float64(time.Second))
}

// The combiner.
const (
	// The combiner rewrites its lease LeaseRenewalPause after each reply. A sender
	// takes over a lease that it has seen unchanged for LeaseTimeout.
	LeaseRenewalPause = 20 * time.Millisecond
	LeaseTimeout      = Timeout(220 * time.Millisecond)
	// SecondRoleDelay is the time for which the combiner of one group leaves the free lease of another to
	// other senders. With its second read of the lease, they have a lead of about two round trips.
	SecondRoleDelay = Interval(50 * time.Millisecond)
	// CombinerRequestTimeout bounds a request for a lease, and a combiner's read of outboxes.
	CombinerRequestTimeout = Timeout(2 * time.Second)
	// MaxListCount bounds a combiner's outstanding LISTs.
	MaxListCount = 6
)

// The queue of a head.
const (
	// MaxWriteBaseAge is the age of a view up to which a PUT is tried on it.
	MaxWriteBaseAge = 200 * time.Millisecond
	// RoundTimeout bounds one PUT or GET, so that a queue notices cancelled requests.
	RoundTimeout = 10 * time.Second
)
