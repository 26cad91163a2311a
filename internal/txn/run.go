package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// maxRunningCount is the count of concurrent transactions past which an instance refuses more.
const maxRunningCount = 4096

// dependencies is the layers below the write path, and the state that all calls share.
type dependencies struct {
	instance.Services
	store      *storeio.Client
	partitions *partition.Manager
	resolver   *conflict.Resolver
	reader     read.Reader

	// maxAcknowledged is the highest commit timestamp that the instance has reported to a caller.
	maxAcknowledged atomicmax.Uint64
	// lastPrewriteDuration is the time.Duration from the plan to the first Commit of the last attempt with prewrites.
	lastPrewriteDuration atomic.Int64
	// sharedReadTimes has the time of the last unlocked read, by the head's start key.
	sharedReadTimes *lru.Cache[string, time.Time]
	// contendedKeys has the time at which an intent on a key last blocked a write to it.
	contendedKeys *lru.Cache[string, time.Time]
	// contentionExpiry is the uptime from which no key counts as contended.
	contentionExpiry atomicmax.Uint64
}

// Runner is one instance's write path.
type Runner struct {
	*dependencies
	runningCount atomic.Int64
}

// NewRunner returns a Runner.
func NewRunner(resolver *conflict.Resolver) *Runner {
	layers := &dependencies{Services: resolver.Services, store: resolver.Store, partitions: resolver.Partitions, resolver: resolver, reader: read.NewReader(resolver)}
	layers.sharedReadTimes, _ = lru.New[string, time.Time](sharedReadCacheSize) // Fails only for a size below 1.
	layers.contendedKeys, _ = lru.New[string, time.Time](maxContendedKeyCount)
	return &Runner{dependencies: layers}
}

// Commit describes a committed transaction. It is zero if that had no writes.
type Commit struct {
	Timestamp   uint64
	Transaction tree.TransactionID
	IsReplay    bool
	Result      string
}

// call is one call of RunTransaction, across its attempts.
type call struct {
	*dependencies
	// idempotency is nil if the call has no idempotency key.
	idempotency *Idempotency
	startedAt   time.Time
	priority    uint64
	expiry      time.Duration
	// freshness accepts the heads that were read during the call.
	freshness partition.Freshness
	fences    []head.Fence
	assumed   markerState
	queue     queuePosition

	uploads heldUploads
	oracle  oracleUse

	previous     footprint
	failureCount int
	// hasYielded means that the call has waited for the writer of a key before reading it.
	hasYielded bool
	// expectsRace is the result of isRacingWithoutTurn for the last run.
	expectsRace bool
	// hasReplanned means that an attempt has ended in favor of one with a contended key in its Commit.
	hasReplanned bool
	// hasVaryingPrewrites means that two runs have differed outside the status object.
	hasVaryingPrewrites bool
	// isContended means that the call does not expect to find all its keys free at once.
	isContended atomic.Bool
	// isLocking makes each attempt queue for its keys first. queueCount counts those attempts.
	isLocking  bool
	queueCount int
	// queueDraw is the random fraction that policy.MayJoinQueue takes, or 0. Each backoff renews it.
	queueDraw float64
	// totalBackoff is the sum of the backoffs outside a queue.
	totalBackoff time.Duration
	// locksBlindWrites is set once a write without a read has been blocked.
	locksBlindWrites bool
	// ordersAppends is set after head.ReasonAppendOrder. The flip's appends are then always ordered first.
	ordersAppends bool
}

