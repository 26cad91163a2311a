package peer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

type readKey struct{}

func markRead(ctx context.Context) context.Context { return context.WithValue(ctx, readKey{}, true) }

// IsServingRead reports whether a store request with ctx reads data for a peer, so that its cost can be attributed.
func IsServingRead(ctx context.Context) bool { return ctx.Value(readKey{}) != nil }

// headQuery asks for a partial view of a head.
type headQuery struct {
	start string
	// A Freshness.Sequence means nothing to another process, so any such requirement becomes isStrong.
	isStrong bool
	maxAge   time.Duration
	extent   head.Extent
	// needsOwner is not sent.
	needsOwner bool
	isForWait  bool
}

func putHeadQuery(e *codec.Encoder, query *headQuery) {
	e.PutString(query.start)
	e.PutBool(query.isStrong)
	e.PutInt(int64(query.maxAge))
	putExtent(e, &query.extent)
}

func getHeadQuery(d *codec.Decoder) headQuery {
	return headQuery{d.GetString(), d.GetBool(), time.Duration(d.GetInt()), getExtent(d), false, false}
}

// getSlicedQuery reads what sendQuery sends.
func getSlicedQuery(d *codec.Decoder) (query headQuery, knownVersion uint64) {
	query, knownVersion = getHeadQuery(d), d.GetUint()
	query.isForWait = d.GetBool()
	return query, knownVersion
}

// getLoad counts the read of waits as a notification. Both carry all due keys of a slice, so a cut would multiply them.
func (q *headQuery) getLoad() slicing.Load {
	if q.isForWait {
		return slicing.Load{Key: q.extent.Keys.Start, NotificationCount: 1}
	}
	return slicing.Load{Key: q.extent.Keys.Start, ReadCount: 1}
}

// isRead returns false for a query that an owner answers without the store.
func (q *headQuery) isRead() bool { return q.isStrong || q.extent.Count > 0 }

// suitsReplica reports whether q goes to a replica, if its head has any.
func (q *headQuery) suitsReplica() bool {
	return q.isRead() && !q.needsOwner && !q.extent.NeedsCompleteHead()
}

// getFreshness must be called after q has arrived.
func (s *Service) getFreshness(q *headQuery) delivery.Freshness {
	if q.isStrong {
		return s.host.RequireFresh()
	}
	return delivery.Freshness{MaxAge: q.maxAge}
}

// LoadPartialView returns a partial view of the head that starts at start, or ErrNoOwner.
func (s *Service) LoadPartialView(ctx context.Context, start string, freshness delivery.Freshness, extent *head.Extent) (*delivery.View, error) {
	return s.loadPartialView(ctx, &headQuery{start: start, isStrong: freshness.Sequence != 0, maxAge: freshness.MaxAge, extent: *extent, needsOwner: freshness.NeedsOwner, isForWait: freshness.SharesCalls})
}

// PreviewHead is LoadPartialView for the last revision that the owner knows.
func (s *Service) PreviewHead(ctx context.Context, start string, extent *head.Extent) (*delivery.View, error) {
	return s.loadPartialView(ctx, &headQuery{start: start, extent: *extent, needsOwner: true})
}

func (s *Service) loadPartialView(ctx context.Context, query *headQuery) (*delivery.View, error) {
	sent, sentAt := s.host.RequireFresh(), time.Now()
	d, source, err := s.sendQuery(ctx, query)
	if err != nil {
		return nil, err
	}
	if query.suitsReplica() {
		s.sliceMaps.startedCount.Add(1)
	}
	view, err := s.decodeSourcedView(d, query.start, sentAt, source)
	if err == nil && query.isStrong {
		view.Sequence, view.RequestedAt = sent.Sequence, sentAt
	}
	return view, err
}

// sendQuery calls a replica of the first key of query, or else the owner. It returns the encoded view.
func (s *Service) sendQuery(ctx context.Context, query *headQuery) (*codec.Decoder, replica, error) {
	e := codec.Encoder{Bytes: make([]byte, 0, 256)}
	putHeadQuery(&e, query)
	known := s.GetSliceMap(query.start)
	e.PutUint(known.Version)
	e.PutBool(query.isForWait)
	if target := s.selectReplica(known, tree.SectionLive, query.extent.Keys, query.extent.Reverse); target.slice != nil &&
		query.suitsReplica() && known.GetKeys().ContainsRange(query.extent.Keys) {
		d, err := s.callReplica(ctx, target, methodReadReplica, e.Bytes)
		if err != nil {
			return nil, target, err
		}
		if s.StoreSliceMap(query.start, slicing.GetMap(d)); d.GetBool() {
			return d, target, nil
		}
	}
	d, err := decompressReply(s.CallOwner(ctx, HashHead(query.start), methodReadOwner, e.Bytes))
	if err == nil {
		s.StoreSliceMap(query.start, slicing.GetMap(d))
	}
	return d, replica{}, err
}

func (s *Service) serveOwnerRead(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	query, knownVersion := getSlicedQuery(d)
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	view, err := s.loadOwnedView(ctx, &query)
	if err != nil {
		return err
	}
	if query.suitsReplica() {
		s.recordLoad(&view.Slice, query.getLoad())
	}
	if s.sliceMaps.putLaterMap(e, query.start, knownVersion); isViewTooLarge(&view.Contents, &query.extent) {
		return nil
	}
	return s.encodeOwnedView(markRead(ctx), e, view, &query.extent)
}

func (s *Service) loadOwnedView(ctx context.Context, query *headQuery) (*servedView, error) {
	s.Telemetry.CountEvent(telemetry.OwnerRead)
	if query.isRead() {
		ctx = markRead(ctx)
		s.Mesh.RecordRead(HashHead(query.start), HashHead(query.start))
	}
	view, err := s.host.ConfirmStoredView(ctx, query.start, s.getFreshness(query), func(cached *delivery.View) {
		if len(s.GetSliceMap(query.start).Slices) == 0 {
			s.prefetchExtent(ctx, s.revisions.retainStoredView(cached), &query.extent, fragmentLimits{})
		}
	})
	if err != nil {
		return nil, err
	}
	s.noticeServedView(view)
	return s.revisions.retainStoredView(view), nil
}
