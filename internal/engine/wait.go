package engine

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// An instance has thousands of idle waits. They retain no session, and no context but their caller's.

// condition is the state of one call of WaitUntil.
type condition struct {
	engine *Engine
	run    func(*ReadTx) (bool, error)
	// sequence is the instance's at the start of the call.
	sequence uint64
	wait     read.Wait
	isDone   bool
	// hasFailed means that the last call of run has returned an error.
	hasFailed bool
	// deferred is set if it has ended the last run.
	deferred *peer.DeferredReadError
}

// WaitUntil calls run as a read transaction, and again whenever what it read may have changed, until it returns true or an error.
func (e *Engine) WaitUntil(ctx context.Context, run func(*ReadTx) (bool, error)) error {
	if err := e.resolver.Partitions.Directory.RefuseStandby(); err != nil {
		return err
	}
	c := &condition{engine: e, run: run, sequence: e.resolver.Partitions.GetSequence()}
	c.wait.Freshness.Sequence, c.wait.Freshness.SharesCalls = c.sequence, true
	return e.traceUnboundedOperation(ctx, "wait", c.waitUntilDone)
}

func (c *condition) waitUntilDone(ctx context.Context) (err error) {
	for steps := c.engine.newWaits; ; {
		if err := steps.RunWaitStep(ctx, c.runStep); err != nil || c.isDone {
			return telemetry.MarkClosureError(err, c.hasFailed)
		}
		if c.deferred != nil {
			if c.wait.Freshness.Deferred, err = c.deferred.WaitForResult(ctx); errors.Is(err, overload.ErrShed) {
				c.deferred, err = nil, steps.sleepBeforeRetry(ctx, steps.Settings.PollInterval)
			}
			if err != nil {
				return err
			}
			continue
		}
		steps = c.engine.wokenWaits
		// The next run meets a raised fence too, and its Extension replaces the schema.
		if err := c.wait.WaitForChange(ctx, steps); err != nil && !errors.Is(err, failure.ErrFenced) {
			return err
		}
	}
}

// runStep may be deferred, unless the step before it was and its read was not shed.
func (c *condition) runStep(ctx context.Context) error {
	if freshness := &c.wait.Freshness; !c.wait.HasSeveralKeys() {
		freshness.SpeculativeSequence, freshness.MayDefer = c.sequence, c.deferred == nil
	}
	return c.evaluateCondition(ctx)
}

// evaluateCondition calls c.run as a read transaction. If that returns false, it replaces c.wait.
//
// The view in a notification suffices to find that the caller must wait, because its subscription reports
// every later change of its one key. It ends the wait only if it is known to have been current during the call.
func (c *condition) evaluateCondition(ctx context.Context) error {
	var last *read.Session
	err := c.engine.RunReadTransaction(ctx, read.Options{Freshness: c.wait.Freshness}, func(tx *ReadTx) (err error) {
		last = tx.session
		c.isDone, err = c.run(tx)
		c.hasFailed = err != nil
		return err
	})
	switch c.deferred, _ = errors.AsType[*peer.DeferredReadError](err); {
	case c.deferred != nil:
		c.isDone, err = false, nil
	case err == nil && !c.isDone:
		c.wait = last.NewWait(ctx)
	case last != nil && last.HasViewBefore(c.wait.Freshness.SpeculativeSequence):
		c.wait.Freshness.SpeculativeSequence, c.wait.Freshness.Deferred = 0, nil
		return c.evaluateCondition(ctx)
	}
	return err
}

// WaitForChange waits as read.Reader.OpenWait describes. wait is the zero value, or that of a call with
// the same keys that returned ErrFenced. The changes since that call's first read then end this one.
func (e *Engine) WaitForChange(ctx context.Context, wait *read.Wait, keys keyrange.Range, isAwaited func(key string) bool, fences []head.Fence) error {
	return e.traceUnboundedOperation(ctx, "wait", func(ctx context.Context) error {
		if wait.IsOpen() {
			wait.ReplaceFences(fences)
		} else if err := e.openWait(ctx, wait, keys, isAwaited, fences); err != nil {
			return err
		}
		return wait.WaitForChange(ctx, e.wokenWaits)
	})
}

// OpenWait makes only the first read of WaitForChange, which then continues wait.
func (e *Engine) OpenWait(ctx context.Context, wait *read.Wait, keys keyrange.Range, isAwaited func(key string) bool, fences []head.Fence) error {
	return e.traceUnboundedOperation(ctx, "wait", func(ctx context.Context) error { return e.openWait(ctx, wait, keys, isAwaited, fences) })
}

func (e *Engine) openWait(ctx context.Context, wait *read.Wait, keys keyrange.Range, isAwaited func(key string) bool, fences []head.Fence) error {
	return e.newWaits.RunWaitStep(ctx, func(ctx context.Context) (err error) {
		*wait, err = e.GetReader().OpenWait(ctx, keys, isAwaited, fences)
		return err
	})
}
