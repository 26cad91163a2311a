// Package engine assembles one instance. It works on internal keys, which start
// with a namespace byte. Packages ledger, table and admin are views of it, through
// UnwrapHandle.
package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/activity"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Engine is one open instance of a database.
type Engine struct {
	resolver *conflict.Resolver
	runner   *txn.Runner
	sweeps   *sweep.Scheduler
	activity *activity.Reporter
	// newWaits and wokenWaits are separate, so that a burst of new waits delays no wake-up.
	newWaits, wokenWaits *waitSteps
	// extensionStates has what package table caches per instance.
	extensionStates    sync.Map
	callObserver       atomic.Pointer[func()]
	commitBarrier      atomic.Pointer[CommitBarrier]
	unboundedCallCount atomic.Int64
	// isClosing refuses application calls while the instance still serves its peers.
	isClosing atomic.Bool
}

// OpenEngine opens the database in store.
func OpenEngine(ctx context.Context, store objectstore.Store, settings *config.Config) (*Engine, error) {
	client, err := storeio.NewClient(store, settings)
	if err != nil {
		return nil, err
	}
	ctx, cancel := applyDefaultTimeout(ctx, settings)
	defer cancel()
	dir, err := directory.OpenDirectory(ctx, client)
	if err != nil {
		err = markRetryable(ctx, err)
		cancel()
		_ = client.Close(ctx) // It can only report the cancellation.
		return nil, err
	}
	settings.GetWallTime() // The first comparison with the store's time, from which a later step of either clock is measured.
	client.LogBucketExpiration()
	resolver := conflict.NewResolver(partition.NewManager(client, dir))
	sweeper := sweep.NewSweeper(resolver.Partitions, sweep.InstanceCheckCount)
	resolver.Partitions.Maintenance.SweepObjects, resolver.Partitions.Maintenance.SweepListedObjects = sweeper.SweepEpochs, sweeper.SweepListedObjects
	resolver.Partitions.JoinPeers()
	runner := txn.NewRunner(resolver)
	runner.SelectClock(ctx)
	return &Engine{
		resolver: resolver, runner: runner, sweeps: sweep.NewScheduler(sweeper, resolver.RemoveFailedAttempts), activity: activity.NewReporter(resolver.Partitions),
		newWaits: newWaitSteps(client), wokenWaits: newWaitSteps(client),
	}, nil
}

// GetResolver returns the layers below transactions: statuses, partitions and the store.
func (e *Engine) GetResolver() *conflict.Resolver { return e.resolver }

// GetReader returns the read path.
func (e *Engine) GetReader() read.Reader { return read.NewReader(e.resolver) }

// GetRunner returns the write path.
func (e *Engine) GetRunner() *txn.Runner { return e.runner }

// Close waits for running calls and background work until ctx ends, and stops every goroutine.
func (e *Engine) Close(ctx context.Context) error {
	ctx, cancel := applyDefaultTimeout(ctx, e.resolver.Settings)
	defer cancel()
	if peers := e.resolver.Partitions.Peers; !e.isClosing.Swap(true) && peers != nil {
		peers.Mesh.HandOverUnits(ctx)
		peers.Leases.WaitForSubLeases(ctx)
	}
	return e.resolver.Store.Close(ctx)
}

func applyDefaultTimeout(ctx context.Context, settings *config.Config) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, settings.OperationTimeout)
}

// RunOperation runs a bounded application call, with telemetry and the default timeout. Close waits for it.
func (e *Engine) RunOperation(ctx context.Context, name string, run func(context.Context) error) error {
	return e.runOperation(ctx, name, nil, run)
}

// RunKeyRead is RunKeyOperation that passes the entry of key to receive.
func (e *Engine) RunKeyRead(ctx context.Context, key string, options read.Options, receive func(tree.Entry) error) error {
	return e.RunKeyOperation(ctx, key, options, func(ctx context.Context, options read.Options) error {
		entry, err := e.GetReader().GetEntry(ctx, key, options)
		if err != nil {
			return err
		}
		return receive(entry)
	})
}

