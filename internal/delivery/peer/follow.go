package peer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/readlease"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// Publisher sends replicas the changes of their slices, as the owner or the validator of a head.
type Publisher struct {
	*Endpoint
	encoder   *viewEncoder
	sliceMaps *SliceMaps

	forwardedLoads forwardedLoads
}

// sliceQuery is the call of a follower to the owner or the validator.
type sliceQuery struct {
	sliceID
	// unit is that of the receiver.
	unit uint64
	// revision, if set, is the revision to return. Otherwise isStrong and maxAge are as in headQuery.
	revision uint64
	isStrong bool
	maxAge   time.Duration
	// baseRevision is the revision that the follower has, or 0.
	baseRevision uint64
	// load is that since the last call.
	load slicing.Load
	// knownMap is the follower's. Without hasSlices, it has only its version.
	knownMap  slicing.Map
	hasSlices bool
	// subLease may be nil.
	subLease *subLeaseQuery
	// usesAlternate selects the validator's alternate as the receiver. It is not sent.
	usesAlternate bool
}

func encodeSliceQuery(q *sliceQuery) []byte {
	e := &codec.Encoder{Bytes: make([]byte, 0, 256)}
	e.PutString(q.start)
	e.PutRange(q.bounds)
	e.PutUint(q.unit)
	e.PutUint(q.revision)
	e.PutBool(q.isStrong)
	e.PutInt(int64(q.maxAge))
	e.PutUint(q.baseRevision)
	slicing.PutLoad(e, q.load)
	slicing.PutMap(e, q.knownMap)
	if e.PutBool(q.hasSlices); q.subLease != nil {
		putSubLeaseQuery(e, q.subLease)
	}
	return e.Bytes
}

func getSliceQuery(d *codec.Decoder) sliceQuery {
	query := sliceQuery{
		sliceID: sliceID{d.GetString(), getKeys(d)}, unit: d.GetUint(), revision: d.GetUint(), isStrong: d.GetBool(), maxAge: time.Duration(d.GetInt()),
		baseRevision: d.GetUint(), load: slicing.GetLoad(d), knownMap: slicing.GetMap(d), hasSlices: d.GetBool(),
	}
	if d.GetRemainingSize() > 0 {
		query.subLease = getSubLeaseQuery(d)
	}
	return query
}

// serveSlice sends a follower the changes of its slice.
func (p *Publisher) serveSlice(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	query := getSliceQuery(d)
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	p.Mesh.RecordRead(query.unit, HashHead(query.start))
	if query.hasSlices {
		p.sliceMaps.StoreSliceMap(query.start, query.knownMap)
	}
	var base *head.Slice
	if served := p.revisions.findRevision(revisionKey{sliceID{start: query.start}, query.baseRevision}); served != nil {
		base = &served.Slice
	}
	arrivedAt := time.Now()
	view, err := p.loadFollowedView(markRead(ctx), &query)
	if err != nil {
		return err
	}
	if query.unit == HashHead(query.start) {
		p.Telemetry.CountEvent(telemetry.OwnerSliceRead)
		p.sliceMaps.recordLoad(&view.Slice, query.load)
	} else {
		p.Telemetry.CountEvent(telemetry.ReplicaValidated)
		p.forwardLoad(query.start, query.load)
	}
	e.PutUint(p.sliceMaps.getMap(query.start).Version)
	p.sliceMaps.putLaterMap(e, query.start, query.knownMap.Version)
	e.PutInt(int64(max(arrivedAt.Sub(view.requestedAt), 0)))
	e.PutBool(base != nil)
	intents := head.PutSlice(e, &view.Slice, base, query.bounds)
	codec.PutList(e, p.encoder.listFinalStatuses(view, intents), head.PutStatus)
	if putReplacedNodes(e, &view.Slice, base); query.subLease != nil {
		readlease.PutGrant(e, query.subLease.grant)
	}
	return nil
}

func (p *Publisher) loadFollowedView(ctx context.Context, query *sliceQuery) (*servedView, error) {
	if q := query.subLease; q != nil {
		var leased *delivery.View
		if leased, q.grant = p.Leases.GrantSubLease(ctx, query.start, query.bounds, q.member, q.minRevision, q.clockCheck); leased != nil {
			return p.revisions.retainStoredView(leased), nil
		}
	}
	if query.revision != 0 {
		served := p.revisions.findRevision(revisionKey{sliceID{start: query.start}, query.revision})
		if served == nil {
			return nil, failure.ErrNotInPartialView
		}
		return &servedView{servedRevision: served}, nil
	}
	stored, err := p.host.LoadStoredView(storeio.WithUrgentGets(ctx), query.start, p.getFreshness(&headQuery{isStrong: query.isStrong, maxAge: query.maxAge}))
	if err != nil {
		return nil, err
	}
	return p.revisions.retainStoredView(stored), nil
}
