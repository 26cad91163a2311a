package placement

import (
	"slices"
	"time"
)

// A member is unfit only in comparison with its peers. A fault that all share, such as an overload or
// a slow store, would follow the work to the next member, so it moves nothing.

const (
	// A member lags if it waits for a CPU lagRatio times as long as the median of its peers.
	lagRatio = 4
	// maxDeniedCoreCount is the CPU use below which a process cannot be the cause of its own lag.
	maxDeniedCoreCount = 0.2
	// A member's store connection is faulty if a PUT takes storeDelayRatio times as long as those of its peers, and minStoreDelay.
	// That leaves time for a hedge.
	storeDelayRatio = 3
	minStoreDelay   = 250 * time.Millisecond
	// lagsPerRequest bounds how often one store request waits for a CPU.
	lagsPerRequest = 8
	// A Backoff grows by backoffFactor with each recurrence, up to maxBackoff.
	backoffFactor = 4
	maxBackoff    = time.Minute
)

// GetMedian sorts durations, and returns the upper median or 0.
func GetMedian(durations []time.Duration) time.Duration {
	if slices.Sort(durations); len(durations) == 0 {
		return 0
	}
	return durations[len(durations)/2]
}

func isLagging(lag, peerLag, minLag time.Duration) bool {
	return lag >= max(minLag, lagRatio*peerLag, 1)
}

// WeighLag returns how much a duration with lag counts toward the time after which that is judged. A CPU quota
// causes a high lag, which stalls all work of the member, so a few of its periods suffice.
func WeighLag(lag, minLag, duration time.Duration) time.Duration {
	if lag/lagRatio >= minLag {
		return lagRatio * duration
	}
	return duration
}

// IsDeniedCPU reports whether a member that uses coreCount cores lags because of a quota or of other processes.
// A member that lags with more CPU time is only busy, and PlanAssignment takes a part of its units.
func IsDeniedCPU(lag, peerLag, minLag time.Duration, coreCount float64) bool {
	return isLagging(lag, peerLag, minLag) && coreCount < maxDeniedCoreCount
}

// CPUUse is what a member has measured of its own process.
type CPUUse struct {
	Lag time.Duration
	// CoreCount is its use of cores during the lag, and UsualCoreCount that before it.
	CoreCount, UsualCoreCount float64
}

// HasLostCPU reports whether the member gets at most half of its usual CPU time. No overload has that effect.
func (u CPUUse) HasLostCPU() bool { return 2*u.CoreCount <= u.UsualCoreCount }

// ShouldGiveUp reports whether the member gives up all its units. While the peers
// lag too, the lags differ widely by chance, and each move would add the load of a cold cache.
func (u CPUUse) ShouldGiveUp(peerLag, minLag time.Duration) bool {
	return IsDeniedCPU(u.Lag, peerLag, minLag, u.CoreCount) && (peerLag < minLag || u.HasLostCPU())
}

// GetMaxStoreDelay returns how long the store may keep a member with lag waiting, if a PUT takes its peers peerDelay.
func GetMaxStoreDelay(peerDelay, lag time.Duration) time.Duration {
	return max(minStoreDelay, storeDelayRatio*peerDelay) + lagsPerRequest*lag
}

// Backoff extends a fault, for longer each time that it recurs, so that work does not return to a member that flaps.
type Backoff struct {
	duration  time.Duration
	faultyAt  time.Time
	wasFaulty bool
}

// UpdateBackoff reports whether the fault is present at now, or has ended less than the backoff ago.
func (h *Backoff) UpdateBackoff(isFaulty bool, minDuration time.Duration, now time.Time) bool {
	if isFaulty && !h.wasFaulty {
		if h.duration = min(backoffFactor*h.duration, maxBackoff); now.Sub(h.faultyAt) > 2*maxBackoff {
			h.duration = minDuration
		}
	}
	if h.wasFaulty = isFaulty; isFaulty {
		h.faultyAt = now
	}
	return h.getRemainingTime(now) > 0
}

func (h *Backoff) getRemainingTime(now time.Time) time.Duration {
	return max(h.faultyAt.Add(h.duration).Sub(now), 0)
}
