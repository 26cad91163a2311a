package catalog

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// Every write needs a catalog that has its table, so a table that the catalog lacks is empty, and its indexes are complete.
// No read registers a table. An application's write or import does, and so does a change of the indexes of a table that has never been dropped.

// RegisterTable returns a catalog that has d.
func RegisterTable(ctx context.Context, e *engine.Engine, d *TableDeclaration) (*Catalog, error) {
	return registerTable(ctx, e, d, d.isAbsentFrom)
}

// RegisterTables adds those of declarations that the catalog lacks, in one commit.
func RegisterTables(ctx context.Context, e *engine.Engine, declarations []*TableDeclaration) (err error) {
	edits := make([]*sharedEdit, len(declarations))
	for index, d := range declarations {
		if edits[index], err = newRegistration(ctx, e, d, d.isAbsentFrom); err != nil {
			return err
		}
	}
	return commitEdits(ctx, e, edits)
}

func (d *TableDeclaration) isAbsentFrom(c *Catalog) bool { return c.Tables[d.Name] == nil }

// BindOrRegisterTable is BindTable that first registers d if c lacks it. Another call may have done so since c was loaded.
func (c *Catalog) BindOrRegisterTable(ctx context.Context, e *engine.Engine, d *TableDeclaration) (_ *BoundTable, err error) {
	if c.Tables[d.Name] == nil {
		if c, err = RegisterTable(ctx, e, d); err != nil {
			return nil, err
		}
	}
	return c.BindTable(d)
}

// RegisterNewTable registers d if isNew accepts the catalog, and returns the result.
func RegisterNewTable(ctx context.Context, e *engine.Engine, d *TableDeclaration, isNew func(*Catalog) bool) (*Catalog, error) {
	if c, err := LoadCatalog(ctx, e); err != nil || !isNew(c) {
		return c, err
	}
	return registerTable(ctx, e, d, isNew)
}

func registerTable(ctx context.Context, e *engine.Engine, d *TableDeclaration, isNeeded func(*Catalog) bool) (*Catalog, error) {
	if c := GetCatalogCache(e).Newest.Load(); c != nil && !isNeeded(c) {
		return c, nil
	}
	edit, err := newRegistration(ctx, e, d, isNeeded)
	if err != nil {
		return nil, err
	}
	return edit.commitEdit(ctx, e)
}

func newRegistration(ctx context.Context, e *engine.Engine, d *TableDeclaration, isNeeded func(*Catalog) bool) (*sharedEdit, error) {
	var formatErr error
	if slices.ContainsFunc(d.GetIndexes(), func(index *IndexDeclaration) bool { return index.Aggregate != nil }) {
		if formatErr = RequireFormat(ctx, e, codec.Format3); formatErr != nil && !errors.Is(formatErr, ledger.ErrUpgradePending) {
			return nil, formatErr
		}
	}
	return &sharedEdit{isNeeded, func(c *Catalog) {
		// Version 0.4 compatibility: it cannot maintain an aggregate, so BuildIndex adds those after the finalization.
		if c.AddTable(d); formatErr != nil {
			c.Tables[d.Name].Indexes = slices.DeleteFunc(c.Tables[d.Name].Indexes, (*StoredIndex).IsAggregate)
		}
	}}, nil
}

// AddTables registers those of declarations that the catalog lacks, in the transaction of a job.
func AddTables(run *engine.Run, declarations ...*TableDeclaration) error {
	c, err := ReadCatalogForEdit(run)
	if err != nil {
		return err
	}
	tableCount := len(c.Tables)
	for _, d := range declarations {
		if c.Tables[d.Name] == nil {
			c.AddTable(d)
		}
	}
	if len(c.Tables) == tableCount {
		return nil
	}
	return c.WriteNextVersion(run.Transaction)
}
