package partition

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/layout"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxAlignedRevision leaves half of the revisions that fit in an object name.
const maxAlignedRevision = 1 << 47

// maxSampleRetryCount bounds the repetitions of one check of a boundary.
const maxSampleRetryCount = 8

// scheduleMergeCheck checks the lower boundary of the head at start after a delay, and again for as long as this instance is its owner.
func (m *Manager) scheduleMergeCheck(start string, demand float64) {
	if m.Settings.MergeDelay == 0 {
		return
	}
	m.layout.mutex.Lock()
	defer m.layout.mutex.Unlock()
	_, isScheduled := m.layout.demands[start]
	start = strings.Clone(start)
	if m.layout.demands[start] = demand; isScheduled {
		return
	}
	m.Tasks.StartGoroutine(func(ctx context.Context) {
		for isRepeated := true; isRepeated && m.waitForMergeCheck(ctx); {
			isRepeated = m.runMergeCheck(ctx, start)
		}
		m.layout.mutex.Lock()
		defer m.layout.mutex.Unlock()
		delete(m.layout.demands, start)
	})
}

// waitForMergeCheck reports whether a check is due after the delay. In store-only mode, an instance that has become idle sends no request.
func (m *Manager) waitForMergeCheck(ctx context.Context) bool {
	delay, maxIdleTime := m.Settings.AddJitter(policy.MergeWindowCount*m.Settings.LayoutWindow), m.Settings.LayoutWindow/4
	_ = background.SleepFor(ctx, delay-maxIdleTime) // The next call reports a cancellation.
	sequence := m.heads.GetLastSequence()
	return background.SleepFor(ctx, maxIdleTime) == nil && (m.Peers != nil || m.heads.GetLastSequence() != sequence)
}

// runMergeCheck reports whether the head at start needs another check.
func (m *Manager) runMergeCheck(ctx context.Context, start string) bool {
	defer m.Tasks.EndTask()
	conditions := m.getLayoutConditions()
	if !m.Tasks.BeginTask() || conditions.HasOwners && !m.isOwner(start) {
		return false
	}
	if cached := m.heads.GetView(start); cached == nil || !cached.IsActive() || conditions.IsIdle(cached.Head) {
		return false
	}
	if len(start) > len(keyrange.UserNamespace) && !conditions.IsOverloaded && (!conditions.HasOwners || conditions.PaysToMerge(m.estimateTotalDemand())) {
		ctx, cancel := context.WithTimeout(ctx, policy.MaintenanceTimeout)
		defer cancel()
		m.Telemetry.ReportFailure(ctx, "merge", m.checkBoundary(ctx, start, maxSampleRetryCount))
	}
	return conditions.HasOwners
}

// estimateTotalDemand returns the requests per second of the database, if all members are as busy as this one.
func (m *Manager) estimateTotalDemand() (total float64) {
	memberCount := float64(m.Peers.Mesh.GetMemberCount())
	m.layout.mutex.Lock()
	defer m.layout.mutex.Unlock()
	for _, demand := range m.layout.demands {
		total += demand * memberCount
	}
	return total
}

// checkBoundary merges the head at start into its lower neighbor, if package layout decides so.
func (m *Manager) checkBoundary(ctx context.Context, start string, retryCount int) error {
	upper, err := m.LoadHeadByStart(ctx, start)
	if err != nil || !upper.CanFreeze() || upper.IsCongested {
		return err
	}
	lower, err := m.LoadHeadAt(ctx, directory.Position{Key: start, IsBefore: true}, m.RequireFresh())
	if err != nil || !lower.IsActive() || lower.Keys.End != start {
		return err
	}
	conditions := m.getLayoutConditions()
	demand := conditions.GetPeakDemand(upper.Head)
	m.scheduleMergeCheck(start, demand)
	switch reason := conditions.DecideMerge(lower.Head, upper.Head); {
	case reason == layout.NeedsSample && retryCount > 0 && !m.Tasks.IsDraining():
		if err := background.SleepUnless(ctx, m.Settings.AddJitter(m.Settings.SplitWindow), m.Tasks.GetDraining()); err != nil {
			return err
		}
		return m.checkBoundary(ctx, start, retryCount-1)
	case reason == layout.NoMerge || reason == layout.NeedsSample:
		return nil
	case !conditions.HasOwners: // Nobody can pause the flushes, so the trees are joined after the Freeze.
		return m.freezeBusyHead(ctx, upper)
	case reason == layout.MergeForLatency:
		demand = math.Inf(-1)
	}
	return m.mergeOwnedHead(ctx, lower, upper, demand)
}

