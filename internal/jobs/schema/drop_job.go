package schema

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// Only the start of its job marks a table or index as being dropped. Every later step removes only
// what the catalog marks, so a stalled call cannot reach a table or index that was created afterwards.

func init() {
	for _, kind := range []jobs.Kind{jobs.KindDropTable, jobs.KindDropIndex} {
		jobs.RegisterHandler(kind, jobs.Handler{Resume: finishDrop, CleanUp: removal.EraseDefinition})
	}
}

// dropTarget is the parameters of a drop.
type dropTarget struct {
	Table string `json:"table"`
	Index string `json:"index,omitempty"`
}

// DropTable runs the job that drops d. Its scope is the whole group of d, so no restore can copy a dropped value.
func DropTable(ctx context.Context, e *engine.Engine, jobID string, d *catalog.TableDeclaration) error {
	request := jobs.Request{ID: jobID, Kind: jobs.KindDropTable, Scope: keyrange.Set{d.GetAllKeys()}, Description: d.Name}
	return runDrop(ctx, e, "drop_table", request, dropTarget{Table: d.Name}, nil, func(c *catalog.Catalog) (bool, error) {
		table := c.Tables[d.Name]
		if err := c.CheckKeyType(d); err != nil || table == nil || table.DropVersion != 0 {
			return false, err
		}
		table.DropVersion = c.Version + 1
		return true, nil
	})
}

// DropIndex runs the job that drops the index of d called name.
func DropIndex(ctx context.Context, e *engine.Engine, jobID string, d *catalog.TableDeclaration, name string) error {
	request := jobs.Request{ID: jobID, Kind: jobs.KindDropIndex, Description: d.Name + " " + name}
	var isNew newTableCheck
	prepareMark := func(ctx context.Context) (err error) {
		isNew, err = loadNewTableCheck(ctx, e, d.Name)
		return err
	}
	return runDrop(ctx, e, "drop_index", request, dropTarget{d.Name, name}, prepareMark, func(c *catalog.Catalog) (bool, error) {
		if isNew(c) {
			c.AddTable(d) // Otherwise the first write would create the index.
		}
		if err := c.CheckKeyType(d); err != nil || c.Tables[d.Name] == nil {
			return false, err
		}
		if c.Tables[d.Name].DropVersion != 0 {
			return false, d.NewDroppedError()
		}
		index := c.Tables[d.Name].FindIndex(name)
		if index == nil || index.State == tabletype.IndexDropping {
			return false, nil
		}
		index.State, index.HasReaders = tabletype.IndexDropping, index.State == tabletype.IndexReady && index.IsAggregate()
		return true, nil
	})
}

// runDrop calls prepareMark, if that is not nil, before the transaction of markTarget.
func runDrop(ctx context.Context, e *engine.Engine, operationName string, request jobs.Request, target dropTarget, prepareMark func(context.Context) error, markTarget func(*catalog.Catalog) (isChanged bool, err error)) (err error) {
	if request.Parameters, err = json.Marshal(target); err != nil {
		return err
	}
	request.PrepareStart = func(ctx context.Context) (func(*jobs.Batch) error, error) {
		if prepareMark != nil {
			if err := prepareMark(ctx); err != nil {
				return nil, err
			}
		}
		return func(batch *jobs.Batch) error {
			c, err := catalog.ReadCatalogForEdit(batch.Run)
			if err != nil {
				return err
			}
			if isChanged, err := markTarget(c); err != nil || !isChanged {
				return err
			}
			return c.WriteNextVersion(batch.Transaction)
		}, nil
	}
	return e.RunUnboundedOperation(ctx, operationName, func(ctx context.Context) error {
		_, err := jobs.RunJob(ctx, e, request, finishDrop)
		return err
	})
}

// finishDrop is a jobs.Runner.
func finishDrop(ctx context.Context, job *jobs.Job) (json.RawMessage, error) {
	var target dropTarget
	if err := json.Unmarshal(job.Parameters, &target); err != nil {
		return nil, err
	}
	err := target.removeTarget(ctx, job)
	if errors.Is(err, catalog.ErrSchemaMismatch) { // The drop of the index's table has begun meanwhile.
		err = target.removeTarget(ctx, job)
	}
	if err != nil || job.Kind != jobs.KindDropIndex {
		return nil, err
	}
	c, err := loadCatalog(ctx, job.Engine)
	if err != nil {
		return nil, err
	}
	return nil, scrubManifests(ctx, job.Engine, c, target.Table)
}

func (t dropTarget) removeTarget(ctx context.Context, job *jobs.Job) error {
	c, err := loadCatalog(ctx, job.Engine)
	if err != nil {
		return err
	}
	stored := c.Tables[t.Table]
	if job.Kind == jobs.KindDropTable || stored == nil || stored.DropVersion != 0 {
		if err := finishTableDrop(ctx, job.Engine, c, t.Table); err != nil {
			return err
		}
		if c, err = loadCatalog(ctx, job.Engine); err != nil {
			return err
		}
		return removeDroppedIndexes(ctx, job.Engine, c)
	}
	index := stored.FindIndex(t.Index)
	if index == nil || index.State != tabletype.IndexDropping {
		return removeDroppedIndexes(ctx, job.Engine, c)
	}
	table, err := c.BindStoredTable(t.Table)
	if err != nil {
		return err
	}
	return finishIndexDrop(ctx, job.Engine, c, table.TableDeclaration, index)
}
