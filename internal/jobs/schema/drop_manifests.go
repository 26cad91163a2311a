package schema

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
)

// scrubManifests destroys the values of dropped indexes in the manifests of the table called name. Before format 4, ScrubAllManifests does that later.
func scrubManifests(ctx context.Context, e *engine.Engine, c *catalog.Catalog, name string) error {
	stored, format := c.Tables[name], e.GetResolver().Partitions.Directory.Format
	if stored == nil || stored.DropVersion != 0 || !stored.HasStaleManifests() {
		return nil
	}
	if !format.HasFormat(codec.Format4) {
		if err := catalog.RunStep(ctx, e, format.ReloadMarker); err != nil || !format.HasFormat(codec.Format4) {
			return err
		}
	}
	table, err := c.BindStoredTable(name)
	if err != nil {
		return err
	}
	if err := stopEarlierWriters(ctx, table, e); err != nil {
		return err
	}
	remover := removal.NewRemover(e)
	timestamp, err := remover.GetTimestamp(ctx, table.GetAllKeys())
	if err != nil {
		return err
	}
	purges, err := c.ListScrubPurges(timestamp, func(other string, _ *catalog.StoredTable) bool { return other == name })
	if err == nil {
		err = remover.EraseVersions(ctx, purges)
	}
	if err != nil {
		return err
	}
	_, err = EditCatalog(ctx, e, func(current *catalog.Catalog) (bool, error) {
		next := current.Tables[name]
		if next == nil || !next.HasStaleManifests() {
			return false, nil
		}
		if next.StaleManifestVersion <= c.Version {
			next.StaleManifestVersion = 0
		}
		next.ManifestScrubVersion, current.MinNextTimestamp = current.Version+1, timestamp
		return true, nil
	})
	return err
}

// ScrubAllManifests is scrubManifests for the indexes that were dropped before format 4. A read-only database
// keeps their values until the next DropIndex of each table. A standby gets the scrubs of its primary in its passes.
func ScrubAllManifests(ctx context.Context, e *engine.Engine) error {
	if e.GetResolver().Partitions.Directory.Standby != nil {
		return nil
	}
	c, err := loadCatalog(ctx, e)
	if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(c.Tables)), (*catalog.StoredTable).HasStaleManifests) {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		err = errors.Join(err, scrubManifests(ctx, e, c, name))
	}
	if err != nil && !errors.Is(err, failure.ErrReadOnly) {
		return err
	}
	return removal.NewRemover(e).FinishImplicitErasure(ctx)
}

// ScrubLoadedManifests is ScrubAllManifests for a copy. It accepts a catalog that this version cannot read, so that such a backup can be restored.
func ScrubLoadedManifests(ctx context.Context, e *engine.Engine) error {
	if _, err := loadCatalog(ctx, e); errors.Is(err, failure.ErrCorrupt) || errors.Is(err, failure.ErrNewerFormat) {
		return nil
	} else if err != nil {
		return err
	}
	return ScrubAllManifests(ctx, e)
}

func loadCatalog(ctx context.Context, e *engine.Engine) (c *catalog.Catalog, err error) {
	err = catalog.RunStep(ctx, e, func(ctx context.Context) (err error) {
		c, err = catalog.LoadCatalog(ctx, e)
		return err
	})
	return c, err
}
