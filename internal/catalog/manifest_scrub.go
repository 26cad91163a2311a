package catalog

import (
	"context"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/manifest"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// The manifests of a table have the values of its indexes, in all their versions. After the drop of an index, a purge scrubs them
// in place. That changes no timestamp, so one version of the catalog records it, and tells a standby and an increment.

// HasStaleManifests reports whether a manifest of t may have values of a dropped index. Versions up to 0.5 scrubbed none.
func (t *StoredTable) HasStaleManifests() bool {
	return t.StaleManifestVersion != 0 || len(t.Dropped) > 0 && t.ManifestScrubVersion == 0
}

// NewScrub selects the indexes that the table called name had dropped in c.
func (c *Catalog) NewScrub(name string) manifest.Scrub {
	scrub := manifest.Scrub{LastIndexID: c.LastIndexID}
	if table := c.Tables[name]; table != nil {
		for _, index := range table.Indexes {
			scrub.IndexIDs = append(scrub.IndexIDs, index.ID)
		}
	}
	return scrub
}

// ListScrubPurges returns the purge of the manifests up to timestamp for each table of c that isSelected accepts.
func (c *Catalog) ListScrubPurges(timestamp uint64, isSelected func(name string, table *StoredTable) bool) (purges []head.Purge, _ error) {
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		if !isSelected(name, c.Tables[name]) {
			continue
		}
		table, err := c.BindStoredTable(name)
		if err != nil {
			return nil, err
		}
		purges = append(purges, head.Purge{Ranges: keyrange.Set{table.GetAllKeys()}, Pattern: table.GetPattern(), MaxEndTimestamp: timestamp, Scrub: c.NewScrub(name)})
	}
	return purges, nil
}

// ListRecordedScrubs returns the purges that the versions of the catalog in (after, timestamp] record.
func ListRecordedScrubs(ctx context.Context, reader read.Reader, after, timestamp uint64) (purges []head.Purge, _ error) {
	reader.IgnoresFloors = true
	err := ConsumeEntries(func(visit func(tree.Entry) bool) error {
		_, _, err := reader.ScanVersionsAfter(ctx, keyrange.ForKey(Key), after, timestamp, visit)
		return err
	}, func(version tree.Entry) (bool, error) {
		if version.Timestamp <= after || !read.HasValue(&version) {
			return true, nil
		}
		c, err := DecodeCatalog(version)
		if err != nil {
			return false, err
		}
		recorded, err := c.ListScrubPurges(c.Timestamp, func(_ string, table *StoredTable) bool { return table.ManifestScrubVersion == c.Version })
		purges = append(purges, recorded...)
		return true, err
	})
	return purges, err
}
