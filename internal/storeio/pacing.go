package storeio

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// IsCongested reports whether the store keeps refusing requests for name, or leaving them unanswered.
func (c *Client) IsCongested(name string) bool { return c.Overload.Objects.GetInterval(name) > 0 }

// GetSpareShare returns the part of its usual overlapping GETs that the instance sends.
func (c *Client) GetSpareShare() float64 { return c.getLatency.trend.GetSpareShare() }

// RecordFailedCommit tells GetSpareShare that a commit has ended with a retryable error.
func (c *Client) RecordFailedCommit() { c.getLatency.trend.RecordFailure() }

// maySpeculate reports whether a request for name that only saves time is worth its load.
func (c *Client) maySpeculate(name string) bool {
	// The polls and copies of racing writers keep a queue full that is too steady to count as an overload. See journal/bug-queue-outlasts-reduction.md.
	isReduced := c.Settings.Peers == nil && c.GetSpareShare() < policy.MinSpeculationShare
	return !isReduced && !c.Overload.IsOverloaded() && !c.IsCongested(name)
}

// EstimateWriteTime returns the time below which the outcome of a write to name is unlikely to be known.
func (c *Client) EstimateWriteTime(name string, isCombined bool) time.Duration {
	// Refused writes add no samples, so the GETs must be able to correct an outdated median.
	roundTrip, isOverloaded := time.Duration(min(c.putLatency.median.Load(), c.getLatency.median.Load())), c.Overload.HasMetOverload()
	if roundTrip == 0 && isOverloaded { // A member that owns no head sends hardly any PUT. Without an overload, a few samples justify no refusal.
		roundTrip = min(c.getLatency.getMedian(), cmp.Or(c.putLatency.getMedian(), policy.MaxRoundTrip))
	}
	estimate := policy.EstimateWriteTime(min(roundTrip, policy.MaxRoundTrip), c.Overload.Objects.GetInterval(name), isCombined, isOverloaded)
	if estimate = max(estimate, overload.GetLagTime(c.Overload.GetLag())); isCombined {
		return estimate
	}
	return c.Overload.LimitWriteTime(estimate)
}

// WaitUntilGetIsDue returns at once unless name is congested. GetObject calls it too. A
// caller that shares one GET among its readers calls it first, so that more can join.
func (c *Client) WaitUntilGetIsDue(ctx context.Context, name string) error {
	if delay := c.Overload.Objects.GetDelay(name); delay > 0 && (!c.hasUrgentGets(ctx) || !c.Overload.IsStoreRefusing()) {
		return background.SleepUnless(ctx, delay, c.Tasks.GetContext().Done())
	}
	return nil
}

// WasThrottled reports whether the store has just refused a request. That precedes an overload, and is none by itself.
func (c *Client) WasThrottled() bool {
	last := c.lastFailure.Load()
	return last != nil && time.Since(last.receivedAt) < policy.MaxHedgeDelay && errors.Is(last.err, objectstore.ErrThrottled)
}
