package partition

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxAlignedRevision leaves half of the revisions that fit in an object name.
const maxAlignedRevision = 1 << 47

// mergeOwnedHead merges view's head into its lower neighbor, if the owner of that agrees.
func (m *Manager) mergeOwnedHead(ctx context.Context, view *View, demand float64) error {
	start := view.Keys.Start
	lower, err := m.LoadExcerpt(ctx, head.Extent{Keys: keyrange.Range{End: start}, Reverse: true}, Freshness{MaxAge: m.Settings.LayoutWindow})
	if err != nil || !lower.IsActive() || lower.Keys.End != start || !view.CanFreeze() {
		return err
	}
	revision, deadline := max(lower.Revision, view.Revision), time.Now().Add(m.Store.GetDelay(policy.MergePreparationTimeout))
	if !m.reserveNeighbor(ctx, lower, demand, revision) {
		return nil
	}
	if view, err = m.pauseFlushes(ctx, view, revision); view == nil {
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
	isAccepted := false
	m.updateLayout(func() {
		owned := m.getOwnedHeadLocked(view.Head)
		isMeasured := owned.weight == 0 || owned.seconds >= m.Settings.LayoutWindow.Seconds()/4
		if isAccepted = owned.keys == keys && isMeasured && time.Now().After(owned.busyUntil) && owned.getPeakDemand()+demand < m.Settings.TargetDemand; isAccepted {
			owned.busyUntil = time.Now().Add(m.Store.GetDelay(policy.FlushPauseTimeout))
		}
	})
	if isAccepted {
		view, err = m.pauseFlushes(ctx, view, minRevision)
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
	return m.finishMerge(ctx, view, true)
}
