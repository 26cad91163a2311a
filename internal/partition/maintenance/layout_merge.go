package maintenance

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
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
func (l *Layout) scheduleMergeCheck(start string, demand float64) {
	if l.Settings.MergeDelay == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isScheduled := l.demands[start]
	start = strings.Clone(start)
	if l.demands[start] = demand; isScheduled {
		return
	}
	l.Tasks.StartGoroutine(func(ctx context.Context) {
		for isRepeated := true; isRepeated && l.waitForMergeCheck(ctx); {
			isRepeated = l.runMergeCheck(ctx, start)
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.demands, start)
	})
}

// waitForMergeCheck reports whether a check is due after the delay. In store-only mode, an instance that has become idle sends no request.
func (l *Layout) waitForMergeCheck(ctx context.Context) bool {
	delay, maxIdleTime := l.Settings.AddJitter(policy.MergeWindowCount*l.Settings.LayoutWindow), l.Settings.LayoutWindow/4
	_ = background.SleepFor(ctx, delay-maxIdleTime) // The next call reports a cancellation.
	sequence := l.service.heads.GetLastSequence()
	return background.SleepFor(ctx, maxIdleTime) == nil && (l.service.peers != nil || l.service.heads.GetLastSequence() != sequence)
}

// runMergeCheck reports whether the head at start needs another check.
func (l *Layout) runMergeCheck(ctx context.Context, start string) bool {
	defer l.Tasks.EndTask()
	conditions := l.getConditions()
	if !l.Tasks.BeginTask() || conditions.HasOwners && !l.isOwner(start) {
		return false
	}
	if cached := l.service.heads.GetView(start); cached == nil || !cached.IsActive() || conditions.IsIdle(cached.Head) {
		return false
	}
	if len(start) > len(keyrange.UserNamespace) && !conditions.IsOverloaded && (!conditions.HasOwners || conditions.PaysToMerge(l.estimateTotalDemand())) {
		ctx, cancel := context.WithTimeout(ctx, policy.MaintenanceTimeout)
		defer cancel()
		l.Telemetry.ReportFailure(ctx, "merge", l.checkBoundary(ctx, start, maxSampleRetryCount))
	}
	return conditions.HasOwners
}

// estimateTotalDemand returns the requests per second of the database, if all members are as busy as this one.
func (l *Layout) estimateTotalDemand() (total float64) {
	memberCount := float64(l.service.peers.Mesh.GetMemberCount())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, demand := range l.demands {
		total += demand * memberCount
	}
	return total
}

// checkBoundary merges the head at start into its lower neighbor, if package layout decides so.
func (l *Layout) checkBoundary(ctx context.Context, start string, retryCount int) error {
	upper, err := l.service.host.LoadHeadByStart(ctx, start)
	if err != nil || !upper.CanFreeze() || upper.IsCongested {
		return err
	}
	lower, err := l.service.host.LoadHeadAt(ctx, directory.Position{Key: start, IsBefore: true}, l.service.heads.RequireFresh())
	if err != nil || !lower.IsActive() || lower.Keys.End != start {
		return err
	}
	conditions := l.getConditions()
	demand := conditions.GetPeakDemand(upper.Head)
	l.scheduleMergeCheck(start, demand)
	switch reason := conditions.DecideMerge(lower.Head, upper.Head); {
	case reason == layout.NeedsSample && retryCount > 0 && !l.Tasks.IsDraining():
		if err := background.SleepUnless(ctx, l.Settings.AddJitter(l.Settings.SplitWindow), l.Tasks.GetDraining()); err != nil {
			return err
		}
		return l.checkBoundary(ctx, start, retryCount-1)
	case reason == layout.NoMerge || reason == layout.NeedsSample:
		return nil
	case !conditions.HasOwners: // Nobody can pause the flushes, so the trees are joined after the Freeze.
		return l.service.freezeBusyHead(ctx, upper)
	case reason == layout.MergeForLatency:
		demand = math.Inf(-1)
	}
	return l.mergeOwnedHead(ctx, lower, upper, demand)
}

// mergeOwnedHead merges view's head into lower, if the owner of that has room for demand.
func (l *Layout) mergeOwnedHead(ctx context.Context, lower, view *View, demand float64) error {
	start, revision := view.Keys.Start, max(lower.Revision, view.Revision)
	deadline := time.Now().Add(l.service.store.GetDelay(policy.FlushPauseTimeout - policy.OverloadTimeout)) // The rest of the pause is for the Freeze and the Absorb.
	resumeFlushes := l.pauseFlushes(view, revision)
	if resumeFlushes == nil {
		return nil
	}
	defer resumeFlushes()
	if !l.reserveNeighbor(ctx, lower, demand, revision) {
		return nil
	}
	view, err := l.waitForLastFlush(ctx, view)
	if view == nil || !l.isOwner(start) { // A move that was prepared before the pause has not waited for it.
		return err
	}
	if lower, err = l.service.host.LoadHeadByStart(ctx, lower.Keys.Start); err != nil || !lower.IsActive() || lower.Keys.End != start {
		return err
	}
	if err = l.service.MergeBusyHead(ctx, lower, view, deadline); errors.Is(err, failure.ErrReclaimed) {
		return nil // One of the two has been flushed.
	}
	if l.service.merges.absorbed.Contains(start) {
		l.Telemetry.CountEvent(telemetry.OwnerMerge)
	}
	return err
}

// reserveNeighbor reports whether the owner of lower has room for demand, and has then called pauseFlushes.
func (l *Layout) reserveNeighbor(ctx context.Context, lower *View, demand float64, minRevision uint64) bool {
	var e codec.Encoder
	e.PutRange(lower.Keys)
	e.PutUint(math.Float64bits(demand))
	e.PutUint(minRevision)
	d, err := l.service.peers.CallOwner(ctx, peer.HashHead(lower.Keys.Start), peer.MethodReserveMerge, e.Bytes)
	return err == nil && d.GetBool()
}

func (l *Layout) serveReservation(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	keys, demand, minRevision := d.GetRange(), math.Float64frombits(d.GetUint()), d.GetUint()
	if minRevision > maxAlignedRevision {
		d.RecordError("the revision is too high")
	}
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	view, err := l.service.heads.LoadView(ctx, keys.Start, delivery.Freshness{})
	if err != nil {
		return err
	}
	conditions := l.getConditions()
	isAccepted := view.Keys == keys && !conditions.IsOverloaded && conditions.FitsOneHead(conditions.GetPeakDemand(view.Head)+demand) && l.pauseFlushes(view, minRevision) != nil
	if isAccepted {
		l.service.peers.SliceMaps.RecordMerge(keys.Start, keys.End)
		view, err = l.waitForLastFlush(ctx, view)
	}
	e.PutBool(isAccepted && view != nil)
	return err
}
