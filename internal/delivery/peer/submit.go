package peer

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// forwardedRequest asks an owner to get a request applied.
type forwardedRequest struct {
	start string
	// minRevision is a revision that the caller has seen. An outcome in an earlier one may be outdated.
	minRevision  uint64
	isDeferrable bool
	// extent is that of the view in the reply, or nil for a complete one.
	extent  *head.Extent
	request *head.Request
}

func encodeForwardedRequest(f *forwardedRequest) []byte {
	e := &codec.Encoder{Bytes: make([]byte, 0, 512)}
	e.PutString(f.start)
	e.PutUint(f.minRevision)
	e.PutBool(f.isDeferrable)
	if e.PutBool(f.extent != nil); f.extent != nil {
		putExtent(e, f.extent)
	}
	head.PutRequest(e, f.request)
	return e.Bytes
}

func getForwardedRequest(d *codec.Decoder) *forwardedRequest {
	f := &forwardedRequest{start: d.GetString(), minRevision: d.GetUint(), isDeferrable: d.GetBool()}
	if d.GetBool() {
		f.extent = new(getExtent(d))
	}
	if f.request = head.GetRequest(d); f.isDeferrable && f.request.Kind != head.KindResolve {
		d.RecordError("only a Resolve can be deferred")
	}
	return f
}

func (c *Client) forwardRequest(ctx context.Context, f *forwardedRequest) (result delivery.Result, err error) {
	if f.isDeferrable && c.needsMailbox(f.start) {
		return c.postResolve(ctx, f)
	}
	sentAt := time.Now()
	d, err := c.CallOwner(ctx, HashHead(f.start), methodSubmitRequest, encodeForwardedRequest(f))
	if err != nil {
		return result, err
	}
	result.Outcome, result.WasNeeded = head.GetOutcome(d), d.GetBool()
	if result.View, err = c.decodeView(d, f.start, sentAt); errors.Is(err, ErrViewTooLarge) {
		// If the head has been split or frozen since the owner's revision, the next route handles the request.
		view, loadErr := c.host.LoadStoredView(ctx, f.start, c.host.RequireFresh())
		if loadErr == nil && view.IsActive() && view.Keys.ContainsKey(f.request.RoutingKey) && view.Head.FindOutcome(f.request).Code == head.CodeDone {
			result.View, err = view, nil
		}
	} else if err == nil && result.Code != head.CodeDone && result.Status.State != head.StatePending {
		c.host.NoticeReply(result.View, []head.Status{result.Status}) // It is from findStatus.
	} else if err == nil && result.Code == head.CodeWrongRange && c.needsMailbox(f.start) {
		for _, link := range result.View.Links {
			c.mailboxes.ExpectOpening(link.Start)
		}
	}
	return result, err
}

func (o *Owner) serveRequest(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	f := getForwardedRequest(d)
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	view, err := o.host.LoadStoredView(ctx, f.start, delivery.Freshness{})
	if err == nil && view.Revision < f.minRevision {
		view, err = o.host.LoadStoredView(ctx, f.start, o.host.RequireFresh())
	}
	if err != nil {
		return err
	}
	o.noticeServedView(view)
	applyRequest := o.applyRequest
	if isMailboxCall(ctx) && f.request.Kind == head.KindCommit {
		applyRequest = o.applyMailboxCommit
	}
	result, err := applyRequest(ctx, view, f)
	if err != nil {
		return err
	}
	if f.request.Kind == head.KindCommit && result.Code == head.CodeBelowWatermark {
		result.Status = o.findStatus(ctx, result.View, f.request.Owner.Attempt)
	}
	if f.extent != nil {
		f.extent.Request = f.request
	}
	if f.extent != nil && result.Code == head.CodeBlocked {
		f.extent.Attempt = result.Blocker.Attempt
		// The caller only selects the attempts to wait for. The head checks its request again.
		if isViewTooLarge(result.View.Contents, f.extent) {
			f.extent.LargeIntentKeys = &keyrange.Set{keyrange.ForKey(f.extent.Keys.Start)}
		}
	}
	head.PutOutcome(e, result.Outcome)
	e.PutBool(result.WasNeeded)
	if o.omitsView(f, result) {
		return nil
	}
	return o.encoder.encodeView(ctx, e, result.View, f.extent)
}

