package indexing

import (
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
func (s *RunState) RequireKeyType(d *catalog.TableDeclaration) (err error) {
	if s.Options.MaxStaleness > 0 {
		return catalog.RequireKeyType(s.Context, s.Engine, d, s.Options)
	}
	// Any catalog that was current during the call is a proof. A load in each run would make each turn on a hot record take a round trip.
	if c := catalog.FindCatalogLoadedSince(s.Engine, s.StartSequence); s.Transaction != nil && c != nil && c.CheckKeyType(d) == nil {
		return nil
	}
	if s.currentCatalog == nil {
		if s.currentCatalog, err = catalog.LoadCatalogWithLease(s.Context, s.Engine, s.Options); err != nil {
			return s.recordFailure(err)
		}
	}
	return s.currentCatalog.CheckKeyType(d)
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
