package txn

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

var (
	errSuperseded    = fmt.Errorf("%w: a concurrent call with the same idempotency key has failed", failure.ErrRetryable)
	errSlowFirstRead = fmt.Errorf("%w: a call with the same idempotency key has failed, and may have begun after this one", failure.ErrRetryable)
)

// IdempotencyKey identifies the idempotency record of a call.
type IdempotencyKey struct {
	// RecordKey is the internal key of the record.
	RecordKey string
	// LegacyKey is the ordinary key at which format 1 stored the record, or "" if that is RecordKey.
	LegacyKey string
	// Prefix is the application's idempotency prefix, if LegacyKey is set.
	Prefix string
	// RequestDigest is "" if the caller gave none.
	RequestDigest string
	// IsFailureFinal makes the call's refusal final.
	IsFailureFinal bool
	// StartedAt is when the application made the call, before any wait for admission.
	StartedAt time.Time
}

// Idempotency is what one call knows about its idempotency record.
//
// Invariants:
//   - A record goes from absent, through any count of refusals, to at most one commit or final refusal.
//   - Every write of a record is conditional on its previous state. A refusal
//     therefore invalidates every Commit and Prewrite that was built before it.
//   - Every call that has failed began at least the age of a refusal before that was stored.
//   - A call commits over a refusal only if that was stored before the call was as old as the refusal's age. The call then began
//     after every failed one. Its first read of the head, or the head's owner, shows that. Only durations are compared, so no clock offset matters.
type Idempotency struct {
	IdempotencyKey
	// priority is the convergent time at which the call began.
	priority uint64
	// freshness is that of the next RunTransaction. The first one shares the GET of firstView.
	freshness partition.Freshness
	// firstView is the record's head when the call began. It and the next two fields are set before hasFirstView is closed.
	// hasFirstView is nil if the call asks the head's owner instead.
	firstView         *partition.View
	firstViewErr      error
	firstReadDuration time.Duration
	hasFirstView      chan struct{}

	// refusal is the version of the record that was last read, if refusalAge is set.
	refusal    tree.Entry
	refusalAge time.Duration
	// latestStart is at or after the start of this call, and of every call whose refusal it has read.
	latestStart time.Time
	// ordinaryDigest is that of the value at LegacyKey, once that is known not to be a record.
	ordinaryDigest head.Digest
	// wasRecordAbsent means that the last absence check has found no record.
	wasRecordAbsent atomic.Bool
	// hasFailed means that the closure or a condition has failed on consistent reads.
	hasFailed bool
	// isRefusing means that the call is writing its refusal.
	isRefusing bool
	// finalFailure is the outcome of the call, if its refusal uses up the key.
	finalFailure error
}

// UnconfirmedFailureError is the error of a call that has failed, and could not confirm that its refusal is stored.
type UnconfirmedFailureError struct {
	// Failure is the error of the closure or condition. It is not final: unless the refusal is stored, another call with the key can commit.
	Failure error
	// Err is the error of the refusal.
	Err error
}

func (e *UnconfirmedFailureError) Error() string {
	return fmt.Sprintf("%v: the failure of the call could not be confirmed, and may have used up its idempotency key: %v", e.Err, e.Failure)
}

func (e *UnconfirmedFailureError) Unwrap() error { return e.Err }

// RunIdempotently calls runCall, which passes its argument to RunTransaction. If the
// closure or a condition fails, it stores a refusal before it returns that error. The record also takes precedence over other lasting errors.
func (r *Runner) RunIdempotently(ctx context.Context, key IdempotencyKey, runCall func(*Idempotency) (Commit, error)) (Commit, error) {
	if err := r.partitions.Directory.RefuseStandby(); err != nil {
		return Commit{}, err
	}
	state := &Idempotency{
		IdempotencyKey: key, latestStart: key.StartedAt, priority: r.store.GetConvergentMicros(),
		freshness: r.partitions.RequireFresh(),
	}
	if r.Settings.DedicatedStatus || !r.partitions.Planner.HasRevisionAges(key.RecordKey) { // With dedicated status a refusal starts as an intent.
		loadContext, cancel := context.WithCancel(ctx)
		defer cancel()
		r.newCall(state).startLoadingFirstView(loadContext)
	}
	commit, outcome := runCall(state)
	if outcome != nil && !state.hasFailed && mayHideRecord(outcome) {
		if replay, err := r.newCall(state).acknowledgeReplay(ctx); err != nil || replay.IsReplay {
			return replay, err
		}
	}
	// After errSlowFirstRead, a refusal with a higher age lets the next call from an equally slow process commit.
	if outcome == nil || !state.hasFailed && !errors.Is(outcome, errSlowFirstRead) {
		return commit, outcome
	}
	if state.isRefusing = true; state.IsFailureFinal && state.hasFailed && usesUpKey(outcome) {
		state.finalFailure = outcome
	}
	replay, err := r.RunTransaction(ctx, state, func(*Transaction) error { return nil })
	if unknown, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown {
		// Only the refusal is in doubt. The caller's writes were not applied.
		err = fmt.Errorf("%w: the failure of the call could not be recorded: %w", failure.ErrRetryable, unknown.Err)
		if state.finalFailure != nil {
			err = &UnconfirmedFailureError{Failure: outcome, Err: fmt.Errorf("%w: %w", failure.ErrRetryable, unknown.Err)}
		}
	}
	if err != nil || replay.IsReplay {
		return replay, err
	}
	return commit, outcome
}

