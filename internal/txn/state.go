package txn

import "github.com/nuvola-fleet/ledger/internal/format/head"

// attemptState is what an instance knows about the outcome of its attempt.
//
//	From              Event                                                       To
//	stateUncommitted  The Prewrite that a conditional Commit waits for is sent    stateInDoubt
//	stateInDoubt      That Prewrite is rejected, or can never apply               stateUncommitted
//	Either of those   The wait for the Commit fails, and a copy may apply         stateInDoubt
//	Either of those   The wait for the Commit fails, and no copy can apply        stateUncommitted
//	Either of those   The Commit has a result                                     See getStateAfterCommit
//	stateInDoubt      The status object shows a final status                      stateCommitted or stateUncommitted
//	stateRepeatable   retainIntents decides whether the closure runs again        stateUncommitted
type attemptState uint8

const (
	// stateUncommitted means that no request so far can commit the attempt. It may roll back its intents without recording that.
	stateUncommitted attemptState = iota
	// stateRepeatable is stateUncommitted after a Commit whose stale read no head has recorded, so the attempt may send another.
	stateRepeatable
	// stateInDoubt means that a request that can commit the attempt was sent. Only the status object can tell the outcome.
	stateInDoubt
	stateCommitted
)

// mayHaveCommitted reports whether the writes of the attempt are visible, or can become so.
func (s attemptState) mayHaveCommitted() bool { return s == stateInDoubt || s == stateCommitted }

// getStateAfterError returns the state after a request that can commit the attempt has had no result. mayApply is partition.Submission.MayApply.
func getStateAfterError(mayApply bool) attemptState {
	if mayApply {
		return stateInDoubt
	}
	return stateUncommitted
}

// getStateAfterCommit returns the state after the outcome of a Commit. mayApply means that another copy may apply, and
// isUnrecorded means that the head has no result for the Commit.
func getStateAfterCommit(outcome head.Outcome, mayApply, isUnrecorded bool) attemptState {
	switch {
	// The Commit may have applied before its record was pruned, or may still apply. Even
	// CodeWrongRange is not final: an extrapolated base revision can outlast a merge.
	case outcome.Code != head.CodeDone && (outcome.Code == head.CodeBelowWatermark || mayApply):
		return stateInDoubt
	case outcome.Status.State == head.StateCommitted:
		return stateCommitted
	case outcome.Rejection.Reason == head.ReasonStaleRead && isUnrecorded && !mayApply:
		return stateRepeatable
	}
	return stateUncommitted
}

// isRefusedBySplit reports whether outcome, which is that of commit in h, shows that no copy of commit has applied or ever will.
//
// h has the attempt's status if there is one, and would then have reported that. It lacks a part of the span, which only a merge can
// return. That merge is later than h, and so than the base revision, and refuses such a request. See journal/bug-split-leaves-commits-in-doubt.md.
func isRefusedBySplit(commit *head.Request, outcome head.Outcome, h *head.Contents) bool {
	return outcome.Code == head.CodeWrongRange && h.IsActive() && h.Keys.ContainsKey(commit.RoutingKey) &&
		commit.Span.ContainsKey(commit.RoutingKey) && !h.Keys.ContainsRange(commit.Span) && max(commit.BaseRevision, commit.Owner.BaseRevision) <= h.Revision
}

// getStateAfterDecision returns the state of an attempt whose status object shows the final status.
func getStateAfterDecision(status head.Status) attemptState {
	if status.State == head.StateCommitted {
		return stateCommitted
	}
	return stateUncommitted
}
