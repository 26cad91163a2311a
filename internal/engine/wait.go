package engine

import (
	"context"
	"errors"
	"log/slog"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// An instance has thousands of idle waits. They retain no session, and no context but their caller's.

// WaitUntil calls run as a read transaction, and again whenever what it read may have changed, until it returns true or an error.
func (e *Engine) WaitUntil(ctx context.Context, run func(*ReadTx) (bool, error)) error {
	return e.traceUnboundedOperation(ctx, "wait", func(ctx context.Context) error {
		sequence := e.resolver.Partitions.GetSequence()
		wait := read.Wait{Freshness: partition.Freshness{Sequence: sequence, SharesCalls: true}}
		for {
			var isDone bool
			err := e.runWaitStep(ctx, wait.IsOpen(), func(ctx context.Context) (err error) {
				if !wait.HasSeveralReads() {
					wait.Freshness.SpeculativeSequence = sequence
				}
				isDone, err = e.evaluateCondition(ctx, &wait, run)
				return err
			})
			if err != nil || isDone {
				return err
			}
			// The next run meets a raised fence too, and its Extension replaces the schema.
			if err := e.GetReader().WaitForChange(ctx, &wait); err != nil && !errors.Is(err, failure.ErrFenced) {
				return err
			}
		}
	})
}

// evaluateCondition calls run as a read transaction. If that returns false, it replaces wait.
//
// The view in a notification suffices to find that the caller must wait, because its subscription reports
// every later change of its one key. It ends the wait only if it is known to have been current during the call.
func (e *Engine) evaluateCondition(ctx context.Context, wait *read.Wait, run func(*ReadTx) (bool, error)) (isDone bool, err error) {
	var last *read.Session
	err = e.RunReadTransaction(ctx, read.Options{Freshness: wait.Freshness}, func(tx *ReadTx) (err error) {
		last = tx.session
		isDone, err = run(tx)
		return err
	})
	if err == nil && !isDone {
		*wait = last.NewWait()
	} else if last != nil && last.HasViewBefore(wait.Freshness.SpeculativeSequence) {
		wait.Freshness.SpeculativeSequence = 0
		return e.evaluateCondition(ctx, wait, run)
	}
	return isDone, err
}

// runWaitStep calls run once it is admitted. An overload delays a wait, and does not end it.
func (e *Engine) runWaitStep(ctx context.Context, isWoken bool, run func(context.Context) error) error {
	slots := &e.newWaitSlots
	if isWoken {
		slots = &e.wokenWaitSlots
	}
	// Thousands queue here with shallow stacks. Close ends the running steps, and so each of the others in turn.
	if err := slots.acquireSlot(ctx); err != nil {
		return err
	}
	defer slots.releaseSlot()
	// A read would leave each idle wait with a stack of 16 KiB or more.
	return background.RunOnOtherStack(func() error { return e.repeatShedStep(ctx, run) }, func(stack []byte) {
		e.resolver.Settings.Logger.Error("the closure of a wait has panicked", slog.String("stack", string(stack)))
	})
}

func (e *Engine) repeatShedStep(ctx context.Context, run func(context.Context) error) error {
	return e.resolver.Tasks.RunUntilClosed(overload.WithPriority(ctx, overload.PriorityWait), func(ctx context.Context) error {
		for {
			if err := e.runAdmittedWait(ctx, run); !errors.Is(err, overload.ErrShed) {
				return err
			}
			if err := background.SleepFor(ctx, e.resolver.Settings.PollInterval); err != nil {
				return err
			}
		}
	})
}

func (e *Engine) runAdmittedWait(ctx context.Context, run func(context.Context) error) error {
	admitted, err := e.admitWait(ctx)
	if err != nil {
		return err
	}
	defer e.resolver.Overload.FinishCall(admitted)
	return run(ctx)
}

func (e *Engine) admitWait(ctx context.Context) (overload.Admission, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, e.resolver.Settings.OperationTimeout)
		admitted, err := e.resolver.Overload.AdmitCall(attemptContext, overload.PriorityWait, nil)
		if cancel(); err == nil {
			return admitted, nil
		}
		if err := background.SleepFor(ctx, overload.MinRefusalTime); err != nil {
			return admitted, err
		}
	}
}

// WaitForChange waits as read.Reader.OpenWait describes. wait is the zero value, or that of a call with
// the same keys that returned ErrFenced. The changes since that call's first read then end this one.
func (e *Engine) WaitForChange(ctx context.Context, wait *read.Wait, keys keyrange.Range, isAwaited func(key string) bool, fences []head.Fence) error {
	return e.traceUnboundedOperation(ctx, "wait", func(ctx context.Context) error {
		if wait.IsOpen() {
			wait.ReplaceFences(fences)
		} else if err := e.runWaitStep(ctx, false, func(ctx context.Context) (err error) {
			*wait, err = e.GetReader().OpenWait(ctx, keys, isAwaited, fences)
			return err
		}); err != nil {
			return err
		}
		return e.GetReader().WaitForChange(ctx, wait)
	})
}
