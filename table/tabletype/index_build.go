package tabletype

import (
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/tuple"
)

// MaxReportedCount is the most duplicates or faults that one call reports.
const MaxReportedCount = 100

// BuildProgress describes a running backfill.
type BuildProgress struct {
	// RecordCount counts the records that have been visited, also by earlier calls.
	RecordCount uint64
	// LastKey is the key of the last of them. The backfill runs in key order.
	LastKey        tuple.Tuple
	DuplicateCount int
}

// Duplicate is two records that have the same value in a unique index.
type Duplicate struct {
	Value tuple.Tuple
	// The record with IndexedKey has the entry, and the one with Key has none.
	IndexedKey, Key tuple.Tuple
}

// DuplicatesError means that existing records violate a unique index. The index
// stays in IndexBuilding. Change or delete one record of each Duplicate and call
// BuildIndex again, or drop the index. It matches ledger.ErrKeyExists.
type DuplicatesError struct {
	Table, Index string
	// Duplicates has the first MaxReportedCount.
	Duplicates []Duplicate
}

func (e *DuplicatesError) Error() string {
	first := e.Duplicates[0]
	return fmt.Sprintf("table %q: unique index %q: records %v and %v have the value %v (duplicates found: %d): %v",
		e.Table, e.Index, first.IndexedKey, first.Key, first.Value, len(e.Duplicates), ledger.ErrKeyExists)
}

// Unwrap returns ledger.ErrKeyExists.
func (e *DuplicatesError) Unwrap() error { return ledger.ErrKeyExists }

// BuildOptions configures Index.BuildIndex. The zero value is valid.
type BuildOptions struct {
	// OnProgress, if set, is called after each step of the backfill, from the caller's goroutine.
	OnProgress func(BuildProgress)
	// RebuildDropped builds the index even if DropIndex has removed one with its name and
	// definition. Do not set it in a call that runs at every start of a program.
	RebuildDropped bool
	// RefuseOlderWriters starts the build without waiting for the instances that do not declare the index.
	RefuseOlderWriters bool
}
