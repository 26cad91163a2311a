package table

import (
	"context"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// FaultKind classifies an IndexFault.
type FaultKind = tabletype.FaultKind

// Kinds of faults.
const (
	// MissingEntry means that a record has a value without an entry that names the record.
	MissingEntry = tabletype.MissingEntry
	// OutdatedEntry means that a cursor would return an earlier version of the record.
	OutdatedEntry = tabletype.OutdatedEntry
	// OrphanedEntry means that an entry names a record that is absent or lacks the value.
	OrphanedEntry = tabletype.OrphanedEntry
	// OrphanedManifest means that a key has a list of index entries, and either has no record or is in a table that
	// has never had an index. Index and Value are empty. To repair it, build an index if the table has never had one,
	// verify again, and call DeleteRecord for each reported key, in a transaction that finds no record there.
	OrphanedManifest = tabletype.OrphanedManifest
	// WrongTotal means that the count or sum of Value differs from that of the records. Key is empty.
	WrongTotal = tabletype.WrongTotal
	// WrongContribution means that the next write of a record would not subtract what it adds to a count or sum. Value is empty.
	WrongContribution = tabletype.WrongContribution
)

// IndexFault is a disagreement between an index and the record with Key.
type IndexFault = tabletype.IndexFault

// VerifyReport is the result of Table.VerifyIndexes. The indexes are correct if FaultCount is 0.
type VerifyReport = tabletype.VerifyReport

// VerifyIndexes compares the table's ready indexes, counts and sums with its records, in both
// directions, in one snapshot and in bounded memory. It can run beside writers.
// The usual cause of a fault is an index function that changed without WithVersion.
// To repair an index, drop and build it.
func (t *Table[K, V]) VerifyIndexes(ctx context.Context, db *ledger.DB) (VerifyReport, error) {
	return verifyIndexes(ctx, db, t.declaration, nil)
}

func verifyIndexes(ctx context.Context, db *ledger.DB, table *catalog.TableDeclaration, isSkipped func(*catalog.BoundIndex) bool) (VerifyReport, error) {
	var v *schema.Verification
	err := recordremoval.RunScanningOperation(ctx, engine.UnwrapHandle(db), "verify_indexes", func(ctx context.Context) error {
		v = &schema.Verification{Engine: engine.UnwrapHandle(db), Table: table, IsSkipped: isSkipped}
		return v.VerifyTable(ctx)
	})
	if err != nil {
		return VerifyReport{}, err
	}
	return v.Report, nil
}
