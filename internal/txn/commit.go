package txn

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// commitItems commits the items of one run of a closure. It returns nil if the attempt has committed.
//
// Invariants:
//   - An attempt has one status object, and commits exactly when that head applies its Commit.
//     Anyone may abort it until then. Both outcomes are final.
//   - A Commit can apply only after every other write of the attempt is an intent, and every
//     other read is locked or has been validated after those intents were placed.
//   - The writes of an intent never change, and an attempt has at most one intent in a head.
//   - The commit timestamp is above the clock of every head at the time of the attempt's Prewrite there.
//   - A Commit fails a condition only on a revision that was current while all reads of the attempt were valid.
//     A chained read becomes valid later than it was made, so only a Commit has one.
//   - In stateInDoubt, only the status object can tell the outcome. Otherwise an attempt
//     that has not committed never will, and may roll back its intents without recording that.
//
// The steps are:
//  1. Plan: group the reads and writes by head, and choose the status object.
//  2. Prewrite: in each other head, validate and lock the reads, and place the writes as an intent.
//  3. Validate: check the reads that have no lock.
//  4. Commit: one request validates and writes the status object's own items, and records the status.
//  5. Resolve: intents become versions, or are dropped. That is resolveAttempt, which follows every outcome.
func (a *attempt) commitItems(ctx context.Context, t *Transaction, all items) error {
	defer a.withdrawConditionalCommit()

	var commit *head.Request
	err := a.call.runBeforeCommit(ctx, func(ctx context.Context) (err error) {
		if err = a.consultOracle(ctx); err == nil {
			err = a.choosePlan(ctx, t, all)
		}
		if err == nil && a.conditional == nil {
			err = a.consultOracle(ctx) // The plan has loaded further heads.
		}
		if err == nil {
			commit, err = a.prewritePlan(ctx)
		}
		return err
	})
	if err != nil {
		return a.settleOutcome(ctx, err)
	}
	if err := a.validateAttempt(ctx, commit); err != nil {
		return err
	}
	return a.call.runWithHooks(ctx, func() error { return a.sendCommit(ctx, commit) })
}

// validateAttempt returns nil if commit may be sent, after setting the bounds of its timestamp.
func (a *attempt) validateAttempt(ctx context.Context, commit *head.Request) error {
	if a.repair != nil && len(a.repair.rejected) > 0 {
		return errNeedsRepair
	}
	commit.RoutingKey, commit.MinTimestamp, commit.MaxTimestamp = a.owner.PrimaryKey, a.minTimestamp.GetValue(), head.MaxTimestamp
	if len(a.owner.UnlockedReads) > 0 {
		if err := a.validateUnlockedReads(ctx, commit); err != nil {
			return err
		}
	}
	if err := a.call.applyOracleBounds(ctx, commit, a.statusView.Clock); err != nil {
		return err
	}
	return a.checkTimeToCommit(ctx)
}

// sendCommit returns nil if the attempt has committed.
func (a *attempt) sendCommit(ctx context.Context, commit *head.Request) error {
	timestamp, err := a.store.ReadReportedMicros(ctx, a.partitions.Directory.Names)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return a.settleOutcome(ctx, err)
	}
	commit.Timestamp, a.maxWallTime = timestamp, a.partitions.GetMaxWallMicros()
	defer a.prioritizeHead(ctx, a.statusView.Keys.Start)()
	submission := a.newSubmission(commit)
	if a.state == stateInDoubt {
		submission.MarkCopySent()
	} else {
		a.withdrawConditionalCommit()
	}
	submission.JoinTrace(ctx)
	submission.SendRequest(a.statusView)
	if a.turn.passTurn(a.call); len(a.plan.prewrites) > 0 && a.call.queue.race.hasPrewrites {
		a.lastPrewriteDuration.Store(int64(time.Since(a.lease.startedAt)))
	}
	result, err := a.waitForCommit(ctx, submission)
	if err != nil {
		if a.state = getStateAfterError(submission.MayApply()); errors.As(err, new(*retryError)) || errors.Is(err, overload.ErrShed) || ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded) {
			return a.settleOutcome(ctx, err)
		}
		return err
	}
	a.statusView, a.status = result.View, result.Status
	// In stateInDoubt, a conditional Commit is on its way too.
	mayApply := submission.MayApply() && (a.state == stateInDoubt || !isRefusedBySplit(commit, result.Outcome, result.View.Contents))
	a.state = getStateAfterCommit(result.Outcome, mayApply, submission.MayReplaceRequest(result))
	return a.settleOutcome(ctx, a.call.explainOutcome(result.Outcome))
}

// waitForCommit is waitForOutcome for the Commit. One that may wait for others in a key's queue leaves time for an Abort.
func (a *attempt) waitForCommit(ctx context.Context, submission *partition.Submission) (partition.Result, error) {
	if a.turn.isGranted() {
		var cancel context.CancelFunc
		ctx, cancel = a.limitWait(ctx)
		defer cancel()
	}
	return a.waitForOutcome(ctx, submission, a.plan.commit)
}

// settleOutcome aborts the attempt if it is in doubt. It returns nil if the attempt has committed, and otherwise cause.
func (a *attempt) settleOutcome(ctx context.Context, cause error) error {
	if a.state == stateInDoubt {
		status, err := a.resolver.DecideAttempt(overload.WithPriority(ctx, overload.PriorityInDoubt), a.owner.Attempt)
		if err != nil {
			return err
		}
		a.status, a.state = status, getStateAfterDecision(status)
	}
	if a.state == stateCommitted {
		return nil
	}
	return cause
}
