package partition

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// isolation precedes the routes that write a head. It holds a large request back while it splits the
// request's keys off, so that other tenants' PUTs do not carry it. It declines all other requests.
type isolation struct {
	manager *Manager
	wake    chan struct{}
	// splits has a channel for each request that has caused a split, which is closed at the end of that.
	splits map[*delivery.Pending]chan struct{}
}

func (i isolation) ReleaseRequest(p *delivery.Pending) { delete(i.splits, p) }

func (i isolation) DeliverRequests(ctx context.Context, view *View, requests []*delivery.Pending) ([]*delivery.Pending, error) {
	m := i.manager
	requests = slices.DeleteFunc(requests, func(p *delivery.Pending) bool {
		if done := i.splits[p]; done != nil {
			return !background.IsClosed(done)
		}
		separators := view.PlanIsolation(p.Request, m.Settings)
		if len(separators) == 0 {
			return false
		}
		done := make(chan struct{})
		i.splits[p] = done
		m.Maintenance.StartLoggedTask("split", view, func(ctx context.Context) error {
			defer background.NotifyChannel(i.wake)
			defer close(done)
			return m.Maintenance.Layout.SplitOwnedHead(ctx, view, separators)
		})
		return true
	})
	if len(requests) == 0 {
		return nil, background.SleepUnless(ctx, m.Store.GetDelay(policy.OverloadTimeout), i.wake)
	}
	return requests, nil
}
