package mesh

import (
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// cpuMonitor is the state of checkCPU.
type cpuMonitor struct {
	mutex   sync.Mutex
	backoff placement.Backoff
	// windowStart is when the lag began or was last judged. The process had used windowCPUTime by then.
	windowStart   time.Time
	windowCPUTime time.Duration
	// weightedTime is the sum of placement.WeighLag in the window, up to checkedAt.
	weightedTime time.Duration
	checkedAt    time.Time
	// usualCoreCount is a moving average over about the last window without a lag.
	usualCoreCount         float64
	isLagging, isDeniedCPU bool
	pingedAt               time.Time
}

// checkCPU judges a lag that has lasted for a whole window. That excludes a single pause, and gives the peers time to measure a common load.
// A high lag is judged sooner if the process has lost most of its CPU time.
// Messages call it too, because a throttled process may not run the goroutine of monitorFitness for seconds.
func (f *fitnessMonitor) checkCPU() {
	c := &f.cpu
	if !c.mutex.TryLock() {
		return
	}
	defer c.mutex.Unlock()
	lag, minLag, elapsed := f.getLag(), f.Settings.MaxSchedulingDelay, time.Since(c.windowStart)
	wasLagging := c.isLagging
	c.weightedTime += placement.WeighLag(lag, minLag, min(time.Since(c.checkedAt), policy.FitnessCheckInterval))
	if c.isLagging, c.checkedAt = lag >= minLag, time.Now(); c.isLagging && wasLagging && max(elapsed, c.weightedTime) < policy.LagWindow {
		return
	}
	cpuTime := f.getCPUTime()
	use := placement.CPUUse{Lag: lag, CoreCount: float64(cpuTime-c.windowCPUTime) / float64(max(elapsed, 1)), UsualCoreCount: c.usualCoreCount}
	if !wasLagging {
		c.usualCoreCount += (use.CoreCount - c.usualCoreCount) * min(elapsed.Seconds()/policy.LagWindow.Seconds(), 1)
	}
	if !wasLagging || !use.ShouldGiveUp(0, minLag) {
		c.isDeniedCPU = false
	} else if elapsed < policy.LagWindow && !use.HasLostCPU() {
		return
	} else if peerLag, isKnown := f.table.sampleMedianLag(min(elapsed, policy.LagWindow) / 2); isKnown {
		c.isDeniedCPU = use.ShouldGiveUp(peerLag, minLag)
	} else if time.Since(c.pingedAt) > policy.MinProbeInterval {
		c.pingedAt = time.Now()
		f.pings.checkRandomPeers(policy.ComparedPeerCount) // A busy instance has enough replies without pings.
		return
	} else if time.Since(c.pingedAt) < policy.LagWindow {
		return
	}
	c.windowStart, c.windowCPUTime, c.weightedTime = time.Now(), cpuTime, 0
	if isLimited := c.backoff.UpdateBackoff(c.isDeniedCPU, policy.MinUnfitTime, time.Now()); f.service.isCPULimited.Swap(isLimited) != isLimited {
		if f.table.announceState(); isLimited {
			f.Telemetry.CountEvent(telemetry.PeerCPULimited)
		}
	}
}

// sampleMedianLag returns the median lag of policy.ComparedPeerCount random peers that have replied within
// maxAge. It accepts fewer only if all others are down.
func (t *peerTable) sampleMedianLag(maxAge time.Duration) (median time.Duration, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var lags []time.Duration
	hasOutdated := false
	for id := range t.iterateRandomPeers() {
		if p := t.peers[id]; p == nil || time.Since(p.repliedAt) > maxAge {
			hasOutdated = true
		} else if lags = append(lags, p.lag); len(lags) == policy.ComparedPeerCount {
			return placement.GetMedian(lags), true
		}
	}
	return placement.GetMedian(lags), len(lags) > 0 && !hasOutdated
}
