package partition

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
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
}

// ownedHead is the demand for a head since its range last changed. See package policy.
type ownedHead struct {
	keys keyrange.Range
	// weight is the sum of the operations' demands over seconds. Both decay.
	weight, seconds float64
	// spans has the keys of recent operations, sampled in proportion to their demand.
	spans []keyrange.Range
	// mergeProgress is the elapsed share of the wait for the next attempt to merge.
	mergeProgress float64
	// busyUntil keeps the head out of other splits and merges.
	busyUntil time.Time
	// isEditing means that the roots must not change until busyUntil.
	isEditing bool
	// resumed, if set, is closed when the head takes new Prewrites again.
	resumed chan struct{}
}

func (o *ownedHead) getDemand() float64 {
	return o.weight / max(o.seconds, policy.LayoutInterval.Seconds())
}

func (m *Manager) getOwnedHeadLocked(keys keyrange.Range) *ownedHead {
	owned := m.layout.heads[keys.Start]
	if owned == nil || owned.keys != keys {
		owned = &ownedHead{keys: cloneRange(keys), mergeProgress: m.Settings.GetRandomFraction() - 0.5}
		m.layout.heads[owned.keys.Start] = owned
	}
	return owned
}

// cloneRange returns a copy that retains no payload.
func cloneRange(keys keyrange.Range) keyrange.Range {
	return keyrange.Range{Start: strings.Clone(keys.Start), End: strings.Clone(keys.End)}
}

func (h routeHost) RecordDemand(view *View, span keyrange.Range, demand float64) (resumed <-chan struct{}) {
	if !view.IsActive() || !view.Keys.OverlapsRange(span) {
		return nil
	}
	h.layout.mutex.Lock()
	defer h.layout.mutex.Unlock()
	owned := h.getOwnedHeadLocked(view.Keys)
	if owned.weight += demand; owned.getDemand() > h.Settings.TargetDemand && h.Settings.GetRandomFraction() < demand {
		owned.spans = append(owned.spans[max(len(owned.spans)+1-h.getSpanCount(), 0):], cloneRange(span))
	}
	return owned.resumed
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
	decay, totalDemand, now := math.Exp(-elapsedSeconds/m.Settings.LayoutWindow.Seconds()), 0.0, time.Now()
	starts := slices.Sorted(maps.Keys(m.layout.heads))
	for _, start := range starts {
		owned := m.layout.heads[start]
		owned.weight, owned.seconds = owned.weight*decay, (owned.seconds+elapsedSeconds)*decay
		totalDemand += owned.weight / m.Settings.LayoutWindow.Seconds()
	}
	paysToMerge := m.Settings.MergeDelay != 0 && policy.PaysToMerge(totalDemand*float64(m.Peers.Mesh.GetMemberCount()), m.Store.GetRoundTrip())
	for _, start := range starts {
		owned := m.layout.heads[start]
		demand, spans := owned.getDemand(), owned.spans
		owned.mergeProgress += elapsedSeconds / policy.GetMergeInterval(m.Settings.LayoutWindow, demand, m.Store.GetRoundTrip()).Seconds()
		switch pieceCount := policy.CountOwnedPieces(demand, m.Settings.TargetDemand); {
		case now.Before(owned.busyUntil):
		case pieceCount > 1 && len(spans) == m.getSpanCount():
			owned.spans = nil
			m.startLayoutTaskLocked("split", owned, func(ctx context.Context, view *View) error {
				separators := view.PlanOwnedSplit(spans, pieceCount)
				if len(separators) == 0 {
					return nil
				}
				m.Telemetry.CountEvent(telemetry.OwnerSplit)
				m.updateLayout(func() { owned.isEditing = true })
				return m.SplitHead(ctx, view, separators)
			})
		case owned.weight < policy.ReadDemand/100:
			delete(m.layout.heads, start)
		case paysToMerge && demand < m.Settings.TargetDemand && owned.mergeProgress >= 1 && len(start) > len(keyrange.UserNamespace):
			owned.mergeProgress = m.Settings.GetRandomFraction() - 0.5
			m.startLayoutTaskLocked("merge", owned, func(ctx context.Context, view *View) error {
				err := m.mergeOwnedHead(ctx, view, owned, demand)
				if last := m.getCachedView(start); last != nil && !last.IsActive() {
					m.Telemetry.CountEvent(telemetry.OwnerMerge)
				}
				return err
			})
		}
	}
}

func (m *Manager) startLayoutTaskLocked(name string, owned *ownedHead, work func(context.Context, *View) error) {
	owned.busyUntil, owned.isEditing = time.Now().Add(maintenanceTimeout), false
	m.Tasks.StartTask(maintenanceTimeout, func(ctx context.Context) {
		view, err := m.loadStoredView(ctx, owned.keys.Start, Freshness{})
		if err == nil && view.IsActive() && view.Keys == owned.keys {
			if err = work(ctx, view); err != nil {
				_, err = m.ReplaceStaleView(ctx, view, view.Keys.Start, err)
			}
		}
		m.Telemetry.ReportFailure(ctx, name, err)
		m.updateLayout(func() { owned.busyUntil, owned.isEditing = time.Time{}, false })
	})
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
	if owned := m.layout.heads[next.Keys.Start]; owned != nil && owned.keys == next.Keys && owned.isEditing && time.Now().Before(owned.busyUntil) {
		next.PostponeMaintenance(m.Store.GetConvergentMicros())
	}
}

func (m *Manager) updateLayout(change func()) {
	m.layout.mutex.Lock()
	defer m.layout.mutex.Unlock()
	change()
}
