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
	storeBackoff placement.Backoff
	// lastPeerDelay is the duration of the peers' probes at comparedAt. peerDelay is the lower
	// of the last two, as the few peers of one comparison may have shared the fault.
	lastPeerDelay, peerDelay time.Duration
	comparedAt, probedAt     time.Time
	// hasStoreFault is the result of the last probe. isResigned also covers the backoff after it.
	hasStoreFault, isResigned bool
}

func (m *Mesh) monitorFitness(ctx context.Context) {
	f := &fitnessMonitor{Mesh: m}
	for background.SleepFor(ctx, policy.FitnessCheckInterval) == nil && !m.Tasks.IsDraining() {
		m.work.meter.RecordLag(m.getLag())
		m.checkCPU()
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
	if time.Since(f.comparedAt) > policy.FaultMemory {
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
	if f.isResigned = f.storeBackoff.UpdateBackoff(f.hasStoreFault, policy.MinUnfitTime, time.Now()); f.isResigned {
		f.Resign()
	} else if wasResigned {
		f.service.beginTerm()
		f.announceState()
	}
}
