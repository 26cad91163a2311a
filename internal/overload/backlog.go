package overload

import (
	"fmt"
	"time"
)

// ErrBacklog is the ErrShed of a write that the queue of its head has not accepted.
var ErrBacklog = fmt.Errorf("%w, as the partition has more writes than it can apply", ErrShed)

// IsBacklogTooLong reports whether a write with remaining until its deadline stays out of a head's queue, whose queuedCount
// requests have medianAge. A few requests may be slow for reasons of their own, and a slow store delays any count alike.
//
// roundTrip follows a slowdown of the store only after some replies. Until medianAge reaches signalMemory, the queue may
// have waited for nothing but the first slow PUTs, so it refuses only the writes that it would probably answer too late.
func IsBacklogTooLong(queuedCount int, medianAge, roundTrip, remaining time.Duration) bool {
	const minCount, minRoundTripCount = 16, 4
	requiredTime := 16 * medianAge
	if medianAge < signalMemory {
		requiredTime = 4 * medianAge
	}
	return queuedCount >= minCount && medianAge > minRoundTripCount*roundTrip && remaining < requiredTime
}

// GetWriteShare returns the part of its usual limits up to which the owner of a head takes writes. buildTime is that of the head's last revision.
//
// Each queued write keeps a goroutine, and each revision copies the whole head. An owner that is short of CPU and kept
// its limits would spend most of its time on those and on garbage collection, and its flushes and splits would take seconds.
func GetWriteShare(lag, maxLag, buildTime time.Duration) float64 {
	const maxBuildTime = 50 * time.Millisecond
	return getServedShare(PriorityWait, max((float64(lag)+1)/(float64(maxLag)+1), float64(buildTime)/float64(maxBuildTime)))
}

// GetWithdrawalMargin returns how long before its deadline an owner refuses a Commit that has arrived with remaining, and is still
// in no PUT. That is the time of a PUT and of the reply, on a store with slowRoundTrip and in an instance with lag.
func GetWithdrawalMargin(remaining, slowRoundTrip, lag time.Duration) time.Duration {
	return min(2*slowRoundTrip+GetLagTime(lag), remaining/4)
}
