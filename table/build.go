package table

import (
	"context"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// BuildIndex adds the index to a table that is in use, and returns when it is
// ready. If the index is ready already, it only applies a new WithPagination, and the zero values of OnField to an index of format 3. It returns
// ErrIndexDropped, and changes nothing, if the index has been dropped. It does nothing for a dropped table, whose next write creates the index.
//
// It first waits, and changes nothing, while instances that write the table
// without declaring the index are running. So call it in a goroutine, or after the
// deployment. Once the build has begun, such writes fail with ErrSchemaMismatch. If
// existing records violate a unique index, it returns a *DuplicatesError. After
// any error, or a crash, call it again on any instance to resume, or call
// Table.DropIndex. Concurrent calls are safe.
func (x *Index[I, K, V]) BuildIndex(ctx context.Context, db *ledger.DB, options BuildOptions) error {
	return buildIndex(ctx, db, x.index, options)
}

func buildIndex(ctx context.Context, db *ledger.DB, d *catalog.IndexDeclaration, options BuildOptions) error {
	e := engine.UnwrapHandle(db)
	return e.RunUnboundedOperation(ctx, "build_index", func(ctx context.Context) error {
		isRegistered, err := schema.RegisterNewTable(ctx, e, d.Table, options)
		if err != nil || !isRegistered {
			return err
		}
		err = schema.BuildIndex(ctx, e, d, options)
		if err == nil {
			err = schema.RecordNotation(ctx, e, d.Table)
		}
		if err == nil && d.IsPaginated {
			err = schema.EnableVersioning(ctx, e, d)
		}
		if err == nil && d.ConvertsFunction {
			err = schema.ConvertIndex(ctx, e, d, options)
		}
		if err == nil {
			err = schema.AddZeroTexts(ctx, e, d, options)
		}
		return err
	})
}

// ListIndexes returns the indexes that the database has for the table, declared or not. It has none before the first write.
func (t *Table[K, V]) ListIndexes(ctx context.Context, db *ledger.DB) (indexes []IndexInfo, err error) {
	e := engine.UnwrapHandle(db)
	err = e.RunOperation(ctx, "list_indexes", func(ctx context.Context) error {
		c, err := catalog.LoadCatalog(ctx, e)
		if err != nil || c.Tables[t.declaration.Name] == nil {
			return err
		}
		if err := c.CheckKeyType(t.declaration); err != nil {
			return err
		}
		indexes = c.Tables[t.declaration.Name].DescribeIndexes()
		return nil
	})
	return indexes, err
}

// MaxReportedCount is the most duplicates or faults that one call reports.
const MaxReportedCount = tabletype.MaxReportedCount

// BuildProgress describes a running backfill.
type BuildProgress = tabletype.BuildProgress

// Duplicate is two records that have the same value in a unique index.
type Duplicate = tabletype.Duplicate

// DuplicatesError means that existing records violate a unique index. The index
// stays in IndexBuilding. Change or delete one record of each Duplicate and call
// BuildIndex again, or drop the index. It matches ledger.ErrKeyExists.
type DuplicatesError = tabletype.DuplicatesError

// BuildOptions configures Index.BuildIndex. The zero value is valid.
type BuildOptions = tabletype.BuildOptions

// IndexInfo describes a stored index.
type IndexInfo = tabletype.IndexInfo
