package recordremoval

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// maxCollectedSize is the bytes of entry keys after which an erasure purges those before it collects more.
const maxCollectedSize = 24 << 20

// entryCollector collects the keys of all index entries that the records of a range have had up to timestamp.
type entryCollector struct {
	*RecordRange
	cutoff, timestamp uint64
	finder            catalog.TableFinder

	entries map[uint64][]keyrange.Range
	size    int
	floors  head.HistoryFloors
	// minStubTimestamp is that of the oldest erased version, or head.MaxTimestamp.
	minStubTimestamp uint64
	// laterManifestKeys has the manifests with a version between cutoff and timestamp. A backfill writes those for earlier records.
	laterManifestKeys []string
	// oldest is the oldest value of the latest record, which is in table, until a manifest of that version is found.
	oldest tree.Entry
	table  *catalog.BoundTable
	// unlistedIndexes has the indexes in which a version may have entries that no manifest lists.
	unlistedIndexes map[uint64]*catalog.BoundIndex
}

// eraseVersions erases the ended index entries of r's records and then, by purge, their own versions up to cutoff. otherPurges run beside that.
func (r *RecordRange) eraseVersions(ctx context.Context, cutoff uint64, purge head.Purge, otherPurges ...head.Purge) error {
	c, err := catalog.LoadCatalog(ctx, r.Engine)
	if err != nil {
		return err
	}
	collector := &entryCollector{
		RecordRange: r, cutoff: cutoff, timestamp: purge.MaxEndTimestamp, finder: catalog.TableFinder{Catalog: c}, minStubTimestamp: head.MaxTimestamp,
		entries: map[uint64][]keyrange.Range{}, unlistedIndexes: map[uint64]*catalog.BoundIndex{},
	}
	if err := collector.visitValues(ctx, r.Keys, collector.addRecordVersion); err != nil {
		return err
	}
	collector.finishRecord()
	indexes, err := collector.listIndexes()
	if err != nil {
		return err
	}
	var aggregatePurges []head.Purge
	if mayLackManifests, err := collector.wasErasedBeforeRestore(ctx); err != nil {
		return err
	} else if mayLackManifests {
		for _, index := range indexes {
			if index.Aggregate == nil {
				collector.unlistedIndexes[index.Stored.ID] = index
				continue
			}
			// A subtotal names no record. A purge that listed all of them would store the values of other records, which a concurrent erasure may have removed.
			aggregatePurges = append(aggregatePurges, removal.NewKeyPurge(collector.timestamp, index.GetAllKeys(), index.GetAllKeys()))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(collector.unlistedIndexes)) {
		index := collector.unlistedIndexes[id]
		err := collector.visitValues(ctx, index.GetAllKeys(), func(entry tree.Entry) error {
			if r.Keys.ContainsKey(index.GetRecordKey(entry)) {
				collector.addKeys(id, entry.Key)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if err := schema.EraseDroppedIndexes(ctx, r.Engine, c); err != nil {
		return err
	}
	tombstonePurges, err := collector.listRestoredTombstonePurges(ctx, indexes)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if len(collector.entries[index.Stored.ID]) == 0 {
			collector.addKeys(index.Stored.ID, index.Prefix) // No entry has this key. Any purge also removes what failed attempts have left in its scope.
		}
	}
	if err := collector.eraseDuplicates(ctx); err != nil {
		return err
	}
	entryPurges := slices.Concat(collector.takePurges(), collector.listTrimmedIndexPurges(indexes), tombstonePurges, aggregatePurges)
	manifestPurge := purge
	purge.MaxTimestamp, manifestPurge.Ranges = cutoff, keyrange.NewKeySet(collector.laterManifestKeys...)
	recordPurges := append([]head.Purge{purge, manifestPurge}, otherPurges...)
	return r.EraseVersions(ctx, entryPurges, recordPurges)
}

// visitValues passes the versions in keys that have a value to visit. It reads up to the
// present, because another erasure may have raised the history floor of an index above c.timestamp.
func (c *entryCollector) visitValues(ctx context.Context, keys keyrange.Range, visit func(tree.Entry) error) error {
	timestamp, err := c.GetTimestamp(ctx, keys)
	if err != nil {
		return err
	}
	return catalog.ConsumeEntries(func(visit func(tree.Entry) bool) error {
		floors, err := c.Engine.GetReader().ScanVersions(ctx, keys, timestamp, visit)
		c.floors = c.floors.AddFloors(floors...)
		return err
	}, func(version tree.Entry) (bool, error) {
		if c.size >= maxCollectedSize {
			if err := c.eraseDuplicates(ctx); err != nil {
				return false, err
			}
			if err := c.EraseVersions(ctx, c.takePurges()); err != nil {
				return false, err
			}
		}
		if version.Flags&head.FlagErased != 0 {
			c.minStubTimestamp = min(c.minStubTimestamp, version.Timestamp)
		}
		if !read.HasValue(&version) {
			return true, nil
		}
		return true, visit(version)
	})
}

// getMinErasureTimestamp returns a lower bound of the timestamps of the stubs and erasure floors that c has visited, or head.MaxTimestamp.
func (c *entryCollector) getMinErasureTimestamp() uint64 {
	timestamp, loadTimestamp := c.minStubTimestamp, uint64(0)
	if index := slices.IndexFunc(c.floors, head.HistoryFloor.IsLoad); index >= 0 {
		loadTimestamp = c.floors[index].Timestamp
	}
	for _, floor := range c.floors {
		switch isJoined := floor.Removal == head.RemovalJoined; {
		case isJoined && floor.OverlapsRange(c.Keys): // It has only the timestamp of its latest erasure. None precedes a bulk load.
			timestamp = min(timestamp, loadTimestamp+1)
		case !isJoined && floor.IsErasure() && floor.Timestamp != 0:
			timestamp = min(timestamp, floor.Timestamp)
		}
	}
	return timestamp
}

func (c *entryCollector) addRecordVersion(version tree.Entry) error {
	table, err := c.finder.FindTable(version.Key)
	switch {
	case errors.Is(err, catalog.ErrUnknownTable):
		return nil // It has been dropped, with its indexes.
	case table == nil:
		return err
	case !table.IsManifestKey(version.Key):
		if version.Key != c.oldest.Key {
			c.finishRecord()
			c.oldest, c.table = version, table
		}
		return nil
	case version.Key == c.oldest.Key+catalog.ManifestSuffix && version.Timestamp <= c.oldest.Timestamp:
		c.oldest = tree.Entry{}
	}
	if version.Timestamp > c.cutoff && version.Timestamp < c.timestamp {
		c.laterManifestKeys = append(c.laterManifestKeys, strings.Clone(version.Key))
	}
	keysByIndex, err := table.ListManifestKeys(version)
	for id, keys := range keysByIndex {
		c.addKeys(id, keys...)
	}
	return err
}

// finishRecord notes the indexes that must be scanned for the latest record. Format 1 had no manifests.
func (c *entryCollector) finishRecord() {
	if c.table == nil {
		return
	}
	for _, index := range c.table.Indexes {
		if c.oldest.Key != "" || index.Stored.State == tabletype.IndexDropping {
			c.unlistedIndexes[index.Stored.ID] = index
		}
	}
}

func (c *entryCollector) addKeys(indexID uint64, keys ...string) {
	for _, key := range keys {
		end := keyrange.ForKey(key).End
		c.entries[indexID], c.size = append(c.entries[indexID], keyrange.Range{Start: end[:len(key)], End: end}), c.size+len(end)
	}
}

// eraseDuplicates erases the hashes that a build has stored of the values of c.entries. Only an index that was built after its table can have those.
func (c *entryCollector) eraseDuplicates(ctx context.Context) error {
	hashesByIndex := map[uint64]map[uint64]bool{}
	for _, table := range c.finder.Catalog.Tables {
		for _, index := range table.Indexes {
			if len(c.entries[index.ID]) == 0 || index.State == tabletype.IndexReady && index.ReadyTimestamp == 0 {
				continue
			}
			hashesByIndex[index.ID] = map[uint64]bool{}
			prefixSize := len(catalog.GetEntryPrefix(index.ID))
			for _, entry := range c.entries[index.ID] {
				hashesByIndex[index.ID][indexing.HashValue(entry.Start[prefixSize:])] = true
			}
		}
	}
	if len(hashesByIndex) == 0 {
		return nil
	}
	return schema.EraseDuplicates(ctx, c.Engine, func(indexID, hash uint64) bool { return hashesByIndex[indexID][hash] })
}

func (c *entryCollector) takePurges() (purges []head.Purge) {
	for _, id := range slices.Sorted(maps.Keys(c.entries)) {
		purge := removal.NewKeyPurge(c.timestamp, keyrange.ForPrefix(catalog.GetEntryPrefix(id)), c.entries[id]...)
		purge.SetEntryFingerprint()
		purges = append(purges, purge)
	}
	clear(c.entries)
	c.size = 0
	return purges
}

// selectTableKeys returns the part of c.keys, which has table.prefix, that the records of table can have.
func (c *entryCollector) selectTableKeys(table *catalog.TableDeclaration) keyrange.Range {
	return c.Keys.IntersectRange(keyrange.ForPrefix(table.GetParentPrefix(c.Keys.Start) + table.Infix))
}

// listIndexes returns the indexes of the tables that can have records in c.keys.
func (c *entryCollector) listIndexes() (indexes []*catalog.BoundIndex, err error) {
	for _, name := range slices.Sorted(maps.Keys(c.finder.Catalog.Tables)) {
		table, err := c.finder.Catalog.BindStoredTable(name)
		if err != nil {
			return nil, err
		}
		if strings.HasPrefix(c.Keys.Start, table.Prefix) && !c.selectTableKeys(table.TableDeclaration).IsEmpty() {
			indexes = append(indexes, table.ListIndexesAndAggregates()...)
		}
	}
	return indexes, nil
}

// listTrimmedIndexPurges returns a purge of each whole index whose table has lost versions of c.keys to a retention policy. Their entry
// keys are unknown, and may still be in replaced nodes and in heads. The purges remove nothing above the history floor of the records.
func (c *entryCollector) listTrimmedIndexPurges(indexes []*catalog.BoundIndex) (purges []head.Purge) {
	for _, index := range indexes {
		var timestamp uint64
		for _, floor := range c.floors {
			if floor.Removal == head.RemovalTrimmed && floor.OverlapsRange(c.selectTableKeys(index.Table)) {
				timestamp = max(timestamp, floor.Timestamp)
			}
		}
		if timestamp != 0 {
			purges = append(purges, removal.NewKeyPurge(timestamp, index.GetAllKeys(), index.GetAllKeys()))
		}
	}
	return purges
}
