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

// attempt is one try to commit. Only its own Commit can commit it, so until
// that has been sent, the attempt may treat itself as aborted.
type attempt struct {
	*dependencies
	call  *call
	owner head.Owner
	// statusView owns the primary key. It is nil until that is chosen.
	statusView *partition.View
	hasHold    bool
	// hasWaitHold means that waitForBlocker has sent a Hold.
	hasWaitHold atomic.Bool
	early       *earlyCommit
	// repair is nil if a stale read ends the attempt.
	repair *repair
	// conditionFreshness accepts the heads on which a condition may fail: those
	// that were current after the closure's reads.
	conditionFreshness partition.Freshness
	// status is final once it is known that the attempt cannot commit, or has.
	status head.Status
	// isInDoubt means that the Commit was sent and its outcome is unknown.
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
		Owner: a.owner, Reads: p.reads, Writes: slices.Clone(p.writes), Locks: p.locks, Fences: a.call.fences,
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

// prewriteParts places the intents of parts, in parallel. stackable is the part
// that the flip will apply, or nil.
func (a *attempt) prewriteParts(ctx context.Context, parts []*part, stackable *part) error {
	return background.RunParallel(ctx, len(parts), func(ctx context.Context, index int) error {
		return a.prewritePart(ctx, parts[index], parts[index] == stackable)
	})
}

func (a *attempt) prewritePart(ctx context.Context, p *part, isStackable bool) error {
	inserted := selectAbsenceChecks(p.writes)
	for _, write := range inserted {
		a.reader.PrefetchVersion(ctx, p.view, write.Key)
	}
	request, err := a.newRequest(ctx, head.KindPrewrite, p, p.view.Revision)
	if err != nil {
		return err
	}
	request.IsStackable = isStackable
	result, err := a.sendPrewrite(ctx, p, request)
	if err != nil {
		return err
	}
	if result.Code == head.CodeWrongRange && !isStackable {
		// The request spans a split and can never apply, so new requests are safe.
		parts, err := a.call.planParts(ctx, p.items, partition.Freshness{Sequence: result.View.Sequence})
		if err != nil {
			return err
		}
		return a.prewriteParts(ctx, parts, nil)
	}
	if result.Code == head.CodeBelowWatermark && result.View.Keys.ContainsRange(p.span) && !result.View.HasWritesOf(a.owner.ID) {
		// The request can never apply, and has left no write, so a new one is safe. Starting
		// over instead would starve a transaction that needs many busy heads at once.
		return a.prewritePart(ctx, p, isStackable)
	}
	if a.recordPrewrite(p, result.Outcome) {
		return nil
	}
	if err := a.explainOutcome(result.Outcome); err != nil {
		return err
	}
	if err := a.waitForWritersAhead(ctx, result.View, p); err != nil {
		return err
	}
	return a.checkAbsence(ctx, result.View, inserted)
}

func (a *attempt) sendPrewrite(ctx context.Context, p *part, request *head.Request) (partition.Result, error) {
	a.mutex.Lock()
	a.prewritten = append(a.prewritten, p)
	a.mutex.Unlock()
	submission := a.partitions.NewSubmission(request, a.conditionFreshness)
	if a.statusView.Load.Group != 0 {
		submission.MarkLatencyCritical() // Combined commits are the slowest.
	}
	var repairableReads []head.Read
	if a.repair != nil {
		repairableReads = p.reads
	}
	result, err := a.submitRequest(ctx, submission, p.view, repairableReads, func() {})
	if err != nil && a.early != nil && request.ID == a.early.prewriteID {
		a.early.mayApply = submission.MayApply()
	}
	if err == nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		p.view, a.minTimestamp = result.View, max(a.minTimestamp, result.MinTimestamp)
	}
	return result, err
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
func (a *attempt) checkAbsence(ctx context.Context, view *partition.View, checks []head.Write) error {
	return background.RunParallel(ctx, len(checks), func(ctx context.Context, index int) (err error) {
		key, owner := checks[index].Key, view
		if !owner.Keys.ContainsKey(key) {
			if owner, err = a.partitions.LoadHead(ctx, key, a.partitions.RequireFresh()); err != nil {
				return err
			}
		}
		return a.partitions.ReadTrees(ctx, owner, key, func(view *partition.View) error {
			entry, found, err := view.FindVersion(ctx, a.partitions.Objects, key)
			if !found {
				return err
			}
			_, rejection := head.EvaluateWrite(&checks[index], head.Value{Bytes: entry.Value, Flags: entry.Flags}, nil)
			return a.explainOutcome(head.Outcome{Code: head.CodeDone, Rejection: rejection})
		})
	})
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

// flipStatus sends the Commit. It returns nil if the attempt committed. After
// any other result, the attempt can no longer commit unless isInDoubt is set.
func (a *attempt) flipStatus(ctx context.Context, request *head.Request, onQueued func()) error {
	if err := ctx.Err(); err != nil {
		return a.settleEarlyCommit(ctx, err)
	}
	submission := a.partitions.NewSubmission(request, a.conditionFreshness)
	if a.early != nil && a.early.mayApply {
		submission.MarkCopySent()
	} else if a.early != nil {
		a.early.posting.WithdrawRequest()
	}
	result, err := a.submitRequest(ctx, submission, a.statusView, nil, onQueued)
	if err != nil {
		a.isInDoubt = submission.MayApply()
		return err
	}
	a.statusView = result.View
	if result.Code == head.CodeDone {
		a.status = result.Status
	} else if result.Code == head.CodeBelowWatermark || submission.MayApply() {
		// The Commit may have applied before its record was pruned, or may still apply. Even
		// CodeWrongRange is not final: an extrapolated base revision can outlast a merge.
		if a.status, _, err = a.resolver.AbortAttempt(ctx, a.owner.Attempt); err != nil {
			a.isInDoubt = true
			return err
		}
	}
	if a.status.State == head.StateCommitted {
		return nil
	}
	return a.explainOutcome(result.Outcome)
}

// finishAttempt resolves the attempt's intents in the background. After an abort,
// they are queued before it returns, so they precede the requests of the next attempt.
func (a *attempt) finishAttempt() {
	if a.early != nil {
		a.early.posting.WithdrawRequest()
	}
	if a.statusView == nil {
		return
	}
	if a.isInDoubt {
		a.Tasks.StartTask(cleanupTimeout, func(ctx context.Context) {
			status, _, err := a.resolver.AbortAttempt(ctx, a.owner.Attempt)
			if a.Telemetry.ReportFailure(ctx, "abort attempt", err); err == nil {
				a.resolveParts(status)
			}
		})
		return
	}
	status := a.status
	if status.State != head.StateCommitted {
		status = head.Status{Attempt: a.owner.Attempt, State: head.StateAborted}
		if a.hasHold || a.hasWaitHold.Load() || a.owner.IsWide() { // Others may be polling the status.
			a.startStatusRequest(head.KindAbort)
		}
	}
	a.resolveParts(status)
}

// startStatusRequest queues the attempt's Hold or Abort. If that fails, the attempt's intents and hold still expire.
func (a *attempt) startStatusRequest(kind head.RequestKind) {
	request := &head.Request{Kind: kind, RoutingKey: a.owner.PrimaryKey, BaseRevision: a.owner.BaseRevision, Owner: a.owner}
	submission := a.partitions.NewSubmission(request, partition.Freshness{})
	submission.MarkLatencyCritical()
	submission.SendRequest(a.statusView)
	a.Tasks.StartTask(cleanupTimeout, func(ctx context.Context) {
		_, err := submission.WaitForOutcome(ctx)
		a.Telemetry.ReportFailure(ctx, "update status", err)
	})
}

func (a *attempt) resolveParts(status head.Status) {
	if len(a.prewritten) > 0 {
		a.resolver.RememberStatus(status)
	}
	for _, p := range a.prewritten {
		keys := p.span
		keys.Start = max(keys.Start, p.view.Keys.Start)
		if a.repair != nil && status.State == head.StateCommitted {
			a.resolver.StartResolvingLater(keys, status)
		} else {
			a.resolver.StartResolving(p.view, keys, status)
		}
	}
	if status.State == head.StateAborted && len(a.uploads) > 0 {
		// Nobody reads the values of an aborted attempt. A sweep finds those that are missed here.
		a.Tasks.StartTask(cleanupTimeout, func(ctx context.Context) {
			a.Telemetry.ReportFailure(ctx, "reclaim values", a.partitions.Objects.ReclaimObjects(ctx, a.uploads))
		})
	}
}

// ConditionError is a failed insert, compare-and-set, add or merge on an internal key.
type ConditionError struct {
	Key string
	Err error
}

func (e *ConditionError) Error() string { return fmt.Sprintf("key %q: %v", e.Key, e.Err) }
func (e *ConditionError) Unwrap() error { return e.Err }
