package storeio

import "context"

type lateHedgesKey struct{}

// WithLateHedges returns a context whose requests get a hedge only once they are overdue. It is for large
// requests that no caller waits for: a second copy would only add to the load of a slow server.
func WithLateHedges(ctx context.Context) context.Context {
	return context.WithValue(ctx, lateHedgesKey{}, true)
}
