package writer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/readlease"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/writer/machine"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// Every instance respects the read lease in a head, whether or not it has peers or uses leases itself.

// putUnlessLeased performs a machine.Put once the lease of its base permits that.
func (w *writer) putUnlessLeased(ctx context.Context, batch *machine.Batch) machine.PutResult {
	t, base, lease := w.table, batch.Base, batch.Base.Head.Lease
	if lease.ID == 0 || lease.ID == w.endedLeaseID {
		return t.putRevision(ctx, batch)
	}
	current := base
	err := runWithTimeout(ctx, func(ctx context.Context) (err error) {
		if t.peers != nil && t.peers.Leases.IsHolder(lease) {
			return t.peers.Leases.PreparePut(ctx, base, batch.Plan.Next)
		}
		var hasEnded bool
		if current, hasEnded, err = t.endOtherLease(ctx, base); hasEnded {
			w.endedLeaseID = lease.ID
		}
		return err
	})
	switch {
	case err != nil:
		return machine.PutResult{Err: err, IsUnapplied: true}
	case current == base:
		return t.putRevision(ctx, batch)
	}
	return machine.PutResult{Current: current, IsUnapplied: true, IsWithdrawn: w.endedLeaseID == lease.ID}
}

// endOtherLease ends the lease of another member in base. It returns the latest revision that it has seen, which is base after a
// release. Without an error, hasEnded is false only if the revocation has lost a race.
func (t *Table) endOtherLease(ctx context.Context, base *delivery.View) (current *delivery.View, hasEnded bool, err error) {
	start, revoked := base.Keys.Start, base.Head.Lease
	if t.peers != nil && t.peers.Leases.RequestRelease(ctx, start, revoked) {
		return base, true, nil
	}
	if current = base; !revoked.IsRevoked {
		revoked.IsRevoked = true
		if current, err = t.StoreLease(ctx, base, revoked); err != nil || current.Head.Lease != revoked {
			return current, false, err
		}
		t.Telemetry.CountEvent(telemetry.ReadLeaseRevoked)
	}
	// A running holder removes the lease sooner.
	untilExpiry, cancel := context.WithTimeout(ctx, readlease.AddDriftMargin(revoked.Duration))
	defer cancel()
	for current.Head.Lease == revoked && background.SleepFor(untilExpiry, revoked.Duration/4) == nil {
		if view, err := t.deps.Heads.LoadView(untilExpiry, start, t.deps.Heads.RequireFresh()); err == nil {
			current = view
		}
	}
	err = ctx.Err()
	return current, err == nil, err
}

// RemoveOtherLease tries to end the lease of another member in base, and to remove it.
func (t *Table) RemoveOtherLease(ctx context.Context, base *delivery.View) {
	if current, hasEnded, _ := t.endOtherLease(ctx, base); hasEnded && current.Head.Lease.ID == base.Head.Lease.ID {
		_, _ = t.StoreLease(ctx, current, head.ReadLease{}) // The caller finds a lease that remains.
	}
}

// StoreLease tries to replace base with a revision that differs only in lease. It returns a later revision than base, or nil with an error.
func (t *Table) StoreLease(ctx context.Context, base *delivery.View, lease head.ReadLease) (*delivery.View, error) {
	next, heads := base.Head.MakeNextRevision(), t.deps.Heads
	next.Lease = lease
	sent, sentAt := heads.RequireFresh(), time.Now()
	object, _, err := t.deps.Store.SwapObject(ctx, storeio.Swap{Name: heads.GetName(base.Keys.Start), Body: head.EncodeHead(next), ExpectedETag: base.ETag})
	if err != nil {
		return nil, err
	}
	return heads.RecordRevision(object, base, sent, sentAt)
}
