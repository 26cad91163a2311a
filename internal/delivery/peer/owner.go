package peer

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/keyed"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Owner serves the reads, requests, turns and barriers of the heads that this instance owns.
type Owner struct {
	*Endpoint
	encoder   *viewEncoder
	sliceMaps *SliceMaps

	// reloadingHeads has the start keys for which startReload has a GET.
	reloadingHeads  sync.Map
	turnWaiterCount atomic.Int64
	busyHeads       keyed.Map[busyState]
	// searches has one unit for each running searchAbsence that loads nodes.
	searches *semaphore.Weighted
	// forwardedAt is the uptime at which the last forwarded request arrived, or 0.
	forwardedAt atomic.Int64
}

// IsActingOwner reports whether this instance owns the head at start, and other members reach it.
// While it reaches none, they may be cut off from each other too, and then use its mailboxes.
func (o *Owner) IsActingOwner(start string) bool {
	const idleTimeout = 2 * time.Second
	owner, found := o.Mesh.FindOwner(HashHead(start))
	// Until its first call, a new owner would otherwise post its own requests to the mailboxes of its predecessor.
	forwardedAt := max(time.Duration(o.forwardedAt.Load()), o.Mesh.GetHandoverTime())
	return found && owner == o.Mesh.GetSelf() && forwardedAt != 0 && (o.store.GetUptime()-forwardedAt < idleTimeout || o.Mesh.IsIsolated())
}

func (o *Owner) serveOwnerRead(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	query, knownVersion := getSlicedQuery(d)
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	view, err := o.loadOwnedView(ctx, &query)
	if err != nil {
		return err
	}
	if query.suitsReplica() {
		o.sliceMaps.recordLoad(&view.Slice, query.getLoad())
	}
	if o.sliceMaps.putLaterMap(e, query.start, knownVersion); query.hasClockCheck() {
		e.PutBool(view.leasedKeys != nil)
	}
	if isViewTooLarge(&view.Contents, &query.extent) {
		return nil
	}
	return o.encoder.encodeOwnedView(markRead(ctx), e, view, &query.extent)
}

func (o *Owner) loadOwnedView(ctx context.Context, query *headQuery) (*servedView, error) {
	o.Telemetry.CountEvent(telemetry.OwnerRead)
	if query.isRead() {
		ctx = markRead(ctx)
		o.Mesh.RecordRead(HashHead(query.start), HashHead(query.start))
	}
	if view := o.findLeasedView(ctx, query); view != nil {
		return view, nil
	}
	view, err := o.host.ConfirmStoredView(ctx, query.start, o.getFreshness(query), func(cached *delivery.View) {
		if len(o.sliceMaps.GetSliceMap(query.start).Slices) == 0 && !o.leavesNodesToCaller(ctx, cached.Contents, &query.extent) {
			o.encoder.prefetchExtent(ctx, o.revisions.retainStoredView(cached), &query.extent, fragmentLimits{})
		}
	})
	if err != nil {
		return nil, err
	}
	if query.extent.Count > 0 && !query.needsOwner && !query.isForWait && isReloadDue(view.RequestedAt, query.maxAge) {
		o.startReload(view.Keys.Start)
	}
	o.noticeServedView(view)
	return o.revisions.retainStoredView(view), nil
}

func (o *Owner) serveRevision(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	query := getFragmentQuery(d)
	served := o.revisions.findRevision(revisionKey{sliceID{start: query.start}, query.revision})
	if err := d.FinishDecoding(); err != nil || served == nil {
		return cmp.Or(err, failure.ErrNotInPartialView)
	}
	o.Telemetry.CountEvent(telemetry.OwnerRevisionRead)
	o.Mesh.RecordRead(HashHead(query.start), HashHead(query.start))
	return o.encoder.encodeFragment(markRead(ctx), e, served, &query, keyrange.Range{})
}

// startReload keeps the next reads that accept a recent revision from waiting for the store.
func (o *Owner) startReload(start string) {
	if _, isReloading := o.reloadingHeads.LoadOrStore(start, true); !isReloading {
		o.Tasks.StartGoroutine(func(ctx context.Context) {
			defer o.reloadingHeads.Delete(start)
			ctx, cancel := context.WithTimeout(overload.WithPriority(markRead(ctx), overload.PriorityRead), policy.PrefetchTimeout)
			defer cancel()
			_, _ = o.host.LoadStoredView(ctx, start, o.host.RequireFresh()) // The read that needs a later view reports errors.
		})
	}
}
