package engine

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// waitSlots has one value per running step of a wait. The others queue in order of arrival, with shallow stacks.
type waitSlots chan struct{}

func newWaitSlots() waitSlots { return make(waitSlots, policy.MaxWaitRunCount) }

// errPreempted cancels a slow step while all slots are taken. The waits on one stalled partition would otherwise block all others.
var errPreempted = errors.New("the step of a wait has yielded its slot")

// runWaitStep calls run once it is admitted, and again after it is shed or preempted. An overload delays a wait, and does not end it.
func (e *Engine) runWaitStep(ctx context.Context, slots waitSlots, run func(context.Context) error) error {
	for timeout := policy.Timeout(policy.NotificationTimeout); ; {
		select {
		case slots <- struct{}{}: // Close ends the running steps, and so each of the others in turn.
		case <-ctx.Done():
			return ctx.Err()
		}
		delay := e.resolver.Settings.PollInterval
		if err := e.runInSlot(ctx, slots, timeout, run); errors.Is(err, errPreempted) {
			timeout *= 2 // A step that is only slow ends in a later try.
			delay = time.Duration(timeout)
		} else if !errors.Is(err, overload.ErrShed) {
			return err
		}
		if err := background.SleepUnless(ctx, min(delay, policy.SubscriptionRenewal), e.resolver.Tasks.GetContext().Done()); err != nil {
			return err
		}
	}
}

// runInSlot releases the caller's slot. It uses another goroutine, because a read would leave each idle wait with a stack of 16 KiB or more.
func (e *Engine) runInSlot(ctx context.Context, slots waitSlots, timeout policy.Timeout, run func(context.Context) error) error {
	defer func() { <-slots }()
	return background.RunOnOtherStack(func() error {
		lifetime := e.resolver.Tasks.GetContext()
		if err := lifetime.Err(); err != nil {
			return err
		}
		ctx, cancel := context.WithCancelCause(overload.WithPriority(ctx, overload.PriorityWait))
		defer cancel(nil)
		defer context.AfterFunc(lifetime, func() { cancel(nil) })()
		defer time.AfterFunc(e.resolver.Store.GetDelay(timeout), func() {
			for len(slots) < cap(slots) && ctx.Err() == nil {
				_ = background.SleepFor(ctx, policy.NotificationTimeout) // The loop condition checks ctx.
			}
			cancel(errPreempted)
		}).Stop()
		err := e.runAdmittedWait(ctx, run)
		if err != nil && errors.Is(context.Cause(ctx), errPreempted) {
			return errPreempted
		}
		return err
	}, e.reportWaitPanic)
}

func (e *Engine) reportWaitPanic(stack []byte) {
	e.resolver.Settings.Logger.Error("the closure of a wait has panicked", slog.String("stack", string(stack)))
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
