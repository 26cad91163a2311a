package table

import (
	"context"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
)

// DropTable removes the table with its indexes and all their versions, and reclaims their storage. It cannot be undone.
// While it runs, writes to the table give ErrSchemaMismatch. Afterwards, one creates the table anew. After
// a crash or an error, repeat it with the same ledger.WithJobID, which it requires.
func (t *Table[K, V]) DropTable(ctx context.Context, db *ledger.DB, options ...ledger.JobOption) error {
	jobID, err := jobs.GetID(options)
	if err != nil {
		return err
	}
	return schema.DropTable(ctx, engine.UnwrapHandle(db), jobID, t.declaration)
}

// DropIndex removes the index called name, which the program need not declare. If there is none,
// it only removes the entries that earlier drops have left. Remove the declaration only afterwards. After
// a crash or an error, repeat it with the same ledger.WithJobID, which it requires.
//
// It erases all versions and keys of the entries, with a few requests for each node that holds them. As after
// any erasure, ledger.DB.ResolveToken can then give ledger.ErrHistoryUnavailable for an earlier write to the index.
func (t *Table[K, V]) DropIndex(ctx context.Context, db *ledger.DB, name string, options ...ledger.JobOption) error {
	return dropIndex(ctx, db, t.declaration, name, options)
}

// DropIndex is Table.DropIndex for a collection of KindTable.
func (c *UntypedCollection) DropIndex(ctx context.Context, db *ledger.DB, name string, options ...ledger.JobOption) error {
	if err := c.requireKind(KindTable); err != nil {
		return err
	}
	return dropIndex(ctx, db, c.declaration, name, options)
}

func dropIndex(ctx context.Context, db *ledger.DB, d *catalog.TableDeclaration, name string, options []ledger.JobOption) error {
	jobID, err := jobs.GetID(options)
	if err != nil {
		return err
	}
	return schema.DropIndex(ctx, engine.UnwrapHandle(db), jobID, d, name)
}
