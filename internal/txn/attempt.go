package txn

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

const (
	maxListedParticipants = 64
	cleanupTimeout        = 30 * time.Second
)

// retryError ends an attempt that did not commit and is worth repeating.
type retryError struct {
	cause telemetry.Counter
	// staleKey is the start of the read that failed validation, if known.
	staleKey string
	// isAppendOrder means that the Commit was rejected with head.ReasonAppendOrder.
	isAppendOrder bool
}

func (e *retryError) Error() string { return "the attempt conflicted with another transaction" }

// attempt is one try to commit. See commitTransaction for its invariants.
type attempt struct {
	*dependencies
	call  *call
	owner head.Owner
	// statusView owns the primary key. It is nil until that is chosen.
	statusView *partition.View
	hasHold    bool
	// hasWaitHold means that waitForBlocker has sent a Hold.
	hasWaitHold atomic.Bool
	// conditional is nil unless a Commit was sent ahead of the Prewrite.
	conditional *conditionalCommit
	// repair is nil if a stale read ends the attempt.
	repair *repair
	// conditionFreshness accepts the heads on which a condition may fail: those
	// that were current after the closure's reads.
	conditionFreshness partition.Freshness
	// status is final once it is known that the attempt cannot commit, or has.
	status head.Status
	// isInDoubt means that a request that can commit the attempt was sent, and that its outcome is unknown.
	isInDoubt bool
	// maxWallTime is the highest known wall time at the start of the flip, or else of the attempt.
	maxWallTime uint64

	mutex sync.Mutex
	// prewritten has every part that may hold an intent.
	prewritten   []*part
	minTimestamp uint64
	uploads      []tree.ObjectID
}

func (c *call) newAttempt() *attempt {
	// The limit bounds how long the intents block others if this instance dies.
	expiry := min(c.store.ScaleDelay(c.expiry), max(maxExpiry, c.Settings.IntentExpiry))
	a := &attempt{dependencies: c.dependencies, call: c, owner: head.Owner{Priority: c.priority, Expiry: uint64(expiry.Microseconds())}}
	a.conditionFreshness = c.freshness
	a.maxWallTime, a.minTimestamp = c.partitions.GetMaxWallMicros(), c.maxAcknowledged.GetValue()+1
	c.Settings.FillRandom(a.owner.ID[:])
	return a
}

func (a *attempt) setPrimary(key string, view *partition.View) {
	a.owner.PrimaryKey, a.owner.BaseRevision, a.statusView = key, view.Revision, view
}

func (a *attempt) setParticipants(parts []*part) {
	a.owner.CreatedAt, a.owner.Participants = a.store.GetHintMicros(), nil
	if len(parts) > maxListedParticipants/2 || a.repair != nil {
		// The slowest of many prewrites takes several round trips.
		a.owner.Expiry = max(a.owner.Expiry, uint64((2 * a.Settings.IntentExpiry).Microseconds()))
	}
	if len(parts) > 1 {
		for _, p := range parts[:min(len(parts), maxListedParticipants)] {
			a.owner.Participants = append(a.owner.Participants, p.span.Start)
		}
	}
}

// newRequest returns the request for p, after storing its large values.
func (a *attempt) newRequest(ctx context.Context, kind head.RequestKind, p *part, baseRevision uint64) (*head.Request, error) {
	request := &head.Request{
		Kind: kind, BaseRevision: baseRevision, RoutingKey: p.span.Start, Span: p.span,
		Owner: a.owner, Reads: p.reads, Writes: slices.Clone(p.writes), Locks: p.locks, Fences: a.call.fences, IsStackable: p.isStackable,
	}
	var large []*head.Write
	for index := range request.Writes {
		if write := &request.Writes[index]; len(write.Value) > a.getInlineLimit(p.writes, write) {
			large = append(large, write)
		}
	}
	return request, background.RunParallel(ctx, len(large), func(ctx context.Context, index int) (err error) {
		write, id := large[index], a.partitions.Objects.NewID(p.view, baseRevision)
		a.mutex.Lock()
		a.uploads = append(a.uploads, id)
		a.mutex.Unlock()
		write.Value, err = a.partitions.Objects.PutValue(ctx, id, p.view, write)
		write.IsExternal = true
		return err
	})
}

func (a *attempt) newSubmission(request *head.Request) *partition.Submission {
	return a.partitions.NewAttemptSubmission(request, a.conditionFreshness, a.statusView)
}

// getInlineLimit keeps what a merge function or an add reads in the head.
func (a *attempt) getInlineLimit(writes []head.Write, write *head.Write) int {
	limit := a.Settings.MaxInlineValueSize
	if limit < head.MaxMergeSize && len(write.Value) > limit && slices.ContainsFunc(writes, func(other head.Write) bool {
		return other.Key == write.Key && (other.Operation == head.OperationMerge || other.Operation == head.OperationAdd)
	}) {
		return head.MaxMergeSize
	}
	return limit
}

// explainOutcome returns nil if a request took effect, and otherwise the reason.
func (a *attempt) explainOutcome(outcome head.Outcome) error {
	rejection := outcome.Rejection
	switch {
	case outcome.Code == head.CodeOverloaded:
		a.Telemetry.CountEvent(telemetry.CommitOverloaded)
		return fmt.Errorf("%w: a partition is overloaded", failure.ErrRetryable)
	case outcome.Code == head.CodeWrongRange:
		return &retryError{cause: telemetry.RetrySplit}
	case rejection.Reason == head.ReasonStaleRead:
		return &retryError{cause: telemetry.RetryStaleRead, staleKey: rejection.Key}
	case rejection.Reason == head.ReasonKeyExists:
		return &ConditionError{Key: rejection.Key, Err: failure.ErrKeyExists}
	case rejection.Reason == head.ReasonConditionFailed:
		return &ConditionError{Key: rejection.Key, Err: fmt.Errorf("%w: %s", failure.ErrConditionFailed, rejection.Message)}
	case rejection.Reason == head.ReasonAppendOrder:
		return &retryError{cause: telemetry.RetryAborted, isAppendOrder: true}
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
