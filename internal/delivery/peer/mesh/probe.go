package mesh

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// A probe is a conditional PUT of one small object. An instance and its peers probe the same object at the same time,
// so a difference lies in their connections, and not in the size of a head or in the storage node that holds it.

// A store at its request limit refuses at random, so one comparison cannot tell an unlucky member from a faulty one. A refusal
// counts against a member only if none of its peers meets any, and no probe is repeated until it succeeds.

const (
	// probeCopyCount concurrent PUTs keep one lost request from failing a probe.
	probeCopyCount = 2
	// maxProbeTryCount bounds the tries of an instance's own probe that the store refuses. A probe for a peer has one.
	maxProbeTryCount = 5
)

type probeResult struct {
	// isTimely means that this instance's probe has succeeded, and not much later than those of its peers.
	isTimely bool
	// hasPeerDelay means that peers were asked, and that most of their probes succeeded within peerDelay.
	hasPeerDelay bool
	peerDelay    time.Duration
	// ownDelay is the duration of this instance's probe, or of the wait for it.
	ownDelay time.Duration
	// isRefusalShared means that the store refuses the requests of this instance and of a peer. It excludes hasPeerDelay.
	isRefusalShared bool
}

// compareProbes asks the peers unless this instance's own probe succeeds within askDelay.
func (f *fitnessMonitor) compareProbes(ctx context.Context, askDelay time.Duration) (result probeResult) {
	ctx, cancel := context.WithTimeout(ctx, f.getReplyTimeout())
	defer cancel()
	slot, _ := f.view.Load().findMember(f.self.ID)
	if !f.hasStoreFault && f.Overload.IsStoreRefusing() && f.hasRefusedPeer(ctx, uint64(slot)) {
		return probeResult{isRefusalShared: true}
	}
	f.Telemetry.CountEvent(telemetry.PeerProbed)
	startedAt, succeeded := time.Now(), make(chan struct{})
	var succeededAt time.Time
	var wasRefused atomic.Bool
	f.Tasks.StartGoroutine(func(context.Context) {
		for range maxProbeTryCount {
			err := f.probeStore(ctx, uint64(slot))
			if err == nil {
				succeededAt = time.Now()
				close(succeeded)
			}
			if !errors.Is(err, objectstore.ErrThrottled) {
				return
			}
			wasRefused.Store(true)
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
	if wasRefused.Load() && f.hasRefusedPeer(ctx, uint64(slot)) {
		result.hasPeerDelay, result.isRefusalShared = false, true
	}
	return result
}

// hasRefusedPeer reports whether the store refuses the requests of any of a few random peers.
func (f *fitnessMonitor) hasRefusedPeer(ctx context.Context, slot uint64) bool {
	ids := f.selectRandomPeers(policy.ProbedPeerCount)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return f.waitForSuccesses(len(ids), 1, func(index int) error {
		if err := f.requestProbe(ctx, ids[index], slot); !errors.Is(err, RemoteError(errStoreRefusing.Error())) {
			return ErrUnavailable
		}
		return nil
	}) == nil
}

func (f *fitnessMonitor) selectRandomPeers(count int) (ids []MemberID) {
	for id := range f.iterateRandomPeers() {
		if ids = append(ids, id); len(ids) == count {
			break
		}
	}
	return ids
}

// selectResignedPeers returns up to count members that are down but reachable. They still serve probes.
func (f *fitnessMonitor) selectResignedPeers(count int) (ids []MemberID) {
	for id := range f.IterateOtherMembers() {
		if len(ids) < count && f.getHealth(id) == placement.Down && !f.table.isUnreachable(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (f *fitnessMonitor) requestProbe(ctx context.Context, id MemberID, slot uint64) error {
	var e codec.Encoder
	e.PutUint(slot)
	_, err := f.caller.callControl(ctx, id, controlProbeStore, e.Bytes)
	return err
}

// requestProbes returns when the probes of most of a few random peers have succeeded. If the store
// answers no request of this instance, those may share its outage, so it then asks further peers too.
// Resigned ones are last. After two zones have lost the store in turn, only those reach it.
func (f *fitnessMonitor) requestProbes(ctx context.Context, slot uint64) error {
	ids := f.selectRandomPeers(maxFanOut)
	requiredCount := max((min(len(ids), policy.ProbedPeerCount)+1)/2, 1)
	ids = append(ids, f.selectResignedPeers(policy.ProbedPeerCount)...)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return f.waitForSuccesses(len(ids), requiredCount, func(index int) error {
		if delay := placement.GetMaxStoreDelay(0, 0) * time.Duration(index/policy.ProbedPeerCount) / 2; delay > 0 &&
			(background.SleepFor(ctx, delay) != nil || f.store.GetSilence() < placement.GetMaxStoreDelay(0, f.getLag())) {
			return ErrUnavailable
		}
		return f.requestProbe(ctx, ids[index], slot)
	})
}

// errStoreRefusing is the reply to a request for a probe. Its text is part of the peer protocol.
var errStoreRefusing = errors.New("the store refuses requests")

// serveProbe sends no PUT while the store refuses this instance's requests.
func (f *fitnessMonitor) serveProbe(ctx context.Context, d *codec.Decoder) error {
	slot := d.GetUint()
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	if f.hasMetRefusals() {
		return errStoreRefusing
	}
	err := f.probeStore(ctx, slot)
	if f.hasMetRefusals() { // The other copy may have succeeded.
		return errStoreRefusing
	}
	return err
}

func (f *fitnessMonitor) hasMetRefusals() bool {
	return f.Overload.IsStoreRefusing() || f.store.GetUptime() < time.Duration(f.probeRefusedUntil.Load())
}

// probeStore never replaces a proof. A failed condition shows as much as a success.
func (f *fitnessMonitor) probeStore(ctx context.Context, slot uint64) error {
	return f.waitForSuccesses(probeCopyCount, 1, func(int) error {
		err := f.store.CreateObject(storeio.WithFinalRefusals(ctx), f.names.GetProofName(slot%proofSlotCount), encodeProof(0, ""))
		if errors.Is(err, objectstore.ErrThrottled) {
			f.probeRefusedUntil.Store(int64(f.store.GetUptime() + policy.MinProbeInterval))
		}
		return err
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
