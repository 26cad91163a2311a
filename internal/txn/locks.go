package txn

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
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
	key := a.call.previous.primaryKey
	if a.Settings.DedicatedStatus {
		key = a.call.newStatusKey()
	}
	if err := a.loadPrimary(ctx, key); err != nil {
		return err
	}
	a.Telemetry.CountEvent(telemetry.CommitLocked)
	a.startLease(parts)
	defer a.startRenewing(0)()
	if err := a.prewriteParts(ctx, parts); err != nil {
		return err
	}
	blockers := findBlockers(a.owner, a.prewritten...)
	if err := a.resolver.LoadStatuses(ctx, blockers); err != nil {
		return err
	}
	a.lease.waitCount.Add(1)
	defer a.lease.waitCount.Add(-1)
	err = a.resolver.WaitForBlockers(ctx, &a.owner, blockers)
	if slices.ContainsFunc(blockers, func(b conflict.Blocker) bool { return b.HasPriorityOver(&a.owner) }) {
		a.call.freshness = a.partitions.RequireFresh() // Only an older attempt can have written after the locks were placed.
	}
	return err
}

// planLocks returns the parts of the call's locks, once it may join their queue.
func (c *call) planLocks(ctx context.Context) ([]*part, error) {
	for {
		parts, err := c.planParts(ctx, items{locks: c.previous.getLocks(c.locksBlindWrites)}, c.getPlanFreshness())
		if err == nil && !c.isAdmitted {
			c.isAdmitted, err = c.passOrBackOff(ctx, findBlockers(youngest, parts...))
		}
		if err != nil || c.isAdmitted {
			return parts, err
		}
	}
}

// passOrBackOff reports whether the queue among blockers is short enough to join. If it is not, it sleeps first.
func (c *call) passOrBackOff(ctx context.Context, blockers []conflict.Blocker) (isShort bool, err error) {
	length, delay, err := c.resolver.MeasureQueue(ctx, blockers)
	if err != nil || length == 0 {
		return true, err
	}
	age, remaining, expiry := time.Since(c.startedAt), time.Duration(math.MaxInt64), c.store.GetDelay(policy.Timeout(c.Settings.IntentExpiry))
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining = time.Until(deadline)
	}
	if policy.MayJoinQueue(length, age, remaining, expiry, c.estimateWriteTime(blockers[0].Holder)) {
		return true, nil
	}
	defer c.restartAfterWait()
	return false, background.SleepFor(ctx, c.Settings.AddJitter(policy.GetQueueBackoff(age, delay, expiry)))
}

// restartAfterWait makes a call that is in no queue count as a new one, so that it overtakes no member of a queue.
func (c *call) restartAfterWait() {
	c.freshness, c.priority = c.partitions.RequireFresh(), c.store.GetHintMicros()
}

// waitForWriters waits for the attempts that are about to write keys, since a read of the old values would fail validation.
// The call must hold no intent.
func (c *call) waitForWriters(ctx context.Context, keys []string) error {
	parts := make([]*part, len(keys))
	for {
		err := background.RunParallel(ctx, len(keys), func(ctx context.Context, index int) error {
			view, err := c.partitions.PreviewKey(ctx, keys[index], c.freshness)
			parts[index] = &part{view: view, items: items{reads: []head.Read{{Keys: keyrange.ForKey(keys[index])}}}}
			return err
		})
		if err != nil {
			return err
		}
		blockers := findBlockers(youngest, parts...)
		if isShort, err := c.passOrBackOff(ctx, blockers); err != nil || isShort && c.yieldCount >= policy.MaxYieldCount {
			return err
		} else if !isShort {
			continue
		}
		if err := c.resolver.LoadStatuses(ctx, blockers); err != nil || !slices.ContainsFunc(blockers, conflict.Blocker.IsPending) {
			return err
		}
		if blockers = slices.DeleteFunc(blockers, func(b conflict.Blocker) bool { return !b.IsPending() }); len(blockers) > policy.MaxYieldWriterCount {
			c.yieldCount = policy.MaxYieldCount
			return nil
		}
		c.yieldCount++
		if err := c.resolver.WaitForBlockers(ctx, &youngest, blockers); err != nil {
			return err
		}
		c.restartAfterWait()
	}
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
		_, err = a.partitions.SubmitRequest(ctx, p.view, request)
	}
	return err
}
