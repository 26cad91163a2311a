package partition

import (
	"cmp"
	"context"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Submission is a request on its way to a head. Its owner calls SendRequest and WaitForOutcome in
// turn, again after CodeBlocked. It is not safe for concurrent use.
type Submission struct {
	manager *Manager
	request *head.Request
	// freshness applies to a revision on which a failed condition is reported without a PUT.
	freshness                       Freshness
	pending                         *delivery.Pending
	start                           string // That of the head whose queue has pending.
	mayApply, isContended, isDirect bool
	isLatencyCritical, isDeferrable bool
	wasLongLived, hasFlushed        bool
	extent                          *head.Extent
	span                            trace.Span
	callerStep                      telemetry.OpenStep
	deadline                        time.Time
	priority                        overload.Priority
}

var stepKinds = map[head.RequestKind]telemetry.StepKind{head.KindPrewrite: telemetry.StepPrewrite, head.KindCommit: telemetry.StepCommit}

// NewRequestID returns a random ID other than 0.
func (m *Manager) NewRequestID() uint64 { return m.Settings.GetRandom() | 1 }

// NewSubmission assigns request an ID, unless it has one.
func (m *Manager) NewSubmission(request *head.Request, freshness Freshness) *Submission {
	if request.ID == 0 {
		request.ID = m.NewRequestID()
	}
	return &Submission{manager: m, request: request, freshness: freshness, wasLongLived: m.Store.IsLongLived()}
}

// MarkLatencyCritical spends a GET on each PUT, so that a lost race costs one round trip instead of two.
func (s *Submission) MarkLatencyCritical() { s.isLatencyCritical = true }

// JoinTrace gives the request the deadline and the priority of ctx. It makes the span of an owner a child of that in ctx, and the wait a step of ctx's call.
func (s *Submission) JoinTrace(ctx context.Context) {
	s.span, s.callerStep, s.priority = trace.SpanFromContext(ctx), telemetry.GetOpenStep(ctx), overload.GetPriority(ctx)
	s.deadline, _ = ctx.Deadline()
}

// AcceptPartialView lets the result's view be a partial view, with the request's keys and the status of its attempt.
func (s *Submission) AcceptPartialView() {
	s.extent = &head.Extent{Keys: cmp.Or(s.request.Span, keyrange.ForKey(s.request.RoutingKey)), Attempt: s.request.Owner.Attempt}
	s.extent.HasReadLocks = len(s.request.Writes)+len(s.request.Locks) > 0
	if s.request.Kind == head.KindPrewrite && s.extent.Keys.IsSingleKey() && len(s.request.Writes) > 0 && s.request.Writes[0].IsAbsenceCheck() {
		s.extent.Count = 1
	}
}

// AllowDeferral lets an owner report a Resolve as done, and apply it with a later PUT. The result's view may have only the head's range.
func (s *Submission) AllowDeferral() {
	s.isDeferrable, s.extent = true, &head.Extent{Keys: keyrange.ForKey(s.request.RoutingKey + "\x00")}
}

// MarkContended sets delivery.Pending.IsContended.
func (s *Submission) MarkContended() { s.isContended = true }

// MarkCopySent records that an equivalent request is already on its way.
func (s *Submission) MarkCopySent() { s.mayApply = true }

// SendRequest queues the request for view's head. Requests to one head apply in the
// order of their SendRequest calls, unless one is blocked.
func (s *Submission) SendRequest(view *View) { s.SendRequestAfter(view) }

// SendRequestAfter is SendRequest for predecessors and then s, as one step, so that they can share a PUT.
func (s *Submission) SendRequestAfter(view *View, predecessors ...*Submission) {
	batch := make([]*delivery.Pending, 0, len(predecessors)+1)
	for _, predecessor := range predecessors {
		batch = append(batch, predecessor.preparePending(view))
	}
	s.manager.Writers.EnqueueRequests(view, append(batch, s.preparePending(view))...)
}

func (s *Submission) preparePending(view *View) *delivery.Pending {
	s.pending = delivery.NewPending(s.request)
	s.start, s.pending.IsContended, s.pending.IsDirect = view.Keys.Start, s.isContended, s.isDirect
	if s.mayApply {
		s.pending.AddCopy()
	}
	s.pending.Freshness, s.pending.IsLatencyCritical = s.freshness, s.isLatencyCritical
	s.pending.MinRevision, s.pending.Extent, s.pending.IsDeferrable, s.pending.Span = view.Revision, s.extent, s.isDeferrable, s.span
	s.pending.Step = s.callerStep.BeginStep(cmp.Or(stepKinds[s.request.Kind], telemetry.StepHeadRequest), view.Keys.Start)
	s.pending.Deadline, s.pending.Priority = s.deadline, s.priority
	s.manager.Maintenance.Layout.RecordWrite(s.request, view.Keys.Start)
	return s.pending
}

// WaitForOutcome returns the outcome from the head that owns the routing key. The code is
// never CodeNotApplied or CodeNeedsNodes. After an error, see MayApply.
func (s *Submission) WaitForOutcome(ctx context.Context) (Result, error) {
	for {
		p := s.pending
		select {
		case <-p.Done:
			p.Step.EndStep()
		case <-ctx.Done():
			p.Step.EndStep()
			s.mayApply = !s.manager.Writers.WithdrawRequest(s.start, p, ctx.Err())
			close(p.Cancelled)
			return Result{}, ctx.Err()
		}
		if s.mayApply = p.MayApply() || p.Err != nil && p.WasSent; p.Err != nil {
			return Result{}, cmp.Or(background.CheckDeadline(ctx), p.Err)
		}
		last := p.Result.View
		if s.finishBlockingFlush(ctx, p.Result) {
			s.SendRequest(last)
			continue
		}
		if last.Keys.ContainsKey(s.request.RoutingKey) && (last.IsActive() || p.Result.Code == head.CodeDone) {
			s.recordObligation(ctx, last)
			return p.Result, nil
		}
		// The head was split or frozen, possibly after it applied the request.
		s.mayApply = s.mayApply || p.WasSent
		if last.Phase == head.PhaseFrozen {
			if err := s.manager.Maintenance.FinishMerge(ctx, last, s.request.Kind == head.KindFreeze && p.WasSent); err != nil {
				return Result{}, err
			}
		}
		view, err := s.findNextHead(ctx, last)
		if err != nil {
			return Result{}, err
		}
		s.SendRequest(view)
	}
}

// GetWriteBaseFreshness returns the freshness of a view that only routes a request. maxAge avoids a PUT on an outdated revision.
// A partial view may have any age, because the owner writes on its own revision, which a slow store always makes older than maxAge.
func (m *Manager) GetWriteBaseFreshness(maxAge time.Duration, acceptsPartialView bool) Freshness {
	if acceptsPartialView && m.Peers != nil && !m.Peers.Mesh.IsIsolated() {
		return Freshness{}
	}
	return Freshness{MaxAge: maxAge}
}

// findNextHead returns a head that has owned the routing key after last. An owner usually knows one without a GET.
func (s *Submission) findNextHead(ctx context.Context, last *View) (*View, error) {
	m, position := s.manager, directory.Position{Key: s.request.RoutingKey}
	if s.mayApply && s.request.Kind == head.KindCommit {
		ctx = overload.WithPriority(ctx, overload.PriorityInDoubt)
	}
	if view := s.locateLinkedHead(ctx, last); view != nil {
		return view, nil
	}
	view, err := m.loadPosition(ctx, position, demand{m.GetWriteBaseFreshness(policy.MaxWriteBaseAge, s.extent != nil), s.extent})
	if err != nil || view.IsActive() && view.TreeVersion >= last.TreeVersion && view.Keys.Start != last.Keys.Start {
		return view, err
	}
	return m.loadPosition(ctx, position, demand{m.RequireFresh(), s.extent})
}

// locateLinkedHead returns the view in the mailbox of the head that last names for the routing key, or nil. That takes an isolated
// member one GET. The directory lacks the heads of a recent split, so its route would take a call to each mailbox on the way.
func (s *Submission) locateLinkedHead(ctx context.Context, last *View) *View {
	peers, key, start := s.manager.Peers, s.request.RoutingKey, last.Keys.End
	if s.extent == nil || peers == nil || !peers.Mesh.IsIsolated() || !last.IsActive() || start == "" || key < start {
		return nil
	}
	for _, link := range last.Links {
		if link.Start <= key {
			start = max(start, link.Start)
		}
	}
	if view, err := peers.LocateHead(ctx, start, s.extent); err == nil && view.IsActive() && view.Keys.ContainsKey(key) {
		return view
	}
	return nil
}

// MayApply reports whether a request without a final outcome may have been
// applied, or may be applied later.
func (s *Submission) MayApply() bool { return s.mayApply }

// MayReplaceRequest reports whether result shows that the head has no record of the request, so that its attempt may
// send another in its place. A member of a fleet never does: it waits for a turn at the owner instead.
func (s *Submission) MayReplaceRequest(result Result) bool {
	return s.manager.Peers == nil && result.View.Head.FindOutcome(s.request).Code == head.CodeNotApplied
}

// SubmitRequest sends a request without writes, which cannot be blocked or refused, and waits
// for its outcome. If view is a partial view, the result's view may be one with all intents.
func (m *Manager) SubmitRequest(ctx context.Context, view *View, request *head.Request) (Result, error) {
	return m.submitRequest(ctx, view, request, false)
}

// SubmitRequestDirectly is SubmitRequest that races the head's owner or combiner, whose release may not know the request.
func (m *Manager) SubmitRequestDirectly(ctx context.Context, view *View, request *head.Request) (Result, error) {
	submission := m.NewSubmission(request, Freshness{})
	submission.isDirect, submission.isLatencyCritical = true, true
	return submission.sendAndWait(ctx, view)
}

// SubmitRequestForOutcome is SubmitRequest whose reply has only the intents of the routing key. Those of other keys may have megabytes.
func (m *Manager) SubmitRequestForOutcome(ctx context.Context, view *View, request *head.Request) (head.Outcome, error) {
	submission := m.NewSubmission(request, Freshness{})
	if view.IsPartial() {
		submission.extent = &head.Extent{Keys: keyrange.ForKey(request.RoutingKey)}
	}
	result, err := submission.sendAndWait(ctx, view)
	return result.Outcome, err
}

func (m *Manager) submitRequest(ctx context.Context, view *View, request *head.Request, isLatencyCritical bool) (Result, error) {
	submission := m.NewSubmission(request, Freshness{})
	submission.extent, submission.isLatencyCritical = getWideExtent(view), isLatencyCritical
	return submission.sendAndWait(ctx, view)
}

func (s *Submission) sendAndWait(ctx context.Context, view *View) (Result, error) {
	s.JoinTrace(ctx)
	s.SendRequest(view)
	return s.WaitForOutcome(ctx)
}
