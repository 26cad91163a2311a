package storeio

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// unappliedError is the error of a write of which no copy has applied or can apply.
type unappliedError struct{ error }

func (e unappliedError) Unwrap() error { return e.error }

// IsUnapplied reports whether err, from SwapObject, proves that its PUT has not
// been applied and never will be.
func IsUnapplied(err error) bool {
	_, isUnapplied := errors.AsType[unappliedError](err)
	return isUnapplied
}

// transientFailure is a store error after which the request was repeated.
type transientFailure struct {
	err        error
	receivedAt time.Time
}

// timeoutError adds a store error to the end of a context, as text only.
type timeoutError struct{ cause, lastStoreError error }

func (e timeoutError) Error() string {
	return fmt.Sprintf("%v (last store error: %v)", e.cause, e.lastStoreError)
}

func (e timeoutError) Unwrap() error { return e.cause }

// ExplainTimeout adds to a timeout the last store error since startedAt. An operation
// that waits for a shared request, or for a backoff, does not receive that error itself.
func (c *Client) ExplainTimeout(err error, startedAt time.Time) error {
	last := c.lastFailure.Load()
	if _, isExplained := errors.AsType[timeoutError](err); isExplained || !errors.Is(err, context.DeadlineExceeded) ||
		last == nil || last.receivedAt.Before(startedAt) {
		return err
	}
	return timeoutError{err, last.err}
}
