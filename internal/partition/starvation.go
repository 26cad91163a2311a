package partition

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// A writer turns combining on with a PUT that wins. One whose PUTs take longer than the gaps between
// another's, over a slow link or with a large request, never wins. It writes the head's contention
// marker instead, which busy writers read now and then. They turn combining on for it.

// starvationRoute delivers nothing. It counts the revisions that requests miss on the routes after it.
type starvationRoute struct {
	manager      *Manager
	waitingSince map[*delivery.Pending]uint64
}

func (m *Manager) newStarvationRoute() delivery.Route {
	return &starvationRoute{manager: m, waitingSince: map[*delivery.Pending]uint64{}}
}

func (r *starvationRoute) DeliverRequests(_ context.Context, view *View, requests []*delivery.Pending) ([]*delivery.Pending, error) {
	if view == nil { // In peer mode, an instance may not have read the head yet.
		return requests, nil
	}
	isStarving := false
	for _, p := range requests {
		if since, found := r.waitingSince[p]; !found || view.Revision >= since+policy.StarvationRevisionCount {
			r.waitingSince[p], isStarving = view.Revision, isStarving || found && view.Head.FindOutcome(p.Request).Code != head.CodeDone
		}
	}
	if m := r.manager; isStarving && view.Load.Group == 0 && m.Settings.CombineRate != 0 {
		m.Tasks.StartTask(policy.RoundTimeout, func(ctx context.Context) {
			m.Telemetry.ReportFailure(ctx, "write contention marker", m.writeContentionMarker(ctx, view))
		})
	}
	return requests, nil
}

func (r *starvationRoute) ReleaseRequest(p *delivery.Pending) { delete(r.waitingSince, p) }

// readContentionMarker reports whether a writer has starved shortly before the revision of view.
func (m *Manager) readContentionMarker(ctx context.Context, view *View) (isRecent bool, eTag objectstore.ETag, err error) {
	object, err := m.Store.GetObject(ctx, m.Directory.Names.GetContentionName(head.GetID(view.Keys.Start)), objectstore.NoETag)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, objectstore.NoETag, nil
	}
	d, openErr := codec.OpenEnvelope(codec.KindContention, object.Body) // The next starving writer replaces a damaged marker.
	return openErr == nil && head.GetDistance(d.GetUint(), view.Revision) < policy.ContentionMarkerRevisionCount, object.ETag, err
}

func (m *Manager) writeContentionMarker(ctx context.Context, view *View) error {
	isRecent, eTag, err := m.readContentionMarker(ctx, view)
	if isRecent || err != nil {
		return err
	}
	var e codec.Encoder
	e.PutUint(view.Revision)
	name := m.Directory.Names.GetContentionName(head.GetID(view.Keys.Start))
	if _, err = m.Store.PutIdempotently(ctx, name, codec.SealEnvelope(codec.KindContention, e.Bytes), eTag); errors.Is(err, objectstore.ErrPreconditionFailed) {
		return nil // Another writer has just written it.
	}
	return err
}

// checkForStarvation reads the contention marker after some of the revisions that this instance writes in quick succession.
func (m *Manager) checkForStarvation(view *View) {
	if view.Load.Group != 0 || m.Settings.CombineRate == 0 || !policy.ShouldReadContentionMarker(view.Revision, view.Load.GetRate(), m.Settings.CombineRate) {
		return
	}
	m.Tasks.StartTask(policy.RoundTimeout, func(ctx context.Context) {
		isRecent, _, err := m.readContentionMarker(ctx, view)
		if m.Telemetry.ReportFailure(ctx, "read contention marker", err); isRecent {
			m.starvedHeads.Store(head.GetID(view.Keys.Start), true)
		}
	})
}

// relieveStarvation turns combining on in next if checkForStarvation has found a marker.
func (m *Manager) relieveStarvation(next *head.Head) {
	if _, found := m.starvedHeads.LoadAndDelete(head.GetID(next.Keys.Start)); found && next.Load.Group == 0 {
		next.Load.Group = max(next.Load.LastGroup, 1)
	}
}
