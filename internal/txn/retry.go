package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

const (
	// The expiry of an attempt doubles after each abort, up to maxExpiry.
	maxExpiry = 16 * time.Second
	// A transaction with lockingReadCount reads takes locks after one failure, others after two.
	lockingReadCount    = 64
	rewriteFailureCount = 6
	// A repairable attempt fails only if it is aborted, which locks would not prevent.
	repairableFailureCount = 3

	// Closures that rewrite one key commit fastest if about ten race for it. The
	// others back off, for less the longer they have waited, so that none starves.
	minRaceBackoff  = 20 * time.Millisecond
	maxRaceBackoff  = 4500 * time.Millisecond
	raceAgingStart  = 12 * time.Second
	maxRaceCount    = 200
	maxRaceDuration = 20 * time.Millisecond
)

// footprint is what the previous attempt touched.
type footprint struct {
	locks      []head.Lock
	primaryKey string
	readCount  int
	// rewrittenKeys has the keys that it read and then wrote.
	rewrittenKeys []string
	isOnePart     bool
}

func newFootprint(all items, primaryKey string, parts []*part) footprint {
	f := footprint{primaryKey: primaryKey, readCount: len(all.reads), isOnePart: len(parts) == 1}
	isWritten := make(map[string]bool, len(all.writes))
	for _, write := range all.writes {
		isWritten[write.Key] = true
	}
	for _, read := range all.reads {
		isRewritten := read.Keys.IsSingleKey() && isWritten[read.Keys.Start]
		if f.locks = append(f.locks, head.Lock{Keys: read.Keys, IsExclusive: isRewritten}); isRewritten {
			f.rewrittenKeys = append(f.rewrittenKeys, read.Keys.Start)
		}
	}
	// A lock on a record that every transaction reads would block its rare writer, and load its head.
	f.locks = slices.DeleteFunc(f.locks, func(lock head.Lock) bool {
		return slices.ContainsFunc(parts, func(p *part) bool {
			return len(p.writes) == 0 && p.view.Load.IsShared() && p.span.OverlapsRange(lock.Keys)
		})
	})
	return f
}

// prepareRetry decides how the next attempt runs, and waits until it may start.
func (c *call) prepareRetry(ctx context.Context, retry *retryError, runDuration time.Duration) error {
	c.Telemetry.CountEvent(retry.cause)
	c.ordersAppends = c.ordersAppends || retry.isAppendOrder
	if retry.cause == telemetry.RetrySplit || retry.isAppendOrder {
		return ctx.Err()
	}
	if retry.cause == telemetry.RetryAborted {
		c.expiry = min(2*c.expiry, max(maxExpiry, c.Settings.IntentExpiry))
	}
	isRewrite := slices.Contains(c.previous.rewrittenKeys, retry.staleKey)
	if isRewrite {
		c.joinChain(retry.staleKey, true)
	}
	if isRewrite && runDuration < maxRaceDuration && c.raceCount < maxRaceCount && c.isRacing(ctx, retry.staleKey) {
		return c.backOffFromRace(ctx)
	}
	c.failureCount++
	lockingFailureCount := 2
	if c.wasRepairable {
		// Some of the many heads that the attempt read have changed since.
		lockingFailureCount, c.freshness = repairableFailureCount, c.partitions.RequireFresh()
	}
	if isRewrite && runDuration < maxRaceDuration && c.hasLostToRewrite(ctx, retry.staleKey) {
		// Each retry has the same chance as the winner had, and a lock would delay all of them.
		lockingFailureCount = rewriteFailureCount
	}
	c.isLocking = c.previous.primaryKey != "" && (c.failureCount >= lockingFailureCount || c.previous.readCount >= lockingReadCount && !c.wasRepairable)
	if c.failureCount > lockingFailureCount+1 {
		return background.SleepFor(ctx, c.Settings.AddJitter(minRaceBackoff<<min(c.failureCount-lockingFailureCount-1, 5)))
	}
	return ctx.Err()
}

// isRacing reports whether the transaction has lost key to another closure like
// itself. Handing a lock from one process to the next takes three round trips,
// and winning a race takes less than one.
func (c *call) isRacing(ctx context.Context, key string) bool {
	view := c.partitions.FindCachedHead(ctx, key)
	if view == nil || !c.previous.isOnePart || c.Settings.DedicatedStatus || !c.hasLostToRewrite(ctx, key) {
		return false
	}
	entry, _ := view.FindBufferedVersion(key)
	return view.Load.Group == 0 || entry.Timestamp == view.MaxCommitTimestamp
}

// hasLostToRewrite reports whether a small transaction has lost key to one that read it too.
func (c *call) hasLostToRewrite(ctx context.Context, key string) bool {
	view := c.partitions.FindCachedHead(ctx, key)
	if view == nil || c.previous.readCount > maxSmallCount {
		return false
	}
	entry, found := view.FindBufferedVersion(key)
	return found && entry.Flags&head.FlagReadModifyWrite != 0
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
	backoff := c.Settings.AddJitter(min(minRaceBackoff<<min(2*(c.raceCount-2), 16), time.Duration(limit)))
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < backoff {
		return fmt.Errorf("%w: a key is too contended to commit before the deadline", failure.ErrRetryable)
	}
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

// newReadFootprint returns the footprint of a run that wrote nothing.
func newReadFootprint(reads []head.Read) footprint {
	if len(reads) == 0 || checkReadLimits(reads) != nil {
		return footprint{}
	}
	return newFootprint(items{reads: reads}, reads[0].Keys.Start, nil)
}

// maxWaitRounds bounds how often a transaction yields to writers that started while it waited.
const maxWaitRounds = 2

// waitForWriters returns the freshness of the heads that follow the writers of keys.
func (c *call) waitForWriters(ctx context.Context, keys []string) (partition.Freshness, error) {
	for range maxWaitRounds {
		if hasWaited, err := c.resolver.WaitForWriters(ctx, keys, c.freshness); err != nil || !hasWaited {
			return c.freshness, err
		}
		c.freshness = c.partitions.RequireFresh()
	}
	return c.freshness, nil
}
