package indexing

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
)

// DeclareKeyType declares the fence that proves d's key type to the later reads of run, and reports whether there is one.
func DeclareKeyType(run *engine.Run, d *catalog.TableDeclaration) bool {
	fence, isFound := catalog.FindKeyTypeFence(run.Engine, d, run.Options.AsOf)
	if isFound {
		GetRunState(run).RequireFence(fence.Prefix, fence.Subject, fence.Version)
	}
	return isFound
}

// RequireKeyType is catalog.RequireKeyType with at most one load of the catalog in a run.
// No fence reveals a registration, so a run that takes d's table for absent also gets the catalog among its reads.
func (s *RunState) RequireKeyType(d *catalog.TableDeclaration) (err error) {
	if s.Options.MaxStaleness > 0 {
		return catalog.RequireKeyType(s.Context, s.Engine, d, s.Options)
	}
	c := s.findKeyTypeCatalog(d)
	if c == nil {
		if s.currentCatalog, err = catalog.LoadCatalogWithLease(s.Context, s.Engine, s.Options); err != nil {
			return s.recordFailure(err)
		}
		c = s.currentCatalog
	}
	if c.Tables[d.Name] != nil || s.Options.AsOf != nil || slices.Contains(s.absentTables, d) {
		return c.CheckKeyType(d)
	}
	if s.Transaction == nil {
		if c, err = s.readCatalogOnce(); err != nil {
			return s.recordFailure(err)
		}
		return c.CheckKeyType(d)
	}
	// An earlier run may have locked the catalog.
	s.absentTables, s.hasReadCatalog = append(s.absentTables, d), s.hasReadCatalog || !s.Transaction.IsFirstRun()
	return nil
}

// findKeyTypeCatalog returns the catalog that spares RequireKeyType a load, or nil.
func (s *RunState) findKeyTypeCatalog(d *catalog.TableDeclaration) *catalog.Catalog {
	if s.Transaction != nil {
		// A load in each run would make each turn on a hot record take a round trip.
		if c := catalog.FindCatalogLoadedSince(s.Engine, s.StartSequence); c != nil && c.CheckKeyType(d) == nil {
			return c
		}
	} else if c := catalog.GetCatalogCache(s.Engine).Newest.Load(); s.Options.AsOf == nil && c != nil && c.Tables[d.Name] == nil {
		return c
	}
	return s.currentCatalog
}

// readCatalogOnce adds the catalog to the reads of the run, and returns that version.
func (s *RunState) readCatalogOnce() (c *catalog.Catalog, err error) {
	if s.validatedCatalog == nil {
		if c, err = catalog.ReadCatalogInRun(s.Run); err != nil {
			return nil, err
		}
		s.validatedCatalog = c
	}
	return s.validatedCatalog, nil
}

// checkAbsentTables reads the catalog for the absentTables that no fence of a write covers.
// It follows finishWrites, so that the registration of a table that the run has read and written causes no conflict.
func (s *RunState) checkAbsentTables(hasWrites bool) error {
	for _, d := range s.absentTables {
		if hasWrites && slices.ContainsFunc(s.tables, func(table *catalog.BoundTable) bool { return table.Name == d.Name && table.KeyType == d.KeyType }) {
			continue
		}
		c, err := s.readCatalogOnce()
		if err != nil {
			return err
		}
		if err := c.CheckKeyType(d); err != nil {
			return err
		}
	}
	return nil
}

// DependOnKeyType keeps the run, which must then read a key of d, from committing if d's table has another key type.
func (s *RunState) DependOnKeyType(d *catalog.TableDeclaration) error {
	if DeclareKeyType(s.Run, d) {
		return nil
	}
	c, err := catalog.ReadCatalog(s.Context, s.Source)
	if err != nil {
		return err
	}
	return c.CheckKeyType(d)
}
