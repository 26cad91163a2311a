package writer

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// readContentionMarker reports whether a writer has starved shortly before the revision of view.
func (t *Table) readContentionMarker(ctx context.Context, view *delivery.View) (isRecent bool, eTag objectstore.ETag, err error) {
	object, err := t.deps.Store.GetObject(ctx, t.deps.Names.GetContentionName(head.GetID(view.Keys.Start)), objectstore.NoETag)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, objectstore.NoETag, nil
	}
	d, openErr := codec.OpenEnvelope(codec.KindContention, object.Body) // The next starving writer replaces a damaged marker.
	return openErr == nil && head.GetDistance(d.GetUint(), view.Revision) < policy.ContentionMarkerRevisionCount, object.ETag, err
}

func (t *Table) writeContentionMarker(ctx context.Context, view *delivery.View) error {
	isRecent, eTag, err := t.readContentionMarker(ctx, view)
	if isRecent || err != nil {
		return err
	}
	var e codec.Encoder
	e.PutUint(view.Revision)
	name := t.deps.Names.GetContentionName(head.GetID(view.Keys.Start))
	if _, err = t.deps.Store.PutIdempotently(ctx, name, codec.SealEnvelope(codec.KindContention, e.Bytes), eTag); errors.Is(err, objectstore.ErrPreconditionFailed) {
		return nil // Another writer has just written it.
	}
	return err
}

// checkContentionMarker performs a machine.ReadContentionMarker. An owner needs none, because its heads have mailboxes.
func (w *writer) checkContentionMarker(view *delivery.View) {
	t := w.table
	if t.IsActingOwner(w.start) {
		return
	}
	t.Tasks.StartTask(policy.RoundTimeout, func(ctx context.Context) {
		isRecent, _, err := t.readContentionMarker(ctx, view)
		if t.Telemetry.ReportFailure(ctx, "read contention marker", err); isRecent {
			w.sendEvent(w.machine.NoticeContentionMarker)
		}
	})
}
