package peer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/readlease"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// leaseHost implements readlease.Host.
type leaseHost struct{ *Endpoint }

func (h leaseHost) OwnsHead(start string) bool { return h.ownsHead(start) }

func (h leaseHost) LoadStoredView(ctx context.Context, start string, freshness delivery.Freshness) (*delivery.View, error) {
	return h.host.LoadStoredView(markRead(ctx), start, freshness)
}

func (h leaseHost) StoreLease(ctx context.Context, base *delivery.View, lease head.ReadLease) (*delivery.View, error) {
	return h.writers.StoreLease(ctx, base, lease)
}

func (h leaseHost) RemoveOtherLease(ctx context.Context, base *delivery.View) {
	h.writers.RemoveOtherLease(ctx, base)
}

// restrictToLease returns the answer to a read of keys under permit, or nil if view, which may be nil, has none.
func (p *Endpoint) restrictToLease(view *servedView, permit readlease.Permit, keys, bounds keyrange.Range) *servedView {
	if view == nil || view.Revision < permit.MinRevision || !view.IsActive() || !view.Keys.IntersectRange(bounds).ContainsRange(keys) {
		p.Telemetry.CountEvent(telemetry.ReadLeaseMissed)
		return nil
	}
	p.Telemetry.CountEvent(telemetry.ReadLeaseUsed)
	view = new(*view)
	view.leasedKeys = new(permit.GetCurrentKeys(view.Revision, keys).IntersectRange(bounds))
	return view
}

// findLeasedView answers query under the lease of its head, or returns nil.
func (o *Owner) findLeasedView(ctx context.Context, query *headQuery) *servedView {
	if !query.hasClockCheck() {
		return nil
	}
	var view *servedView
	keys := query.extent.GetSpan()
	stored, permit := o.Leases.FindView(ctx, query.start, keys, query.clockCheck)
	if stored != nil {
		o.noticeServedView(stored)
		view = o.revisions.retainStoredView(stored)
	}
	return o.restrictToLease(view, permit, keys, keyrange.Range{})
}

// findLeasedView answers query under the sub-lease of f, or returns nil.
func (f *follower) findLeasedView(ctx context.Context, query *headQuery) *servedView {
	s, keys := f.server, query.extent.GetSpan()
	if !query.hasClockCheck() || s.Settings.ReadLeaseDuration == 0 || !f.bounds.ContainsRange(keys) {
		return nil
	}
	permit, isValid, advice := s.Leases.CheckSubLease(&f.subLease, keys, query.clockCheck)
	if advice == readlease.RenewFirst {
		f.renewSubLease(ctx, 0)
		permit, isValid, advice = s.Leases.CheckSubLease(&f.subLease, keys, query.clockCheck)
	}
	if advice == readlease.RenewInBackground {
		s.Tasks.StartGoroutine(func(ctx context.Context) { f.renewSubLease(ctx, 0) })
	}
	var view *servedView
	if isValid {
		if f.latest.Load().Revision < permit.MinRevision {
			s.Telemetry.CountEvent(telemetry.ReadLeaseWaited)
			f.renewSubLease(ctx, permit.MinRevision)
		}
		view = f.latest.Load()
	}
	return s.restrictToLease(view, permit, keys, f.bounds)
}

// subLeaseQuery is the part of a sliceQuery that asks for a sub-lease once the holder has minRevision.
type subLeaseQuery struct {
	member      mesh.MemberID
	minRevision uint64
	clockCheck  readlease.ClockCheck
	// grant receives the answer.
	grant readlease.Grant
}

func putSubLeaseQuery(e *codec.Encoder, q *subLeaseQuery) {
	e.PutUint(uint64(q.member))
	e.PutUint(q.minRevision)
	readlease.PutClockCheck(e, q.clockCheck)
}

func getSubLeaseQuery(d *codec.Decoder) *subLeaseQuery {
	return &subLeaseQuery{member: mesh.MemberID(d.GetUint()), minRevision: d.GetUint(), clockCheck: readlease.GetClockCheck(d)}
}

// renewSubLease also loads the holder's revision. After a failure, reads wait for the store.
func (f *follower) renewSubLease(ctx context.Context, minRevision uint64) {
	s := f.server
	ctx, cancel := context.WithTimeout(overload.WithPriority(ctx, overload.PriorityRead), s.store.GetDelay(policy.OwnerReplyTimeout))
	defer cancel()
	_, _ = f.renewals.ShareCall(ctx, minRevision, func() (struct{}, error) {
		renewal := f.subLease.BeginRenewal()
		query := &subLeaseQuery{member: s.Mesh.GetSelf(), minRevision: minRevision, clockCheck: s.Leases.MakeClockCheck(ctx, HashHead(f.start))}
		if view, err := f.requestSlice(ctx, sliceQuery{maxAge: policy.MaxReplicaViewAge, subLease: query}); err == nil {
			view.receivedAt = time.Now()
			f.storeView(view)
			f.subLease.EndRenewal(renewal, query.grant)
			s.Leases.RecordGrant(query.grant)
		} else {
			f.subLease.EndRenewal(renewal, readlease.Grant{})
		}
		return struct{}{}, nil
	})
}

// serveInvalidation needs no follower that has been evicted: the reads that still use it began before the PUT.
func (s *replicaServer) serveInvalidation(_ context.Context, d *codec.Decoder, e *codec.Encoder) error {
	e.PutBool(true)
	if f, found := s.followers.Peek(sliceID{d.GetString(), getKeys(d)}); found {
		return f.subLease.ReceiveInvalidation(d)
	}
	return nil
}
