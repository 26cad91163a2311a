package mesh

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// An instance whose work is late compares itself with its peers, and gives up its units if the cause is its own.
// It tells them directly, so that they fail over without the coordinator and without the store.

// fitnessMonitor is the state of monitorFitness.
type fitnessMonitor struct {
	*Mesh
	storeHold, cpuHold placement.Hold
	// lastPeerDelay is the duration of the peers' probes at comparedAt. peerDelay is the lower
	// of the last two, as the few peers of one comparison may have shared the fault.
	lastPeerDelay, peerDelay time.Duration
	comparedAt, probedAt     time.Time
	// hasStoreFault is the result of the last probe. isResigned also covers the hold after it.
	hasStoreFault, isResigned bool
	// windowStart is when the lag began or was last judged. The process had used windowCPUTime by then.
	windowStart            time.Time
	windowCPUTime          time.Duration
	isLagging, isDeniedCPU bool
	pingedAt               time.Time
}

func (m *Mesh) monitorFitness(ctx context.Context) {
	f := &fitnessMonitor{Mesh: m, windowStart: time.Now(), windowCPUTime: m.getCPUTime()}
	for background.SleepFor(ctx, policy.FitnessCheckInterval) == nil && !m.Tasks.IsDraining() {
		f.checkCPU()
		f.checkStore(ctx)
	}
}

// Resign fails the running calls, and gives up all units until a probe of the store succeeds.
func (m *Mesh) Resign() {
	if current := m.service.term.Load(); current != nil && !current.hasEnded.Swap(true) {
		current.cancel()
		m.Telemetry.CountEvent(telemetry.PeerResigned)
		m.announceState()
	}
}

func (f *fitnessMonitor) checkStore(ctx context.Context) {
	if f.isRejected.Load() || f.service.term.Load().hasEnded.Load() && !f.isResigned { // A rejection needs no comparison.
		f.hasStoreFault, f.probedAt = true, time.Now()
	}
	if time.Since(f.comparedAt) > policy.PeerDelayMemory {
		f.lastPeerDelay, f.peerDelay = 0, 0
	}
	if time.Since(f.probedAt) >= policy.MinProbeInterval && (f.hasStoreFault || f.getStoreDelay() > placement.GetMaxStoreDelay(f.peerDelay, f.getLag())) {
		result := f.compareProbes(ctx)
		if f.probedAt = time.Now(); result.hasPeerDelay {
			f.peerDelay, f.lastPeerDelay, f.comparedAt = min(f.lastPeerDelay, result.peerDelay), result.peerDelay, f.probedAt
		}
		f.hasStoreFault = !result.isTimely && (f.hasStoreFault || result.hasPeerDelay)
	}
	wasResigned := f.isResigned
	if f.isResigned = f.storeHold.UpdateHold(f.hasStoreFault, policy.MinUnfitTime, time.Now()); f.isResigned {
		f.Resign()
	} else if wasResigned {
		f.service.beginTerm()
		f.announceState()
	}
}

// checkCPU judges a lag that has lasted for a whole window. That excludes a single pause, and gives the peers time to measure a common load.
func (f *fitnessMonitor) checkCPU() {
	lag, minLag, elapsed := f.getLag(), f.Settings.MaxSchedulingDelay, time.Since(f.windowStart)
	wasLagging := f.isLagging
	if f.isLagging = lag >= minLag; f.isLagging && wasLagging && elapsed < policy.LagWindow {
		return
	}
	cpuTime := f.getCPUTime()
	if coreCount := float64(cpuTime-f.windowCPUTime) / float64(elapsed); !wasLagging || !placement.IsDeniedCPU(lag, 0, minLag, coreCount) {
		f.isDeniedCPU = false
	} else if peerLag, isKnown := f.sampleMedianLag(); isKnown {
		f.isDeniedCPU = placement.IsDeniedCPU(lag, peerLag, minLag, coreCount)
	} else if time.Since(f.pingedAt) > policy.LagPingInterval {
		f.pingedAt = time.Now()
		f.checkRandomPeers(policy.ComparedPeerCount) // A busy instance has enough replies without pings.
		return
	} else if time.Since(f.pingedAt) < policy.LagWindow {
		return
	}
	f.windowStart, f.windowCPUTime = time.Now(), cpuTime
	if isLimited := f.cpuHold.UpdateHold(f.isDeniedCPU, policy.MinUnfitTime, time.Now()); f.service.isCPULimited.Swap(isLimited) != isLimited {
		if f.announceState(); isLimited {
			f.Telemetry.CountEvent(telemetry.PeerCPULimited)
		}
	}
}

// sampleMedianLag returns the median lag of policy.ComparedPeerCount random peers that have replied within
// half a window. It accepts fewer only if all others are down.
func (m *Mesh) sampleMedianLag() (median time.Duration, isKnown bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var lags []time.Duration
	hasOutdated := false
	for id := range m.iterateRandomPeers() {
		if p := m.peers[id]; p == nil || time.Since(p.repliedAt) > policy.LagWindow/2 {
			hasOutdated = true
		} else if lags = append(lags, p.lag); len(lags) == policy.ComparedPeerCount {
			return placement.GetMedian(lags), true
		}
	}
	return placement.GetMedian(lags), len(lags) > 0 && !hasOutdated
}
