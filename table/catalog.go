package table

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

const (
	catalogKey    = keyrange.TableNamespace + catalogTag
	catalogFormat = 2
	// maxDroppedTableCount bounds catalog.DroppedTables.
	maxDroppedTableCount = 256
)

// IndexState is the phase of a stored index.
type IndexState string

// An index that is added to an existing table passes through these states in order.
const (
	// IndexDeleteOnly means that writes remove entries and add none.
	IndexDeleteOnly IndexState = "delete-only"
	// IndexBuilding means that writes maintain the index, which lacks entries of older records.
	IndexBuilding IndexState = "building"
	// IndexReady means that the index is complete. Only this state allows reads.
	IndexReady IndexState = "ready"
	// IndexDropping means that writes maintain the index for readers that have not been fenced yet.
	IndexDropping IndexState = "dropping"
)

// catalog is the stored schema of all tables. A cached catalog is immutable.
type catalog struct {
	Format int `json:"format"`
	// Version rises with each change. Fences are compared with it.
	Version     uint64                  `json:"version"`
	LastIndexID uint64                  `json:"last_index_id"`
	Tables      map[string]*storedTable `json:"tables"`
	// ReclaimedIndexIDs has dropped indexes that have no entries. No object has a key of those in ErasedIndexIDs.
	ReclaimedIndexIDs []uint64 `json:"reclaimed_index_ids,omitempty"`
	ErasedIndexIDs    []uint64 `json:"erased_index_ids,omitempty"`
	// DroppedTables names the last dropped tables, which reads do not register. An earlier release that changes the catalog clears it.
	DroppedTables []string `json:"dropped_tables,omitempty"`

	// timestamp is that of the commit of this version. Writes that use the version
	// commit above it, so that a snapshot, and an export of it, has their schema.
	timestamp uint64
	// minNextTimestamp is what an edit requires the commit of the next version to exceed.
	minNextTimestamp uint64
	// This version was first seen at loadedAt, which is loadedSequence in the instance's order of events.
	loadedAt       time.Time
	loadedSequence uint64
}

type storedTable struct {
	KeyType string         `json:"key_type"`
	Indexes []*storedIndex `json:"indexes"`
	// Dropped has the indexes that DropIndex has removed and that have not been built again.
	Dropped []droppedIndex `json:"dropped,omitempty"`
	// DropVersion, if set, is the version of the catalog in which DropTable began.
	DropVersion uint64 `json:"drop_version,omitempty"`
}

type droppedIndex struct {
	Name       string `json:"name"`
	Definition string `json:"definition"`
}

func (t *storedTable) wasDropped(d *indexDeclaration) bool {
	return slices.Contains(t.Dropped, droppedIndex{d.name, d.getDefinition()})
}

type storedIndex struct {
	Name       string `json:"name"`
	Definition string `json:"definition"`
	// ID is part of each entry's key and is never reused, so the entries of a dropped index are never read.
	ID    uint64     `json:"id"`
	State IndexState `json:"state"`
	// ReadyTimestamp is the lowest timestamp at which the index is complete. It is 0 only if the index was registered with its table.
	ReadyTimestamp uint64          `json:"ready_timestamp"`
	Versioning     versioningState `json:"versioning,omitempty"`
	// VersionedTimestamp is at or above every commit that has changed a record and not its entries.
	VersionedTimestamp uint64 `json:"versioned_timestamp,omitempty"`
	// DuplicateHashes is set once a backfill has visited every record and found
	// duplicates. Every record has the entries of its values with other hashes.
	DuplicateHashes []uint64 `json:"duplicate_hashes,omitempty"`
}

// hasStateOf reports whether x, which may be nil, is the same index as other and in the same state.
func (x *storedIndex) hasStateOf(other *storedIndex) bool {
	return x != nil && x.ID == other.ID && x.State == other.State
}

// findIndex returns nil if t, which is nil once it is dropped, has no index called name.
func (t *storedTable) findIndex(name string) *storedIndex {
	if t == nil {
		return nil
	}
	if position := slices.IndexFunc(t.Indexes, func(index *storedIndex) bool { return index.Name == name }); position >= 0 {
		return t.Indexes[position]
	}
	return nil
}

