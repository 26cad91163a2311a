package catalog

import (
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Errors besides those of package ledger, to be tested with errors.Is.
var (
	// ErrIndexNotReady means that an index has not been built, is being built or
	// dropped, or was not complete at the timestamp of the read. A write gets it
	// for a new value in a unique index that has not been built.
	ErrIndexNotReady = failure.ErrIndexNotReady
	// ErrIndexDropped means that DropIndex has removed the index. It matches ErrIndexNotReady.
	ErrIndexDropped = fmt.Errorf("%w: it was dropped", ErrIndexNotReady)
	// ErrSchemaMismatch means that the program's declarations do not fit the
	// database: it lacks an index that writes must maintain, defines a key or an
	// index differently, cannot decode a record or cannot keep its unknown fields. Nothing was written.
	ErrSchemaMismatch = failure.ErrSchemaMismatch
)

// DescribeKey decodes a tuple key for an error or a report. A malformed key is shown as bytes.
func DescribeKey(encoded string) tuple.Tuple {
	elements, err := tuple.DecodeTuple(encoded)
	if err != nil {
		return tuple.Tuple{[]byte(encoded)}
	}
	return elements
}

// DescribeKey is the function describeKey for an internal key.
func (l Layout) DescribeKey(key string) tuple.Tuple { return DescribeKey(l.GetTupleKey(key)) }
