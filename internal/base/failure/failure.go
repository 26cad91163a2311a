// Package failure declares the error classes that all layers share. Packages
// ledger and table re-export and document them.
package failure

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// Error classes, to be tested with errors.Is.
var (
	// These three are answers about the data. Every other class is an executionError.
	ErrNotFound        = MarkLoggable(errors.New("key not found"))
	ErrKeyExists       = MarkLoggable(errors.New("key exists"))
	ErrConditionFailed = MarkLoggable(errors.New("condition failed"))

	ErrRetryable        = NewLoggableError("not applied, safe to retry")
	ErrUnknownOutcome   = NewLoggableError("commit outcome is unknown")
	ErrCorrupt          = NewLoggableError("stored data is corrupt")
	ErrNewerFormat      = NewLoggableError("stored data has a newer format")
	ErrInvalidArgument  = NewLoggableError("invalid argument")
	ErrTooLarge         = NewLoggableError("size limit exceeded")
	ErrUnsafeStore      = NewLoggableError("store does not enforce conditional writes")
	ErrVersionedBucket  = NewLoggableError("the bucket keeps old object versions")
	ErrUpgradePending   = NewLoggableError("the upgrade is not finalized")
	ErrDatabaseNotFound = NewLoggableError("database not found")
	ErrClosed           = NewLoggableError("database is closed")

	ErrHistoryUnavailable = NewLoggableError("history is unavailable")
	ErrReadOnly           = MarkLoggable(fmt.Errorf("%w: the database is read-only", ErrRetryable))
	ErrConcurrentWrite    = NewLoggableError("keys were written again during their job")

	ErrIdempotencyKeyReused = NewLoggableError("the idempotency key was used for a different request")
	ErrEarlierCallFailed    = NewLoggableError("an earlier call with the idempotency key has failed")

	ErrIndexNotReady  = NewLoggableError("index is not ready")
	ErrSchemaMismatch = NewLoggableError("declared schema does not match the database")

	ErrLeaseHeld = NewLoggableError("the lease is held")
	ErrLeaseLost = NewLoggableError("the lease is lost")

	// ErrFenced means that a fence on the keys is above the caller's version.
	ErrFenced = NewLoggableError("schema version is outdated")
	// ErrReclaimed means that garbage collection has overwritten a node. The
	// reader reloads the head. It never reaches the application.
	ErrReclaimed = NewLoggableError("object was reclaimed")
	// ErrNotInPartialView means that a part of a head's revision, which a peer had, is no longer available.
	ErrNotInPartialView = fmt.Errorf("%w: the revision's partial view lacks the requested part", ErrReclaimed)
)

// executionError is a class of errors which mean that a request could not be executed.
type executionError struct{ text string }

func (e *executionError) Error() string { return e.text }

// IsExecutionError reports whether err wraps an error of Ledger, the store or a context, other than ErrNotFound, ErrKeyExists and ErrConditionFailed.
func IsExecutionError(err error) bool {
	return errors.As(err, new(*executionError)) || errors.As(err, new(*ObjectError)) ||
		errors.Is(err, objectstore.ErrRejected) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}

// ObjectError names the object that could not be read or decoded.
type ObjectError struct {
	Name string
	Err  error
}

func (e *ObjectError) Error() string { return fmt.Sprintf("object %q: %v", e.Name, e.Err) }
func (e *ObjectError) Unwrap() error { return e.Err }

// NewCorruptionError returns an ErrCorrupt that names an object.
func NewCorruptionError(name, reason string) error {
	return &ObjectError{Name: name, Err: fmt.Errorf("%w: %s", ErrCorrupt, reason)}
}
