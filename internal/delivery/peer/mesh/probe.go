package mesh

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A probe is a conditional PUT of one small object. An instance and its peers probe the same object at the same time,
// so a difference lies in their connections, and not in the size of a head or in the storage node that holds it.

// probeCopyCount concurrent PUTs keep one lost request from failing a probe.
const probeCopyCount = 2

type probeResult struct {
	// isTimely means that this instance's probe has succeeded, and not much later than those of its peers.
	isTimely bool
	// hasPeerDelay means that peers were asked, and that most of their probes succeeded within peerDelay.
	hasPeerDelay bool
	peerDelay    time.Duration
	// ownDelay is the duration of this instance's probe, or of the wait for it.
	ownDelay time.Duration
}

// compareProbes asks the peers unless this instance's own probe succeeds within askDelay.
func (f *fitnessMonitor) compareProbes(ctx context.Context, askDelay time.Duration) (result probeResult) {
	ctx, cancel := context.WithTimeout(ctx, f.getReplyTimeout())
	defer cancel()
	f.Telemetry.CountEvent(telemetry.PeerProbed)
	slot, _ := f.view.Load().findMember(f.self.ID)
	startedAt, succeeded := time.Now(), make(chan struct{})
	var succeededAt time.Time
	f.Tasks.StartGoroutine(func(context.Context) {
		if f.probeStore(ctx, uint64(slot)) == nil {
			succeededAt = time.Now()
			close(succeeded)
		}
	})
	_ = background.SleepUnless(ctx, askDelay, succeeded) // The probes end with ctx.
	if !background.IsClosed(succeeded) {
		askedAt := time.Now()
		result.hasPeerDelay = f.requestProbes(ctx, uint64(slot)) == nil
		result.peerDelay = time.Since(askedAt)
		_ = background.SleepUnless(ctx, placement.GetMaxStoreDelay(result.peerDelay, f.getLag())-time.Since(startedAt), succeeded)
		// A pause of this process shows in the lag only afterwards.
		_ = background.SleepUnless(ctx, policy.MinPingTimeout+placement.GetMaxStoreDelay(0, f.getLag())-placement.GetMaxStoreDelay(0, 0), succeeded)
	}
	result.isTimely, result.hasPeerDelay = background.IsClosed(succeeded), result.hasPeerDelay && ctx.Err() == nil
	if result.ownDelay = time.Since(startedAt); result.isTimely {
		result.ownDelay = succeededAt.Sub(startedAt)
	}
	return result
}

// requestProbes returns when the probes of most of a few random peers have succeeded. If the store
// answers no request of this instance, those may share its outage, so it then asks further peers too.
func (f *fitnessMonitor) requestProbes(ctx context.Context, slot uint64) error {
	var ids []MemberID
	for id := range f.iterateRandomPeers() {
		if len(ids) < maxFanOut {
			ids = append(ids, id)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var e codec.Encoder
	e.PutUint(slot)
	return f.waitForSuccesses(len(ids), max((min(len(ids), policy.ProbedPeerCount)+1)/2, 1), func(index int) error {
		if delay := placement.GetMaxStoreDelay(0, 0) * time.Duration(index/policy.ProbedPeerCount) / 2; delay > 0 &&
			(background.SleepFor(ctx, delay) != nil || f.store.GetSilence() < placement.GetMaxStoreDelay(0, f.getLag())) {
			return ErrUnavailable
		}
		_, err := f.caller.callControl(ctx, ids[index], controlProbeStore, e.Bytes)
		return err
	})
}

func (f *fitnessMonitor) serveProbe(ctx context.Context, d *codec.Decoder) error {
	slot := d.GetUint()
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	return f.probeStore(ctx, slot)
}

// probeStore never replaces a proof. A failed condition shows as much as a success.
func (f *fitnessMonitor) probeStore(ctx context.Context, slot uint64) error {
	return f.waitForSuccesses(probeCopyCount, 1, func(int) error {
		return f.store.CreateObject(ctx, f.names.GetProofName(slot%proofSlotCount), encodeProof(0, ""))
	})
}

// waitForSuccesses starts callCount calls. It returns nil once requiredCount have succeeded, or else an error after the last.
func (f *fitnessMonitor) waitForSuccesses(callCount, requiredCount int, call func(index int) error) error {
	results, lastErr := make(chan error, callCount), ErrUnavailable
	for index := range callCount {
		f.Tasks.StartGoroutine(func(context.Context) { results <- call(index) })
	}
	for range callCount {
		if err := <-results; err != nil {
			lastErr = err
		} else if requiredCount--; requiredCount == 0 {
			return nil
		}
	}
	return lastErr
}
