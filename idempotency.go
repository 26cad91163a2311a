package ledger

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// requestDigestSize is the bytes of a request's SHA-256 that an idempotency record stores.
const requestDigestSize = 16

// TransactionOption configures one call of DB.RunTransaction.
type TransactionOption func(*transactionOptions)

type transactionOptions = engine.TransactionOptions

// WithIdempotencyKey makes at most one call with key commit, across all
// instances. Later calls return its Commit, with IsReplay set.
//
// Once a call has returned ErrConditionFailed, ErrKeyExists or its closure's error,
// no call with key that began before it can commit. A later one can: a call that fails
// does not use up the key, unless it has WithFinalFailure.
func WithIdempotencyKey(key string) TransactionOption {
	return func(options *engine.TransactionOptions) {
		options.IdempotencyKey, options.HasIdempotencyKey = key, true
	}
}

// WithIdempotencyPrefix stores the record of WithIdempotencyKey in the partition of
// prefix, where reads and writes do not see it. A prefix beside the transaction's
// other keys saves a partition. Each prefix has its own idempotency keys.
func WithIdempotencyPrefix(prefix string) TransactionOption {
	return func(options *engine.TransactionOptions) {
		options.IdempotencyNamespace, options.IdempotencyPrefix = keyrange.UserNamespace, prefix
	}
}

// WithRequestDigest binds the key of WithIdempotencyKey to request, which is the
// request's bytes or any digest of them. If a call with that key and another request
// has committed, the result is ErrIdempotencyKeyReused instead of a replay. Calls
// are compared only if both have this option.
func WithRequestDigest(request []byte) TransactionOption {
	digest := sha256.Sum256(request)
	return func(options *engine.TransactionOptions) { options.RequestDigest = string(digest[:requestDigestSize]) }
}

// WithFinalFailure makes ErrConditionFailed, ErrKeyExists and the closure's error use up
// the key of WithIdempotencyKey. Every other call with that key then gets ErrEarlierCallFailed.
//
// Use it for every key that a remote client chooses. The network can deliver that client's
// first request after its repetition has failed, and that request is then a later call.
func WithFinalFailure() TransactionOption {
	return func(options *engine.TransactionOptions) { options.IsFailureFinal = true }
}

// WithLegacyReplay states that the first release stored only this prefix's idempotency records under the prefix of
// WithIdempotencyPrefix. That release kept them as ordinary keys, at prefix + key, so Ledger cannot tell them from other values.
//
// With this option, such a value is always replayed. Without it, the value is replayed only if its transaction
// had the result and the writes of this call. Any other call gets ErrIdempotencyKeyReused.
func WithLegacyReplay() TransactionOption {
	return func(options *engine.TransactionOptions) { options.ReplaysLegacyValue = true }
}

// getIdempotencyKey returns the zero value if options have no idempotency key.
func getIdempotencyKey(options []TransactionOption) (key txn.IdempotencyKey, err error) {
	var combined engine.TransactionOptions
	for _, option := range options {
		option(&combined)
	}
	namespace, prefix, name := combined.IdempotencyNamespace, combined.IdempotencyPrefix, combined.IdempotencyKey
	key.RequestDigest, key.IsFailureFinal, key.StartedAt = combined.RequestDigest, combined.IsFailureFinal, time.Now()
	switch {
	case combined == engine.TransactionOptions{}:
	case !combined.HasIdempotencyKey:
		err = fmt.Errorf("%w: an idempotency prefix or parent, a request digest or a final failure requires WithIdempotencyKey", ErrInvalidArgument)
	case name == "":
		err = fmt.Errorf("%w: the idempotency key is empty", ErrInvalidArgument)
	case prefix == "":
		digest := sha256.Sum256([]byte(name))
		key.RecordKey = keyrange.IdempotencyNamespace + string(digest[:])
	case namespace == keyrange.UserNamespace:
		key.RecordKey = namespace + prefix + keyrange.RecordMarker + name
		key.ReplaysLegacyValue = combined.ReplaysLegacyValue
		key.LegacyKey, err = importKey(prefix + name)
	default:
		// Package table gives a self-delimiting prefix that none of its other keys has.
		key.RecordKey = namespace + prefix + name
		_, err = importKey(prefix + name)
	}
	return key, err
}
