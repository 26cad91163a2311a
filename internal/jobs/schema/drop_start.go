package schema

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

var errTargetReplaced = fmt.Errorf("the table or index may have been created after the start of this drop, and nothing was dropped: %w", ledger.ErrConcurrentWrite)

// TargetState is the state, in one version of the catalog, of the table or index that a drop names.
type TargetState int

const (
	TargetAbsent TargetState = iota
	targetActive
	TargetDropping
)

func GetTableState(c *catalog.Catalog, name string) TargetState {
	switch stored := c.Tables[name]; {
	case stored == nil:
		return TargetAbsent
	case stored.DropVersion != 0:
		return TargetDropping
	}
	return targetActive
}

// getIndexState counts the indexes of an absent table as active, because DropIndex registers the table with them.
func getIndexState(c *catalog.Catalog, tableName, name string) TargetState {
	switch stored := c.Tables[tableName].FindIndex(name); {
	case GetTableState(c, tableName) == TargetDropping, stored != nil && stored.State == tabletype.IndexDropping:
		return TargetDropping
	case stored == nil && c.Tables[tableName] != nil:
		return TargetAbsent
	}
	return targetActive
}

// dropTarget keeps a drop, which may stall at any request, from a table or index that was created after its repetition.
type dropTarget struct {
	engine   *engine.Engine
	getState func(*catalog.Catalog) TargetState
	// firstTimestamp is that of the catalog in the first read of the call.
	firstTimestamp uint64
}

// beginDrop has the precondition of removal.Remover.RecordStart. It returns errTargetReplaced if the target may be newer than the call.
func beginDrop(ctx context.Context, e *engine.Engine, getState func(*catalog.Catalog) TargetState) (dropTarget, error) {
	start := removal.NewRemover(e).RecordStart(ctx)
	var c *catalog.Catalog
	if err := catalog.RunStep(ctx, e, func(ctx context.Context) (err error) {
		c, err = catalog.LoadCatalog(ctx, e)
		return err
	}); err != nil {
		return dropTarget{}, err
	}
	target := dropTarget{e, getState, c.Timestamp}
	bounds, err := start.LoadBounds(ctx, c.Timestamp)
	if err == nil && getState(c) == targetActive {
		err = catalog.RunStep(ctx, e, func(ctx context.Context) error {
			isReplaced, err := target.wasReplaced(ctx, c, bounds)
			if err == nil && isReplaced {
				return errTargetReplaced
			}
			return err
		})
	}
	if err != nil {
		return target, err
	}
	return target, start.WaitForEarlierCalls(ctx)
}

// isActive reports whether c has the target of the first read. Any call, this one included, may have dropped that since.
func (t dropTarget) isActive(ctx context.Context, c *catalog.Catalog) (bool, error) {
	if t.getState(c) != targetActive {
		return false, nil
	}
	isReplaced, err := t.wasReplaced(ctx, c, removal.StartBounds{Min: t.firstTimestamp, Max: t.firstTimestamp})
	return err == nil && !isReplaced, err
}

// wasReplaced reports whether the active target of c was created above bounds.Max, or follows a drop above bounds.Min.
func (t dropTarget) wasReplaced(ctx context.Context, c *catalog.Catalog, bounds removal.StartBounds) (isReplaced bool, err error) {
	// laterTimestamp is that of the successor of the visited version.
	laterTimestamp := c.Timestamp
	visitVersion := func(version *catalog.Catalog) bool {
		state := t.getState(version)
		isReplaced = state != targetActive && laterTimestamp > bounds.Max || state == TargetDropping && version.Timestamp > bounds.Min
		laterTimestamp = version.Timestamp
		return !isReplaced && laterTimestamp > bounds.Min
	}
	hasMore := laterTimestamp > bounds.Min
	if hasMore {
		err = catalog.ConsumeEntries(func(visit func(tree.Entry) bool) error {
			return t.engine.GetReader().ScanHistory(ctx, read.HistoryScan{Key: catalog.Key, Reverse: true, After: c.Timestamp}, read.Options{}, visit)
		}, func(entry tree.Entry) (bool, error) {
			version, err := catalog.DecodeCatalog(entry)
			hasMore = err == nil && visitVersion(version)
			return hasMore, err
		})
	}
	if hasMore {
		visitVersion(&catalog.Catalog{}) // A database starts without tables.
	}
	return isReplaced, err
}
