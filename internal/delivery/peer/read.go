package peer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/readlease"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Client sends reads and requests to owners and replicas, and decodes their views.
type Client struct {
	*Endpoint
	sliceMaps *SliceMaps
}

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
	// needsOwner and acceptsLease are not sent.
	needsOwner, acceptsLease bool
	isForWait                bool
	// With a clockCheck, the reply tells whether it is from a lease.
	clockCheck readlease.ClockCheck
}

// Values of the byte that follows the map version in a query.
const (
	purposeRead byte = iota
	purposeWait
	purposeLeasedRead
)

func (q *headQuery) hasClockCheck() bool { return q.clockCheck.Member != 0 }

func putHeadQuery(e *codec.Encoder, query *headQuery) {
	e.PutString(query.start)
	e.PutBool(query.isStrong)
	e.PutInt(int64(query.maxAge))
	putExtent(e, &query.extent)
}

func getHeadQuery(d *codec.Decoder) headQuery {
	return headQuery{start: d.GetString(), isStrong: d.GetBool(), maxAge: time.Duration(d.GetInt()), extent: getExtent(d)}
}

// encodeSlicedQuery returns query for the owner of unit.
func (c *Client) encodeSlicedQuery(ctx context.Context, query *headQuery, knownVersion, unit uint64) []byte {
	e := codec.Encoder{Bytes: make([]byte, 0, 256)}
	putHeadQuery(&e, query)
	if e.PutUint(knownVersion); query.acceptsLease && query.suitsReplica() {
		query.clockCheck = c.Leases.MakeReadCheck(ctx, unit)
	}
	switch {
	case query.isForWait:
		e.PutByte(purposeWait)
	case query.hasClockCheck():
		e.PutByte(purposeLeasedRead)
		readlease.PutClockCheck(&e, query.clockCheck)
	default:
		e.PutByte(purposeRead)
	}
	return e.Bytes
}

// getSlicedQuery reads what encodeSlicedQuery wrote.
func getSlicedQuery(d *codec.Decoder) (query headQuery, knownVersion uint64) {
	query, knownVersion = getHeadQuery(d), d.GetUint()
	purpose := d.GetByte()
	if query.isForWait = purpose == purposeWait; purpose == purposeLeasedRead {
		query.clockCheck = readlease.GetClockCheck(d)
	}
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
func (p *Endpoint) getFreshness(q *headQuery) delivery.Freshness {
	if q.isStrong {
		return p.host.RequireFresh()
	}
	return delivery.Freshness{MaxAge: q.maxAge}
}

// LoadPartialView returns a partial view of the head that starts at start, or ErrNoOwner.
func (c *Client) LoadPartialView(ctx context.Context, start string, freshness delivery.Freshness, extent *head.Extent) (*delivery.View, error) {
	if freshness.OwnerMaxAge != 0 {
		return c.loadPartialView(ctx, &headQuery{start: start, maxAge: freshness.OwnerMaxAge, extent: *extent, needsOwner: true})
	}
	return c.loadPartialView(ctx, &headQuery{
		start: start, isStrong: freshness.Sequence != 0, maxAge: freshness.MaxAge, extent: *extent, needsOwner: freshness.NeedsOwner, isForWait: freshness.SharesCalls,
		acceptsLease: freshness.AcceptsLease && freshness.Sequence != 0 && !freshness.SharesCalls,
	})
}

// PreviewHead is LoadPartialView for the last revision that the owner knows.
func (c *Client) PreviewHead(ctx context.Context, start string, extent *head.Extent) (*delivery.View, error) {
	return c.loadPartialView(ctx, &headQuery{start: start, extent: *extent, needsOwner: true})
}

func (c *Client) loadPartialView(ctx context.Context, query *headQuery) (*delivery.View, error) {
	sent, sentAt := c.host.RequireFresh(), time.Now()
	d, source, err := c.sendQuery(ctx, query)
	if err != nil {
		return nil, err
	}
	if query.suitsReplica() {
		c.sliceMaps.startedCount.Add(1)
	}
	isLeased := query.hasClockCheck() && d.GetBool()
	if query.hasClockCheck() && d.GetRemainingSize() > 0 {
		c.Leases.FinishRead(query.clockCheck, d, isLeased)
	}
	view, err := c.decodeSourcedView(d, query.start, sentAt, source)
	if err == nil && isLeased {
		view.LeasedSequence = sent.Sequence
	} else if err == nil && query.isStrong {
		view.Sequence, view.RequestedAt = sent.Sequence, sentAt
	}
	return view, err
}

// selectQueryReplica returns the replica for query, whose head has the map known, or the zero value for the owner.
//
// During a split or a merge, reads go to a head whose map lacks their keys. Its owner cannot serve the reads of
// all replicas, and would delay the change. So they stay with their replicas, which the next map inherits.
func (c *Client) selectQueryReplica(known slicing.Map, query *headQuery) replica {
	keys := query.extent.Keys
	if !query.suitsReplica() || c.Mesh.IsIsolated() {
		return replica{}
	}
	if !known.OverlapsKeys(keys) {
		if known = c.sliceMaps.findFormerSlices(query.start, keys); known.OverlapsKeys(keys) {
			query.acceptsLease = false // The head may not own the keys of a sub-lease yet.
		}
	}
	if !known.OverlapsKeys(keys) || !known.GetKeys().ContainsRange(keys) {
		return replica{}
	}
	return c.selectReplica(known, tree.SectionLive, keys, query.extent.Reverse)
}

// sendQuery calls a replica of the first key of query, or else the owner. It returns the encoded view.
func (c *Client) sendQuery(ctx context.Context, query *headQuery) (*codec.Decoder, replica, error) {
	known := c.sliceMaps.GetSliceMap(query.start)
	if target := c.selectQueryReplica(known, query); target.slice != nil {
		d, err := c.callReplica(ctx, target, methodReadReplica, c.encodeSlicedQuery(ctx, query, known.Version, target.slice.Units[target.index]))
		if err != nil {
			return nil, target, err
		}
		if c.sliceMaps.StoreSliceMap(query.start, slicing.GetMap(d)); d.GetBool() {
			return d, target, nil
		}
	}
	unit := HashHead(query.start)
	d, err := decompressReply(c.CallOwner(ctx, unit, methodReadOwner, c.encodeSlicedQuery(ctx, query, known.Version, unit)))
	if err == nil {
		c.sliceMaps.StoreSliceMap(query.start, slicing.GetMap(d))
	}
	return d, replica{}, err
}