func (c *catalog) addTable(d *tableDeclaration) {
	table := &storedTable{KeyType: d.keyType}
	for _, index := range d.getIndexes() {
		c.addIndex(table, index, IndexReady)
	}
	c.Tables[d.name] = table
}

func (c *catalog) deleteTable(name string) {
	delete(c.Tables, name)
	names := append(slices.DeleteFunc(c.DroppedTables, func(dropped string) bool { return dropped == name }), name)
	c.DroppedTables = names[max(len(names)-maxDroppedTableCount, 0):]
}

// isTableDropped reports whether DropTable has removed the table called name, and no write has created it anew.
func (c *catalog) isTableDropped(name string) bool {
	return c.Tables[name] == nil && slices.Contains(c.DroppedTables, name)
}

func (c *catalog) addIndex(table *storedTable, d *indexDeclaration, state IndexState) {
	c.LastIndexID++
	table.Dropped = slices.DeleteFunc(table.Dropped, func(dropped droppedIndex) bool { return dropped == droppedIndex{d.name, d.getDefinition()} })
	table.Indexes = append(table.Indexes, &storedIndex{Name: d.name, Definition: d.getDefinition(), ID: c.LastIndexID, State: state, Versioning: versioningOff})
}

func (d *tableDeclaration) newDroppedError() error {
	return fmt.Errorf("%w: table %q is being dropped; if DropTable was interrupted, call it again", ErrSchemaMismatch, d.name)
}

// getTable returns the stored form of a table that has been registered.
func (c *catalog) getTable(d *tableDeclaration) (*storedTable, error) {
	table := c.Tables[d.name]
	if table == nil || table.DropVersion != 0 {
		return nil, d.newDroppedError()
	}
	if table.KeyType != d.keyType {
		return nil, fmt.Errorf("%w: table %q is declared with key %s and stored with key %s", ErrSchemaMismatch, d.name, d.keyType, table.KeyType)
	}
	return table, nil
}

func readCatalog(ctx context.Context, source engine.Source) (*catalog, error) {
	entries, err := source.GetEntries(ctx, catalogKey)
	if err != nil {
		return nil, err
	}
	return decodeCatalog(entries[0])
}

func decodeCatalog(entry tree.Entry) (*catalog, error) {
	c := &catalog{Format: catalogFormat, Tables: map[string]*storedTable{}, timestamp: entry.Timestamp}
	if entry.IsTombstone() {
		return c, nil
	}
	err := json.Unmarshal([]byte(entry.Value), c)
	if c.Format > catalogFormat {
		return nil, fmt.Errorf("%w: the table catalog has format %d, this release reads %d", ledger.ErrNewerFormat, c.Format, catalogFormat)
	}
	isValid := err == nil && c.Tables != nil
	for _, table := range c.Tables {
		isValid = isValid && table != nil && !slices.Contains(table.Indexes, nil)
	}
	if !isValid {
		return nil, fmt.Errorf("%w: the table catalog is malformed", ledger.ErrCorrupt)
	}
	return c, nil
}

// catalogCache is the newest catalog that one instance has seen.
type catalogCache struct {
	newest atomic.Pointer[catalog]
	// registrationLock keeps the instance's calls from racing to register tables.
	registrationLock *semaphore.Weighted
	// buildLock keeps its writes from racing to build the indexes of empty tables.
	buildLock *semaphore.Weighted
	// versioningLock lets its first cursors share one change of the schema.
	versioningLock *semaphore.Weighted
	initialization sync.Once
}

func getCatalogCache(e *engine.Engine) *catalogCache {
	cache := engine.GetExtensionState[catalogCache](e)
	cache.initialization.Do(func() {
		cache.registrationLock, cache.buildLock, cache.versioningLock = semaphore.NewWeighted(1), semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	})
	return cache
}

// cacheCatalog returns the newer of c and the cached catalog, and caches that.
func cacheCatalog(e *engine.Engine, c *catalog) *catalog {
	c.loadedAt, c.loadedSequence = time.Now(), e.GetResolver().Partitions.GetSequence()
	for cache := getCatalogCache(e); ; {
		cached := cache.newest.Load()
		if cached != nil && cached.Version >= c.Version {
			return cached
		}
		if cache.newest.CompareAndSwap(cached, c) {
			return c
		}
	}
}

