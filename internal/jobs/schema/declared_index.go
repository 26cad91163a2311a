package schema

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// BuildStoredIndex is BuildIndex with the definition that the catalog has for the index, or for its last dropped predecessor.
func BuildStoredIndex(ctx context.Context, e *engine.Engine, declared *catalog.TableDeclaration, name string, options tabletype.BuildOptions) error {
	var c *catalog.Catalog
	err := catalog.RunStep(ctx, e, func(ctx context.Context) (err error) {
		c, err = catalog.LoadCatalog(ctx, e)
		return err
	})
	if err != nil {
		return err
	}
	if err := c.CheckKeyType(declared); err != nil {
		return err
	}
	definition := findDefinition(c.Tables[declared.Name], name)
	if definition == "" {
		return fmt.Errorf("%w: table %q has never had an index %q", ledger.ErrNotFound, declared.Name, name)
	}
	table, err := c.BindStoredTable(declared.Name)
	if err != nil {
		return err
	}
	d := catalog.ParseDefinition(tabletype.IndexInfo{Name: name, Definition: definition})
	if d.Table = table.TableDeclaration; d.Fields == nil {
		return fmt.Errorf("%w: %v has a function, or fields of a newer release, so only a program that declares it can build it", ledger.ErrInvalidArgument, d)
	}
	return BuildIndex(ctx, e, d, options)
}

// findDefinition returns "" if table, which may be nil, has never had an index called name.
func findDefinition(table *catalog.StoredTable, name string) (definition string) {
	if table == nil {
		return ""
	}
	if stored := table.FindIndex(name); stored != nil {
		return stored.Definition
	}
	for _, dropped := range table.Dropped {
		if dropped.Name == name {
			definition = dropped.Definition
		}
	}
	return definition
}

// ConvertIndex replaces the definition of a ready function index by that of d, if every entry agrees with d's fields.
//
// Invariant: from the fence on, only writers with those fields store records, for as long as the catalog has the same
// IndexConversion. The verification of one snapshot in that interval therefore holds at its end.
func ConvertIndex(ctx context.Context, e *engine.Engine, d *catalog.IndexDeclaration, options tabletype.BuildOptions) error {
	if err := catalog.RequireFormat(ctx, e, codec.Format3); err != nil {
		return fmt.Errorf("%v is ready, and is not converted yet: %w", d, err)
	}
	if !e.GetResolver().Partitions.Directory.Format.HasFormat(codec.Format4) {
		d = d.WithoutZeroTexts()
	}
	definition := d.GetDefinition()
	isUnconverted := func(table *catalog.StoredTable) bool {
		stored := table.FindIndex(d.Name)
		return stored != nil && stored.State == tabletype.IndexReady && stored.Definition == d.GetInitialDefinition()
	}
	signatures := d.ListSignatures()
	for {
		if err := waitForWriters(ctx, e, d, signatures[len(signatures)-1], options, isUnconverted); err != nil {
			return err
		}
		c, err := editStoredTable(ctx, e, d.Table, func(c *catalog.Catalog, table *catalog.StoredTable) (bool, error) {
			if !isUnconverted(table) || table.FindIndex(d.Name).Conversion.Definition == definition {
				return false, nil
			}
			table.FindIndex(d.Name).Conversion = catalog.IndexConversion{Definition: definition, Version: c.Version + 1}
			return true, nil
		})
		if err != nil {
			return err
		}
		index, err := c.BindIndex(d)
		switch {
		case err != nil || index.HasStoredFields():
			return err
		case index.Stored.State != tabletype.IndexReady:
			return d.NewNotReadyError("was dropped during its conversion")
		}
		if err := finishConversion(ctx, e, index); err != nil {
			return err
		}
	}
}

// finishConversion verifies index, and completes or cancels its conversion unless a concurrent call has changed the index.
func finishConversion(ctx context.Context, e *engine.Engine, index *catalog.BoundIndex) error {
	table := index.Table
	if err := raiseFence(ctx, e, table.Prefix, table.Name, index.Catalog.Version); err != nil {
		return err
	}
	if err := settleIntents(ctx, e, table.GetAllKeys()); err != nil {
		return err
	}
	v := Verification{Engine: e, Table: table, IsSkipped: func(other *catalog.BoundIndex) bool { return !other.Stored.HasStateOf(index.Stored) }}
	mismatch := v.VerifyTable(ctx)
	switch {
	case errors.Is(mismatch, catalog.ErrSchemaMismatch): // A record does not fit the fields.
	case mismatch != nil || len(v.Report.Indexes) == 0:
		return mismatch
	case v.Report.FaultCount > 0:
		mismatch = fmt.Errorf("%w: %v is not converted, because its fields do not give the stored entries (%v; %d faults); declare them under a new name",
			catalog.ErrSchemaMismatch, index.IndexDeclaration, v.Report.Faults[0], v.Report.FaultCount)
	}
	_, err := editStoredTable(ctx, e, table, func(_ *catalog.Catalog, table *catalog.StoredTable) (bool, error) {
		stored := table.FindIndex(index.Name)
		if !stored.HasStateOf(index.Stored) {
			return false, nil
		}
		if mismatch == nil {
			stored.Definition = stored.Conversion.Definition
		}
		stored.Conversion = catalog.IndexConversion{}
		return true, nil
	})
	return errors.Join(mismatch, err)
}