// mergeOwnedHead merges view's head into lower, if the owner of that has room for demand.
func (m *Manager) mergeOwnedHead(ctx context.Context, lower, view *View, demand float64) error {
	start, revision := view.Keys.Start, max(lower.Revision, view.Revision)
	deadline := time.Now().Add(m.Store.GetDelay(policy.FlushPauseTimeout - policy.OverloadTimeout)) // The rest of the pause is for the Freeze and the Absorb.
	resumeFlushes := m.pauseFlushes(view, revision)
	if resumeFlushes == nil {
		return nil
	}
	defer resumeFlushes()
	if !m.reserveNeighbor(ctx, lower, demand, revision) {
		return nil
	}
	view, err := m.waitForLastFlush(ctx, view)
	if view == nil || !m.isOwner(start) { // A move that was prepared before the pause has not waited for it.
		return err
	}
	if lower, err = m.LoadHeadByStart(ctx, lower.Keys.Start); err != nil || !lower.IsActive() || lower.Keys.End != start {
		return err
	}
	if err = m.MergeBusyHead(ctx, lower, view, deadline); errors.Is(err, failure.ErrReclaimed) {
		return nil // One of the two has been flushed.
	}
	if m.merges.absorbed.Contains(start) {
		m.Telemetry.CountEvent(telemetry.OwnerMerge)
	}
	return err
}

// reserveNeighbor reports whether the owner of lower has room for demand, and has then called pauseFlushes.
func (m *Manager) reserveNeighbor(ctx context.Context, lower *View, demand float64, minRevision uint64) bool {
	var e codec.Encoder
	e.PutRange(lower.Keys)
	e.PutUint(math.Float64bits(demand))
	e.PutUint(minRevision)
	d, err := m.Peers.CallOwner(ctx, peer.HashHead(lower.Keys.Start), peer.MethodReserveMerge, e.Bytes)
	return err == nil && d.GetBool()
}

func (m *Manager) serveReservation(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	keys, demand, minRevision := d.GetRange(), math.Float64frombits(d.GetUint()), d.GetUint()
	if minRevision > maxAlignedRevision {
		d.RecordError("the revision is too high")
	}
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	view, err := m.heads.LoadView(ctx, keys.Start, Freshness{})
	if err != nil {
		return err
	}
	conditions := m.getLayoutConditions()
	isAccepted := view.Keys == keys && conditions.FitsOneHead(conditions.GetPeakDemand(view.Head)+demand) && m.pauseFlushes(view, minRevision) != nil
	if isAccepted {
		view, err = m.waitForLastFlush(ctx, view)
	}
	e.PutBool(isAccepted && view != nil)
	return err
}

// delegateMerge reports whether the owner of the frozen head at start has finished its merge.
// If every waiting instance took over a slow merge, their copies of it would overload the store.
func (m *Manager) delegateMerge(ctx context.Context, start string) bool {
	if m.Peers == nil {
		return false
	}
	var e codec.Encoder
	e.PutString(start)
	_, err := m.Peers.CallOwner(ctx, peer.HashHead(start), peer.MethodFinishMerge, e.Bytes)
	return err == nil
}

func (m *Manager) serveMerge(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start := d.GetString()
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	e.PutBool(true)
	view, err := m.heads.LoadView(ctx, start, Freshness{})
	if err == nil && view.IsActive() {
		view, err = m.LoadHeadByStart(ctx, start)
	}
	if err != nil || view.Phase != head.PhaseFrozen {
		return err
	}
	return m.waitForAbsorption(ctx, view, !view.Head.IsCopied) // A former owner may have prepared the merge, and be about to install it.
}