// RunKeyOperation is RunOperation for a read of key alone. During an overload, those that wait for one head are admitted together.
func (e *Engine) RunKeyOperation(ctx context.Context, key string, options read.Options, run func(context.Context, read.Options) error) error {
	partitions := e.resolver.Partitions
	options.Freshness = cmp.Or(options.Freshness, partitions.RequireFresh())
	return e.runOperation(ctx, "get", func() string { return partitions.Directory.FindKnownStart(key) }, func(ctx context.Context) error {
		options, err := e.GetReader().SelectCheckpoint(ctx, options)
		if err != nil {
			return err
		}
		return run(ctx, options)
	})
}

func (e *Engine) runOperation(ctx context.Context, name string, getGroupName func() string, run func(context.Context) error) error {
	tasks := e.resolver.Tasks
	defer tasks.EndTask()
	if !tasks.BeginTask() || e.isClosing.Load() {
		return failure.ErrClosed
	}
	// Close waits for the goroutines that the call has started with scope.
	scope := &background.Scope{Parent: ctx, SecondParent: tasks.GetContext(), IsCall: true}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		scope.ExpiresAt = time.Now().Add(e.resolver.Settings.OperationTimeout)
	}
	defer scope.Cancel()
	return e.resolver.Telemetry.TraceOperation(scope, name, func(ctx context.Context) error {
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("%w: %w", failure.ErrRetryable, err)
		}
		startedAt := time.Now()
		e.resolver.Store.CountCall()
		callContext, obligations := partition.TrackObligations(ctx)
		callContext, call := beginCall(callContext, name, startedAt)
		e.activity.BeginCall(call.reported)
		defer e.activity.EndCall(call.reported)
		err := e.endCall(call, e.explainClosing(e.runAdmitted(callContext, name, getGroupName, run)))
		e.meetObligations(ctx, obligations)
		e.startPeriodicWork(err)
		if errors.Is(err, failure.ErrRetryable) {
			_ = background.SleepFor(ctx, overload.MinRefusalTime-time.Since(startedAt)) // err is the better explanation.
		}
		return err
	})
}

// isRead reports whether the operation name takes a time only after Manager.WaitUntilReached, if at all.
func isRead(name string) bool {
	return name == "get" || name == "read_transaction" || name == "list_page" || name == "load_catalog"
}

func (e *Engine) runAdmitted(ctx context.Context, name string, getGroupName func() string, run func(context.Context) error) error {
	priority := overload.PriorityRead
	if name == "transaction" || name == "resolve_token" {
		priority = overload.PriorityNewCommit
	}
	if !isRead(name) {
		if err := e.resolver.Partitions.WaitForClock(ctx); err != nil {
			return markRetryable(ctx, err)
		}
	}
	if ctx = overload.WithPriority(ctx, priority); e.resolver.Partitions.ShouldShedRead(ctx) {
		e.resolver.Telemetry.CountEvent(telemetry.AdmissionRefused)
		return overload.ErrShed
	}
	step := telemetry.GetOpenStep(ctx).BeginStep(telemetry.StepAdmission, "")
	admittedAt, err := e.resolver.Overload.AdmitCall(ctx, priority, getGroupName)
	if step.EndStep(); err != nil {
		e.resolver.Telemetry.CountEvent(telemetry.AdmissionRefused)
		return err
	}
	defer e.resolver.Overload.FinishCall(admittedAt)
	background.GrowStack[[20 << 10]byte]() // A call that still waits for admission keeps its small stack.
	err = markRetryable(ctx, run(storeio.MarkStart(ctx)))
	if priority == overload.PriorityNewCommit && errors.Is(err, failure.ErrRetryable) {
		e.resolver.Store.RecordFailedCommit()
	}
	return err
}

// RunUnboundedOperation runs a scan or a feed. It has no default timeout, and Close ends it.
func (e *Engine) RunUnboundedOperation(ctx context.Context, name string, run func(context.Context) error) error {
	ctx = overload.WithPriority(ctx, overload.PriorityWait)
	return e.traceUnboundedOperation(ctx, name, func(ctx context.Context) error {
		if err := e.prepareMaintenance(ctx, name); err != nil {
			return err
		}
		return e.resolver.Tasks.RunUntilClosed(ctx, run)
	})
}

