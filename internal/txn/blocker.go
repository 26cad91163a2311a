package txn

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Three rules let the oldest transaction commit in a bounded count of round trips:
//
//   - An attempt that has intents records a hold when it waits for a younger one, and aborts itself when an
//     older blocker has recorded one since its start. That breaks every cycle, and keeps chains of waits short.
//   - An attempt waits for all blockers of a request at once, and aborts the younger ones after policy.WoundDelay.
//   - A request that waits for younger attempts places advisory locks, so that no other overtakes it.

// waitForOutcome returns the outcome of submission, which has been sent with the items of p. It clears the intents that block it.
func (a *attempt) waitForOutcome(ctx context.Context, submission *partition.Submission, p *part) (partition.Result, error) {
	for wasBlocked := false; ; wasBlocked = true {
		result, err := a.waitForSpace(ctx, submission)
		if err != nil || result.Code != head.CodeBlocked {
			return result, err
		}
		blocked := *p
		blocked.view = result.View
		if err := a.checkBlockedReads(ctx, &blocked); err != nil {
			return result, err
		}
		blockers := conflict.AddBlockers(findBlockers(a.owner, &blocked), result.View, result.Blocker)
		if err := a.waitOrAbort(ctx, &blocked, blockers, wasBlocked); err != nil {
			return result, err
		}
		if slices.ContainsFunc(blockers, blocked.hasReadInvalidatedBy) {
			// A read can become valid again, so the head must record the outcome of a request that has a copy.
			if a.hasLostToIntent.Store(true); !submission.MayApply() {
				result.Outcome = head.Outcome{Code: head.CodeDone, Rejection: head.Rejection{Reason: head.ReasonStaleRead}}
				return result, nil // The PUT of the next request resolves the blockers' intents.
			}
		}
		a.resolver.ResendAfterBlockers(result.View, blockers, submission)
	}
}

// checkBlockedReads ends an attempt that would wait, and queue for its keys, only to have a read of p rejected.
func (a *attempt) checkBlockedReads(ctx context.Context, p *part) error {
	if a.repair != nil {
		return nil
	}
	for _, read := range p.reads {
		// The head repeats this check, so an error does not matter. A chained read may become valid.
		if hasChanged, _ := p.view.HasChanged(ctx, a.partitions.Objects, read); hasChanged && !read.IsChained {
			return &retryError{cause: telemetry.RetryStaleRead, staleKey: read.Keys.Start}
		}
	}
	return nil
}

// waitForSpace returns the next outcome of submission. It sends that again after a wait for a full head, while the call has time.
// An immediate refusal comes from a full queue, and is final.
func (a *attempt) waitForSpace(ctx context.Context, submission *partition.Submission) (partition.Result, error) {
	for {
		sentAt := time.Now()
		result, err := submission.WaitForOutcome(ctx)
		a.lease.hasProgress.Store(true)
		if result.Code != head.CodeOverloaded || !policy.MayWaitForFlush(time.Since(sentAt), time.Since(a.call.startedAt), getRemainingTime(ctx)) {
			return result, err
		}
		submission.SendRequest(result.View)
	}
}

// waitOrAbort returns nil once blockers, which block p, are final.
func (a *attempt) waitOrAbort(ctx context.Context, p *part, blockers []conflict.Blocker, wasBlocked bool) error {
	if a.call.needsLocks(blockers) {
		return &retryError{cause: telemetry.CommitWaiting}
	}
	if a.recordContendedKeys(blockers, p) && a.partitions.Planner.IsWorthReplanning(p.view, wasBlocked) {
		return &retryError{cause: telemetry.CommitWaiting, shouldReplan: true}
	}
	if err := a.resolver.LoadStatuses(ctx, blockers); err != nil {
		return err
	}
	isOlder := func(b conflict.Blocker) bool { return b.IsPending() && b.HasPriorityOver(&a.owner) }
	hasIntents := a.repair != nil || a.retained != nil || slices.ContainsFunc(a.plan.prewrites, func(other *part) bool { return other.span != p.span })
	if hasIntents {
		a.lease.announceWait(blockers)
	}
	mayBeOvertaken := wasBlocked || hasIntents && slices.ContainsFunc(blockers, conflict.Blocker.IsPending)
	if mayBeOvertaken && !p.sharesPutWithBlockers(blockers) && p.view.FindIntent(a.owner.ID) == nil && !slices.ContainsFunc(blockers, isOlder) {
		if err := a.lockPart(ctx, p); err != nil {
			return err
		}
	}
	if p.isCommit && len(a.prewritten) > 0 {
		defer a.lease.startRenewing(a.lease.getRenewalAge())()
	}
	a.lease.waitCount.Add(1)
	defer a.lease.waitCount.Add(-1)
	ctx, cancel := a.limitWait(ctx)
	defer cancel()
	err := a.resolver.WaitForBlockersUnless(ctx, &a.owner, blockers, func(b conflict.Blocker) bool {
		return hasIntents && isOlder(b) && b.Status.Timestamp >= a.owner.CreatedAt
	})
	if err == nil && slices.ContainsFunc(blockers, conflict.Blocker.IsPending) {
		return &retryError{cause: telemetry.CommitWaiting, blockers: blockers}
	}
	return err
}

