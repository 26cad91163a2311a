package outbox

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A conditional Commit travels to the combiner while its Prewrite is in flight. The
// combiner polls the Prewrite's head, and applies the Commit once it finds the result.

// SendConditionalCommit posts a Commit that has a Prerequisite. Until it is withdrawn, the attempt's ordinary Commit is not posted.
func (h CombinedHead) SendConditionalCommit(request *head.Request) delivery.ConditionalCommit {
	h.service.Telemetry.CountEvent(telemetry.CombineEarly)
	posting := &Posting{entry: entry{request: request}, awaitsPrewrite: true}
	h.service.postToGroup(h.group, posting)
	return posting
}

// adoptConditionalCommit makes an ordinary Commit wait for the conditional one of its attempt, if that is posted.
func (r *route) adoptConditionalCommit(view *delivery.View, p *delivery.Pending) {
	if p.Request.Kind != head.KindCommit || !p.MayApply() || p.WasSent {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, posting := range r.getGroupLocked(view.Load.Group).outbox.postings {
		if posting.request.Prerequisite.RequestID != 0 && posting.request.Owner.Attempt == p.Request.Owner.Attempt {
			p.AddCopy()
			posting.awaitsPrewrite, posting.firstPostedAt = false, time.Now()
			r.postings[p], p.WasSent, p.PostingLead = posting, true, r.getInterval(policy.PollInterval)
		}
	}
}

// completeConditionalCommit queues commit if its Prewrite succeeds in time. Otherwise its sender posts an ordinary Commit.
func (s *Service) completeConditionalCommit(ctx context.Context, view *delivery.View, commit head.Request) {
	ctx, cancel := context.WithTimeout(ctx, s.store.GetDelay(policy.DeliveryTimeout)+overload.GetLagTime(s.Overload.GetLag()))
	defer cancel()
	prerequisite, results := commit.Prerequisite, make(chan head.Result, 1)
	poll := func(context.Context) {
		if participant, err := s.host.LoadHead(ctx, prerequisite.RoutingKey, s.host.RequireFresh()); err == nil {
			if result := participant.Head.FindResult(prerequisite.RequestID); result != nil {
				select {
				case results <- *result:
				default:
				}
				cancel()
			}
		}
	}
	// These polls are most of a combiner's requests. Beyond its capacity, fewer of them overlap.
	interval := min(time.Duration(max(s.getUtilization(), 1)*float64(s.getInterval(policy.PollInterval))), s.store.GetUsualRoundTrip()) + s.Overload.GetLag()
	for ; ctx.Err() == nil; interval += interval / 4 {
		s.Tasks.StartGoroutine(poll)
		_ = background.SleepFor(ctx, interval) // The loop's condition checks ctx.
	}
	select {
	case result := <-results:
		if result.Rejection.Reason == head.ReasonNone {
			commit.Prerequisite, commit.MinTimestamp = head.Prerequisite{}, max(commit.MinTimestamp, result.MinTimestamp)
			s.enqueueRemoteRequest(view, &commit)
		}
	default:
	}
}
