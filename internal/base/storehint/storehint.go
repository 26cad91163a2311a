// Package storehint tells Ledger's own store adapters the purpose of a request. A hint is
// a context value, so that it passes through every objectstore.Store that wraps an adapter.
package storehint

import "context"

// Hint is the purpose of a request.
type Hint int

const (
	// ConditionProbe marks a PUT that tests whether the store refuses a false condition. It may be
	// applied any number of times. An adapter with several endpoints must test each of them.
	ConditionProbe Hint = iota
	// ErasureEnd marks the GET that ends an erasure. An adapter must first destroy its stored copies of unfinished PUTs.
	ErasureEnd
)

// AddHint returns a context whose requests have hint.
func AddHint(ctx context.Context, hint Hint) context.Context {
	return context.WithValue(ctx, hint, struct{}{})
}

// HasHint reports whether the requests of ctx have hint.
func HasHint(ctx context.Context, hint Hint) bool { return ctx.Value(hint) != nil }
