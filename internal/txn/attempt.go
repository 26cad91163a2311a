package txn

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const maxListedParticipants = 64

// retryError ends an attempt that did not commit and is worth repeating.
type retryError struct {
	cause telemetry.Counter
	// staleKey is the start of the read that failed validation, if known.
	staleKey string
	// reason is set if the rejection of a request changes how the next attempt runs.
	reason head.Reason
	// shouldReplan means that the next attempt chooses a better status object.
	shouldReplan bool
	// blockers has the attempts that this one has aborted itself for.
	blockers []conflict.Blocker
}

func (e *retryError) Error() string { return "the attempt conflicted with another transaction" }

// attempt is one try to commit. See commitItems for its invariants.
type attempt struct {
	*dependencies
	call  *call
	owner head.Owner
	// statusView owns the primary key. It is nil until that is chosen.
	statusView *partition.View
	plan       plan
	lease      lease
	// conditional is nil unless a Commit was sent ahead of the Prewrite.
	conditional *conditionalCommit
	// repair is nil if a stale read ends the attempt.
	repair *repair
	// retained is nil unless the attempt has kept its intents for another Commit.
	retained *repair
	// turn is that of the current run.
	turn activeTurn
	// conditionFreshness accepts the heads on which a condition may fail: those
	// that were current after the closure's reads.
	conditionFreshness partition.Freshness
	state              attemptState
	// status is the last that the status object has reported. It is final in stateCommitted.
	status head.Status
	// aborted is nil unless resolveAttempt has sent an Abort, and is closed after its outcome.
	aborted <-chan struct{}
	// hasLostToIntent means that a blocker has committed a write to a key that the attempt has read.
	hasLostToIntent atomic.Bool
	// hasWaitTimedOut means that a context from limitWait has reached its deadline.
	hasWaitTimedOut atomic.Bool
	// maxWallTime is the highest known wall time at the start of the flip, or else of the attempt.
	maxWallTime  uint64
	minTimestamp atomicmax.Uint64

	mutex sync.Mutex
	// prewritten has every part that may have an intent.
	prewritten []*part
	uploads    []tree.ObjectID
}

func (c *call) newAttempt() *attempt {
	// The limit bounds how long the intents block others if this instance dies.
	expiry := min(c.store.GetDelay(policy.Timeout(max(c.expiry, c.getMinExpiry()))), max(policy.MaxIntentExpiry, c.Settings.IntentExpiry))
	a := &attempt{dependencies: c.dependencies, call: c, owner: head.Owner{Priority: c.priority, Expiry: uint64(expiry.Microseconds())}}
	a.lease.attempt, a.conditionFreshness = a, c.freshness
	a.maxWallTime = c.partitions.GetMaxWallMicros()
	a.minTimestamp.RaiseValue(c.maxAcknowledged.GetValue() + 1)
	if c.Settings.FillRandom(a.owner.ID[:]); c.queue.key != "" && c.queue.race.hasTicket {
		c.setTicket(&a.owner.ID)
	} else {
		clearTicketMarker(&a.owner.ID)
	}
	return a
}

func (a *attempt) setPrimary(key string, view *partition.View) {
	a.owner.PrimaryKey, a.owner.BaseRevision, a.statusView = key, view.Revision, view
}

// newRequest returns the request for p, after storing its large values.
func (a *attempt) newRequest(ctx context.Context, kind head.RequestKind, p *part, baseRevision uint64) (*head.Request, error) {
	request := &head.Request{
		Kind: kind, BaseRevision: baseRevision, RoutingKey: p.span.Start, Span: p.span,
		Owner: a.owner, Reads: p.reads, Writes: slices.Clone(p.writes), Locks: p.locks, Fences: a.call.fences, IsStackable: p.isStackable,
	}
	if len(p.writes) > 0 {
		request.Fences = a.call.listFences()
	}
	return request, a.uploadValues(ctx, p.view, request)
}

func (a *attempt) newSubmission(request *head.Request) *partition.Submission {
	submission := a.partitions.NewAttemptSubmission(request, a.conditionFreshness, a.statusView)
	// Nobody waits for the Prewrite of a call that races for a key in another head.
	if (a.call.failureCount > 0 || a.call.hasYielded || a.call.expectsRace) && (request.Kind != head.KindPrewrite || !a.turn.isGranted() || a.call.hasVaryingPrewrites) {
		submission.MarkContended()
	}
	return submission
}

// explainOutcome returns nil if a request took effect, and otherwise the reason.
func (c *call) explainOutcome(outcome head.Outcome) error {
	rejection := outcome.Rejection
	switch {
	case outcome.Code == head.CodeOverloaded:
		c.Telemetry.CountEvent(telemetry.CommitOverloaded)
		if rejection.Reason == head.ReasonTenantShare {
			return &failure.TenantError{Prefix: rejection.Key}
		}
		return fmt.Errorf("%w: a partition is overloaded", failure.ErrRetryable)
	case outcome.Code == head.CodeWrongRange:
		return &retryError{cause: telemetry.RetrySplit}
	case rejection.Reason == head.ReasonStaleRead:
		return &retryError{cause: telemetry.RetryStaleRead, staleKey: rejection.Key}
	case rejection.Reason == head.ReasonKeyExists:
		return &ConditionError{Key: rejection.Key, Err: failure.ErrKeyExists}
	case rejection.Reason == head.ReasonConditionFailed:
		return &ConditionError{Key: rejection.Key, Err: fmt.Errorf("%w: %s", failure.ErrConditionFailed, rejection.Message)}
	case rejection.Reason == head.ReasonAppendOrder || rejection.Reason == head.ReasonValueExpired || c.isFencedByOracle(rejection):
		return &retryError{cause: telemetry.RetryAborted, reason: rejection.Reason}
	case rejection == head.ReadOnlyRejection:
		return failure.ErrReadOnly
	case rejection.Reason == head.ReasonFenced:
		return failure.ErrFenced
	case outcome.Code != head.CodeDone || rejection.Reason != head.ReasonNone || outcome.Status.State == head.StateAborted:
		return &retryError{cause: telemetry.RetryAborted}
	}
	return nil
}

// ConditionError is a failed insert, compare-and-set, add or merge on an internal key.
type ConditionError struct {
	Key string
	Err error
}

func (e *ConditionError) Error() string { return fmt.Sprintf("key %q: %v", e.Key, e.Err) }
func (e *ConditionError) Unwrap() error { return e.Err }
