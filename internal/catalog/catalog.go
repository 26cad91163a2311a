package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/indexfield"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

const (
	Key    = keyrange.TableNamespace + CatalogTag
	Format = 2
	// maxDroppedTableCount bounds catalog.DroppedTables.
	maxDroppedTableCount = 256
	// maxGrownSize bounds a catalog with a new table or index. The rest of the value's limit is for the states of builds and drops.
	maxGrownSize = ledger.MaxValueSize * 7 / 8
)

// Catalog is the stored schema of all tables. A cached catalog is immutable.
type Catalog struct {
	Format int `json:"format"`
	// Version rises with each change. Fences are compared with it.
	Version     uint64                  `json:"version"`
	LastIndexID uint64                  `json:"last_index_id"`
	Tables      map[string]*StoredTable `json:"tables"`
	// ReclaimedIndexIDs has dropped indexes that have no entries. No object has a key of those in ErasedIndexIDs.
	ReclaimedIndexIDs []uint64 `json:"reclaimed_index_ids,omitempty"`
	ErasedIndexIDs    []uint64 `json:"erased_index_ids,omitempty"`
	// DroppedTables names the last dropped tables, which only a write registers. Version 0.4 clears it when it changes the catalog.
	DroppedTables []string `json:"dropped_tables,omitempty"`
	// LegacyTimestamp is at or above every commit from before format 3, and below every one with an envelope. It is 0 if version 0.5 has finalized that format.
	LegacyTimestamp uint64 `json:"legacy_timestamp,omitempty"`

	// Timestamp is that of the commit of this version. Writes that use the version
	// commit above it, so that a snapshot, and an export of it, has their schema.
	Timestamp uint64 `json:"-"`
	// MinNextTimestamp is what an edit requires the commit of the next version to exceed.
	MinNextTimestamp uint64 `json:"-"`
	// HasFormat4 lets an edit add indexes that version 0.5 cannot maintain.
	HasFormat4 bool `json:"-"`
	// sizeLimit, if set, is the most bytes with which an edit may store the next version.
	sizeLimit int
	// storedSize is the size of the encoded value.
	storedSize int
	// This version was first seen at loadedAt, which is LoadedSequence in the instance's order of events.
	loadedAt       time.Time
	LoadedSequence uint64 `json:"-"`
}

type StoredTable struct {
	KeyType string         `json:"key_type"`
	Indexes []*StoredIndex `json:"indexes"`
	// Dropped has the indexes that DropIndex has removed and that have not been built again.
	Dropped []DroppedIndex `json:"dropped,omitempty"`
	// SchemaVersion is the highest schema version of a record.
	SchemaVersion uint64 `json:"schema_version,omitempty"`
	// SchemaChanges has the members that the schema versions change.
	SchemaChanges recordvalue.ChangeList `json:"schema_changes,omitzero"`
	// Float64Positions has the elements of the key that a writer has declared as float64.
	Float64Positions []int `json:"float64_positions,omitempty"`
	// HasLeases means that a writer has declared the table as a table.LeaseTable.
	HasLeases bool `json:"has_leases,omitempty"`
	// DropVersion, if set, is the version of the catalog in which DropTable began.
	DropVersion uint64 `json:"drop_version,omitempty"`
	// StaleManifestVersion, if set, is the version that has removed an index whose values the manifests still have.
	// ManifestScrubVersion is the last version that has recorded a scrub of them.
	StaleManifestVersion uint64 `json:"stale_manifest_version,omitempty"`
	ManifestScrubVersion uint64 `json:"manifest_scrub_version,omitempty"`
}

type DroppedIndex struct {
	Name       string `json:"name"`
	Definition string `json:"definition"`
}

func (t *StoredTable) WasDropped(d *IndexDeclaration) bool {
	return slices.ContainsFunc(t.Dropped, d.matchesDropped)
}

type StoredIndex struct {
	Name       string `json:"name"`
	Definition string `json:"definition"`
	// ID is part of each entry's key and is never reused, so the entries of a dropped index are never read.
	ID    uint64               `json:"id"`
	State tabletype.IndexState `json:"state"`
	// ReadyTimestamp is the lowest timestamp at which the index is complete. It is 0 only if the index was registered with its table.
	ReadyTimestamp uint64          `json:"ready_timestamp"`
	Versioning     versioningState `json:"versioning,omitempty"`
	// VersionedTimestamp is at or above every commit that has changed a record and not its entries.
	VersionedTimestamp uint64 `json:"versioned_timestamp,omitempty"`
	// DuplicateHashes is set once a backfill has visited every record and found
	// duplicates. Every record has the entries of its values with other hashes. See Duplicates.
	DuplicateHashes []uint64        `json:"duplicate_hashes,omitempty"`
	Conversion      IndexConversion `json:"conversion,omitzero"`
	// HasReaders is set in an aggregate whose drop began when it was ready. Writes then keep its totals exact.
	HasReaders bool `json:"has_readers,omitempty"`
	// Decoders is the result of indexfield.Definition.GetDecoders in a program that has written the table. It is nil if none has recorded it.
	Decoders []indexfield.Decoder `json:"decoders,omitempty"`
}