// RunTransaction calls run and commits its writes, repeating both after a
// conflict. A new attempt starts only when the previous one cannot commit.
// idempotency is nil, or comes from RunIdempotently.
func (r *Runner) RunTransaction(ctx context.Context, idempotency *Idempotency, run func(*Transaction) error) (Commit, error) {
	if err := r.partitions.Directory.RefuseStandby(); err != nil {
		return Commit{}, err
	}
	defer r.runningCount.Add(-1)
	if r.runningCount.Add(1) > maxRunningCount {
		r.Telemetry.CountEvent(telemetry.CommitOverloaded)
		return Commit{}, fmt.Errorf("%w: more than %d transactions are running in this instance", failure.ErrRetryable, maxRunningCount)
	}
	if err := r.prepareStore(ctx); err != nil {
		return Commit{}, classifyError(err)
	}
	c := r.newCall(idempotency)
	if idempotency != nil {
		idempotency.hasFailed = false
		// A further call of the closure must not see the heads that made this one fail.
		defer func() { idempotency.freshness = r.partitions.RequireFresh() }()
	}
	defer c.releaseUploads()
	for {
		a := c.newAttempt()
		commit, err := c.runAttempt(ctx, a, run)
		if err == nil && idempotency != nil && idempotency.isRefusing && !commit.IsReplay {
			return commit, nil // No caller gets the timestamp of a refusal, and an interrupted commit wait would hide the call's failure.
		}
		if err == nil {
			return a.acknowledgeCommit(ctx, commit)
		}
		var retry *retryError
		if err = c.retryAfterMarkerChange(ctx, err); !errors.As(err, &retry) {
			if errors.Is(err, failure.ErrRetryable) {
				a.waitForAbort(ctx, err)
			}
			return commit, err
		}
		if err := c.prepareRetry(ctx, a, retry); err != nil {
			return Commit{}, classifyError(err)
		}
	}
}

func (r *Runner) newCall(idempotency *Idempotency) *call {
	c := &call{
		dependencies: r.dependencies, idempotency: idempotency, startedAt: time.Now(), priority: r.store.GetConvergentMicros(),
		expiry: r.Settings.IntentExpiry, freshness: r.partitions.RequireFresh(),
	}
	if idempotency != nil {
		c.priority, c.freshness = idempotency.priority, idempotency.freshness
	}
	return c
}

func (c *call) runAttempt(ctx context.Context, a *attempt, run func(*Transaction) error) (commit Commit, err error) {
	defer func() { // Also after a panic in run.
		if _, isCrash := errors.AsType[crashError](err); !isCrash {
			a.resolveAttempt()
		}
		a.turn.releaseTurn(c)
	}()
	if c.isLocking {
		c.fences = nil
		if err := a.acquireLocks(ctx); err != nil {
			return commit, classifyError(err)
		}
	}
	for {
		commit, err = c.runClosure(ctx, a, run)
		recordConflict(ctx, err)
		if !errors.Is(err, errNeedsRepair) && !errors.Is(err, errNeedsTurn) && !a.retainIntents(ctx, err) {
			return commit, err
		}
	}
}

// newTransaction waits for the turn of the next run, if that needs one.
func (a *attempt) newTransaction(ctx context.Context) (*Transaction, error) {
	c := a.call
	known, err := a.acquireTurn(ctx)
	if err != nil {
		return nil, err
	}
	freshness := c.freshness
	freshness.NeedsOwner = c.isLocking // The queue would wait while a replica fetches the nodes that the owner has just written.
	if c.queue.lastRun == nil {
		freshness = c.partitions.Planner.RelaxForCommit(freshness)
	}
	t := &Transaction{
		session: c.reader.NewSession(freshness, a.owner.ID), call: c, attemptID: a.owner.ID, writes: map[string][]head.Write{},
		turn: a.turn, knownReads: known, isSpeculative: a.turn.isGranted(), isFirstRun: c.queue.lastRun == nil,
		hasIntents: c.isLocking || a.repair != nil,
	}
	if a.turn.isGranted() {
		t.keysWithTurns, t.knownRanges = c.queue.lastRun.keysWithTurns, c.collectKnownRanges()
	}
	if a.turn.IsFromOwner {
		t.startSpeculation()
	}
	c.queue.lastRun, c.queue.ranges = t, nil
	return t, nil
}

