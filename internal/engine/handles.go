package engine

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// ErrRerun is how an Extension starts the call again with fresh reads.
var ErrRerun = errors.New("the transaction restarts with a newer schema")

// Extension is the state that package table keeps for one run of a closure.
type Extension interface {
	// FinishRun follows the closure, which returned err, and replaces that result. It may read and write.
	FinishRun(err error) error
	// ExplainFailure replaces the error of a call that committed nothing and whose last run this was.
	ExplainFailure(err error) error
}

// Run is what both transaction types know about one run of a closure.
type Run struct {
	Context context.Context
	Engine  *Engine
	Source  Source
	// Transaction is nil in a read transaction.
	Transaction *txn.Transaction
	Options     read.Options
	// StartSequence precedes every GET that the run uses, unless Options accept older ones.
	StartSequence uint64
	Extension     Extension

	isFinished bool
}

// requireActive returns r. It panics after the closure has returned, because a
// write has no other way to report that it would be lost.
func (r *Run) requireActive() *Run {
	if r.isFinished {
		panic("ledger: the transaction is used after its closure has returned")
	}
	return r
}

func (r *Run) finishRun(err error) error {
	defer func() { r.isFinished = true }()
	if r.Extension == nil {
		return err
	}
	return r.Extension.FinishRun(err)
}

// checkpointPollInterval separates the runs of a standby's read that a removal has overtaken. They fail until the next checkpoint.
const checkpointPollInterval = 50 * time.Millisecond

// repeatCall calls call until its last run's Extension asks for no rerun, and no erasure has overtaken a read.
// call passes the Run of each of its runs to start.
func (e *Engine) repeatCall(ctx context.Context, options read.Options, call func(options read.Options, start func(*Run)) error) error {
	for {
		var last *Run
		sequence := cmp.Or(options.Freshness.Sequence, e.resolver.Partitions.GetSequence())
		err := call(options, func(run *Run) {
			run.Context, run.Engine, run.Options, run.StartSequence, last = ctx, e, options, sequence, run
		})
		if err == nil || last == nil || errors.As(err, new(*txn.UnknownOutcomeError)) {
			return err
		}
		if last.Transaction != nil {
			err = last.Transaction.AddMergeError(ctx, err)
		}
		if last.Extension != nil {
			err = last.Extension.ExplainFailure(err)
		}
		if isOvertaken := errors.Is(err, read.ErrErasedDuringRead) && ctx.Err() == nil; !isOvertaken && !errors.Is(err, ErrRerun) {
			return err
		}
		if errors.Is(err, read.ErrErasedDuringRead) && e.resolver.Partitions.Directory.Standby != nil && background.SleepFor(ctx, checkpointPollInterval) != nil {
			return err
		}
		options.MaxStaleness, options.Freshness = 0, partition.Freshness{}
	}
}

// TransactionOptions configures one read-write transaction.
type TransactionOptions struct {
	// JobID is valid only in the calls that run a job.
	JobID string

	IdempotencyKey    string
	HasIdempotencyKey bool
	// If IdempotencyPrefix is set, the record's key starts with the namespace and the prefix.
	IdempotencyNamespace, IdempotencyPrefix string
	RequestDigest                           string
	IsKeyReusable                           bool
}

// RunIdempotentTransaction is RunTransaction that commits at most once per key, unless that is the zero value.
func (e *Engine) RunIdempotentTransaction(ctx context.Context, key txn.IdempotencyKey, run func(*Tx) error) (txn.Commit, error) {
	if key.RecordKey == "" {
		return e.RunTransaction(ctx, nil, run)
	}
	return e.runner.RunIdempotently(ctx, key, func(idempotency *txn.Idempotency) (txn.Commit, error) {
		return e.RunTransaction(ctx, idempotency, run)
	})
}

// RunTransaction is txn.Runner.RunTransaction with extensions.
func (e *Engine) RunTransaction(ctx context.Context, idempotency *txn.Idempotency, run func(*Tx) error) (commit txn.Commit, err error) {
	err = e.repeatCall(ctx, read.Options{}, func(_ read.Options, start func(*Run)) (err error) {
		commit, err = e.runner.RunTransaction(ctx, idempotency, func(t *txn.Transaction) error {
			tx := &Tx{Run{Source: t, Transaction: t}}
			start(&tx.run)
			if err := tx.run.finishRun(run(tx)); err != nil {
				return err
			}
			return e.waitForCommitBarrier(ctx, t, idempotency)
		})
		return err
	})
	return commit, err
}

// RunReadTransaction is read.Reader.RunTransaction with extensions.
func (e *Engine) RunReadTransaction(ctx context.Context, options read.Options, run func(*ReadTx) error) error {
	return e.repeatCall(ctx, options, func(options read.Options, start func(*Run)) error {
		options, err := e.GetReader().SelectCheckpoint(ctx, options)
		if err != nil {
			return err
		}
		return e.GetReader().RunTransaction(ctx, options, func(s *read.Session) error {
			tx := &ReadTx{Run{Source: s}, s}
			start(&tx.run)
			tx.run.Options = options
			return tx.run.finishRun(run(tx))
		})
	})
}

// GetExtensionState returns the instance's only value of type State, which starts as the zero value.
func GetExtensionState[State any](e *Engine) *State {
	state, found := e.extensionStates.Load((*State)(nil))
	if !found {
		state, _ = e.extensionStates.LoadOrStore((*State)(nil), new(State))
	}
	return state.(*State)
}

// Tx is the handle that a read-write closure receives.
type Tx struct{ run Run }

// GetRun returns the state of the run.
func (t *Tx) GetRun() *Run { return t.run.requireActive() }

// GetContext returns the context of the call.
func (t *Tx) GetContext() context.Context { return t.GetRun().Context }

// GetTransaction returns the run's reads and writes.
func (t *Tx) GetTransaction() *txn.Transaction { return t.GetRun().Transaction }

// ReadTx is the handle that a read-only closure receives.
type ReadTx struct {
	run     Run
	session *read.Session
}

// GetRun returns the state of the run.
func (t *ReadTx) GetRun() *Run { return t.run.requireActive() }

// GetContext returns the context of the call.
func (t *ReadTx) GetContext() context.Context { return t.GetRun().Context }

// GetSession returns the run's reads.
func (t *ReadTx) GetSession() *read.Session { return t.session }
