package storeio

import "context"

type sharedKey struct{}

// WithSharedRequests returns a context whose requests are retried like a Swap with IsShared.
func WithSharedRequests(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharedKey{}, true)
}
