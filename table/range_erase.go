package table

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// maxCollectedSize is the bytes of entry keys after which an erasure purges those before it collects more.
const maxCollectedSize = 24 << 20

// entryCollector collects the keys of all index entries that the records of a range have had up to timestamp.
type entryCollector struct {
	*recordRange
	timestamp uint64
	finder    tableFinder

	entries map[uint64][]keyrange.Range
	size    int
	floors  head.HistoryFloors
	// minStubTimestamp is that of the oldest erased version, or head.MaxTimestamp.
	minStubTimestamp uint64
	// maxStubEndTimestamp is when the newest erased version was replaced, or 0.
	maxStubEndTimestamp uint64
	// oldest is the oldest value of the latest record, which is in table, until a manifest of that version is found.
	oldest tree.Entry
	table  *boundTable
	// unlistedIndexes has the indexes in which a version may have entries that no manifest lists.
	unlistedIndexes map[uint64]*boundIndex
}

// eraseVersions erases the ended index entries of r's records and then, by newPurge, their own versions.
func (r *recordRange) eraseVersions(ctx context.Context, newPurge func(timestamp uint64) head.Purge) error {
	timestamp := r.deletion.GetTimestamp()
	c, err := loadCatalog(ctx, r.engine)
	if err != nil {
		return err
	}
	collector := &entryCollector{
		recordRange: r, timestamp: timestamp, finder: tableFinder{catalog: c}, minStubTimestamp: head.MaxTimestamp,
		entries: map[uint64][]keyrange.Range{}, unlistedIndexes: map[uint64]*boundIndex{},
	}
	if err := collector.visitValues(ctx, r.keys, collector.addRecordVersion); err != nil {
		return err
	}
	collector.finishRecord()
	purgedTimestamp := collector.getMaxErasureTimestamp()
	indexes, err := collector.listIndexes()
	if err != nil {
		return err
	}
	if mayLackManifests, err := collector.wasErasedBeforeRestore(ctx); err != nil {
		return err
	} else if mayLackManifests {
		for _, index := range indexes {
			collector.unlistedIndexes[index.stored.ID] = index
		}
	}
	for _, id := range slices.Sorted(maps.Keys(collector.unlistedIndexes)) {
		index := collector.unlistedIndexes[id]
		err := collector.visitValues(ctx, index.getAllKeys(), func(entry tree.Entry) error {
			if r.keys.ContainsKey(index.getRecordKey(entry)) {
				collector.addKeys(id, entry.Key)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if err := eraseDroppedIndexes(ctx, r.engine, c); err != nil {
		return err
	}
	tombstonePurges, err := collector.listRestoredTombstonePurges(ctx, indexes)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if len(collector.entries[index.stored.ID]) == 0 {
			collector.addKeys(index.stored.ID, index.prefix) // No entry has this key. Any purge also removes what failed attempts have left in its scope.
		}
	}
	entryPurges := slices.Concat(collector.takePurges(), collector.listTrimmedIndexPurges(indexes), tombstonePurges)
	if err := r.EraseVersions(ctx, entryPurges, []head.Purge{newPurge(timestamp)}); err != nil {
		return err
	}
	return r.fenceErasedKeys(ctx, purgedTimestamp)
}

// eraseCheckpoints erases the progress of the backfills that have ever stopped at one of r.keys that matches pattern. An unfinished one starts again.
func (r *recordRange) eraseCheckpoints(ctx context.Context, pattern keyrange.Pattern) error {
	checkpoints := keyrange.ForPrefix(keyrange.TableNamespace + checkpointTag)
	timestamp, err := r.GetTimestamp(ctx, checkpoints)
	if err != nil {
		return err
	}
	var keys []string
	_, err = r.engine.GetReader().ScanVersions(ctx, checkpoints, timestamp, func(version tree.Entry) bool {
		var reached checkpoint
		if read.HasValue(&version) && json.Unmarshal([]byte(version.Value), &reached) == nil && r.keys.ContainsKey(string(reached.LastKey)) && pattern.MatchesKey(string(reached.LastKey)) {
			keys = append(keys, version.Key)
		}
		return true
	})
	if err != nil {
		return err
	}
	// These checkpoints may be later than the start time in ctx.
	return r.EraseKeys(removal.WithStartTime(ctx, time.Now()), slices.Compact(keys)...)
}

// visitValues passes the versions in keys that have a value to visit. It reads up to the
// present, because another erasure may have raised the history floor of an index above c.timestamp.
func (c *entryCollector) visitValues(ctx context.Context, keys keyrange.Range, visit func(tree.Entry) error) error {
	timestamp, err := c.GetTimestamp(ctx, keys)
	if err != nil {
		return err
	}
	var stubKey string // It is empty unless the previous version is a stub.
	return consumeEntries(func(visit func(tree.Entry) bool) error {
		floors, err := c.engine.GetReader().ScanVersions(ctx, keys, timestamp, visit)
		c.floors = c.floors.AddFloors(floors...)
		return err
	}, func(version tree.Entry) (bool, error) {
		if c.size >= maxCollectedSize {
			if err := c.EraseVersions(ctx, c.takePurges()); err != nil {
				return false, err
			}
		}
		if version.Key == stubKey {
			c.maxStubEndTimestamp = max(c.maxStubEndTimestamp, version.Timestamp)
		}
		if stubKey = ""; version.Flags&head.FlagErased != 0 {
			c.minStubTimestamp, stubKey = min(c.minStubTimestamp, version.Timestamp), version.Key
		}
		if !read.HasValue(&version) {
			return true, nil
		}
		return true, visit(version)
	})
}

// getMinErasureTimestamp returns the timestamp of the oldest stub or erasure floor that c has visited, or head.MaxTimestamp.
func (c *entryCollector) getMinErasureTimestamp() uint64 {
	timestamp := c.minStubTimestamp
	for _, floor := range c.floors {
		if floor.IsErasure() && floor.Timestamp != 0 {
			timestamp = min(timestamp, floor.Timestamp)
		}
	}
	return timestamp
}

// getMaxErasureTimestamp returns the timestamp at which all versions of the visited stubs and erasure floors had ended, or 0.
func (c *entryCollector) getMaxErasureTimestamp() uint64 {
	timestamp := c.maxStubEndTimestamp
	for _, floor := range c.floors {
		if floor.IsErasure() && floor.OverlapsRange(c.keys) {
			timestamp = max(timestamp, floor.Timestamp)
		}
	}
	return timestamp
}

func (c *entryCollector) addRecordVersion(version tree.Entry) error {
	table, err := c.finder.findTable(version.Key)
	if version.Timestamp <= c.timestamp && (table == nil || !table.isManifestKey(version.Key)) {
		c.erasedValues.addValue(&version)
	}
	switch {
	case errors.Is(err, errUnknownTable):
		return nil // It has been dropped, with its indexes.
	case table == nil:
		return err
	case !table.isManifestKey(version.Key):
		if version.Key != c.oldest.Key {
			c.finishRecord()
			c.oldest, c.table = version, table
		}
		return nil
	case version.Key == c.oldest.Key+manifestSuffix && version.Timestamp <= c.oldest.Timestamp:
		c.oldest = tree.Entry{}
	}
	keysByIndex, err := table.listManifestKeys(version)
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
	for _, index := range c.table.indexes {
		if c.oldest.Key != "" || index.stored.State == IndexDropping {
			c.unlistedIndexes[index.stored.ID] = index
		}
	}
}

func (c *entryCollector) addKeys(indexID uint64, keys ...string) {
	for _, key := range keys {
		end := keyrange.ForKey(key).End
		c.entries[indexID], c.size = append(c.entries[indexID], keyrange.Range{Start: end[:len(key)], End: end}), c.size+len(end)
	}
}

func (c *entryCollector) takePurges() (purges []head.Purge) {
	for _, id := range slices.Sorted(maps.Keys(c.entries)) {
		purge := removal.NewKeyPurge(c.timestamp, keyrange.ForPrefix(getEntryPrefix(id)), c.entries[id]...)
		purge.SetEntryFingerprint()
		purges = append(purges, purge)
	}
	clear(c.entries)
	c.size = 0
	return purges
}

// selectTableKeys returns the part of c.keys, which has table.prefix, that the records of table can have.
func (c *entryCollector) selectTableKeys(table *tableDeclaration) keyrange.Range {
	return c.keys.IntersectRange(keyrange.ForPrefix(table.getParentPrefix(c.keys.Start) + table.infix))
}

// listIndexes returns the indexes of the tables that can have records in c.keys.
func (c *entryCollector) listIndexes() (indexes []*boundIndex, err error) {
	for _, name := range slices.Sorted(maps.Keys(c.finder.catalog.Tables)) {
		table, err := c.finder.catalog.bindStoredTable(name)
		if err != nil {
			return nil, err
		}
		if strings.HasPrefix(c.keys.Start, table.prefix) && !c.selectTableKeys(table.tableDeclaration).IsEmpty() {
			indexes = append(indexes, table.indexes...)
		}
	}
	return indexes, nil
}

// listTrimmedIndexPurges returns a purge of each whole index whose table has lost versions of c.keys to a retention policy. Their entry
// keys are unknown, and may still be in replaced nodes and in heads. The purges remove nothing above the history floor of the records.
func (c *entryCollector) listTrimmedIndexPurges(indexes []*boundIndex) (purges []head.Purge) {
	for _, index := range indexes {
		var timestamp uint64
		for _, floor := range c.floors {
			if floor.Removal == head.RemovalTrimmed && !floor.IsErasure() && floor.OverlapsRange(c.selectTableKeys(index.table)) {
				timestamp = max(timestamp, floor.Timestamp)
			}
		}
		if timestamp != 0 {
			purges = append(purges, removal.NewKeyPurge(timestamp, index.getAllKeys(), index.getAllKeys()))
		}
	}
	return purges
}
