package peer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

type readKey struct{}

func markRead(ctx context.Context) context.Context { return context.WithValue(ctx, readKey{}, true) }

// IsServingRead reports whether a store request with ctx reads data for a peer, so that its cost can be attributed.
func IsServingRead(ctx context.Context) bool { return ctx.Value(readKey{}) != nil }

// headQuery asks for an excerpt of a head.
type headQuery struct {
	start string
	// A Freshness.Sequence means nothing to another process, so any such requirement becomes isStrong.
	isStrong bool
	maxAge   time.Duration
	extent   head.Extent
}

func putHeadQuery(e *codec.Encoder, query *headQuery) {
	e.PutString(query.start)
	e.PutBool(query.isStrong)
	e.PutInt(int64(query.maxAge))
	putExtent(e, &query.extent)
}

func getHeadQuery(d *codec.Decoder) headQuery {
	return headQuery{d.GetString(), d.GetBool(), time.Duration(d.GetInt()), getExtent(d)}
}

// LoadExcerpt returns an excerpt of the head that starts at start, or ErrNoOwner.
func (s *Service) LoadExcerpt(ctx context.Context, start string, freshness delivery.Freshness, extent *head.Extent) (*delivery.View, error) {
	query, e := headQuery{start, freshness.Sequence != 0, freshness.MaxAge, *extent}, codec.Encoder{Bytes: make([]byte, 0, 256)}
	putHeadQuery(&e, &query)
	sent, sentAt := s.host.RequireFresh(), time.Now()
	d, err := s.CallOwner(ctx, HashHead(start), methodReadHead, e.Bytes)
	if err != nil {
		return nil, err
	}
	view, err := s.decodeView(d, start, sentAt)
	if err == nil && query.isStrong {
		view.Sequence, view.RequestedAt = sent.Sequence, sentAt
	}
	return view, err
}

func (s *Service) serveHead(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	query := getHeadQuery(d)
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	s.Telemetry.CountEvent(telemetry.OwnerRead)
	freshness := delivery.Freshness{MaxAge: query.maxAge}
	if query.isStrong {
		freshness = s.host.RequireFresh()
	}
	if query.isStrong || query.extent.Count > 0 {
		ctx = markRead(ctx)
	}
	view, err := s.host.LoadStoredView(ctx, query.start, freshness)
	if err != nil {
		return err
	}
	if query.isStrong || query.extent.Count > 0 {
		s.host.RecordDemand(view, query.extent.Keys, policy.ReadDemand)
	}
	return s.encodeView(ctx, e, view, &query.extent)
}