func (e *Engine) traceUnboundedOperation(ctx context.Context, name string, run func(context.Context) error) error {
	tasks := e.resolver.Tasks
	if tasks.IsDraining() {
		return failure.ErrClosed
	}
	e.unboundedCallCount.Add(1)
	defer e.unboundedCallCount.Add(-1)
	e.notifyCallObserver()
	return e.resolver.Telemetry.TraceOperation(ctx, name, func(ctx context.Context) error {
		startedAt := time.Now()
		err := e.resolver.Partitions.WaitForClock(ctx)
		if err == nil {
			err = e.explainTimeout(run(ctx), startedAt)
		}
		if errors.Is(err, context.Canceled) && tasks.IsDraining() {
			return failure.ErrClosed
		}
		if err = markRetryable(ctx, err); isStepwiseChange(name) && errors.Is(err, failure.ErrRetryable) {
			return interruptedChangeError{err}
		}
		return err
	})
}

// explainClosing replaces the cancellation by Close with ErrClosed. An unknown outcome remains one.
func (e *Engine) explainClosing(err error) error {
	if unconfirmed, isUnconfirmed := errors.AsType[*txn.UnconfirmedFailureError](err); isUnconfirmed {
		unconfirmed.Err = e.explainClosing(unconfirmed.Err)
		return err
	}
	if errors.Is(err, context.Canceled) && !errors.Is(err, failure.ErrUnknownOutcome) && e.resolver.Tasks.GetContext().Err() != nil {
		return failure.ErrClosed
	}
	return err
}

// explainTimeout names the store error that kept an operation from finishing.
func (e *Engine) explainTimeout(err error, startedAt time.Time) error {
	if unknown, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); isUnknown {
		unknown.Err = e.resolver.Store.ExplainTimeout(unknown.Err, startedAt)
		return err
	}
	return e.resolver.Store.ExplainTimeout(err, startedAt)
}

func markRetryable(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) && !errors.Is(err, failure.ErrRetryable) && !errors.Is(err, failure.ErrUnknownOutcome) {
		return fmt.Errorf("%w: %w", failure.ErrRetryable, err)
	}
	return err
}

// Source is the reads of a read-only or read-write transaction.
type Source interface {
	// GetEntries returns one entry per key. A tombstone means that the key has no value.
	GetEntries(ctx context.Context, keys ...string) ([]tree.Entry, error)
	GetRange(ctx context.Context, scan read.Scan) ([]tree.Entry, error)
	RequireFence(fence head.Fence)
}

// RaiseFence makes every partition of fence.Prefix refuse transactions that declare a
// lower version. Writes that are intents already may still commit.
// Earlier reads do not, because later writers may no longer conflict with them.
func (e *Engine) RaiseFence(ctx context.Context, fence head.Fence) error {
	return e.raiseFenceIn(ctx, keyrange.ForPrefix(fence.Prefix), fence)
}

func (e *Engine) raiseFenceIn(ctx context.Context, keys keyrange.Range, fence head.Fence) error {
	segments, err := e.resolver.Partitions.LoadRange(ctx, keys, e.resolver.Partitions.RequireFresh())
	if err != nil {
		return err
	}
	return background.RunParallel(ctx, len(segments), func(ctx context.Context, index int) error {
		rest := segments[index].Keys
		request := &head.Request{Kind: head.KindRaiseFence, RoutingKey: rest.Start, Fences: []head.Fence{fence}}
		result, err := e.resolver.Partitions.SubmitRequest(ctx, segments[index].View, request)
		if err == nil {
			err = e.settleLocks(ctx, partition.Segment{Keys: rest, View: result.View})
		}
		if err != nil || result.View.Keys.ContainsRange(rest) {
			return err
		}
		rest.Start = result.View.Keys.End
		return e.raiseFenceIn(ctx, rest, fence)
	})
}

// settleLocks aborts the attempts that hold locks in segment, and advances its clock past those that have committed.
func (e *Engine) settleLocks(ctx context.Context, segment partition.Segment) error {
	return background.RunParallel(ctx, len(segment.View.Intents), func(ctx context.Context, index int) error {
		in := &segment.View.Intents[index]
		if !in.HasLockIn(segment.Keys) {
			return nil
		}
		status, _, err := e.resolver.AbortAttempt(ctx, in.Attempt)
		if err == nil && status.State == head.StateCommitted {
			_, err = e.resolver.Partitions.AdvanceClock(ctx, segment.View, segment.Keys.Start, status.Timestamp)
		}
		return err
	})
}
