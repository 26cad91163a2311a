package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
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
		c.expiry = min(2*c.expiry, max(policy.MaxIntentExpiry, c.Settings.IntentExpiry))
	}
	isRewrite := c.previous.isRewritten[retry.staleKey]
	if isRewrite && c.joinChain(ctx, retry.staleKey) {
		return ctx.Err()
	}
	// A racing Commit that falls below the watermark has only lost again. Its lock would make more of them do so.
	isLateRacer := retry.cause == telemetry.RetryAborted && c.raceCount > 0 && !c.isLocking
	if runDuration < policy.MaxRaceDuration && c.raceCount < policy.MaxRaceCount && (isLateRacer || isRewrite && c.isRacing(ctx, retry.staleKey)) {
		return c.backOffFromRace(ctx)
	}
	maxFailureCount := 2
	switch {
	case isRewrite && runDuration < policy.MaxRaceDuration && c.hasLostToRewrite(ctx, retry.staleKey):
		maxFailureCount = policy.RewriteFailureCount
	case c.previous.readCount >= policy.LockingReadCount:
		maxFailureCount = 1
	}
	c.failureCount++
	c.locksBlindWrites = c.locksBlindWrites || slices.ContainsFunc(retry.blockers, c.previous.hasBlindWriteBlockedBy)
	canLock := len(c.previous.getLocks(c.locksBlindWrites)) > 0
	needsLocks := c.failureCount >= maxFailureCount || c.isContended.Load() || c.resolver.HasQueue(retry.blockers)
	if c.isLocking = canLock && (c.isLocking || needsLocks); c.isLocking && c.queueCount == 0 {
		return ctx.Err()
	}
	err := c.resolver.WaitForBlockers(ctx, &head.Owner{Priority: c.priority}, retry.blockers)
	if wasRepairable || len(retry.blockers) > 0 {
		c.freshness = c.partitions.RequireFresh()
	}
	if canLock && !c.isLocking && !wasRepairable {
		c.priority = c.store.GetConvergentMicros() // Its turn comes through the queue, whose members it must not overtake.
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
	if c.previous.readCount <= policy.MaxSmallCount {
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
	backoff := policy.GetRaceBackoff(c.raceCount-2, time.Since(c.startedAt), getRemainingTime(ctx), c.store.GetSlowRoundTrip())
	err := background.SleepBeforeRetry(ctx, c.Settings.AddJitter(backoff))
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

// getRemainingTime returns the time until the deadline of ctx, if that has one.
func getRemainingTime(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return time.Until(deadline)
	}
	return math.MaxInt64
}
