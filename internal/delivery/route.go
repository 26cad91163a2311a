// Package delivery defines how a request travels to its head. Its subpackages are the routes.
//
// A route may lose, repeat or delay a request, and several may carry one request at
// once. That costs time only: safety comes from head.ApplyRequest.
package delivery

import (
	"context"
)

// Route carries an instance's requests through the store, to another instance that writes their head. Only the goroutine of the head's writer calls it.
type Route interface {
	// DeliverRequests works on requests, whose outcomes view does not show, and returns those that
	// it leaves to the next route. If it leaves none, it returns when the next round is due.
	DeliverRequests(ctx context.Context, view *View, requests []*Pending) (declined []*Pending, err error)
	// ReleaseRequest drops the route's state for a request that has left the queue.
	ReleaseRequest(request *Pending)
}

// Heads is a route's access to the instance's heads. A later revision wakes the head's writer.
type Heads interface {
	// RequireFresh returns the Freshness that accepts only store requests sent from now on.
	RequireFresh() Freshness
	// LoadHead returns a view of the head that owns key.
	LoadHead(ctx context.Context, key string, freshness Freshness) (*View, error)
	// LoadHeadByStart returns a fresh view of the head that starts at start, in any phase.
	LoadHeadByStart(ctx context.Context, start string) (*View, error)
	// StartReload is LoadHeadByStart in the background.
	StartReload(start string)
}
