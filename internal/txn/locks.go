package txn

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// A transaction that keeps failing joins the queue for its keys: it places advisory locks, waits
// for the attempts ahead of it, and then runs undisturbed. The queue is kept short. Under overload the
// members of a long one would all reach their turn just before their deadline, so the others wait
// outside, where they send no PUT and ever fewer GETs.

// youngest finds every intent that conflicts with its items.
var youngest = head.Owner{Priority: math.MaxUint64}

// acquireLocks queues for the footprint of the previous attempt, and returns when it is the attempt's turn.
func (a *attempt) acquireLocks(ctx context.Context) error {
	parts, err := a.call.planLocks(ctx)
	if err != nil {
		return err
	}
	loadPrimary := a.loadPrimary
	if a.Settings.DedicatedStatus && !strings.HasPrefix(a.call.previous.primaryKey, keyrange.StatusNamespace) {
		loadPrimary = a.loadDedicatedPrimary
	}
	if err := loadPrimary(ctx, a.call.previous.primaryKey); err != nil {
		return err
	}
	a.owner.PrimaryKey = getUnwrittenPrimaryKey(a.owner.PrimaryKey, a.statusView)
	a.Telemetry.CountEvent(telemetry.CommitLocked)
	a.startLease(parts)
	defer a.lease.startRenewing(0)()
	if err := a.prewriteParts(ctx, parts); err != nil {
		return err
	}
	return a.waitForPredecessors(ctx)
}

// waitForPredecessors returns once no attempt is ahead of a, which has placed its locks.
func (a *attempt) waitForPredecessors(ctx context.Context) error {
	a.lease.waitCount.Add(1)
	defer a.lease.waitCount.Add(-1)
	ctx, cancel := a.limitWait(ctx)
	defer cancel()
	var ended []conflict.Blocker
	for parts := a.prewritten; ; {
		blockers := slices.DeleteFunc(findBlockers(a.owner, parts...), func(b conflict.Blocker) bool {
			return slices.ContainsFunc(ended, func(other conflict.Blocker) bool { return other.ID == b.ID })
		})
		if err := a.resolver.LoadStatuses(ctx, blockers); err != nil {
			return err
		}
		a.lease.announceWait(blockers)
		err := a.resolver.WaitForBlockers(ctx, &a.owner, blockers)
		if err != nil || !slices.ContainsFunc(blockers, func(b conflict.Blocker) bool { return b.HasPriorityOver(&a.owner) }) {
			return err // Only an older attempt can have written after the locks were placed.
		}
		// Locks do not arrive in the order of their priorities, so the heads that the closure is going to read may show further predecessors.
		ended, a.call.freshness = append(ended, blockers...), a.partitions.RequireFresh()
		if parts, err = a.call.previewParts(ctx, a.prewritten); err != nil {
			return err
		}
	}
}

// previewPart returns p with a view that has the intents on its keys.
func (c *call) previewPart(ctx context.Context, p part, freshness partition.Freshness) (_ *part, err error) {
	p.view, err = c.partitions.Planner.PreviewRange(ctx, p.span, freshness)
	return &p, err
}

func (c *call) previewParts(ctx context.Context, parts []*part) ([]*part, error) {
	previews := make([]*part, len(parts))
	return previews, background.RunParallel(ctx, len(parts), func(ctx context.Context, index int) (err error) {
		previews[index], err = c.previewPart(ctx, *parts[index], c.freshness)
		return err
	})
}

// planLocks returns the parts of the call's locks, once it may join their queue.
func (c *call) planLocks(ctx context.Context) ([]*part, error) {
	for {
		parts, err := c.planParts(ctx, items{locks: c.previous.getLocks(c.locksBlindWrites)}, c.getPlanFreshness())
		if err != nil {
			return nil, err
		}
		previews := make([]*part, len(parts))
		err = background.RunParallel(ctx, len(parts), func(ctx context.Context, index int) (err error) {
			previews[index] = new(*parts[index])
			previews[index].view, err = c.partitions.Planner.PreviewIntents(ctx, parts[index].view, parts[index].span, c.freshness)
			return err
		})
		if err != nil {
			return nil, err
		}
		blockers := findBlockers(youngest, previews...)
		if c.queueCount == 0 {
			if isShort, err := c.passOrBackOff(ctx, blockers); err != nil {
				return nil, err
			} else if !isShort {
				continue
			}
		}
		// It goes last. Overtaking would waste the run of the first member, which would then overtake the next.
		if c.queueCount++; c.queueCount <= policy.MaxRequeueCount && (c.queueCount > 1 || c.resolver.CountQueued(blockers) > 0) {
			c.priority = c.store.GetConvergentMicros()
		}
		return parts, nil
	}
}

// passOrBackOff reports whether the queue among blockers is short enough to join. If it is not, it sleeps first.
func (c *call) passOrBackOff(ctx context.Context, blockers []conflict.Blocker) (isShort bool, err error) {
	queue, err := c.resolver.MeasureQueue(ctx, blockers)
	if err != nil || queue.TurnCount == 0 {
		return true, err
	}
	age, expiry := time.Since(c.startedAt), c.store.GetDelay(policy.Timeout(c.Settings.IntentExpiry))
	roundTrip := c.store.GetRoundTrip()
	if c.queueDraw == 0 {
		c.queueDraw = 1 - c.Settings.GetRandomFraction()
	}
	if policy.MayJoinQueue(queue, c.queueDraw, age, getRemainingTime(ctx), expiry, roundTrip) {
		return true, nil
	}
	c.queueDraw = 0
	_, step := c.beginConflict(ctx, conflict.FindConflictKey(blockers))
	defer step.EndStep()
	// It then counts as a new call, so that it overtakes no member of the queue.
	defer func() { c.freshness, c.priority = c.partitions.RequireFresh(), c.store.GetConvergentMicros() }()
	backoff := c.Settings.AddJitter(policy.GetQueueBackoff(queue, c.totalBackoff, expiry, roundTrip))
	c.totalBackoff += backoff
	return false, background.SleepFor(ctx, min(backoff, policy.GetMaxQueueBackoff(getRemainingTime(ctx), roundTrip)))
}

