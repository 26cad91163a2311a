package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A call that has had a conflict joins the queue for its keys, in which the oldest call is first. The keys' owner keeps that
// queue in memory, and grants turns (turn.go). Without an owner each instance keeps its own, and their first calls race.
// A call for which that fails, or which is too large for it, stores its position in the heads as advisory locks (locks.go).

// prepareRetry decides how the attempt after a runs, and waits until it may start.
func (c *call) prepareRetry(ctx context.Context, a *attempt, retry *retryError) error {
	c.Telemetry.CountEvent(retry.cause)
	if run := c.queue.lastRun; c.isLocking && run != nil {
		// No renewal covers the closure. An attempt that was aborted during it may see only a stale read.
		c.expiry = max(c.expiry, 2*(run.runDuration+run.readDuration))
	}
	switch {
	case retry.cause == telemetry.RetrySplit, retry.reason == head.ReasonFenced:
		return ctx.Err()
	case retry.shouldReplan:
		c.hasReplanned = true
		return ctx.Err()
	case c.queue.needsAnchoredRun, c.queue.key != "":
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
	if c.failureCount++; a.hasLostToIntent.Load() {
		c.freshness = c.partitions.RequireFresh()
	}
	if c.queue.recordStaleRead(retry.staleKey); c.planTurn(ctx, a, retry) {
		return cmp.Or(c.resolver.WaitForBlockers(ctx, &head.Owner{Priority: c.priority}, retry.blockers), ctx.Err())
	}
	maxFailureCount, wasRepairable := 2, a.repair != nil
	if c.previous.readCount >= policy.LockingReadCount {
		maxFailureCount = 1
	} else if a.hasLostToIntent.Load() { // That blocker was no faster, and locks would delay all others.
		maxFailureCount++
	}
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

func (q *queuePosition) recordStaleRead(key string) {
	if q.staleCounts == nil {
		q.staleCounts = map[string]int{}
	}
	if key != "" {
		q.staleCounts[q.getQueueKey(key)]++
	}
}

// planTurn reports whether the attempt after a waits for a turn.
func (c *call) planTurn(ctx context.Context, a *attempt, retry *retryError) bool {
	q, key := &c.queue, c.selectTurnKey(ctx)
	if key == "" {
		return false
	}
	// A prediction fails through no fault of its reader, and the oldest call reads none after that.
	isFairLoss := a.turn.IsFromOwner && a.turn.hasPrediction()
	if c.partitions.Turns.ExpectsRace(a.turn.Grant) {
		// A Commit that falls below the watermark has only lost again. Its lock would make more of them do so.
		isLate := retry.cause == telemetry.RetryAborted && q.lossCount > 0
		isRace := isLate || c.hasLostRace(ctx, cmp.Or(retry.staleKey, key))
		// A lock stops the writers that do not race. It would also end the shared PUTs of this instance's other closures.
		if !isRace && q.lossCount > 0 && !c.partitions.Turns.HasLocalRivals(key) {
			return false
		}
		isFairLoss = a.turn.hasPrediction() || isRace && q.lastRun.runDuration < policy.MaxRaceDuration && !c.hasVaryingPrewrites && a.statusView != nil && (isLate || a.statusView.Keys.ContainsKey(retry.staleKey))
		isFairLoss = isFairLoss && (isRace || !c.hasLostToOwner(ctx, key))
		a.recordLostRace(ctx)
	}
	if q.lossCount++; !isFairLoss {
		q.unfairLossCount++
	}
	if q.lossCount <= policy.MaxRaceCount && q.unfairLossCount <= policy.MaxRerunCount {
		q.key = key
	}
	return q.key != ""
}

// hasLostRace reports whether the call has lost key to a closure like itself, on equal terms. Handing a lock from one process to the next takes
// three round trips, and winning a race takes less than one.
func (c *call) hasLostRace(ctx context.Context, key string) bool {
	winner, view := c.previewWinner(ctx, key)
	if view == nil { // The version has been flushed.
		return c.queue.lossCount > 0
	}
	c.queue.race.winnerQueueTime = getWinnerQueueTime(&winner, c.partitions.GetMaxWallMicros())
	return c.queue.isRewritten(key) && winner.Flags&head.FlagReadModifyWrite != 0 && c.partitions.Turns.CanWinRace(view)
}

// hasLostToOwner follows hasLostRace. It reports whether the call goes through the mailbox of the owner of key, and the winner had no ticket.
// That was probably a caller of the owner, and only a lock stops those.
func (c *call) hasLostToOwner(ctx context.Context, key string) bool {
	view := c.partitions.FindCachedHead(ctx, key)
	return view != nil && !c.partitions.Turns.CanWinRace(view) && c.queue.race.winnerQueueTime == 0
}

// previewWinner is Planner.PreviewVersion for the newest version in the rewritten range of key, if it has one.
func (c *call) previewWinner(ctx context.Context, key string) (tree.Entry, *partition.View) {
	extent, found := c.queue.findRange(key)
	if !found {
		return c.partitions.Planner.PreviewVersion(ctx, key)
	}
	if view := c.partitions.FindCachedHead(ctx, key); view != nil {
		if winner := findNewestVersion(tree.SelectEntries(view.Live, extent.Keys), key); winner.Timestamp != 0 {
			return winner, view
		}
	}
	return tree.Entry{}, nil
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
