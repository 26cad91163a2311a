package readlease

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// lateMemberDelay is for how long a member gets no sub-lease after it has delayed a PUT by half of a lease.
const lateMemberDelay = 10 * time.Second

// Invalidation announces that the revision after BaseRevision may change Keys.
type Invalidation struct {
	BaseRevision uint64
	Keys         keyrange.Set
}

func putInvalidation(e *codec.Encoder, change Invalidation) {
	e.PutUint(change.BaseRevision)
	codec.PutList(e, change.Keys, (*codec.Encoder).PutRange)
}

func getInvalidation(d *codec.Decoder) Invalidation {
	return Invalidation{d.GetUint(), keyrange.NewSet(codec.GetList(d, (*codec.Decoder).GetRange)...)}
}

// Permit is what a lease shows at one instant of a read: each revision from MinRevision on has the read's keys as they were then, or later.
type Permit struct {
	MinRevision   uint64
	invalidations []Invalidation
}

func newPermit(minRevision uint64, invalidations []Invalidation, keys keyrange.Range) Permit {
	for _, change := range invalidations {
		if change.Keys.OverlapsRange(keys) {
			minRevision = max(minRevision, change.BaseRevision+1)
		}
	}
	return Permit{minRevision, invalidations}
}

// GetCurrentKeys returns the widest range around the read's keys for which the same holds in revision, which is at least p.MinRevision.
func (p Permit) GetCurrentKeys(revision uint64, keys keyrange.Range) (current keyrange.Range) {
	for _, change := range p.invalidations {
		for _, changed := range change.Keys {
			switch {
			case change.BaseRevision < revision:
			case changed.Start > keys.Start:
				current = current.IntersectRange(keyrange.Range{End: changed.Start})
			default:
				current.Start = max(current.Start, changed.End)
			}
		}
	}
	return current
}

// subLeaseID names the slice of one replica.
type subLeaseID struct {
	member mesh.MemberID
	bounds keyrange.Range
}

// acknowledgement is awaited until expiresAt.
type acknowledgement struct {
	received  chan struct{}
	expiresAt time.Time
}

// sendInvalidationsLocked sends change to the sub-leases that it affects. With isEnd, it ends them instead.
func (l *heldLease) sendInvalidationsLocked(change Invalidation, isEnd bool) (awaited []acknowledgement) {
	for id, expiresAt := range l.subLeases {
		keys := change.Keys.IntersectRange(id.bounds)
		if !time.Now().Before(expiresAt) {
			delete(l.subLeases, id)
		} else if isEnd || len(keys) > 0 {
			var e codec.Encoder
			e.PutString(l.start)
			e.PutRange(id.bounds)
			e.PutBool(isEnd)
			putInvalidation(&e, Invalidation{change.BaseRevision, keys})
			a := acknowledgement{make(chan struct{}), expiresAt}
			awaited = append(awaited, a)
			l.service.Tasks.StartRequest(func() { l.service.callReplica(id.member, e.Bytes, a) })
		}
	}
	return awaited
}

func (s *Service) callReplica(member mesh.MemberID, payload []byte, a acknowledgement) {
	ctx, cancel := context.WithDeadline(overload.WithPriority(s.Tasks.GetContext(), overload.PriorityInDoubt), a.expiresAt)
	defer cancel()
	s.Telemetry.CountEvent(telemetry.ReadLeaseInvalidated)
	sentAt := time.Now()
	_, err := s.host.CallMember(ctx, member, MethodInvalidate, payload)
	if err == nil {
		close(a.received)
	}
	if lateAt := sentAt.Add(s.Settings.ReadLeaseDuration / 2); time.Now().After(lateAt) || err != nil && a.expiresAt.After(lateAt) {
		s.lateMembers.Add(member, time.Now())
	}
}

// waitForAcknowledgements returns nil once each sub-lease has acknowledged, or has expired.
func (s *Service) waitForAcknowledgements(ctx context.Context, awaited []acknowledgement) error {
	for _, a := range awaited {
		if err := background.SleepUnless(ctx, time.Until(a.expiresAt), a.received); err != nil {
			return err
		}
		if !background.IsClosed(a.received) {
			s.Telemetry.CountEvent(telemetry.ReadLeaseUnacknowledged)
		}
	}
	return nil
}
