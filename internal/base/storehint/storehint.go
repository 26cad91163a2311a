// Package storehint tells Ledger's own store adapters the purpose of a request. A hint is
// a context value, so that it passes through every objectstore.Store that wraps an adapter.
package storehint

import (
	"context"
	"time"
)

// Hint is the purpose of a request.
type Hint int

const (
	// ConditionProbe marks a PUT that tests whether the store refuses a false condition. It may be
	// applied any number of times. An adapter with several endpoints must test each of them.
	ConditionProbe Hint = iota
	// ErasureEnd marks the GET that ends an erasure. An adapter must first destroy its stored copies of unfinished PUTs,
	// and look for old object versions.
	ErasureEnd
	// AnyOrder marks each LIST of a listing whose caller accepts the pages in any order.
	AnyOrder
)

// AddHint returns a context whose requests have hint.
func AddHint(ctx context.Context, hint Hint) context.Context {
	return context.WithValue(ctx, hint, time.Now())
}

// HasHint reports whether the requests of ctx have hint.
func HasHint(ctx context.Context, hint Hint) bool { return ctx.Value(hint) != nil }

// GetHintTime returns the time of the AddHint call, which is the same for all retries of a request.
func GetHintTime(ctx context.Context, hint Hint) (addedAt time.Time, hasHint bool) {
	addedAt, hasHint = ctx.Value(hint).(time.Time)
	return addedAt, hasHint
}
