package telemetry

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

const (
	// outcomeCancelled is not a failure: cancellation is the normal end of a wait or a feed.
	outcomeCancelled = "cancelled"
	outcomeOther     = "other"
)

var errorClasses = []struct {
	err  error
	name string
}{
	{failure.ErrUnknownOutcome, "unknown_outcome"},
	{failure.ErrNotFound, "not_found"},
	{failure.ErrKeyExists, "key_exists"},
	{failure.ErrConditionFailed, "condition_failed"},
	{failure.ErrIdempotencyKeyReused, "idempotency_key_reused"},
	{failure.ErrEarlierCallFailed, "earlier_call_failed"},
	{failure.ErrHistoryUnavailable, "history_unavailable"},
	{context.Canceled, outcomeCancelled},
	{failure.ErrRetryable, "retryable"},
	{failure.ErrCorrupt, "corrupt"},
	{failure.ErrTooLarge, "too_large"},
	{failure.ErrSchemaMismatch, "schema_mismatch"},
	{failure.ErrIndexNotReady, "index_not_ready"},
	{failure.ErrInvalidArgument, "invalid_argument"},
	{failure.ErrLeaseHeld, "lease_held"},
	{failure.ErrLeaseLost, "lease_lost"},
	// A closure gets these from its reads. They are not its own.
	{failure.ErrNewerFormat, outcomeOther},
	{failure.ErrUpgradePending, outcomeOther},
	{failure.ErrClosed, outcomeOther},
}

// applicationError is the result of a call whose closure has returned an error of no class. TraceOperation removes it.
type applicationError struct{ error }

func (e applicationError) Unwrap() error { return e.error }

// MarkClosureError gives err, the result of a traced call, the outcome "application" if the last run of its closure has failed and Ledger is not the cause.
func MarkClosureError(err error, hasClosureFailed bool) error {
	if err == nil || !hasClosureFailed {
		return err
	}
	if _, isKnown := findErrorClass(err); isKnown {
		return err
	}
	return applicationError{err}
}

// unmarkError restores the identity of the closure's error, which its caller may compare with ==.
func unmarkError(err error) error {
	if marked, isMarked := err.(applicationError); isMarked { //nolint:errorlint // A wrapped mark is transparent.
		return marked.error
	}
	return err
}

func findErrorClass(err error) (name string, isKnown bool) {
	for _, class := range errorClasses {
		if errors.Is(err, class.err) {
			return class.name, true
		}
	}
	if _, isOfStore := errors.AsType[*failure.ObjectError](err); isOfStore {
		return "store_error", true
	}
	return outcomeOther, false
}

// ClassifyError returns the class of err. Error texts can contain keys or application data.
func ClassifyError(err error) string {
	if err == nil {
		return "ok"
	}
	name, isKnown := findErrorClass(err)
	if _, isMarked := errors.AsType[applicationError](err); isMarked && !isKnown {
		return "application"
	}
	return name
}
