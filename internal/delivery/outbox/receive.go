package outbox

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// receiveRequests queues the requests of an outbox, in order. Heads read before roleStartedAt are probably stale.
func (s *Service) receiveRequests(ctx context.Context, requests []*head.Request, roleStartedAt time.Time) {
	for _, request := range requests {
		view, err := s.host.LoadHead(ctx, request.RoutingKey, delivery.Freshness{MaxAge: time.Since(roleStartedAt) + 1})
		if err != nil {
			s.Telemetry.ReportFailure(ctx, "receive posted request", err)
			return // The sender meets the same error, or posts again.
		}
		if request.Prerequisite.RequestID == 0 {
			s.enqueueRemoteRequest(view, request)
		} else if code := view.Head.FindOutcome(request).Code; code == head.CodeNotApplied || code == head.CodeBlocked {
			s.Tasks.StartGoroutine(func(ctx context.Context) { s.completeConditionalCommit(ctx, view, *request) })
		}
	}
}

func (s *Service) enqueueRemoteRequest(view *delivery.View, request *head.Request) {
	p := delivery.NewPending(request)
	p.IsUnattended = true
	p.AddCopy()
	s.host.EnqueueRequest(view, p)
}
