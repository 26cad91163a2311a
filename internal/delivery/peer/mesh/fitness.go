package mesh

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// An instance whose work is late compares itself with its peers, and gives up its units if the cause is its own.
// It tells them directly, so that they fail over without the coordinator and without the store.

// fitnessMonitor decides whether this instance has the CPU time and the store access for its units.
type fitnessMonitor struct {
	*Topology
	table  *peerTable
	pings  *pingMonitor
	caller *Caller

	work work
	cpu  cpuMonitor
	// Tests replace getCPUTime.
	getCPUTime func() time.Duration
	// probeRefusedUntil is the uptime up to which the last refusal of a probe answers the peers' requests for one.
	probeRefusedUntil atomic.Int64

	// Only monitorFitness uses the other fields.
	storeBackoff placement.Backoff
	storeLatency placement.LatencyComparison
	// lastPeerDelay is the duration of the peers' probes at comparedAt. peerDelay is the lower
	// of the last two, as the few peers of one comparison may have shared the fault.
	lastPeerDelay, peerDelay time.Duration
	comparedAt, probedAt     time.Time
	// refusalSharedAt is the time of the last probeResult with isRefusalShared.
	refusalSharedAt time.Time
	// hasStoreFault is the result of the last probe. isResigned also covers the backoff after it.
	hasStoreFault, isResigned bool
}

func (f *fitnessMonitor) monitorFitness(ctx context.Context) {
	for {
		sample := placement.LagSample{Lag: f.getLag(), Interval: policy.FitnessCheckInterval}
		if sample.Lateness = f.Settings.MeasureLag(ctx, sample.Interval); ctx.Err() != nil || f.Tasks.IsDraining() {
			return
		}
		if f.Telemetry.AddCount(telemetry.PeerLagTime, int(sample.GetWaitTime().Microseconds())); f.work.meter.RecordLag(sample) {
			background.NotifyChannel(f.table.reportRequested)
		}
		f.checkCPU()
		f.checkStore(ctx)
	}
}

// endTerm is Mesh.Resign.
func (f *fitnessMonitor) endTerm() {
	if current := f.service.term.Load(); current != nil && !current.hasEnded.Swap(true) {
		current.cancelCalls()
		f.Telemetry.CountEvent(telemetry.PeerResigned)
		f.table.announceState()
	}
}

func (f *fitnessMonitor) checkStore(ctx context.Context) {
	if f.isRejected.Load() || f.service.term.Load().hasEnded.Load() && !f.isResigned { // A rejection needs no comparison.
		f.hasStoreFault, f.probedAt = true, time.Now()
	}
	if time.Since(f.comparedAt) > policy.FaultMemory {
		f.lastPeerDelay, f.peerDelay = 0, 0
	}
	comparesLatency := !f.hasStoreFault && time.Since(f.refusalSharedAt) >= policy.MinProbeInterval && f.storeLatency.NeedsProbe(f.getUsualStoreDelay(), f.getLag(), time.Now())
	if comparesLatency || time.Since(f.probedAt) >= policy.MinProbeInterval && (f.hasStoreFault || f.getStoreDelay() > placement.GetMaxStoreDelay(f.peerDelay, f.getLag())) {
		askDelay := placement.GetMaxStoreDelay(0, f.getLag()) / 2
		if comparesLatency {
			askDelay = 0
		}
		result := f.compareProbes(ctx, askDelay)
		if comparesLatency {
			f.storeLatency.AddProbe(result.ownDelay, result.peerDelay, result.hasPeerDelay, f.getLag(), time.Now())
		}
		if f.probedAt = time.Now(); result.hasPeerDelay {
			f.peerDelay, f.lastPeerDelay, f.comparedAt = min(f.lastPeerDelay, result.peerDelay), result.peerDelay, f.probedAt
		}
		if result.isRefusalShared {
			f.refusalSharedAt = f.probedAt
		}
		f.hasStoreFault = !result.isTimely && (f.hasStoreFault || result.hasPeerDelay)
	}
	wasResigned := f.isResigned
	if f.isResigned = f.storeBackoff.UpdateBackoff(f.hasStoreFault || f.storeLatency.IsSlow(), policy.MinUnfitTime, time.Now()); f.isResigned {
		f.endTerm()
	} else if wasResigned {
		f.service.beginTerm()
		f.table.announceState()
	}
}
