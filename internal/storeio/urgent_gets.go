package storeio

import "context"

type urgentGetsKey struct{}

// WithUrgentGets returns a context for the GETs that a commit, or all calls of a busy head, wait for. A store at its request limit
// refuses at random, so these get their share only if a refusal is retried soon, without a token and without the pacing of the object.
// Few members may use it for one object. It has no effect in a member that does not reach the owners.
func WithUrgentGets(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgentGetsKey{}, true)
}

func (c *Client) hasUrgentGets(ctx context.Context) bool {
	return ctx.Value(urgentGetsKey{}) != nil && c.Overload.ReachesOwners()
}