// sharesPutWithBlockers reports whether p is a Commit without reads that only attempts without reads block. All such
// Commits apply together after those, whereas with advisory locks each would wait for the one before it.
func (p *part) sharesPutWithBlockers(blockers []conflict.Blocker) bool {
	return p.isCommit && len(p.reads) == 0 && !slices.ContainsFunc(blockers, func(b conflict.Blocker) bool {
		in := p.view.FindIntent(b.ID)
		return in == nil || slices.ContainsFunc(in.Locks, func(lock head.Lock) bool { return !lock.IsAdvisory })
	})
}

// checkForBlockers ends an attempt before its first request if the heads of its plan show that it would have to wait.
func (a *attempt) checkForBlockers(ctx context.Context) error {
	if a.call.isLocking || a.turn.IsFromOwner {
		return nil
	}
	if a.skipContendedRound(ctx) {
		return &retryError{cause: telemetry.CommitWaiting}
	}
	// A Commit can wait for its turn to write, but a writer would invalidate its reads.
	commit := &part{view: a.statusView, items: items{reads: a.plan.commit.reads}}
	blockers := findBlockers(a.owner, append(slices.Clip(a.plan.prewrites), commit)...)
	if a.call.needsLocks(blockers) {
		return &retryError{cause: telemetry.CommitWaiting}
	}
	// A lone Commit loses nothing by waiting, and a repairable attempt has so many keys that it would seldom start.
	if (len(a.plan.prewrites) == 0 || a.repair != nil) && !a.resolver.HasQueue(blockers) {
		return nil
	}
	if err := a.resolver.LoadStatuses(ctx, blockers); err != nil || !slices.ContainsFunc(blockers, conflict.Blocker.IsPending) {
		return err
	}
	return &retryError{cause: telemetry.CommitWaiting, blockers: blockers, shouldReplan: a.recordContendedKeys(blockers, a.plan.prewrites...)}
}

// findBlockers returns the attempts in the views of parts that block the items of waiter.
// An advisory lock counts as the read and the write that it announces.
func findBlockers(waiter head.Owner, parts ...*part) (blockers []conflict.Blocker) {
	for _, p := range parts {
		request := head.Request{Owner: waiter, Reads: slices.Clip(p.reads), Writes: slices.Clip(p.writes), IsStackable: p.isStackable}
		for _, lock := range p.locks {
			if lock.IsExclusive {
				request.Writes = append(request.Writes, head.Write{Key: lock.Keys.Start})
			}
			request.Reads = append(request.Reads, head.Read{Keys: lock.Keys})
		}
		knownCount := len(blockers)
		blockers = conflict.AddBlockers(blockers, p.view, p.view.FindBlockers(&request)...)
		for index := knownCount; index < len(blockers); index++ {
			blockers[index].Blocked = p
		}
	}
	return blockers
}

func (p *part) hasReadInvalidatedBy(b conflict.Blocker) bool {
	in := p.view.FindIntent(b.ID)
	return in != nil && b.Status.State == head.StateCommitted &&
		slices.ContainsFunc(p.reads, func(read head.Read) bool { return in.InvalidatesRead(read, p.view.Revision, b.Status.Timestamp) })
}
