package mesh

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const maxLagAge = policy.LagSampleCount * policy.LagSampleInterval * 3 / 2

// holdTimer keeps ownership from oscillating when owning is what causes the failure.
type holdTimer struct {
	holdTime   time.Duration
	releasedAt time.Time
}

func (h *holdTimer) chooseHoldTime() time.Duration {
	if h.holdTime = min(policy.ResignationTimeFactor*h.holdTime, policy.MaxResignationTime); time.Since(h.releasedAt) > policy.MaxResignationTime {
		h.holdTime = policy.MinResignationTime
	}
	return h.holdTime
}

// Resign fails the running calls, and gives up ownership until the store answers again.
func (m *Mesh) Resign() {
	current := m.service.term.Load()
	if current == nil || current.hasEnded.Swap(true) {
		return
	}
	current.cancel()
	m.Telemetry.CountEvent(telemetry.PeerResigned)
	m.announceState()
	m.Tasks.StartGoroutine(func(ctx context.Context) {
		hold := &m.service.resignationHold
		for holdTime := hold.chooseHoldTime(); background.SleepFor(ctx, holdTime) == nil; {
			if m.loadRoster(ctx) == nil {
				hold.releasedAt = time.Now()
				m.service.beginTerm()
				m.announceState()
				return
			}
		}
	})
}

// monitorLag declares the instance CPU-limited while it waits much longer for a CPU than its peers do.
// A CPU-limited member still serves calls, and FindOwner prefers it to no owner, so that a load that
// starves each of its owners in turn keeps one.
func (m *Mesh) monitorLag(ctx context.Context) {
	var hold holdTimer
	var heldUntil, equalAt time.Time
	var lag time.Duration
	var terms [policy.LagSampleCount]time.Duration
	for slowRoundCount := 0; ctx.Err() == nil; {
		for index, previous := range terms {
			terms[index] = m.measureDelay(ctx, m.Settings.AddJitter(policy.LagSampleInterval)) / policy.LagSampleCount
			lag += terms[index] - previous
			m.service.lag.Store(int64(lag))
		}
		isCPULimited := m.service.isCPULimited.Load()
		peerLag, isCompared := time.Duration(0), false
		if lag >= m.Settings.MaxSchedulingDelay {
			if peerLag, isCompared = m.sampleMedianLag(); !isCompared && time.Since(equalAt) > policy.CommonLagMemory {
				m.checkRandomPeers(policy.ComparedPeerCount) // A busy instance has enough replies without pings.
			} else if lag < policy.CPULimitLagRatio*peerLag {
				equalAt = time.Now()
			}
		}
		if slowRoundCount++; lag < max(m.Settings.MaxSchedulingDelay, policy.CPULimitLagRatio*peerLag) {
			slowRoundCount = 0
		}
		switch {
		case !isCPULimited && slowRoundCount >= policy.CPULimitRoundCount && isCompared:
			heldUntil = time.Now().Add(hold.chooseHoldTime())
			m.Telemetry.CountEvent(telemetry.PeerCPULimited)
		case isCPULimited && slowRoundCount == 0 && time.Now().After(heldUntil):
			hold.releasedAt = time.Now()
		default:
			continue
		}
		m.service.isCPULimited.Store(!isCPULimited)
		m.announceState()
	}
}

// sampleMedianLag returns the median lag of policy.ComparedPeerCount random peers that have replied within
// maxLagAge. It accepts fewer only if all others are down.
func (m *Mesh) sampleMedianLag() (median time.Duration, isKnown bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var lags []time.Duration
	hasOutdated := false
	ids := m.view.Load().ids
	for offset, startIndex := 0, int(m.Settings.GetRandom()%uint64(max(len(ids), 1))); offset < len(ids) && len(lags) < policy.ComparedPeerCount; offset++ {
		id := ids[(startIndex+offset)%len(ids)]
		if p := m.peers[id]; p != nil && time.Since(p.repliedAt) < maxLagAge {
			lags = append(lags, p.lag)
		} else if id != m.self.ID && (p == nil || !p.isDown()) {
			hasOutdated = true
		}
	}
	if slices.Sort(lags); len(lags) == 0 || len(lags) < policy.ComparedPeerCount && hasOutdated {
		return 0, false
	}
	return lags[len(lags)/2], true
}