// waitForWriters waits for the attempts that are about to write keys, since a read of the old values would fail validation.
// The call must have no intent. It returns those of keys on which closures are taking turns, unless they are too many
// for a turn, and the last preview of the first key.
func (c *call) waitForWriters(ctx context.Context, keys []string) (keysWithTurns []string, firstView *partition.View, err error) {
	groups, mayTakeTurn := slices.Collect(slices.Chunk(keys, 1)), len(keys) <= policy.MaxRequestedKeyCount
	if !mayTakeTurn { // That saves calls, but after a split it previews only the first piece.
		if groups, err = c.partitions.Planner.GroupReadKeys(ctx, keys); err != nil {
			return nil, nil, err
		}
	}
	parts := make([]*part, len(groups))
	for index, group := range groups {
		parts[index] = &part{}
		for _, key := range group {
			parts[index].reads = append(parts[index].reads, head.Read{Keys: keyrange.ForKey(key)})
			parts[index].addSpan(keyrange.ForKey(key))
		}
	}
	if err := c.yieldToWriters(ctx, parts, len(keys)); err != nil || !mayTakeTurn {
		return nil, nil, err
	}
	for index, key := range keys {
		if c.partitions.Turns.HasTurns(parts[index].view, key) {
			keysWithTurns = append(keysWithTurns, key)
		}
	}
	return keysWithTurns, parts[0].view, nil
}

// yieldToWriters is waitForWriters for the keyCount reads of parts. It replaces those by their last previews.
func (c *call) yieldToWriters(ctx context.Context, parts []*part, keyCount int) error {
	for yieldCount := 0; ; {
		sentAt := time.Now()
		freshness := c.freshness
		if keyCount == 1 && c.queue.lastRun.isFirstRun {
			freshness = c.partitions.Planner.RelaxForCommit(freshness)
		}
		err := background.RunParallel(ctx, len(parts), func(ctx context.Context, index int) (err error) {
			if parts[index], err = c.previewPart(ctx, *parts[index], freshness); err != nil {
				return err
			}
			// Most intents of wide attempts are committed, since those resolve late. This lookup overlaps the GETs of the other heads.
			return c.resolver.LoadStatuses(ctx, slices.DeleteFunc(findBlockers(youngest, parts[index]), func(b conflict.Blocker) bool { return !b.IsWide() }))
		})
		if c.queue.callDuration = time.Since(sentAt); err != nil {
			return err
		}
		blockers := findBlockers(youngest, parts...)
		if isShort, err := c.passOrBackOff(ctx, blockers); err != nil {
			return err
		} else if !isShort {
			ctx = storeio.MarkStart(ctx) // Another check is not worth duplicate GETs.
			continue
		}
		// A wait for a queue is better spent in it.
		if c.noticeContention(keyCount, blockers) || yieldCount >= policy.MaxYieldCount || c.resolver.HasQueue(blockers) {
			return nil
		}
		if err := c.resolver.LoadStatuses(ctx, blockers); err != nil || !slices.ContainsFunc(blockers, conflict.Blocker.IsPending) {
			return err
		}
		yieldCount, c.hasYielded = yieldCount+1, true
		if err := c.resolver.WaitForBlockers(ctx, &youngest, blockers); err != nil {
			return err
		}
		c.freshness = c.partitions.RequireFresh()
	}
}

// needsLocks reports whether the planned attempt, which has met blockers, should end in favor of one with locks.
func (c *call) needsLocks(blockers []conflict.Blocker) bool {
	return !c.isLocking && c.noticeContention(c.previous.readCount, blockers) && len(c.previous.locks) > 0
}

// noticeContention reports whether the call has met a small writer among its many reads.
// By the end of a wait or a repair, other such writers would have taken other keys.
func (c *call) noticeContention(readCount int, blockers []conflict.Blocker) bool {
	isSmallWriter := func(b conflict.Blocker) bool { return !b.IsWide() && c.resolver.MayBeRunning(b) }
	if readCount >= policy.LockingReadCount && slices.ContainsFunc(blockers, isSmallWriter) {
		c.isContended.Store(true)
	}
	return c.isContended.Load()
}

// lockPart queues for the keys of p, so that no younger transaction takes them any more.
func (a *attempt) lockPart(ctx context.Context, p *part) error {
	queued := &part{view: p.view, span: p.span}
	for index, keys := range p.getRanges() {
		queued.locks = append(queued.locks, head.Lock{Keys: keys, IsExclusive: index >= len(p.reads), IsAdvisory: true})
	}
	request, err := a.newRequest(ctx, head.KindPrewrite, queued, p.view.Revision)
	if err == nil {
		a.addPrewritten(queued)
		_, err = a.partitions.SubmitRequestForOutcome(ctx, p.view, request)
	}
	return err
}
