package ledger

import (
	"crypto/sha256"
	"fmt"
	"strings"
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
// A call that fails with ErrConditionFailed, ErrKeyExists, ErrNotFound or an error of the application uses up the key:
// every other call with it gets ErrEarlierCallFailed. Ledger's other errors and those of a context leave it usable.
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

// WithReusableKey keeps a failure from using up the key of WithIdempotencyKey. No call with
// that key that began before the failed one can commit, but a later one can.
//
// Do not use it for a key that a remote client chooses. The network can deliver that client's
// first request after its repetition has failed, and that request is then a later call.
func WithReusableKey() TransactionOption {
	return func(options *engine.TransactionOptions) { options.IsKeyReusable = true }
}

// getIdempotencyKey returns an empty RecordKey if options have no idempotency key.
func getIdempotencyKey(options []TransactionOption) (key txn.IdempotencyKey, err error) {
	var combined engine.TransactionOptions
	for _, option := range options {
		option(&combined)
	}
	namespace, prefix, name := combined.IdempotencyNamespace, combined.IdempotencyPrefix, combined.IdempotencyKey
	key.RequestDigest, key.IsFailureFinal, key.StartedAt = combined.RequestDigest, !combined.IsKeyReusable, time.Now()
	switch {
	case combined == engine.TransactionOptions{}:
	case combined.JobID != "":
		err = fmt.Errorf("%w: a transaction takes WithIdempotencyKey instead of WithJobID", ErrInvalidArgument)
	case !combined.HasIdempotencyKey:
		err = fmt.Errorf("%w: an idempotency prefix or parent, a request digest or a reusable key requires WithIdempotencyKey", ErrInvalidArgument)
	case name == "":
		err = fmt.Errorf("%w: the idempotency key is empty", ErrInvalidArgument)
	case prefix == "":
		digest := sha256.Sum256([]byte(name))
		key.RecordKey = keyrange.IdempotencyNamespace + string(digest[:])
	case namespace == keyrange.UserNamespace:
		key.RecordKey = namespace + prefix + keyrange.RecordMarker + name
		key.Prefix = prefix
		key.LegacyKey, err = importKey(prefix + name)
	case strings.HasSuffix(name, txn.OriginSuffix):
		err = fmt.Errorf("%w: an idempotency key under a parent cannot end with the reserved suffix %q", ErrInvalidArgument, txn.OriginSuffix)
	default:
		// Package table gives a self-delimiting prefix that none of its other keys has.
		key.RecordKey = namespace + prefix + name
		_, err = importKey(prefix + name)
	}
	return key, err
}
