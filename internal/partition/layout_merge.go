package partition

import (
	"context"
	"math"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// mergeOwnedHead merges view's head into its lower neighbor, if the owner of that agrees.
// The steps before the Freeze only shorten the time for which writes wait.
func (m *Manager) mergeOwnedHead(ctx context.Context, view *View, owned *ownedHead, demand float64) error {
	start := view.Keys.Start
	lower, err := m.LoadExcerpt(ctx, head.Extent{Keys: keyrange.Range{End: start}, Reverse: true}, Freshness{MaxAge: m.Settings.LayoutWindow})
	if err != nil || !lower.IsActive() || lower.Keys.End != start || !m.reserveNeighbor(ctx, lower, demand) {
		return err
	}
	if lower, err = m.LoadHeadByStart(ctx, lower.Keys.Start); err != nil || lower.Keys.End != start {
		return err
	}
	// This caches the nodes at the seam. The real join reports errors.
	editor := m.newEditor(lower, head.GetShape(m.Settings, lower.Load.IsCoarse || view.Load.IsCoarse))
	_, _, _ = joinTrees(ctx, editor, lower, view)

	resumed := make(chan struct{})
	m.updateLayout(func() { owned.resumed = resumed })
	defer close(resumed)
	defer m.updateLayout(func() { owned.resumed = nil })
	// A head with intents refuses to freeze. Each Freeze brings the deferred Resolves along.
	for deadline := time.Now().Add(m.Store.GetDelay(policy.MergePauseTimeout)); time.Now().Before(deadline); {
		freeze := view.NewFreeze(m.Settings.GetWallMicros())
		freeze.MaxTimestamp = head.MaxTimestamp
		result, err := m.SubmitRequest(ctx, view, freeze)
		if err != nil || result.View.Keys.Start != start {
			return err
		}
		if err := background.SleepFor(ctx, m.Store.GetRoundTrip()/policy.OwnerFetchCount); err != nil {
			return err
		}
	}
	return nil
}

// reserveNeighbor reports whether the owner of lower has room for demand, and keeps lower out of other merges.
func (m *Manager) reserveNeighbor(ctx context.Context, lower *View, demand float64) bool {
	var e codec.Encoder
	e.PutRange(lower.Keys)
	e.PutUint(math.Float64bits(demand))
	d, err := m.Peers.CallOwner(ctx, peer.HashHead(lower.Keys.Start), peer.MethodReserveMerge, e.Bytes)
	return err == nil && d.GetBool()
}

func (m *Manager) serveReservation(_ context.Context, d *codec.Decoder, e *codec.Encoder) error {
	keys, demand := d.GetRange(), math.Float64frombits(d.GetUint())
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	m.layout.mutex.Lock()
	defer m.layout.mutex.Unlock()
	owned := m.layout.heads[keys.Start]
	if owned == nil {
		owned = m.getOwnedHeadLocked(keys)
	}
	isMeasured := owned.weight == 0 || owned.seconds >= m.Settings.LayoutWindow.Seconds()/4
	isAccepted := owned.keys == keys && isMeasured && time.Now().After(owned.busyUntil) && owned.getDemand()+demand < m.Settings.TargetDemand
	if isAccepted {
		owned.busyUntil, owned.isEditing = time.Now().Add(4*m.Store.GetDelay(policy.MergePauseTimeout)), true
	}
	e.PutBool(isAccepted)
	return nil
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
	view, err := m.loadStoredView(ctx, start, Freshness{})
	if err == nil && view.IsActive() {
		view, err = m.LoadHeadByStart(ctx, start)
	}
	if err != nil || view.Phase != head.PhaseFrozen {
		return err
	}
	return m.finishMerge(ctx, view, true)
}