// runClosure calls run once and tries to commit its writes as part of a.
func (c *call) runClosure(ctx context.Context, a *attempt, run func(*Transaction) error) (Commit, error) {
	t, err := a.newTransaction(ctx)
	if err != nil {
		return Commit{}, classifyError(err)
	}
	telemetry.GetStepLog(ctx).CountAttempt()
	startedAt := time.Now()
	c.assumed = c.getMarkerState()
	err = run(t)
	t.runDuration = time.Since(startedAt) - t.readDuration
	if readErr := t.session.GetFailure(); readErr != nil {
		if t.isFailureUnconfirmed(readErr) {
			return Commit{}, &retryError{cause: telemetry.RetryStaleRead}
		}
		if !errors.Is(err, readErr) {
			err = readErr
		}
		return Commit{}, classifyError(err)
	}
	if err == nil && c.idempotency != nil {
		if err := c.addRecordWrites(ctx, t); err != nil {
			return Commit{}, classifyError(err)
		}
	}
	c.declareFormat(t)
	c.recordRewrittenRanges(ctx, t)
	if c.fences = t.session.Fences; err == nil && t.err == nil {
		err = c.checkKnownCondition(t)
	}
	if err = cmp.Or(err, t.err); err != nil || len(t.writes)+len(t.appends)+len(t.deletedRanges) == 0 {
		if t.isSpeculative {
			return Commit{}, c.retryOutcome(t)
		}
		return c.confirmOutcome(ctx, t, err, false)
	}
	if err := c.partitions.Directory.Format.RequireWritableFormat(ctx); err != nil {
		return Commit{}, classifyError(err)
	}
	if c.deferToOlderCalls(ctx, t) {
		return Commit{}, &retryError{cause: telemetry.CommitWaiting}
	}
	if !a.turn.isGranted() && !t.hasIntents {
		if c.queue.key = c.selectTurnKey(ctx); c.queue.key != "" {
			return Commit{}, errNeedsTurn
		}
	}
	return c.commitRun(ctx, a, t)
}

// commitRun tries to commit the writes of t as part of a.
func (c *call) commitRun(ctx context.Context, a *attempt, t *Transaction) (Commit, error) {
	c.expectsRace = c.isRacingWithoutTurn(t)
	err := a.commitItems(ctx, t, items{reads: t.getReads(), writes: t.getWrites()})
	var condition *ConditionError
	switch {
	case err == nil:
		return Commit{Timestamp: a.status.Timestamp, Transaction: a.owner.ID, Result: t.result}, nil
	case a.state == stateInDoubt || errors.Is(err, config.ErrNoCommitReply):
		return Commit{}, &UnknownOutcomeError{Token: c.encodeToken(a.owner.Attempt), Err: err}
	case errors.As(err, &condition):
		a.turn.releaseTurn(c)
		t.wasValidated = a.status.Rejection.IsCondition() && len(a.owner.UnlockedReads) == 0
		return c.confirmOutcome(ctx, t, err, true)
	}
	return Commit{}, classifyError(err)
}

// confirmOutcome returns the outcome of a run that commits nothing: the first
// call's commit if the idempotency key has one, else outcome if the reads that led
// to it were consistent. If a condition failed, they must have lasted until then.
func (c *call) confirmOutcome(ctx context.Context, t *Transaction, outcome error, isCondition bool) (Commit, error) {
	if c.idempotency != nil && c.mayHaveRecord(outcome) {
		if replay, err := c.findReplay(ctx, outcome); err != nil || replay.IsReplay {
			return replay, err
		}
	}
	var isValid bool
	var err error
	switch {
	case t.isSpeculative && t.wasValidated:
		isValid = true
	case t.isSpeculative:
	case isCondition:
		isValid, err = t.session.AreReadsCurrent(ctx, c.partitions.RequireFresh())
	default:
		isValid, err = t.session.ValidateReads(ctx)
	}
	if isValid && !t.isSpeculative {
		isValid, err = c.reader.AreReadsCurrent(ctx, t.reusedReads, c.fences)
	}
	if err != nil {
		return Commit{}, classifyError(err)
	}
	if !isValid {
		if condition, found := errors.AsType[*ConditionError](outcome); found && isCondition {
			c.queue.conditionKey = condition.Key
		} else {
			c.previous = newReadFootprint(t.session.GetReads())
		}
		return Commit{}, c.retryOutcome(t)
	}
	if c.idempotency != nil {
		c.idempotency.hasFailed = true
	}
	return Commit{Result: t.result}, outcome
}
