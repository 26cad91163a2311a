package writer

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/writer/machine"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// startEffect does not block.
func (w *writer) startEffect(effect machine.Effect) {
	switch t := w.table; e := effect.(type) {
	case machine.ReleaseRequests:
		w.releaseRequests(e.Requests)
	case machine.ReloadHead:
		t.deps.Router.StartReload(w.start)
	case machine.RerouteResolve:
		t.deps.Router.RerouteResolve(e.View, e.Request)
	case machine.LoadNodes:
		t.Tasks.StartGoroutine(func(ctx context.Context) {
			nodes, err := w.loadNodes(ctx, e)
			w.sendEvent(func() { w.machine.NoticeNodes(e.Request, nodes, err) })
		})
	case machine.SplitHead:
		t.deps.Maintenance.StartLoggedTask("split", e.View, func(ctx context.Context) error {
			defer w.sendEvent(func() { w.machine.NoticeSplit(e.Request) })
			return t.deps.Maintenance.Layout.SplitOwnedHead(ctx, e.View, e.Separators)
		})
	case machine.WriteContentionMarker:
		t.Tasks.StartTask(policy.RoundTimeout, func(ctx context.Context) {
			t.Telemetry.ReportFailure(ctx, "write contention marker", t.writeContentionMarker(ctx, e.View))
		})
	case machine.ReadContentionMarker:
		w.checkContentionMarker(e.View)
	}
}

func (w *writer) releaseRequests(requests []*delivery.Pending) {
	for _, p := range requests {
		if w.peerRoute != nil {
			w.peerRoute.ReleaseRequest(p)
		}
		for _, route := range w.storeRoutes {
			route.ReleaseRequest(p)
		}
	}
}

// loadNodes returns no error after a timeout, or if it has found a later revision. The next round then asks for what is missing.
func (w *writer) loadNodes(ctx context.Context, load machine.LoadNodes) ([]*tree.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, policy.RoundTimeout)
	defer cancel()
	deps, nodes := &w.table.deps, make([]*tree.Node, len(load.IDs))
	err := background.RunParallel(ctx, len(nodes), func(ctx context.Context, index int) (err error) {
		nodes[index], err = deps.Nodes.GetNode(ctx, load.IDs[index])
		return err
	})
	if err != nil {
		var owner *delivery.View
		if owner, err = deps.Router.ReplaceStaleView(ctx, load.View, w.start, err); err == nil && owner.Keys.Start != w.start {
			_, err = deps.Router.LoadHeadByStart(ctx, w.start) // The head was merged.
		}
	}
	if ctx.Err() != nil {
		return nodes, nil
	}
	return nodes, err
}
