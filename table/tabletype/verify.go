package tabletype

import (
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/tuple"
)

// FaultKind classifies an IndexFault.
type FaultKind string

// Kinds of faults.
const (
	// MissingEntry means that a record has a value without an entry that names the record.
	MissingEntry FaultKind = "missing entry"
	// OutdatedEntry means that a cursor would return an earlier version of the record.
	OutdatedEntry FaultKind = "outdated entry"
	// OrphanedEntry means that an entry names a record that is absent or lacks the value.
	OrphanedEntry FaultKind = "orphaned entry"
	// OrphanedManifest means that a key has a list of index entries, and either has no record or is in a table that
	// has never had an index. Index and Value are empty. To repair it, build an index if the table has never had one,
	// verify again, and call DeleteRecord for each reported key, in a transaction that finds no record there.
	OrphanedManifest FaultKind = "orphaned manifest"
	// WrongTotal means that the count or sum of Value differs from that of the records. Key is empty.
	WrongTotal FaultKind = "wrong total"
	// WrongContribution means that the next write of a record would not subtract what it adds to a count or sum. Value is empty.
	WrongContribution FaultKind = "wrong contribution"
)

// IndexFault is a disagreement between an index and the record with Key.
type IndexFault struct {
	Kind       FaultKind
	Index      string
	Value, Key tuple.Tuple
}

func (f IndexFault) String() string {
	switch f.Kind {
	case OrphanedManifest:
		return fmt.Sprintf("%s: record %v", f.Kind, f.Key)
	case WrongTotal:
		return fmt.Sprintf("index %q: %s: value %v", f.Index, f.Kind, f.Value)
	case WrongContribution:
		return fmt.Sprintf("index %q: %s: record %v", f.Index, f.Kind, f.Key)
	default:
		return fmt.Sprintf("index %q: %s: value %v, record %v", f.Index, f.Kind, f.Value, f.Key)
	}
}

// VerifyReport is the result of Table.VerifyIndexes. The indexes are correct if FaultCount is 0.
type VerifyReport struct {
	// Timestamp is the snapshot that was verified.
	Timestamp ledger.Timestamp
	// Indexes names the indexes that were verified: those that are ready.
	Indexes                             []string
	RecordCount, EntryCount, FaultCount uint64
	// Faults has the first MaxReportedCount.
	Faults []IndexFault
}
