package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// Route forwards the requests to a head that another member owns. Only the goroutine of the head's writer calls it.
type Route struct {
	client      *Client
	start       string
	noticeReply func()
	calls       map[*delivery.Pending]*call
	// writes has the requests that this instance has begun to write as the owner.
	writes map[*delivery.Pending]struct{}
}

// call is a forwarded request. result and err are set before done is closed.
type call struct {
	cancel context.CancelFunc
	done   chan struct{}
	result delivery.Result
	err    error
	// hasOtherCopy means that the request could apply before this call.
	hasOtherCopy bool
}

// NewRoute returns the route to the head at start. It calls noticeReply at the end of each call.
func (c *Client) NewRoute(start string, noticeReply func()) *Route {
	return &Route{c, start, noticeReply, map[*delivery.Pending]*call{}, map[*delivery.Pending]struct{}{}}
}

// ForwardRequests starts calls for new requests, and finishes those that have a reply. It returns those that this instance
// has to deliver itself, and does not wait. view may be nil.
func (r *Route) ForwardRequests(view *delivery.View, requests []*delivery.Pending) (declined []*delivery.Pending) {
	s := r.client
	owner, hasOwner := s.Mesh.FindOwner(HashHead(r.start))
	// A PUT that this instance is about to send carries its Resolves. A blocked request would otherwise overtake them.
	isWriting := owner == s.Mesh.GetSelf() && slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return !p.IsDeferrable || p.IsForwarded })
	// A former owner that kept writing would race with the new one.
	hasOtherOwner := hasOwner && owner != s.Mesh.GetSelf()
	isFormerOwner := hasOtherOwner && (len(r.writes) > 0 || !s.Mesh.IsHealthy())
	hasMailbox := !hasOwner && (s.mailboxes.IsKnownOpen(r.start) || s.expectsReopening(r.start))
	for _, p := range requests {
		r.setWriting(p, isWriting)
		canCall := hasOwner || hasMailbox && p.Extent != nil
		switch c := r.calls[p]; {
		case p.IsUnattended:
			// The owner would post it to this instance again. A combiner also receives each
			// posted request many times, and its own view settles those copies without a call.
			declined = append(declined, p)
		case isFormerOwner && c == nil && view != nil && view.Head != nil && view.Head.FindOutcome(p.Request).Code == head.CodeDone:
			declined = append(declined, p) // The last PUT has applied it, and the writer reports that.
		case p.IsForwarded && isFormerOwner && !p.IsDeferrable:
			p.SetError(mesh.ErrUnavailable) // Its caller sends it to the new owner.
		case c == nil && (p.IsForwarded && (!p.IsDeferrable || !hasOtherOwner) || !canCall || isWriting), isWriting && p.IsDeferrable:
			declined = append(declined, p)
		case c == nil:
			r.calls[p] = r.startCall(p)
		case !background.IsClosed(c.done): // The call is running.
		case errors.Is(c.err, transport.ErrRefused) && !c.hasOtherCopy:
			p.RetractCopy()
			p.SetError(c.err)
		case errors.Is(c.err, overload.ErrShed) && p.Request.Kind == head.KindCommit:
			r.ReleaseRequest(p)
			r.calls[p] = r.startCall(p) // It is in doubt now.
		case errors.Is(c.err, overload.ErrShed) || errors.Is(c.err, context.DeadlineExceeded):
			p.SetError(c.err)
		case c.err != nil || c.result.Code == head.CodeUnsupported:
			p.WasSent, declined = true, append(declined, p)
		default:
			p.WasSent = p.WasSent || c.result.WasNeeded
			p.SetOutcome(c.result.Outcome, c.result.View)
		}
	}
	// A request that cannot use the mailbox takes the Resolves along. The cached revision would otherwise block it again at once.
	if !hasOwner && slices.ContainsFunc(declined, func(p *delivery.Pending) bool { return !p.IsDeferrable }) {
		return slices.DeleteFunc(slices.Clone(requests), func(p *delivery.Pending) bool {
			return p.IsFinished || !p.IsDeferrable && !slices.Contains(declined, p)
		})
	}
	return declined
}

// setWriting reports the begin or the end of this instance's work on p to the mesh.
func (r *Route) setWriting(p *delivery.Pending, isWriting bool) {
	if _, wasWriting := r.writes[p]; isWriting && !wasWriting {
		r.writes[p] = struct{}{}
		r.client.Mesh.BeginWrite(HashHead(r.start))
	} else if wasWriting && !isWriting {
		delete(r.writes, p)
		r.client.Mesh.EndWrite(p.IsFinished && p.Err == nil, time.Since(p.EnqueuedAt))
	}
}

func (r *Route) ReleaseRequest(p *delivery.Pending) {
	r.setWriting(p, false)
	if c := r.calls[p]; c != nil {
		c.cancel()
		delete(r.calls, p)
	}
}

func (r *Route) startCall(p *delivery.Pending) *call {
	s, hasOtherCopy := r.client, p.MayApply() || p.WasSent
	ctx, cancel := p.NewContext(s.Tasks.GetContext())
	p.AddCopy()
	forwarded := &forwardedRequest{start: r.start, minRevision: p.MinRevision, isDeferrable: p.IsDeferrable, extent: p.Extent, request: p.Request}
	if p.Request.Status.IsPresumed || p.IsForwarded {
		forwarded.isDeferrable = false // An owner reports a deferred status as certain, and a former owner's Resolve is due.
	}
	c := &call{cancel: cancel, done: make(chan struct{}), hasOtherCopy: hasOtherCopy}
	s.Tasks.StartRequest(func() {
		defer r.noticeReply()
		defer close(c.done)
		c.result, c.err = s.forwardRequest(ctx, forwarded)
	})
	return c
}