// findStatus returns the status of attempt in view, or the zero value if that is not certain. It saves the sender of a Commit
// in doubt up to two calls, for which an overloaded owner leaves no time.
func (o *Owner) findStatus(ctx context.Context, view *delivery.View, attempt head.Attempt) head.Status {
	if hasStatus(view, attempt) {
		if status, err := view.GetStatus(ctx, o.nodes, attempt); err == nil && !status.IsPresumed {
			return status
		}
	}
	return head.Status{}
}

// omitsView reports whether the reply to f ends before its view, as with isViewTooLarge. Each of an instance's
// concurrent reads may advance a clock or raise a fence, and would receive all intents or the complete head.
func (o *Owner) omitsView(f *forwardedRequest, result delivery.Result) bool {
	if result.Code != head.CodeDone || f.request.Kind != head.KindAdvanceClock && f.request.Kind != head.KindRaiseFence {
		return false
	}
	h := result.View.Contents
	if f.extent != nil {
		return isViewTooLarge(h, f.extent)
	}
	return isViewTooLarge(h, &head.Extent{}) || head.GetEntriesSize(h.Live)+head.GetEntriesSize(h.History) > o.Settings.MaxHeadSize
}

func (o *Owner) applyRequest(ctx context.Context, view *delivery.View, f *forwardedRequest) (delivery.Result, error) {
	if f.isDeferrable {
		result := delivery.Result{Outcome: view.Head.FindOutcome(f.request), View: view}
		if result.Code == head.CodeNotApplied {
			o.writers.DeferResolve(view, f.request)
			result.Code = head.CodeDone
		}
		return result, nil
	}
	o.Telemetry.CountEvent(telemetry.OwnerRequest)
	o.forwardedAt.Store(int64(o.store.GetUptime()))
	p := delivery.NewPending(f.request)
	p.IsForwarded = true
	p.AddCopy()
	p.Deadline, _ = ctx.Deadline()
	p.Priority = overload.GetPriority(ctx)
	if o.writers.EnqueueRequest(view, p); len(f.request.Writes) > 0 && !background.IsClosed(p.Done) {
		o.Overload.ReturnHandler(ctx)
	}
	if f.extent != nil && f.extent.Count > 0 && !background.IsClosed(p.Done) {
		o.prefetchReply(ctx, o.revisions.retainStoredView(view), f.extent)
	}
	return o.waitForResult(ctx, view.Keys.Start, p, f.request.Kind)
}

// waitForResult refuses a write that is still in no PUT shortly before its deadline. Its caller then knows that it has not applied.
func (o *Owner) waitForResult(ctx context.Context, start string, p *delivery.Pending, kind head.RequestKind) (delivery.Result, error) {
	var withdrawal <-chan time.Time
	margin := overload.GetWithdrawalMargin(time.Until(p.Deadline), o.store.GetSlowRoundTrip(), o.Overload.GetLag())
	if kind == head.KindCommit && !p.Deadline.IsZero() && p.Priority < overload.PriorityInDoubt {
		withdrawal = time.After(time.Until(p.Deadline) - margin)
	}
	for {
		select {
		case <-p.Done:
			if errors.Is(p.Err, objectstore.ErrRejected) {
				o.Mesh.Resign() // The caller's credentials may still be valid.
			}
			return p.Result, p.Err
		case <-withdrawal:
			o.writers.WithdrawRequest(start, p, overload.ErrBacklog)
			withdrawal = time.After(max(margin/4, time.Millisecond)) // The writer may have been examining p.
		case <-ctx.Done():
			close(p.Cancelled)
			return delivery.Result{}, ctx.Err()
		}
	}
}

// prefetchReply loads the nodes of a reply's extent while its request waits for a PUT. If
// the cache cannot hold the tree, such searches count as reads, and so can move to replicas.
func (o *Owner) prefetchReply(ctx context.Context, view *servedView, extent *head.Extent) {
	if o.sliceMaps.canCallerUseReplicas(ctx, view.Keys.Start) || o.leavesNodesToCaller(ctx, &view.Contents, extent) {
		return
	}
	if view.GetTreeSize() >= uint64(o.Settings.CacheSize) {
		o.sliceMaps.recordLoad(&view.Slice, slicing.Load{Key: extent.Keys.Start, ReadCount: 1})
	}
	o.encoder.prefetchExtent(ctx, view, extent, fragmentLimits{})
}
