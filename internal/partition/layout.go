package partition

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// getSpanCount returns the size of the sample from which an owner chooses separators: half a second of the target demand.
func (m *Manager) getSpanCount() int { return 6 + int(m.Settings.TargetDemand/2) }

// layout has an owner's measurements of its heads, by start key.
type layout struct {
	mutex sync.Mutex
	heads map[string]*ownedHead
	// overloadedShare is the part of the last layout window in which this instance was overloaded.
	overloadedShare float64

	delegations background.SharedCalls[head.Link, struct{}]
	// created has the start keys of the latest delegations that succeeded, and unwritten those of the heads that this instance has only created.
	created, unwritten *lru.Cache[string, struct{}]
}

func newLayout() *layout {
	created, _ := lru.New[string, struct{}](policy.MaxPieceCount) // New fails only for a size below 1.
	unwritten, _ := lru.New[string, struct{}](policy.MaxPieceCount)
	return &layout{heads: map[string]*ownedHead{}, created: created, unwritten: unwritten}
}

// ownedHead is the demand for a head since its range or its owner last changed. See package policy.
type ownedHead struct {
	keys keyrange.Range
	// weight is the sum of the operations' demands over seconds. Both decay.
	weight, seconds float64
	// peakDemand decays more slowly. The head stores it for its next owner.
	peakDemand float64
	// previousPeak is the peak at the last attempt to merge.
	previousPeak float64
	// revision is that of the last operation, and minRevision a bound for the next PUT.
	revision, minRevision uint64
	// spans has the keys of recent operations, sampled in proportion to their demand.
	spans []keyrange.Range
	// mergeProgress is the elapsed share of the wait for the next attempt to merge.
	mergeProgress float64
	// busyUntil keeps the head out of other splits and merges, and pausedUntil from starting a flush.
	busyUntil, pausedUntil time.Time
}

// getDemand returns the mean demand over at least minDuration.
func (o *ownedHead) getDemand(minDuration time.Duration) float64 {
	return o.weight / max(o.seconds, minDuration.Seconds(), policy.LayoutInterval.Seconds())
}

func (o *ownedHead) getPeakDemand() float64 { return max(o.peakDemand, o.getDemand(0)) }

func (m *Manager) getOwnedHeadLocked(h *head.Head) *ownedHead {
	owned := m.layout.heads[h.Keys.Start]
	if owned == nil || owned.keys != h.Keys && owned.revision < h.Revision {
		owned = &ownedHead{keys: cloneRange(h.Keys), peakDemand: float64(h.Load.PeakDemand), mergeProgress: m.Settings.GetRandomFraction() - 0.5}
		m.layout.heads[owned.keys.Start], owned.previousPeak = owned, owned.peakDemand
	}
	owned.revision = max(owned.revision, h.Revision)
	return owned
}

// cloneRange returns a copy that retains no payload.
func cloneRange(keys keyrange.Range) keyrange.Range {
	return keyrange.Range{Start: strings.Clone(keys.Start), End: strings.Clone(keys.End)}
}

func (h routeHost) RecordDemand(view *View, span keyrange.Range, demand float64) {
	if !view.IsActive() || !view.Keys.OverlapsRange(span) {
		return
	}
	h.layout.mutex.Lock()
	defer h.layout.mutex.Unlock()
	owned := h.getOwnedHeadLocked(view.Head)
	if owned.weight += demand; owned.getDemand(0) > policy.MinSplitShare*h.Settings.TargetDemand && h.Settings.GetRandomFraction() < demand {
		owned.spans = append(owned.spans[max(len(owned.spans)+1-h.getSpanCount(), 0):], cloneRange(span))
	}
}

// recordOwnDemand counts a write that does not reach its owner as a call, because that is this instance.
func (m *Manager) recordOwnDemand(view *View, request *head.Request) {
	if m.Peers != nil && (request.Kind == head.KindPrewrite || request.Kind == head.KindCommit) && m.isOwner(view.Keys.Start) {
		routeHost{m}.RecordDemand(view, request.Span, 1)
	}
}

