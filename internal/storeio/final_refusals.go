package storeio

import "context"

type finalRefusalsKey struct{}

// WithFinalRefusals returns a context whose requests return objectstore.ErrThrottled instead of retrying it.
// It is for probes and polls, which have a rate of their own. Their retries would spend the tokens of other requests.
func WithFinalRefusals(ctx context.Context) context.Context {
	return context.WithValue(ctx, finalRefusalsKey{}, true)
}
