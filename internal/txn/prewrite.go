package txn

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// prewritePlan places the intents of the plan, and returns its Commit. It stores the large
// values of that and loads what it will need meanwhile, so that it takes one round trip.
func (a *attempt) prewritePlan(ctx context.Context) (commit *head.Request, err error) {
	// A Commit that lacks a node delays those that follow it in its queue, so each would find its own missing node one GET later.
	if len(a.plan.prewrites) > 0 || a.turn.hasPrediction() {
		a.prefetchReplacedVersions(ctx)
	}
	if len(a.plan.prewrites) == 0 {
		if commit, err = a.prepareCommit(ctx, a.plan.commit); err == nil && a.partitions.Planner.ShouldSearchAhead(a.statusView, len(commit.Reads) > 0) {
			commit.AbsenceRevision = a.call.findAbsenceRevision(ctx, a.plan.commit)
		}
		return commit, err
	}
	if !slices.ContainsFunc(a.plan.prewrites, func(p *part) bool { return p.isStackable }) {
		a.partitions.Planner.AnnounceCommit(a.statusView)
	}
	defer a.lease.startRenewing(a.lease.getRenewalAge())()
	if err := a.call.confirmErasableReads(ctx); err != nil {
		return nil, err
	}
	err = background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		switch {
		case index == 1:
			if commit, err = a.prepareCommit(ctx, a.plan.commit); err == nil {
				commit.AbsenceRevision = a.call.findAbsenceRevision(ctx, a.plan.commit)
			}
		case a.conditional != nil && len(a.plan.prewrites) == 1 && len(a.owner.UnlockedReads) == 0:
			err = a.prewritePrerequisite(ctx, a.plan.prewrites[0])
		default:
			err = a.prewriteAndOrderAppends(ctx, a.plan.prewrites)
		}
		return err
	})
	return commit, err
}

// prefetchReplacedVersions starts to load the nodes that this instance needs in order to evaluate the writes of the Commit.
func (a *attempt) prefetchReplacedVersions(ctx context.Context) {
	for _, write := range a.plan.commit.writes {
		if !write.IsUnconditional() && !a.partitions.Planner.IsIndirect(a.statusView) {
			a.partitions.Prefetcher.PrefetchVersion(ctx, a.statusView, write.Key)
		}
	}
}

// prewriteParts places the intents of parts, in parallel.
func (a *attempt) prewriteParts(ctx context.Context, parts []*part) error {
	return background.RunParallel(ctx, len(parts), func(ctx context.Context, index int) error {
		return a.prewritePart(ctx, parts[index])
	})
}

func (a *attempt) prewritePart(ctx context.Context, p *part) error {
	inserted := selectAbsenceChecks(p.writes)
	insertedKeys := listKeys(inserted)
	absenceRevision := a.partitions.Planner.StartAbsenceSearch(ctx, p.view, p.span, insertedKeys)
	request, err := a.newRequest(ctx, head.KindPrewrite, p, p.view.Revision)
	if err != nil {
		return err
	}
	result, err := a.sendPrewrite(ctx, p, a.newSubmission(request))
	if err != nil {
		return err
	}
	if result.Code == head.CodeWrongRange && !p.isStackable {
		// The request spans a split and can never apply, so new requests are safe. A view from a peer has no Sequence.
		parts, err := a.call.planParts(ctx, p.items, partition.Freshness{Sequence: cmp.Or(result.View.Sequence, a.partitions.GetSequence())})
		if err == nil && len(p.writes) > 0 {
			err = a.call.confirmErasableReads(ctx)
		}
		if err != nil {
			return err
		}
		return a.prewriteParts(ctx, parts)
	}
	if result.Code == head.CodeBelowWatermark && result.View.Keys.ContainsRange(p.span) && !result.View.HasWritesOf(a.owner.ID) {
		// The request can never apply, and has left no write, so a new one is safe. Starting
		// over instead would starve a transaction that needs many busy heads at once.
		if len(p.writes) > 0 {
			if err := a.call.confirmErasableReads(ctx); err != nil {
				return err
			}
		}
		return a.prewritePart(ctx, p)
	}
	if a.recordPrewrite(p, result.Outcome) {
		return nil
	}
	if err := a.call.explainOutcome(result.Outcome); err != nil {
		return err
	}
	return a.call.checkAbsence(ctx, result.View, inserted, a.call.recordAbsence(insertedKeys, <-absenceRevision))
}

func (a *attempt) sendPrewrite(ctx context.Context, p *part, submission *partition.Submission) (partition.Result, error) {
	a.addPrewritten(p)
	submission.JoinTrace(ctx)
	if ended := a.listAttemptsToResolve(p); len(ended) > 0 {
		a.resolver.ResendAfterBlockers(p.view, ended, submission)
	} else {
		submission.SendRequest(p.view)
	}
	result, err := a.waitForOutcome(ctx, submission, p)
	if result.Code == head.CodeBelowWatermark && a.isPrewritten(p, result.View) {
		// A request that was blocked for long applies just before the watermark passes, which then drops its result.
		result.Outcome = head.Outcome{Code: head.CodeDone, MinTimestamp: result.View.Clock + 1}
	}
	if err == nil {
		p.view, p.isRejected = result.View, result.Rejection.Reason != head.ReasonNone
		a.minTimestamp.RaiseValue(result.MinTimestamp)
	}
	return result, err
}

// isPrewritten reports whether view has a write of p, and so shows that its Prewrite has succeeded.
// After a merge, the attempt's intent can be that of another part.
func (a *attempt) isPrewritten(p *part, view *partition.View) bool {
	in := view.FindIntent(a.owner.ID)
	return in != nil && len(p.writes) > 0 && in.HasWriteIn(p.writes[0].GetRoutingRange())
}

func (a *attempt) addPrewritten(p *part) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.prewritten = append(a.prewritten, p)
}

// selectAbsenceChecks returns the writes whose condition a Prewrite leaves to its sender.
func selectAbsenceChecks(writes []head.Write) (checks []head.Write) {
	for ; len(writes) > 0; writes = writes[head.CountWritesToKey(writes):] {
		if writes[0].IsAbsenceCheck() {
			checks = append(checks, writes[0])
		}
	}
	return checks
}

// checkAbsence completes the check of prewritten inserts. view follows the
// prewrite, and the intent keeps their keys unchanged for as long as the attempt can commit.
func (c *call) checkAbsence(ctx context.Context, view *partition.View, checks []head.Write, absenceRevision uint64) error {
	return background.RunParallel(ctx, len(checks), func(ctx context.Context, index int) (err error) {
		key, owner := checks[index].Key, view
		if !owner.Keys.ContainsKey(key) {
			if owner, err = c.partitions.LoadExtent(ctx, head.NewExtent(keyrange.ForKey(key)), c.partitions.RequireFresh()); err != nil {
				return err
			}
		}
		if c.isStillAbsent(ctx, owner, key, absenceRevision) {
			return nil
		}
		return c.partitions.ReadTrees(ctx, owner, key, func(view *partition.View) error {
			entry, found, err := view.FindVersion(ctx, c.partitions.Objects, key)
			if !found {
				return err
			}
			_, rejection := head.EvaluateWrite(&checks[index], head.Value{Bytes: entry.Value, Flags: entry.Flags}, nil)
			return c.explainOutcome(head.Outcome{Code: head.CodeDone, Rejection: rejection})
		})
	})
}