// mayHideRecord reports whether outcome, such as a failed read or an exceeded limit, can end every repetition of a call before that reads its record.
func mayHideRecord(outcome error) bool {
	if errors.As(outcome, new(crashError)) || errors.Is(outcome, failure.ErrUnknownOutcome) {
		return false
	}
	return errors.Is(outcome, failure.ErrReadOnly) || !slices.ContainsFunc([]error{
		failure.ErrRetryable, failure.ErrClosed, failure.ErrEarlierCallFailed, failure.ErrIdempotencyKeyReused,
	}, func(class error) bool { return errors.Is(outcome, class) })
}

// acknowledgeReplay is findReplay for a call that has no run.
func (c *call) acknowledgeReplay(ctx context.Context) (Commit, error) {
	replay, err := c.findReplay(ctx, nil)
	if err != nil || !replay.IsReplay {
		return replay, err
	}
	return c.newAttempt().acknowledgeCommit(ctx, replay)
}

// usesUpKey reports whether outcome, that of a failed call, is an answer about the data or the application's own decision.
// The error of a merge function is such a decision, whatever it wraps, unless it asks the caller to retry.
func usesUpKey(outcome error) bool {
	if errors.As(outcome, new(*mergeError)) {
		return !errors.Is(outcome, failure.ErrRetryable)
	}
	return !failure.IsExecutionError(outcome)
}

// startLoadingFirstView reads the record's head beside the closure. The plan of the commit shares that GET.
func (c *call) startLoadingFirstView(ctx context.Context) {
	state := c.idempotency
	state.hasFirstView = make(chan struct{})
	c.Tasks.StartRequest(func() {
		defer close(state.hasFirstView)
		state.firstView, state.firstViewErr = c.partitions.Planner.LoadKeyForWrite(ctx, state.RecordKey, c.getPlanFreshness())
		state.firstReadDuration = state.getAge()
	})
}

// getAge returns an upper bound of the time since the call began. The monotonic clock stops while the machine is suspended, and the wall clock can step back.
func (k *IdempotencyKey) getAge() time.Duration {
	return max(time.Since(k.StartedAt), time.Since(k.StartedAt.Round(0)))
}

// measureFirstRead returns the duration of the first read, or an estimate if the call makes none.
func (c *call) measureFirstRead() time.Duration {
	if c.idempotency.hasFirstView == nil {
		return c.store.GetRoundTrip()
	}
	<-c.idempotency.hasFirstView
	return c.idempotency.firstReadDuration
}

// addRecordWrites makes t write the record, on condition that it is as the call last read it, or absent.
func (c *call) addRecordWrites(ctx context.Context, t *Transaction) error {
	state := c.idempotency
	value := record{requestDigest: state.RequestDigest, result: t.result}
	if state.finalFailure != nil {
		value = newFinalRefusal(state.RequestDigest, state.finalFailure)
	} else if state.isRefusing {
		if err := background.SleepFor(ctx, policy.GetRefusalAge(c.measureFirstRead())-time.Since(state.latestStart)); err != nil {
			return err
		}
		value = record{refusalAge: time.Since(state.latestStart), nonce: c.Settings.GetRandom()}
	} else if err := c.checkRefusalPrecedesCall(ctx); err != nil {
		return err
	}
	write := head.Write{Operation: head.OperationInsert, Key: state.RecordKey, Value: encodeRecord(value)}
	if state.refusalAge != 0 {
		write.Operation, write.Expected = head.OperationCompareAndSet, sha256.Sum256([]byte(state.refusal.Value))
	}
	t.AddWrite(write)
	if key := state.LegacyKey; key != "" {
		// It writes nothing, and so does not count toward the limits.
		t.writes[key] = append(t.writes[key], head.Write{Operation: head.OperationCheckLegacy, Key: key, Expected: state.ordinaryDigest})
		return c.checkLegacyHistory(ctx, t)
	}
	return nil
}

