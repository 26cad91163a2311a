package table

import (
	"fmt"

	"github.com/nuvola-fleet/ledger"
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

// UniquenessError means that a commit would have given two records the same key,
// or the same value in a unique index. It matches ledger.ErrKeyExists.
type UniquenessError struct {
	Table string
	// Index is empty if Value is the key of an inserted record.
	Index string
	Value tuple.Tuple
}

func (e *UniquenessError) Error() string {
	if e.Index == "" {
		return fmt.Sprintf("table %q: key %v: %v", e.Table, e.Value, ledger.ErrKeyExists)
	}
	return fmt.Sprintf("table %q: unique index %q: value %v: %v", e.Table, e.Index, e.Value, ledger.ErrKeyExists)
}

// Unwrap returns ledger.ErrKeyExists.
func (e *UniquenessError) Unwrap() error { return ledger.ErrKeyExists }

// describeKey decodes a tuple key for an error or a report. A malformed key is shown as bytes.
func describeKey(encoded string) tuple.Tuple {
	elements, err := tuple.DecodeTuple(encoded)
	if err != nil {
		return tuple.Tuple{[]byte(encoded)}
	}
	return elements
}

// describeKey is the function describeKey for an internal key.
func (l layout) describeKey(key string) tuple.Tuple { return describeKey(l.getTupleKey(key)) }
