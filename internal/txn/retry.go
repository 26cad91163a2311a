package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	// The expiry of an attempt doubles after each abort, up to maxExpiry.
	maxExpiry = 16 * time.Second
	// A transaction with lockingReadCount reads takes locks after one failure, others after two.
	lockingReadCount    = 64
	rewriteFailureCount = 6
	// A repairable attempt survives stale reads, and so gains less from locks.
	repairableFailureCount = 3

	// Closures that rewrite one key commit fastest if about ten race for it. The
	// others back off, for less the longer they have waited, so that none starves.
	minRaceBackoff  = 20 * time.Millisecond
	maxRaceBackoff  = 4500 * time.Millisecond
	raceAgingStart  = 12 * time.Second
	maxRaceCount    = 200
	maxRaceDuration = 20 * time.Millisecond
)

// prepareRetry decides how the next attempt runs, and waits until it may start.
func (c *call) prepareRetry(ctx context.Context, retry *retryError, runDuration time.Duration, wasRepairable bool) error {
	c.Telemetry.CountEvent(retry.cause)
	switch {
	case retry.cause == telemetry.RetrySplit:
		return ctx.Err()
	case retry.reason == head.ReasonAppendOrder:
		c.ordersAppends = true
		return ctx.Err()
	case retry.reason == head.ReasonValueExpired:
		c.releaseUploads()
		return ctx.Err()
	case retry.cause == telemetry.RetryAborted:
		c.expiry = min(2*c.expiry, max(maxExpiry, c.Settings.IntentExpiry))
	}
	isRewrite := c.previous.isRewritten[retry.staleKey]
	if isRewrite && c.joinChain(ctx, retry.staleKey) {
		return ctx.Err()
	}
	if isRewrite && runDuration < maxRaceDuration && c.raceCount < maxRaceCount && c.isRacing(ctx, retry.staleKey) {
		return c.backOffFromRace(ctx)
	}
	maxFailureCount := 2
	switch {
	case isRewrite && runDuration < maxRaceDuration && c.hasLostToRewrite(ctx, retry.staleKey):
		// Each retry has the same chance as the winner had, and a lock would delay all of them.
		maxFailureCount = rewriteFailureCount
	case wasRepairable:
		maxFailureCount = repairableFailureCount
	case c.previous.readCount >= lockingReadCount:
		maxFailureCount = 1
	}
	c.failureCount++
	c.locksBlindWrites = c.locksBlindWrites || slices.ContainsFunc(retry.blockers, c.previous.hasBlindWriteBlockedBy)
	canLock := len(c.previous.getLocks(c.locksBlindWrites)) > 0
	// One that has already waited for the writers of its keys, and is blocked again, will not find them free.
	isExhausted := c.failureCount >= maxFailureCount || len(retry.blockers) > 0 && c.yieldCount >= policy.MaxYieldCount && !wasRepairable
	if c.isLocking = canLock && (c.isLocking || isExhausted); c.isLocking && !c.isAdmitted {
		return ctx.Err()
	}
	err := c.resolver.WaitForBlockers(ctx, &head.Owner{Priority: c.priority}, retry.blockers)
	if wasRepairable || len(retry.blockers) > 0 {
		c.freshness = c.partitions.RequireFresh()
	}
	if canLock && !c.isLocking {
		c.priority = c.store.GetHintMicros() // Its turn comes through the queue, whose members it must not overtake.
	}
	return cmp.Or(err, ctx.Err())
}

// isRacing reports whether the transaction has lost key to another closure like
// itself. Handing a lock from one process to the next takes three round trips,
// and winning a race takes less than one.
func (c *call) isRacing(ctx context.Context, key string) bool {
	entry, view := c.findWinningRewrite(ctx, key)
	return view != nil && view.Excerpt == nil && c.previous.isOnePart && !c.Settings.DedicatedStatus && (view.Load.Group == 0 || entry.Timestamp == view.MaxCommitTimestamp)
}

// hasLostToRewrite reports whether a small transaction has lost key to one that read it too, on
// equal terms. One that reaches the head through an inbox never wins against the owner's turns.
func (c *call) hasLostToRewrite(ctx context.Context, key string) bool {
	_, view := c.findWinningRewrite(ctx, key)
	return view != nil
}

// findWinningRewrite returns the version and the head that show hasLostToRewrite, or a nil view.
func (c *call) findWinningRewrite(ctx context.Context, key string) (tree.Entry, *partition.View) {
	if c.previous.readCount <= maxSmallCount {
		if entry, view := c.partitions.PreviewVersion(ctx, key); entry.Flags&head.FlagReadModifyWrite != 0 && (view.Excerpt != nil || view.Load.InboxCount == 0) {
			return entry, view
		}
	}
	return tree.Entry{}, nil
}

func (c *call) backOffFromRace(ctx context.Context) error {
	c.isLocking = false
	if c.raceCount++; c.raceCount == 1 {
		return ctx.Err()
	}
	limit := float64(maxRaceBackoff)
	if aging := float64(raceAgingStart) / float64(time.Since(c.startedAt)); aging < 1 {
		limit *= aging * aging * aging
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		limit = min(limit, float64(max(time.Until(deadline)/3, minRaceBackoff)))
	}
	backoff := c.Settings.AddJitter(min(minRaceBackoff<<min(2*(c.raceCount-2), 16), time.Duration(limit)))
	err := background.SleepFor(ctx, backoff)
	c.freshness = c.partitions.RequireFresh()
	return err
}

// classifyError marks the end of the context, before any commit, as retryable.
func classifyError(err error) error {
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return fmt.Errorf("%w: %w", failure.ErrRetryable, err)
	}
	return err
}
