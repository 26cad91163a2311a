package schema

import (
	"context"
	"encoding/json"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// newTableCheck reports whether a catalog lacks a certain table, which has never been dropped.
type newTableCheck func(*catalog.Catalog) bool

// loadNewTableCheck returns the check of the table called name, for the current catalog and later ones.
// A catalog names only the last dropped tables, but the record of every drop's job stays.
func loadNewTableCheck(ctx context.Context, e *engine.Engine, name string) (newTableCheck, error) {
	checked, err := loadCatalog(ctx, e)
	if err != nil {
		return nil, err
	}
	isNew := checked.IsTableNewSince(name, checked.Version)
	if isNew && !checked.IsTableNewSince(name, 0) {
		parameters, err := json.Marshal(dropTarget{Table: name})
		if err != nil {
			return nil, err
		}
		err = jobs.ListJobs(ctx, e, true, func(job *jobs.Job) bool {
			isNew = job.Kind != jobs.KindDropTable || !job.HasParameters(parameters)
			return isNew
		})
		if err != nil {
			return nil, err
		}
	}
	return func(c *catalog.Catalog) bool { return isNew && c.IsTableNewSince(name, checked.Version) }, nil
}

// RegisterNewTable registers d unless it has been dropped, once that would fail no running writer. It reports whether
// the catalog has d. If not, the next write registers d with its indexes.
func RegisterNewTable(ctx context.Context, e *engine.Engine, d *catalog.TableDeclaration, options tabletype.BuildOptions) (isRegistered bool, err error) {
	isNew, err := loadNewTableCheck(ctx, e, d.Name)
	if err == nil {
		err = waitBeforeRegistration(ctx, e, d, options, isNew)
	}
	if err != nil {
		return false, err
	}
	err = catalog.RunStep(ctx, e, func(ctx context.Context) error {
		c, err := catalog.RegisterNewTable(ctx, e, d, isNew)
		if isRegistered = err == nil && c.Tables[d.Name] != nil; isRegistered {
			return c.CheckKeyType(d)
		}
		return err
	})
	return isRegistered, err
}
