package engine

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// waitSteps runs the steps of waits. It implements read.StepRunner.
type waitSteps struct {
	*storeio.Client
	// slots has one value per running step. The others queue in order of arrival, with shallow stacks.
	slots chan struct{}
	// exemptions has one value per slow step that keeps its slot. They leave most slots to the others.
	exemptions chan struct{}
}

func newWaitSteps(client *storeio.Client) *waitSteps {
	return &waitSteps{client, make(chan struct{}, policy.MaxWaitRunCount), make(chan struct{}, maxExemptStepCount)}
}

const (
	// maxExemptStepCount slow steps are preempted only after exemptTimeoutFactor more timeouts.
	maxExemptStepCount  = policy.MaxWaitRunCount / 8
	exemptTimeoutFactor = 16
)

// errPreempted cancels a slow step while all slots are taken. The waits on one stalled partition would otherwise block all others.
var errPreempted = errors.New("the step of a wait has yielded its slot")

// RunWaitStep calls run once it is admitted, and again after it is shed or preempted. An overload delays a wait, and does not end it.
func (w *waitSteps) RunWaitStep(ctx context.Context, run func(context.Context) error) error {
	for timeout := policy.Timeout(policy.NotificationTimeout); ; {
		select {
		case w.slots <- struct{}{}: // Close ends the running steps, and so each of the others in turn.
		case <-ctx.Done():
			return ctx.Err()
		}
		delay := w.Settings.PollInterval
		if err := w.runInSlot(ctx, timeout, run); errors.Is(err, errPreempted) {
			timeout *= 2 // A step that is only slow ends in a later try.
			delay = time.Duration(timeout)
		} else if !errors.Is(err, overload.ErrShed) {
			return err
		}
		if err := w.sleepBeforeRetry(ctx, delay); err != nil {
			return err
		}
	}
}

func (w *waitSteps) sleepBeforeRetry(ctx context.Context, delay time.Duration) error {
	return background.SleepUnless(ctx, min(delay, policy.SubscriptionRenewal), w.Tasks.GetContext().Done())
}

// runInSlot releases the caller's slot. It uses another goroutine, because a read would leave each idle wait with a stack of 16 KiB or more.
func (w *waitSteps) runInSlot(ctx context.Context, timeout policy.Timeout, run func(context.Context) error) error {
	defer func() { <-w.slots }()
	return background.RunOnOtherStack(func() error {
		lifetime := w.Tasks.GetContext()
		if err := lifetime.Err(); err != nil {
			return err
		}
		ctx, cancel := context.WithCancelCause(overload.WithPriority(ctx, overload.PriorityWait))
		defer cancel(nil)
		defer context.AfterFunc(lifetime, func() { cancel(nil) })()
		defer time.AfterFunc(w.GetDelay(timeout), func() {
			w.waitWhileExempt(ctx, exemptTimeoutFactor*w.GetDelay(timeout))
			for len(w.slots) < cap(w.slots) && ctx.Err() == nil {
				_ = background.SleepFor(ctx, policy.NotificationTimeout) // The loop condition checks ctx.
			}
			cancel(errPreempted)
		}).Stop()
		err := w.runAdmittedWait(ctx, run)
		if err != nil && errors.Is(context.Cause(ctx), errPreempted) {
			return errPreempted
		}
		return err
	}, w.reportWaitPanic)
}

// waitWhileExempt returns at once if no exemption is free, and otherwise after duration or at the end of ctx.
func (w *waitSteps) waitWhileExempt(ctx context.Context, duration time.Duration) {
	select {
	case w.exemptions <- struct{}{}:
		_ = background.SleepFor(ctx, duration) // The caller checks ctx.
		<-w.exemptions
	default:
	}
}

func (w *waitSteps) reportWaitPanic(stack []byte) {
	w.Settings.Logger.Error("the closure of a wait has panicked", slog.String("stack", string(stack)))
}

func (w *waitSteps) runAdmittedWait(ctx context.Context, run func(context.Context) error) error {
	admitted, err := w.admitWait(ctx)
	if err != nil {
		return err
	}
	defer w.Overload.FinishCall(admitted)
	return run(ctx)
}

func (w *waitSteps) admitWait(ctx context.Context) (overload.Admission, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, w.Settings.OperationTimeout)
		admitted, err := w.Overload.AdmitCall(attemptContext, overload.PriorityWait, nil)
		if cancel(); err == nil {
			return admitted, nil
		}
		if err := background.SleepFor(ctx, overload.MinRefusalTime); err != nil {
			return admitted, err
		}
	}
}
