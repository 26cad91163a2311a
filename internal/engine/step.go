package engine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// maxStepAttemptCount bounds the attempts of one step. An overload refuses an attempt at once,
// so such a refusal counts only after the time of that many operation timeouts.
const maxStepAttemptCount = 5

// RunStep runs one step of an unbounded operation, which must be safe to repeat. It calls
// step with the instance's operation timeout, and again after a retryable failure.
func (e *Engine) RunStep(ctx context.Context, name string, step func(context.Context) error) (err error) {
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
