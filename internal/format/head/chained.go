package head

import (
	"crypto/sha256"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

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
	e.PutUint(uint64(version.Flags & (tree.FlagTombstone | tree.FlagExternal)))
	e.PutString(version.Value)
	sum := sha256.Sum256(e.Bytes)
	copy(digest[:], sum[:])
	return digest
}
