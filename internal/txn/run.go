package txn

import (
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
	// sharedReadTimes has the time of the last unlocked read, by the head's start key.
	sharedReadTimes *lru.Cache[string, time.Time]
	hotKeys         *lru.Cache[string, hotKey]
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
	layers.hotKeys, _ = lru.New[string, hotKey](maxHotKeyCount)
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
	freshness  partition.Freshness
	fences     []head.Fence
	membership membership

	uploads heldUploads

	previous                footprint
	failureCount, raceCount int
	// isContended means that the call does not expect to find all its keys free at once.
	isContended atomic.Bool
	// isLocking makes each attempt queue for its keys first. queueCount counts those attempts.
	isLocking  bool
	queueCount int
	// queueDraw is the random fraction that policy.MayJoinQueue takes, or 0. Each backoff renews it.
	queueDraw float64
	// locksBlindWrites is set once a write without a read has been blocked.
	locksBlindWrites bool
	// ordersAppends is set after head.ReasonAppendOrder. The flip's appends are then always ordered first.
	ordersAppends bool
}

// RunTransaction calls run and commits its writes, repeating both after a
// conflict. A new attempt starts only when the previous one cannot commit.
// idempotency is nil, or comes from RunIdempotently.
func (r *Runner) RunTransaction(ctx context.Context, idempotency *Idempotency, run func(*Transaction) error) (Commit, error) {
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
		commit, runDuration, err := c.runAttempt(ctx, a, run)
		if err == nil {
			return a.acknowledgeCommit(ctx, commit)
		}
		var retry *retryError
		if !errors.As(err, &retry) {
			if errors.Is(err, failure.ErrRetryable) {
				a.waitForAbort(ctx, err)
			}
			return commit, err
		}
		if err := c.prepareRetry(ctx, retry, runDuration, a.repair != nil); err != nil {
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

// runAttempt also returns the time that run spent outside reads.
func (c *call) runAttempt(ctx context.Context, a *attempt, run func(*Transaction) error) (commit Commit, runDuration time.Duration, err error) {
	defer func() { // Also after a panic in run.
		c.releaseTurn(a)
		if _, isCrash := errors.AsType[crashError](err); !isCrash {
			a.resolveAttempt()
		}
	}()
	c.beginAttempt(ctx, a.owner.ID)
	if c.isLocking {
		c.fences = nil
		if err := a.acquireLocks(ctx); err != nil {
			return commit, 0, classifyError(err)
		}
	}
	for {
		if commit, runDuration, err = c.runClosure(ctx, a, run); !errors.Is(err, errNeedsRepair) {
			return commit, runDuration, err
		}
	}
}

// runClosure calls run once and tries to commit its writes as part of a.
func (c *call) runClosure(ctx context.Context, a *attempt, run func(*Transaction) error) (commit Commit, runDuration time.Duration, err error) {
	t := &Transaction{session: c.reader.NewSession(c.freshness, a.owner.ID), call: c, writes: map[string][]head.Write{}}
	t.holdsIntents = c.isLocking || a.repair != nil
	startedAt := time.Now()
	err = run(t)
	runDuration = time.Since(startedAt) - t.readDuration
	t.runDuration = runDuration
	if readErr := t.session.GetFailure(); readErr != nil {
		if !errors.Is(err, readErr) {
			err = readErr
		}
		return commit, 0, classifyError(err)
	}
	if err == nil && c.idempotency != nil {
		if err := c.addRecordWrites(ctx, t); err != nil {
			return commit, 0, classifyError(err)
		}
	}
	if err == nil {
		err = t.err
	}
	if err != nil || len(t.writes)+len(t.appends)+len(t.deletedRanges) == 0 {
		commit, err = c.confirmOutcome(ctx, t, err, false)
		return commit, runDuration, err
	}

	c.fences, c.membership.isSuspended = t.session.Fences, false
	err = a.commitTransaction(ctx, t)
	var condition *ConditionError
	switch {
	case err == nil:
		return Commit{Timestamp: a.status.Timestamp, Transaction: a.owner.ID, Result: t.result}, 0, nil
	case a.isInDoubt || errors.Is(err, config.ErrNoCommitReply):
		return commit, 0, &UnknownOutcomeError{Token: c.encodeToken(a.owner.Attempt), Err: err}
	case errors.As(err, &condition):
		t.wasValidated = a.status.Rejection.IsCondition() && len(a.owner.UnlockedReads) == 0
		commit, err = c.confirmOutcome(ctx, t, err, true)
		return commit, runDuration, err
	}
	return commit, runDuration, classifyError(err)
}

// confirmOutcome returns the outcome of a run that commits nothing: the first
// call's commit if the idempotency key has one, else outcome if the reads that led
// to it were consistent. If a condition failed, they must have lasted until then.
func (c *call) confirmOutcome(ctx context.Context, t *Transaction, outcome error, isCondition bool) (Commit, error) {
	if c.idempotency != nil {
		if replay, err := c.findReplay(ctx, outcome); err != nil || replay.IsReplay {
			return replay, err
		}
	}
	var isValid bool
	var err error
	switch {
	case t.wasValidated && t.chainedRead != nil:
		isValid = true
	case t.chainedRead != nil:
		c.membership.isSuspended = true
	case isCondition:
		isValid, err = t.session.AreReadsCurrent(ctx, c.partitions.RequireFresh())
	default:
		isValid, err = t.session.ValidateReads(ctx)
	}
	if err != nil {
		return Commit{}, classifyError(err)
	}
	if !isValid {
		if !isCondition {
			c.previous = newReadFootprint(t.session.GetReads())
		}
		return Commit{}, &retryError{cause: telemetry.RetryStaleRead}
	}
	if c.idempotency != nil {
		c.idempotency.hasFailed = true
	}
	return Commit{Result: t.result}, outcome
}
