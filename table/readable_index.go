package table

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// bindReadableIndex returns d if it is complete at asOf or, if that is nil, now.
func bindReadableIndex(ctx context.Context, e *engine.Engine, d *indexDeclaration, asOf *read.Snapshot) (*boundIndex, error) {
	bindIndex := func(c *catalog) (*boundIndex, error) {
		index, err := c.bindCompleteIndex(d, asOf)
		if err == nil && index.stored.ReadyTimestamp == 0 {
			err = c.checkIndexHistory(ctx, e, d, asOf)
		}
		return index, err
	}
	// As in bindToCatalog, only a success of the cached catalog counts.
	if cached := getCatalogCache(e).newest.Load(); cached != nil {
		if index, err := bindIndex(cached); err == nil {
			return index, nil
		}
	}
	c, err := loadCatalog(ctx, e)
	if err != nil {
		return nil, err
	}
	if c.Tables[d.table.name] != nil {
		return bindIndex(c)
	}
	if err := c.checkIndexHistory(ctx, e, d, asOf); err != nil {
		return nil, err
	}
	if !c.isTableDropped(d.table.name) {
		registered, err := registerTable(ctx, e, d.table)
		if err == nil {
			return bindIndex(registered)
		}
		if !errors.Is(err, ledger.ErrReadOnly) {
			return nil, err
		}
	}
	if asOf != nil && asOf.Timestamp >= c.timestamp {
		// This read moves a later registration, and thus every write of the table, above asOf.
		current, err := readCatalog(ctx, e.GetReader().NewSnapshotSession(read.NewSnapshot(asOf.Timestamp), nil))
		if err != nil {
			return nil, err
		}
		if current.Tables[d.table.name] != nil {
			return bindReadableIndex(ctx, e, d, asOf)
		}
	}
	return c.bindStoredIndex(d, &storedIndex{Definition: d.getDefinition(), State: IndexReady, Versioning: versioningOn})
}

// isUnregistered reports whether x belongs to a dropped table, or to one that a read-only database lacks. No entry has its ID, and no fence tells of its registration.
func (x *boundIndex) isUnregistered() bool { return x.stored.ID == 0 }

func (c *catalog) bindCompleteIndex(d *indexDeclaration, asOf *read.Snapshot) (*boundIndex, error) {
	index, err := c.bindIndex(d)
	switch {
	case err != nil:
		return nil, err
	case index.stored.State != IndexReady:
		return nil, d.newNotReadyError(fmt.Sprintf("is in state %q", index.stored.State))
	case asOf != nil && asOf.Timestamp < index.stored.ReadyTimestamp:
		return nil, d.newNotReadyError(fmt.Sprintf("is complete from timestamp %d, and the read is as of %d", index.stored.ReadyTimestamp, asOf.Timestamp))
	}
	return index, nil
}

// checkIndexHistory fails if d's table existed at asOf and was dropped before c. An index that is
// registered with its table has no earlier entries and no history floor, whatever a predecessor of that table had.
func (c *catalog) checkIndexHistory(ctx context.Context, e *engine.Engine, d *indexDeclaration, asOf *read.Snapshot) error {
	if asOf == nil || asOf.Timestamp >= c.timestamp {
		return nil
	}
	earlier, err := readCatalog(ctx, e.GetReader().NewSnapshotSession(read.NewSnapshot(asOf.Timestamp), nil))
	if err != nil || earlier.Tables[d.table.name] == nil {
		return err
	}
	if stored := c.Tables[d.table.name].findIndex(d.name); stored != nil && stored.ID <= earlier.LastIndexID {
		return nil
	}
	return fmt.Errorf("%w: table %q was dropped after timestamp %d", ledger.ErrHistoryUnavailable, d.table.name, asOf.Timestamp)
}

// dependOnCatalog adds the catalog to the reads of a run that cannot read the entries of d, so that a wait ends when that changes.
func (s *runState) dependOnCatalog(d *indexDeclaration, isUnregistered bool) error {
	if s.Options.AsOf != nil {
		return nil
	}
	c, err := readCatalog(s.Context, s.Source)
	if err != nil {
		return err
	}
	if _, err := cacheCatalog(s.Engine, c).bindCompleteIndex(d, nil); err == nil || isUnregistered && c.Tables[d.table.name] != nil {
		return engine.ErrRerun
	}
	return nil
}
