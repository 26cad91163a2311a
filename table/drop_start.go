package table

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

var errTargetReplaced = fmt.Errorf("the table or index may have been created after the start of this drop, and nothing was dropped: %w", ledger.ErrConcurrentWrite)

// targetState is the state, in one version of the catalog, of the table or index that a drop names.
type targetState int

const (
	targetAbsent targetState = iota
	targetActive
	targetDropping
)

func (c *catalog) getTableState(name string) targetState {
	switch stored := c.Tables[name]; {
	case stored == nil:
		return targetAbsent
	case stored.DropVersion != 0:
		return targetDropping
	}
	return targetActive
}

// getIndexState counts the indexes of an absent table as active, because DropIndex registers the table with them.
func (c *catalog) getIndexState(tableName, name string) targetState {
	switch stored := c.Tables[tableName].findIndex(name); {
	case c.getTableState(tableName) == targetDropping, stored != nil && stored.State == IndexDropping:
		return targetDropping
	case stored == nil && c.Tables[tableName] != nil:
		return targetAbsent
	}
	return targetActive
}

// dropTarget keeps a drop, which may stall at any request, from a table or index that was created after its repetition.
type dropTarget struct {
	engine   *engine.Engine
	getState func(*catalog) targetState
	// firstTimestamp is that of the catalog in the first read of the call.
	firstTimestamp uint64
}

// beginDrop has the precondition of removal.Remover.RecordStart. It returns errTargetReplaced if the target may be newer than the call.
func beginDrop(ctx context.Context, e *engine.Engine, getState func(*catalog) targetState) (dropTarget, error) {
	start := removal.NewRemover(e).RecordStart(ctx)
	var c *catalog
	if err := runStep(ctx, e, func(ctx context.Context) (err error) {
		c, err = loadCatalog(ctx, e)
		return err
	}); err != nil {
		return dropTarget{}, err
	}
	target := dropTarget{e, getState, c.timestamp}
	bounds, err := start.LoadBounds(ctx, c.timestamp)
	if err == nil && getState(c) == targetActive {
		err = runStep(ctx, e, func(ctx context.Context) error {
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
func (t dropTarget) isActive(ctx context.Context, c *catalog) (bool, error) {
	if t.getState(c) != targetActive {
		return false, nil
	}
	isReplaced, err := t.wasReplaced(ctx, c, removal.StartBounds{Min: t.firstTimestamp, Max: t.firstTimestamp})
	return err == nil && !isReplaced, err
}

// wasReplaced reports whether the active target of c was created above bounds.Max, or follows a drop above bounds.Min.
func (t dropTarget) wasReplaced(ctx context.Context, c *catalog, bounds removal.StartBounds) (isReplaced bool, err error) {
	// laterTimestamp is that of the successor of the visited version.
	laterTimestamp := c.timestamp
	visitVersion := func(version *catalog) bool {
		state := t.getState(version)
		isReplaced = state != targetActive && laterTimestamp > bounds.Max || state == targetDropping && version.timestamp > bounds.Min
		laterTimestamp = version.timestamp
		return !isReplaced && laterTimestamp > bounds.Min
	}
	hasMore := laterTimestamp > bounds.Min
	if hasMore {
		err = consumeEntries(func(visit func(tree.Entry) bool) error {
			return t.engine.GetReader().ScanHistory(ctx, read.HistoryScan{Key: catalogKey, Reverse: true, After: c.timestamp}, read.Options{}, visit)
		}, func(entry tree.Entry) (bool, error) {
			version, err := decodeCatalog(entry)
			hasMore = err == nil && visitVersion(version)
			return hasMore, err
		})
	}
	if hasMore {
		visitVersion(&catalog{}) // A database starts without tables.
	}
	return isReplaced, err
}
