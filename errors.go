package ledger

import (
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// Errors, to be tested with errors.Is. After any error but ErrUnknownOutcome, a
// transaction has not been applied and never will be.
var (
	// ErrNotFound means that the key has no value.
	ErrNotFound = failure.ErrNotFound
	// ErrKeyExists means that an insert found a value. See ConditionError.
	ErrKeyExists = failure.ErrKeyExists
	// ErrConditionFailed means that a compare-and-set, add or merge failed. See ConditionError.
	ErrConditionFailed = failure.ErrConditionFailed
	// ErrIdempotencyKeyReused means that a call with the same idempotency key and another WithRequestDigest has committed.
	ErrIdempotencyKeyReused = failure.ErrIdempotencyKeyReused
	// ErrEarlierCallFailed means that a call with the same idempotency key has failed, and used it up. No call with that key commits.
	ErrEarlierCallFailed = failure.ErrEarlierCallFailed
	// ErrRetryable means that contention, overload or the end of the context
	// stopped the call. It is safe to repeat.
	ErrRetryable = failure.ErrRetryable
	// ErrReadOnly is the ErrRetryable of a write to a database that admin.SetReadOnly has made read-only.
	// A standby returns it too, but that error is no ErrRetryable.
	ErrReadOnly = failure.ErrReadOnly
	// ErrConcurrentWrite means that a removal of several batches is complete, but some of its keys were written
	// again between its cutoff and their batch. Those later values stay. Only a job with a new ID removes them.
	// It also means that an import is complete, and has skipped such keys.
	ErrConcurrentWrite = failure.ErrConcurrentWrite
	// ErrUnknownOutcome means that the transaction may have committed. See UnknownOutcomeError.
	ErrUnknownOutcome = failure.ErrUnknownOutcome
	// ErrHistoryUnavailable means that a timestamp or cursor is before the available
	// history, as after a restore without history. The message says where that starts.
	ErrHistoryUnavailable = failure.ErrHistoryUnavailable
	// ErrCorrupt means that an object is missing or damaged. The message names it.
	ErrCorrupt = failure.ErrCorrupt
	// ErrNewerFormat means that a later release wrote an object. The message names it.
	ErrNewerFormat = failure.ErrNewerFormat
	// ErrUpgradePending means that the database has an earlier storage format than the call needs: any write in format 1,
	// and jobs, counts, schema versions and standbys in format 2. The call works after admin.FinalizeUpgrade.
	ErrUpgradePending = failure.ErrUpgradePending
	// ErrInvalidArgument means that a key, query, cursor, token or option is invalid.
	ErrInvalidArgument = failure.ErrInvalidArgument
	// ErrTooLarge means that a key, value, transaction or page exceeds its limit.
	ErrTooLarge = failure.ErrTooLarge
	// ErrUnsafeStore means that the store accepted a PUT whose condition was false, or refused a true condition.
	ErrUnsafeStore = failure.ErrUnsafeStore
	// ErrVersionedBucket means that an erasure is complete, except that the store keeps the old versions of the overwritten objects.
	ErrVersionedBucket = failure.ErrVersionedBucket
	// ErrDatabaseNotFound means that the store has no database and WithoutCreate was given.
	ErrDatabaseNotFound = failure.ErrDatabaseNotFound
	// ErrClosed means that DB.Close has been called.
	ErrClosed = failure.ErrClosed
)

// ConditionError names the key of an ErrKeyExists or ErrConditionFailed.
type ConditionError struct {
	Key string
	Err error
}

func (e *ConditionError) Error() string { return fmt.Sprintf("key %q: %v", e.Key, e.Err) }
func (e *ConditionError) Unwrap() error { return e.Err }

// UnknownOutcomeError means that the commit was sent, and Err ended the wait for
// its outcome. Pass Token to DB.ResolveToken, on any instance and until the commit record
// is erased or expires, or repeat the call with the same idempotency key.
type UnknownOutcomeError struct {
	Token string
	Err   error
}

func (e *UnknownOutcomeError) Error() string { return failure.FormatUnknownOutcome(e.Err) }

// Unwrap makes e match ErrUnknownOutcome and whatever Err matches, but never ErrRetryable.
func (e *UnknownOutcomeError) Unwrap() []error {
	return []error{ErrUnknownOutcome, failure.HideRetryable(e.Err)}
}

// UnconfirmedFailureError means that a call with an idempotency key has failed with Failure, and that Err,
// such as ErrClosed or a timeout, ended the wait for the record of that failure. It matches only Err.
//
// Repeat the call with the same key. If that returns ErrEarlierCallFailed, the failure is final.
type UnconfirmedFailureError struct {
	Failure error
	Err     error
}

func (e *UnconfirmedFailureError) Error() string { return (*txn.UnconfirmedFailureError)(e).Error() }
func (e *UnconfirmedFailureError) Unwrap() error { return e.Err }

// exportError converts the internal errors that have a public type.
func exportError(err error) error {
	var unknown *txn.UnknownOutcomeError
	var condition *txn.ConditionError
	var unconfirmed *txn.UnconfirmedFailureError
	switch {
	case errors.As(err, &unconfirmed):
		return &UnconfirmedFailureError{Failure: exportError(unconfirmed.Failure), Err: unconfirmed.Err}
	case errors.As(err, &unknown):
		return &UnknownOutcomeError{Token: unknown.Token, Err: unknown.Err}
	case errors.As(err, &condition):
		return &ConditionError{Key: exportKey(condition.Key), Err: condition.Err}
	}
	return err
}