// checkRefusalPrecedesCall returns a retryable error if a call that has failed may have begun after this one.
func (c *call) checkRefusalPrecedesCall(ctx context.Context) error {
	state := c.idempotency
	if state.refusalAge == 0 {
		return nil
	}
	if state.hasFirstView == nil {
		return c.checkRefusalAtOwner(ctx)
	}
	if <-state.hasFirstView; state.firstViewErr != nil {
		return state.firstViewErr
	}
	// Comparing revisions needs no tree, which the sender of a partial view may not have retained. An intent has no revision.
	wasStored := state.refusal.Revision != 0 && state.refusal.Revision <= state.firstView.Revision
	if !wasStored && !state.firstView.HasWritesOf(state.refusal.Transaction) {
		first, found, err := state.firstView.FindVersion(ctx, c.partitions.Objects, state.RecordKey)
		if errors.Is(err, failure.ErrReclaimed) || err == nil && (!found || first.Transaction != state.refusal.Transaction) {
			return errSuperseded
		}
		if err != nil {
			return err
		}
	}
	if state.firstReadDuration >= state.refusalAge {
		return errSlowFirstRead
	}
	return nil
}

// checkRefusalAtOwner is checkRefusalPrecedesCall without a first view.
func (c *call) checkRefusalAtOwner(ctx context.Context) error {
	state := c.idempotency
	if state.getAge() < state.refusalAge {
		return nil
	}
	if state.refusal.Revision == 0 {
		return errSlowFirstRead
	}
	storedAge, err := c.partitions.Planner.LoadRevisionAge(ctx, state.RecordKey, state.refusal.Revision)
	switch {
	case err != nil:
		return cmp.Or(ctx.Err(), errSlowFirstRead)
	case state.getAge()-storedAge >= state.refusalAge:
		return errSuperseded
	}
	return nil
}

// mayHaveRecord reports whether a run that has failed with outcome reads the record. If its absence
// check has just missed that, the condition of the refusal that follows is enough to find a concurrent commit.
func (c *call) mayHaveRecord(outcome error) bool {
	return !c.idempotency.wasRecordAbsent.Swap(false) || c.idempotency.isRecordCondition(outcome) || !errors.As(outcome, new(*ConditionError))
}

// isRecordCondition reports whether outcome is a failed condition of the record itself.
func (k *IdempotencyKey) isRecordCondition(outcome error) bool {
	condition, isCondition := errors.AsType[*ConditionError](outcome)
	return isCondition && (condition.Key == k.RecordKey || condition.Key == k.LegacyKey+keyrange.RecordMarker)
}

// findReplay reads the record after a run that ended with outcome. It returns the
// record's commit if there is one, and a retryError if only the record's condition failed.
func (c *call) findReplay(ctx context.Context, outcome error) (Commit, error) {
	state := c.idempotency
	c.freshness = c.partitions.RequireFresh()
	entry, stored, err := c.loadRecord(ctx)
	switch {
	case err != nil:
		return Commit{}, classifyError(err)
	case entry.IsTombstone() || stored.isReplaceable():
		state.refusal, state.refusalAge = entry, stored.refusalAge
		if start := time.Now().Add(-stored.refusalAge); stored.refusalAge != 0 && start.After(state.latestStart) {
			state.latestStart = start
		}
	case stored.refusalAge != 0:
		return Commit{}, stored.explainRefusal()
	case stored.requestDigest != "" && state.RequestDigest != "" && stored.requestDigest != state.RequestDigest:
		return Commit{}, failure.ErrIdempotencyKeyReused
	default:
		if entry.Key == state.LegacyKey {
			if err := c.requireLegacyDeclaration(ctx); err != nil {
				return Commit{}, err
			}
		}
		return c.loadReplay(ctx, &entry, stored.result)
	}
	if state.isRecordCondition(outcome) {
		return Commit{}, &retryError{cause: telemetry.RetryStaleRead}
	}
	return Commit{}, nil
}

// loadRecord returns the current version of the record, in either format, and its content.
func (c *call) loadRecord(ctx context.Context) (tree.Entry, record, error) {
	state := c.idempotency
	entries, err := c.reader.NewSession(c.freshness, tree.TransactionID{}).GetEntries(ctx, state.RecordKey)
	if err != nil {
		return tree.Entry{}, record{}, err
	}
	current := entries[0]
	stored, err := decodeRecord(current.Value)
	if isCommit := !current.IsTombstone() && stored.refusalAge == 0; err != nil || isCommit || state.LegacyKey == "" {
		return current, stored, err
	}
	legacy, isRecord, err := c.loadLegacyRecord(ctx)
	if isRecord {
		return legacy, record{result: legacy.Value}, nil
	}
	return current, stored, err
}
