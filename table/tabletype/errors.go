package tabletype

import (
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/tuple"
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