// adjustLayout splits and merges the heads that this instance owns, until Close.
func (m *Manager) adjustLayout(ctx context.Context) {
	for checkedAt := time.Now(); background.SleepFor(ctx, policy.LayoutInterval) == nil && !m.Tasks.IsDraining(); checkedAt = time.Now() {
		m.checkOwnedHeads(time.Since(checkedAt).Seconds())
	}
}

func (m *Manager) checkOwnedHeads(elapsedSeconds float64) {
	m.layout.mutex.Lock()
	defer m.layout.mutex.Unlock()
	window, target, roundTrip := m.Settings.LayoutWindow, m.Settings.TargetDemand, m.Store.GetRoundTrip()
	windowCount, totalDemand, now := elapsedSeconds/window.Seconds(), 0.0, time.Now()
	decay, peakDecay := math.Exp(-windowCount), math.Exp(-windowCount/policy.PeakWindowCount)
	starts := slices.Sorted(maps.Keys(m.layout.heads))
	for _, start := range starts {
		owned := m.layout.heads[start]
		owned.weight, owned.seconds = owned.weight*decay, (owned.seconds+elapsedSeconds)*decay
		owned.peakDemand = max(owned.peakDemand*peakDecay, owned.getDemand(window))
		owned.mergeProgress += windowCount / policy.MergeWindowCount
		totalDemand += owned.getDemand(window)
	}
	relieved := m.selectHeadToRelieveLocked(starts, decay)
	paysToMerge := m.Settings.MergeDelay != 0 && policy.PaysToMerge(totalDemand*float64(m.Peers.Mesh.GetMemberCount()), roundTrip)
	for _, start := range starts {
		owned := m.layout.heads[start]
		demand, spans := owned.getPeakDemand(), owned.spans
		needsSplit := len(spans) == m.getSpanCount() &&
			(owned == relieved || policy.CountOwnedPieces(owned.getDemand(policy.GetSplitWindow(window, owned.revision, roundTrip)), target) > 1)
		switch {
		case now.Before(owned.busyUntil) || now.Before(owned.pausedUntil):
		case owned.weight < policy.ReadDemand/100 && demand <= target/100:
			delete(m.layout.heads, start)
		case !needsSplit && owned.mergeProgress < 1:
		case !m.isOwner(start):
			delete(m.layout.heads, start) // It has seen only a part of the demand.
		case needsSplit:
			pieceCount := max(policy.CountOwnedPieces(owned.getDemand(0), target), 2)
			owned.spans, owned.peakDemand = nil, max(demand, 2*target) // The pieces then stay apart until the peak has halved.
			m.startLayoutTaskLocked("split", owned, func(ctx context.Context, view *View) error {
				separators := view.PlanOwnedSplit(spans, pieceCount)
				if len(separators) == 0 {
					return nil
				}
				m.Telemetry.CountEvent(telemetry.OwnerSplit)
				return m.splitOwnedHead(ctx, view, separators)
			})
		default:
			isMergeable := policy.IsMergeable(demand, owned.previousPeak, target)
			if owned.mergeProgress, owned.previousPeak = m.Settings.GetRandomFraction()-0.5, demand; paysToMerge && isMergeable && len(start) > len(keyrange.UserNamespace) {
				m.startLayoutTaskLocked("merge", owned, func(ctx context.Context, view *View) error { return m.mergeOwnedHead(ctx, view, demand) })
			}
		}
	}
}