// IndexConversion is set while the entries of a function index are compared with the declared Definition that
// is to replace it, or while a declared index gets its zero texts. Only programs with that definition can store records. It began in the catalog's Version.
type IndexConversion struct {
	Definition string `json:"definition"`
	Version    uint64 `json:"version"`
	// IsFenced is set in a unique index that gets its zero texts, once no writer with the former definition can commit.
	IsFenced bool `json:"is_fenced,omitempty"`
}

// HasStateOf reports whether x, which may be nil, is the same index as other and in the same state.
func (x *StoredIndex) HasStateOf(other *StoredIndex) bool {
	return x != nil && x.ID == other.ID && x.State == other.State && x.Definition == other.Definition && x.Conversion == other.Conversion
}

// FindIndex returns nil if t, which is nil once it is dropped, has no index called name.
func (t *StoredTable) FindIndex(name string) *StoredIndex {
	if t == nil {
		return nil
	}
	if position := slices.IndexFunc(t.Indexes, func(index *StoredIndex) bool { return index.Name == name }); position >= 0 {
		return t.Indexes[position]
	}
	return nil
}

func (c *Catalog) AddTable(d *TableDeclaration) {
	table := &StoredTable{KeyType: d.KeyType, Float64Positions: d.Float64Positions, HasLeases: d.HasLeases}
	if d.Values != nil {
		table.SchemaVersion = d.Values.Version
		table.SchemaChanges.AddChanges(d.Values)
	}
	for _, index := range d.GetIndexes() {
		c.AddIndex(table, index, tabletype.IndexReady)
	}
	c.Tables[d.Name], c.sizeLimit = table, maxGrownSize
}

// IsAggregate reports whether x is a count or a sum.
func (x *StoredIndex) IsAggregate() bool {
	return tabletype.IndexInfo{Definition: x.Definition}.IsAggregate()
}

func (c *Catalog) DeleteTable(name string) {
	delete(c.Tables, name)
	names := append(slices.DeleteFunc(c.DroppedTables, func(dropped string) bool { return dropped == name }), name)
	c.DroppedTables = names[max(len(names)-maxDroppedTableCount, 0):]
}

// IsTableNewSince reports whether c lacks the table called name, and proves that it has not been dropped after version.
func (c *Catalog) IsTableNewSince(name string, version uint64) bool {
	// Each drop ends in a version of its own.
	hasAllNames := len(c.DroppedTables) < maxDroppedTableCount || version != 0 && c.Version < version+maxDroppedTableCount
	return c.Tables[name] == nil && hasAllNames && !slices.Contains(c.DroppedTables, name)
}

func (c *Catalog) AddIndex(table *StoredTable, d *IndexDeclaration, state tabletype.IndexState) {
	if !c.HasFormat4 {
		d = d.WithoutZeroTexts()
	}
	c.LastIndexID++
	c.sizeLimit = maxGrownSize
	table.Dropped = slices.DeleteFunc(table.Dropped, d.matchesDropped)
	stored := &StoredIndex{Name: d.Name, Definition: d.GetInitialDefinition(), ID: c.LastIndexID, State: state, Versioning: VersioningOff, Decoders: d.Fields.GetDecoders()}
	if d.IsPaginated && state == tabletype.IndexReady {
		stored.Versioning = VersioningOn
	}
	table.Indexes = append(table.Indexes, stored)
}

func (d *TableDeclaration) NewDroppedError() error {
	return fmt.Errorf("%w: table %q is being dropped; if DropTable was interrupted, repeat it or resume its job", ErrSchemaMismatch, d.Name)
}

// GetTable returns the stored form of a table that has been registered.
func (c *Catalog) GetTable(d *TableDeclaration) (*StoredTable, error) {
	table := c.Tables[d.Name]
	if table == nil || table.DropVersion != 0 {
		return nil, d.NewDroppedError()
	}
	if err := c.CheckKeyType(d); err != nil {
		return nil, err
	}
	return table, nil
}

func ReadCatalog(ctx context.Context, source engine.Source) (*Catalog, error) {
	entries, err := source.GetEntries(ctx, Key)
	if err != nil {
		return nil, err
	}
	return DecodeCatalog(entries[0])
}

func DecodeCatalog(entry tree.Entry) (*Catalog, error) {
	c := &Catalog{Format: Format, Tables: map[string]*StoredTable{}, Timestamp: entry.Timestamp, storedSize: len(entry.Value)}
	if entry.IsTombstone() {
		return c, nil
	}
	err := json.Unmarshal([]byte(entry.Value), c)
	if c.Format > Format {
		return nil, fmt.Errorf("%w: the table catalog has format %d, this release reads %d", ledger.ErrNewerFormat, c.Format, Format)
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

// versioningState says whether the entries of an index name the versions of their records.
//
// An update of a record leaves its unchanged entries alone, so a read takes the records from its own transaction, and a cursor
// needs a snapshot of the table's partitions too. In a versioned index, every write rewrites all entries of its record, and the version
// of a record is that at the timestamp of its entry or, if that is higher, at StoredIndex.VersionedTimestamp. A snapshot of
// the index's partitions then suffices. An index stays versioned for good. See journal/table-api-cost.md.
type versioningState string

const (
	VersioningOff versioningState = "off"
	// VersioningStarting means that writes rewrite entries, and that earlier ones may still commit.
	VersioningStarting versioningState = "starting"
	// VersioningOn is also the state of every index of catalog format 1.
	VersioningOn versioningState = ""
)
