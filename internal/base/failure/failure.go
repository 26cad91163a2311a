// Package failure declares the error classes that all layers share. Packages
// ledger and table re-export and document them.
package failure

import (
	"errors"
	"fmt"
)

// Error classes, to be tested with errors.Is.
var (
	ErrNotFound         = errors.New("key not found")
	ErrKeyExists        = errors.New("key exists")
	ErrConditionFailed  = errors.New("condition failed")
	ErrRetryable        = errors.New("not applied, safe to retry")
	ErrUnknownOutcome   = errors.New("commit outcome is unknown")
	ErrCorrupt          = errors.New("stored data is corrupt")
	ErrNewerFormat      = errors.New("stored data has a newer format")
	ErrInvalidArgument  = errors.New("invalid argument")
	ErrTooLarge         = errors.New("size limit exceeded")
	ErrUnsafeStore      = errors.New("store does not enforce conditional writes")
	ErrVersionedBucket  = errors.New("the bucket keeps old object versions")
	ErrUpgradePending   = errors.New("the upgrade is not finalized")
	ErrDatabaseNotFound = errors.New("database not found")
	ErrClosed           = errors.New("database is closed")

	ErrHistoryUnavailable = errors.New("history is unavailable")
	ErrReadOnly           = fmt.Errorf("%w: the database is read-only", ErrRetryable)
	ErrConcurrentWrite    = errors.New("keys were written again during their job")

	ErrIdempotencyKeyReused = errors.New("the idempotency key was used for a different request")
	ErrEarlierCallFailed    = errors.New("an earlier call with the idempotency key has failed")

	ErrIndexNotReady  = errors.New("index is not ready")
	ErrSchemaMismatch = errors.New("declared schema does not match the database")

	ErrLeaseHeld = errors.New("the lease is held")
	ErrLeaseLost = errors.New("the lease is lost")

	// ErrFenced means that a fence on the keys is above the caller's version.
	ErrFenced = errors.New("schema version is outdated")
	// ErrReclaimed means that garbage collection has overwritten a node. The
	// reader reloads the head. It never reaches the application.
	ErrReclaimed = errors.New("object was reclaimed")
	// ErrNotInPartialView means that a part of a head's revision, which a peer had, is no longer available.
	ErrNotInPartialView = fmt.Errorf("%w: the revision's partial view lacks the requested part", ErrReclaimed)
)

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