// selectHeadToRelieveLocked returns the head that a lasting overload of this instance should split, or nil.
func (m *Manager) selectHeadToRelieveLocked(starts []string, decay float64) (busiest *ownedHead) {
	if m.layout.overloadedShare *= decay; m.Overload.IsOverloaded() {
		m.layout.overloadedShare += 1 - decay
	}
	if m.layout.overloadedShare < policy.OverloadedShare {
		return nil
	}
	minDemand := policy.MinSplitShare * m.Settings.TargetDemand
	for _, start := range starts {
		if owned := m.layout.heads[start]; owned.getDemand(0) > minDemand && len(owned.spans) == m.getSpanCount() && m.isOwner(start) {
			busiest, minDemand, m.layout.overloadedShare = owned, owned.getDemand(0), 0
		}
	}
	return busiest
}

func (m *Manager) isOwner(start string) bool {
	owner, found := m.Peers.Mesh.FindOwner(peer.HashHead(start))
	return found && owner == m.Peers.Mesh.GetSelf()
}

func (m *Manager) startLayoutTaskLocked(name string, owned *ownedHead, work func(context.Context, *View) error) {
	owned.busyUntil = time.Now().Add(policy.MaintenanceTimeout)
	m.Tasks.StartTask(policy.MaintenanceTimeout, func(ctx context.Context) {
		view, err := m.heads.LoadView(ctx, owned.keys.Start, Freshness{})
		isCurrent := err == nil && view.IsActive() && view.Keys == owned.keys
		if isCurrent {
			if err = work(ctx, view); err != nil {
				_, err = m.ReplaceStaleView(ctx, view, view.Keys.Start, err)
			}
		}
		m.Telemetry.ReportFailure(ctx, name, err)
		m.updateLayout(func() {
			if owned.busyUntil, owned.pausedUntil = (time.Time{}), (time.Time{}); !isCurrent && m.layout.heads[owned.keys.Start] == owned {
				delete(m.layout.heads, owned.keys.Start)
			}
		})
	})
}

// pauseFlushes keeps this instance from flushing view's head until its range changes, for at most FlushPauseTimeout. It
// returns a view after the last flush, or nil if the range has changed already.
//
// The next PUT raises the revision to minRevision. A merge takes the higher of two watermarks, and
// would otherwise abort the running attempts of the head with the lower revision.
func (m *Manager) pauseFlushes(ctx context.Context, view *View, minRevision uint64) (*View, error) {
	if m.Peers != nil {
		m.updateLayout(func() {
			owned := m.getOwnedHeadLocked(view.Head)
			owned.pausedUntil, owned.minRevision = time.Now().Add(m.Store.GetDelay(policy.FlushPauseTimeout)), minRevision
		})
	}
	// A PUT that is in flight may have claimed a flush.
	if err := cmp.Or(background.SleepFor(ctx, m.Store.GetSlowRoundTrip()), m.WaitForMaintenance(ctx, view.Keys.Start)); err != nil {
		return nil, err
	}
	current, err := m.heads.LoadView(ctx, view.Keys.Start, Freshness{})
	if err != nil || !current.IsActive() || current.Keys != view.Keys {
		return nil, err
	}
	return current, nil
}

// protectLayout keeps the writer of next from starting a flush that would invalidate a running split or
// merge. It also prevents splits for racing writers while those races are only a change of owner.
func (m *Manager) protectLayout(next *head.Head) {
	if m.Peers == nil {
		return
	}
	if m.Peers.GetTimeWithoutOwner() < policy.OwnerLossTimeout {
		next.Load.Sampling = head.Sampling{}
	}
	m.layout.mutex.Lock()
	defer m.layout.mutex.Unlock()
	if owned := m.layout.heads[next.Keys.Start]; owned != nil && owned.keys == next.Keys {
		next.Revision, next.Load.PeakDemand = max(next.Revision, owned.minRevision), uint64(owned.peakDemand)
		if time.Now().Before(owned.pausedUntil) {
			next.PostponeMaintenance(m.Store.GetConvergentMicros())
		}
	}
}

func (m *Manager) updateLayout(change func()) {
	m.layout.mutex.Lock()
	defer m.layout.mutex.Unlock()
	change()
}
