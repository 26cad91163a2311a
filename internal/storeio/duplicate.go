package storeio

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// The first of two GETs takes a fifth less time than one, and is almost never
// lost. That is worth a request where an operation is about to be among the slowest.

type startKey struct{}

// MarkStart records that an operation begins, so that its GETs are duplicated once it is late.
func MarkStart(ctx context.Context) context.Context {
	return context.WithValue(ctx, startKey{}, time.Now())
}

// WithDuplicateGets duplicates the GETs of ctx from the start.
func WithDuplicateGets(ctx context.Context) context.Context {
	return context.WithValue(ctx, startKey{}, time.Time{})
}

// getDuplicateCount returns how many further GETs accompany the first one with ctx.
func (c *Client) getDuplicateCount(ctx context.Context) int {
	startedAt, isMarked := ctx.Value(startKey{}).(time.Time)
	if !isMarked || c.Settings.DuplicateDelay == 0 || !c.Overload.HasToken(overload.PriorityRead, 1) {
		return 0
	}
	if c.countStartupGet() {
		return policy.GetStartupDuplicateCount(c.Settings)
	}
	lateness := float64(time.Since(startedAt)) / float64(c.GetDelay(policy.Timeout(c.Settings.DuplicateDelay)))
	if startedAt.IsZero() || lateness >= 1 && lateness < policy.MaxDuplicateLateness {
		return 1
	}
	return 0
}

// countStartupGet reports whether a GET is on the way to the instance's first answer: from the descriptor down to a leaf, one after the other.
func (c *Client) countStartupGet() bool {
	return c.startupGetCount.Load() < policy.StartupGetCount && c.startupGetCount.Add(1) <= policy.StartupGetCount && !c.IsLongLived()
}
