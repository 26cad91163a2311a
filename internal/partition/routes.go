package partition

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// routeHost has the methods of a Manager that only its caches, writers and peers may call.
type routeHost struct{ *Manager }

func (h routeHost) WaitForLayoutChange(ctx context.Context, headHash uint64) {
	h.Maintenance.Layout.WaitForLayoutChange(ctx, headHash)
}

func (h routeHost) LoadSuccessor(ctx context.Context, view *View) (*View, error) {
	return h.findSuccessor(ctx, view, demand{Freshness: h.RequireFresh()})
}

func (h routeHost) RerouteResolve(view *View, request *head.Request) {
	h.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
		submission := h.NewSubmission(request, Freshness{})
		submission.AllowDeferral()
		submission.SendRequest(view)
		_, err := submission.WaitForOutcome(ctx)
		h.Telemetry.ReportFailure(ctx, "resolve intent", err)
	})
}
