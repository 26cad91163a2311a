package overload

import (
	"fmt"
	"time"
)

// ErrBacklog is the ErrShed of a write that the queue of its head has not accepted.
var ErrBacklog = fmt.Errorf("%w, as the partition has more writes than it can apply", ErrShed)

// IsBacklogTooLong reports whether a write with remaining until its deadline stays out of a head's queue, whose queuedCount
// requests have medianAge. A few requests may be slow for reasons of their own, and a slow store delays any count alike.
func IsBacklogTooLong(queuedCount int, medianAge, roundTrip, remaining time.Duration) bool {
	const minCount, minRoundTripCount, ageFactor = 16, 4, 16
	return queuedCount >= minCount && medianAge > minRoundTripCount*roundTrip && remaining < ageFactor*medianAge
}
