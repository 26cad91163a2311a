package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// maxStepAttemptCount bounds the attempts of one step. An overload refuses an attempt at once,
// so such a refusal counts only after the time of that many operation timeouts.
const maxStepAttemptCount = 5

// RunStep runs one step of an unbounded operation, which must be safe to repeat. It calls step with the instance's operation
// timeout, and again after a retryable failure. After an unknown outcome it first makes that outcome final, or returns it.
func (e *Engine) RunStep(ctx context.Context, name string, step func(context.Context) error) error {
	return e.runResolvedStep(ctx, name, step, func(ctx context.Context, _ txn.Commit) error { return step(ctx) })
}

// RunCommitStep is RunStep for a step that is one transaction. It does not call step again if that has committed, unless
// a removal has destroyed the commit record.
func (e *Engine) RunCommitStep(ctx context.Context, name string, step func(context.Context) (txn.Commit, error)) (commit txn.Commit, err error) {
	err = e.runResolvedStep(ctx, name, func(ctx context.Context) (err error) {
		commit, err = step(ctx)
		return err
	}, func(_ context.Context, resolved txn.Commit) error {
		commit = resolved
		return nil
	})
	return commit, err
}

// runResolvedStep calls finishStep instead of step once the token of an unknown outcome has resolved to a commit.
func (e *Engine) runResolvedStep(ctx context.Context, name string, step func(context.Context) error, finishStep func(context.Context, txn.Commit) error) error {
	var unknown *txn.UnknownOutcomeError
	runAttempt := func(ctx context.Context) error {
		if unknown == nil {
			return step(ctx)
		}
		commit, isCommitted, err := e.runner.ResolveToken(ctx, unknown.Token)
		// An attempt whose commit record may have been removed cannot commit any more.
		if err != nil && !errors.Is(err, failure.ErrHistoryUnavailable) {
			return err
		}
		if unknown = nil; isCommitted {
			return finishStep(ctx, commit)
		}
		return step(ctx)
	}
	err := e.retryStep(ctx, name, func(ctx context.Context) error {
		err := runAttempt(ctx)
		errors.As(err, &unknown)
		return err
	})
	if unknown != nil {
		return &txn.UnknownOutcomeError{Token: unknown.Token, Err: cmp.Or(ctx.Err(), unknown.Err)}
	}
	return err
}

func (e *Engine) retryStep(ctx context.Context, name string, step func(context.Context) error) (err error) {
	settings := e.resolver.Settings
	refusalDeadline := time.Now().Add(maxStepAttemptCount * settings.OperationTimeout)
	for failureCount := 0; failureCount < maxStepAttemptCount; {
		stepContext, cancel := context.WithTimeout(ctx, settings.OperationTimeout)
		err = HideUnknownOutcome(e.RunOperation(stepContext, name, step))
		if cancel(); !errors.Is(err, failure.ErrRetryable) {
			return err
		}
		if !errors.Is(err, overload.ErrShed) || time.Now().After(refusalDeadline) {
			failureCount++
		}
		if err := background.SleepBeforeRetry(ctx, settings.AddJitter(settings.IntentExpiry)); err != nil {
			return err
		}
	}
	return fmt.Errorf("a step failed %d times: %w", maxStepAttemptCount, err)
}

// HideUnknownOutcome makes the unknown outcome of a transaction that is safe to repeat a retryable error.
func HideUnknownOutcome(err error) error {
	if unknown, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); isUnknown {
		return fmt.Errorf("%w: %w", failure.ErrRetryable, unknown.Err)
	}
	return err
}

// isStepwiseChange reports whether the operation called name commits in steps, which a later failure does not undo.
func isStepwiseChange(name string) bool {
	return isErasure(name) || slices.Contains([]string{"build_index", "delete_parent", "import_parent", "restore_parent", "resume_job", "cancel_job"}, name)
}

// interruptedChangeError is the ErrRetryable of such an operation. Only its last step was not applied.
type interruptedChangeError struct{ error }

func (e interruptedChangeError) Unwrap() error { return e.error }

func (e interruptedChangeError) Error() string {
	return strings.ReplaceAll(e.error.Error(), failure.ErrRetryable.Error(), "possibly applied in part, safe to retry")
}
