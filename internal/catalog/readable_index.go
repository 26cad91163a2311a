package catalog

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// BindReadableIndex returns d if it is complete at asOf or, if that is nil, now.
func BindReadableIndex(ctx context.Context, e *engine.Engine, d *IndexDeclaration, asOf *read.Snapshot) (*BoundIndex, error) {
	bindIndex := func(c *Catalog) (*BoundIndex, error) {
		index, err := c.BindCompleteIndex(d, asOf)
		if err == nil && index.Stored.ReadyTimestamp == 0 {
			err = c.checkIndexHistory(ctx, e, d, asOf)
		}
		return index, err
	}
	// As in BindToCatalog, only a success of the cached catalog counts.
	if cached := findCachedCatalog(e, asOf); cached != nil {
		if index, err := bindIndex(cached); err == nil {
			return index, nil
		}
	}
	c, err := loadCatalogForRead(ctx, e, asOf)
	if err != nil {
		return nil, err
	}
	if c.Tables[d.Table.Name] != nil {
		return bindIndex(c)
	}
	if err := c.checkIndexHistory(ctx, e, d, asOf); err != nil {
		return nil, err
	}
	if asOf != nil && asOf.Timestamp >= c.Timestamp {
		// This read moves a later registration, and thus every write of the table, above asOf.
		current, err := ReadCatalog(ctx, e.GetReader().NewSnapshotSession(read.NewSnapshot(asOf.Timestamp), nil))
		if err != nil {
			return nil, err
		}
		if current.Tables[d.Table.Name] != nil {
			return BindReadableIndex(ctx, e, d, asOf)
		}
	}
	return c.BindUnregisteredIndex(d)
}

// BindUnregisteredIndex returns d as an empty index. c lacks its table.
func (c *Catalog) BindUnregisteredIndex(d *IndexDeclaration) (*BoundIndex, error) {
	return c.bindStoredIndex(d, &StoredIndex{Definition: d.GetDefinition(), State: tabletype.IndexReady, Versioning: VersioningOn})
}

// IsUnregistered reports whether x belongs to a table that has not been written, or not since its drop. No entry has its ID, and no fence tells of its registration.
func (x *BoundIndex) IsUnregistered() bool { return x.Stored.ID == 0 }

func (c *Catalog) BindCompleteIndex(d *IndexDeclaration, asOf *read.Snapshot) (*BoundIndex, error) {
	index, err := c.BindIndex(d)
	switch {
	case err != nil:
		return nil, err
	case index.Stored.State != tabletype.IndexReady:
		return nil, d.NewNotReadyError(fmt.Sprintf("is in state %q", index.Stored.State))
	case asOf != nil && asOf.Timestamp < index.Stored.ReadyTimestamp:
		return nil, d.NewNotReadyError(fmt.Sprintf("is complete from timestamp %d, and the read is as of %d", index.Stored.ReadyTimestamp, asOf.Timestamp))
	}
	return index, nil
}

// checkIndexHistory fails if d's table existed at asOf and was dropped before c. An index that is
// registered with its table has no earlier entries and no history floor, whatever a predecessor of that table had.
func (c *Catalog) checkIndexHistory(ctx context.Context, e *engine.Engine, d *IndexDeclaration, asOf *read.Snapshot) error {
	if asOf == nil || asOf.Timestamp >= c.Timestamp {
		return nil
	}
	earlier, err := ReadCatalog(ctx, e.GetReader().NewSnapshotSession(read.NewSnapshot(asOf.Timestamp), nil))
	if err != nil || earlier.Tables[d.Table.Name] == nil {
		return err
	}
	if stored := c.Tables[d.Table.Name].FindIndex(d.Name); stored != nil && stored.ID <= earlier.LastIndexID {
		return nil
	}
	return fmt.Errorf("%w: table %q was dropped after timestamp %d", ledger.ErrHistoryUnavailable, d.Table.Name, asOf.Timestamp)
}
