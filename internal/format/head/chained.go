package head

import (
	"crypto/sha256"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// A chained read names a predicted value above MaxSmallPredictionSize by its digest, which its reference has too.
// The next closure can therefore read a value of up to MaxPredictionSize before it is uploaded. That needs format 3.
const MaxSmallPredictionSize, MaxPredictionSize = 4 << 10, 1 << 20

// NewChainedRead returns a read that is valid while version is the newest one of its key.
//
// It names a stored version by its transaction. It names a predicted version by a digest of the transaction, the
// value and the timestamp, which is 0 if the closure has not seen it.
func NewChainedRead(version *tree.Entry, isPredicted bool) Read {
	name := version.Transaction
	if isPredicted {
		name = digestVersion(version, version.Timestamp)
	}
	return Read{Keys: keyrange.ForKey(version.Key), Observed: []tree.TransactionID{name}, IsChained: true}
}

// NamesVersion reports whether r is a chained read of version.
func (r Read) NamesVersion(version *tree.Entry) bool {
	return r.IsChained && (slices.Contains(r.Observed, version.Transaction) ||
		slices.Contains(r.Observed, digestVersion(version, version.Timestamp)) || slices.Contains(r.Observed, digestVersion(version, 0)))
}

func digestVersion(version *tree.Entry, timestamp uint64) (digest tree.TransactionID) {
	var e codec.Encoder
	e.PutFixed(version.Transaction[:])
	e.PutUint(timestamp)
	e.PutUint(uint64(version.Flags & tree.FlagTombstone))
	if version.Flags&tree.FlagExternal != 0 || len(version.Value) > MaxSmallPredictionSize {
		valueDigest := DigestValue(version.Value, version.Flags&tree.FlagExternal != 0)
		e.PutUint(MaxSmallPredictionSize + 1) // No small value has this length.
		e.PutFixed(valueDigest[:])
	} else {
		e.PutString(version.Value)
	}
	sum := sha256.Sum256(e.Bytes)
	copy(digest[:], sum[:])
	return digest
}

// DigestValue returns the digest of value or, with isExternal, of the value that it references. It is zero for a malformed reference.
func DigestValue(value string, isExternal bool) Digest {
	if !isExternal {
		return sha256.Sum256([]byte(value))
	}
	if reference, err := DecodeReference(value); err == nil {
		return reference.Digest
	}
	return Digest{}
}