// loadCatalog returns a catalog that was current during the call.
func loadCatalog(ctx context.Context, e *engine.Engine) (*catalog, error) {
	reader := e.GetReader()
	session := newCurrentSession(e)
	if getCatalogCache(e).newest.Load() == nil {
		// In a small database, these have the upper levels of whatever the call reads after the catalog.
		reader.PrefetchNamespace(ctx, keyrange.TableNamespace)
		reader.PrefetchNamespace(ctx, keyrange.UserNamespace)
	}
	c, err := readCatalog(ctx, session)
	if err != nil {
		return nil, err
	}
	return cacheCatalog(e, c), nil
}

// replaceFencedCatalog caches a catalog above version, which a fence has refused.
func replaceFencedCatalog(ctx context.Context, e *engine.Engine, version uint64) error {
	if getCatalogCache(e).newest.Load().Version > version {
		return nil
	}
	c, err := loadCatalog(ctx, e)
	if err == nil && c.Version <= version {
		return fmt.Errorf("%w: a partition requires a table catalog above the stored version %d", ledger.ErrCorrupt, c.Version)
	}
	return err
}

// updateCatalog calls edit in a transaction, and stores the catalog if edit reports a change. It returns the result.
func updateCatalog(ctx context.Context, e *engine.Engine, edit func(*catalog) (bool, error)) (*catalog, error) {
	var c *catalog
	commit, err := e.RunTransaction(ctx, nil, func(tx *engine.Tx) (err error) {
		if c, err = readCatalog(ctx, tx.GetTransaction()); err != nil {
			return err
		}
		if isChanged, err := edit(c); err != nil || !isChanged {
			return err
		}
		c.Format, c.Version = catalogFormat, c.Version+1
		tx.GetTransaction().RequireCommitAfter(c.minNextTimestamp)
		data, err := json.Marshal(c)
		tx.GetTransaction().AddWrite(head.Write{Operation: head.OperationPut, Key: catalogKey, Value: string(data)})
		return err
	})
	if err != nil {
		return nil, err
	}
	c.timestamp = max(c.timestamp, commit.Timestamp)
	cacheCatalog(e, c)
	return c, nil
}

// registerTable returns a catalog that has d. Every write needs such a catalog,
// so a table that the catalog lacks is empty, and its indexes are complete.
func registerTable(ctx context.Context, e *engine.Engine, d *tableDeclaration) (*catalog, error) {
	cache := getCatalogCache(e)
	if err := cache.registrationLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer cache.registrationLock.Release(1)
	if c := cache.newest.Load(); c != nil && c.Tables[d.name] != nil {
		return c, nil
	}
	c, err := updateCatalog(ctx, e, func(c *catalog) (bool, error) {
		if c.Tables[d.name] != nil {
			return false, nil
		}
		c.addTable(d)
		return true, nil
	})
	return c, engine.HideUnknownOutcome(err) // The caller has not sent its own writes.
}

// loadTableCatalog returns a catalog that has d and was current during the call.
func loadTableCatalog(ctx context.Context, e *engine.Engine, d *tableDeclaration) (*catalog, error) {
	c, err := loadCatalog(ctx, e)
	if err == nil && c.Tables[d.name] == nil {
		return registerTable(ctx, e, d)
	}
	return c, err
}

// loadCatalogForRead is loadTableCatalog, except that it does not register a dropped table.
func loadCatalogForRead(ctx context.Context, e *engine.Engine, d *tableDeclaration) (*catalog, error) {
	c, err := loadCatalog(ctx, e)
	if err == nil && c.Tables[d.name] == nil && !c.isTableDropped(d.name) {
		return registerTable(ctx, e, d)
	}
	return c, err
}

// bindToCatalog calls bind with the cached catalog. Fences reveal a success that
// is outdated. Nothing reveals an outdated failure, so it repeats that with the current catalog.
func bindToCatalog[T any](ctx context.Context, e *engine.Engine, d *tableDeclaration, bind func(*catalog) (*T, error)) (*T, error) {
	if c := getCatalogCache(e).newest.Load(); c != nil && c.Tables[d.name] != nil {
		if bound, err := bind(c); err == nil {
			return bound, nil
		}
	}
	c, err := loadTableCatalog(ctx, e, d)
	if err != nil {
		return nil, err
	}
	return bind(c)
}
