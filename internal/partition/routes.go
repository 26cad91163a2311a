package partition

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// PrepareWrite announces a request to view's head that follows in about one round
// trip. With reload, it reloads the head, so that the PUT is less likely to lose a race.
func (m *Manager) PrepareWrite(view *View, reload bool) {
	switch {
	case view.IsPartial():
	case m.IsIndirect(view):
		m.Writers.Outboxes.PrepareOutbox(view.Load.Group)
	case reload:
		m.StartReload(view.Keys.Start)
	}
}

// IsIndirect reports whether requests to view's head travel through the store to another instance.
func (m *Manager) IsIndirect(view *View) bool {
	return !view.IsPartial() && view.Load.Group != 0 && m.Settings.CombineRate != 0
}

// EstimatePostingDelay returns how long a write to view's head will probably wait for a combiner.
func (m *Manager) EstimatePostingDelay(view *View) time.Duration {
	if !m.IsIndirect(view) {
		return 0
	}
	return m.Writers.Outboxes.EstimateDelay(view.Load.Group)
}

// FindIndirectHead returns the head of key if that is probably indirect, or nil. It reads no head.
func (m *Manager) FindIndirectHead(ctx context.Context, key string) delivery.IndirectHead {
	start, err := m.Directory.FindStart(ctx, directory.Position{Key: key})
	if combined, found := m.Writers.Outboxes.FindCombinedHead(start); err == nil && found && combined.GetKeys().ContainsKey(key) {
		return combined
	}
	return nil
}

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
