package table

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Kind tells tables, logs and counters apart.
type Kind string

// Kinds of collections.
const (
	KindTable   Kind = "table"
	KindLog     Kind = "log"
	KindCounter Kind = "counter"
)

var kindTags = map[Kind]string{KindTable: tableTag, KindLog: logTag, KindCounter: counterTag}

// CollectionInfo is the stored schema of a table, log or counter.
type CollectionInfo struct {
	// Name is "group/name" in a group.
	Name string
	Kind Kind
	// KeyTypes is as in tuple.Codec.GetElementTypes. In a group, the first ParentLength are the parent's.
	KeyTypes     []string
	ParentLength int
	Indexes      []IndexInfo
	// DroppedIndexNames has the indexes that DropIndex has removed from the schema. If it was interrupted, they may still have entries.
	DroppedIndexNames []string
}

// InventoryOptions configures ListCollections. The zero value is valid.
type InventoryOptions struct {
	// AllParents searches every parent of each group for logs and counters, with one seek for each parent and collection.
	AllParents bool
	// AsOf, if set, selects the collections of that time. If one may be missing, the error is ledger.ErrHistoryUnavailable.
	AsOf ledger.Timestamp
}

// Inventory is the result of ListCollections.
type Inventory struct {
	// Collections is sorted by name and kind.
	Collections []CollectionInfo
	// IsPartial means that a group has parents that were not searched. A log or counter that only they use is missing.
	IsPartial bool
}

// maxSampleSeekCount bounds the seeks in each of a group's first maxSearchWidth pieces, without InventoryOptions.AllParents.
const maxSampleSeekCount, maxSearchWidth = 64, 32

// ListCollections returns the tables that the database has recorded, and the logs and
// counters that it finds in the stored keys. It needs no declarations.
func ListCollections(ctx context.Context, db *ledger.DB, options InventoryOptions) (Inventory, error) {
	s := newCollectionSearch(db)
	if options.AsOf != 0 {
		s.snapshot = read.BuildOptions([]ledger.ReadOption{ledger.AsOf(options.AsOf)}).AsOf
	}
	err := s.engine.RunUnboundedOperation(ctx, "list_collections", func(ctx context.Context) error {
		for _, tag := range []string{counterTag, logTag} {
			if _, err := s.searchPrefix(ctx, keyrange.TableNamespace+tag, false); err != nil {
				return err
			}
		}
		if err := s.searchGroups(ctx, !options.AllParents); err != nil {
			return err
		}
		return s.addTables(ctx)
	})
	if err != nil {
		return Inventory{}, err
	}
	return Inventory{slices.SortedFunc(maps.Values(s.found), func(first, second CollectionInfo) int {
		return cmp.Or(cmp.Compare(first.Name, second.Name), cmp.Compare(first.Kind, second.Kind))
	}), s.isPartial}, nil
}

// HasCollections reports, with one seek, whether the database has a table, log or counter.
func HasCollections(ctx context.Context, db *ledger.DB) (bool, error) {
	return runRead(ctx, db, nil, func(tx *ledger.ReadTx) (bool, error) {
		run := engine.UnwrapHandle(tx).GetRun()
		first, err := run.Source.GetRange(run.Context, read.Scan{Keys: keyrange.ForPrefix(keyrange.TableNamespace), Limit: 1, OmitsValues: true})
		return len(first) > 0, err
	})
}

// collectionSearch derives schemas from stored data. Only tables are in the catalog, so that appends and adds need not read it.
type collectionSearch struct {
	engine    *engine.Engine
	found     map[collectionID]CollectionInfo
	isPartial bool
	// snapshot is nil for the current state. If includesHistory is set, the search also finds the keys that were deleted before it.
	snapshot        *read.Snapshot
	includesHistory bool
}

type collectionID struct {
	name string
	kind Kind
}

func newCollectionSearch(db *ledger.DB) *collectionSearch {
	return &collectionSearch{engine: engine.UnwrapHandle(db), found: map[collectionID]CollectionInfo{}}
}

func (s *collectionSearch) addTables(ctx context.Context) error {
	c, err := loadCatalog(ctx, s.engine)
	if err == nil && s.snapshot != nil {
		c, err = readCatalog(ctx, s.newSession())
	}
	if err != nil {
		return err
	}
	for name, table := range c.Tables {
		if s.found[collectionID{name, KindTable}], err = table.describeTable(name); err != nil {
			return err
		}
	}
	return nil
}

func (t *storedTable) describeTable(name string) (CollectionInfo, error) {
	keyTypes, rest := cutElementTypes(t.KeyType)
	parentLength, err := strconv.Atoi(strings.TrimPrefix(rest, "parent="))
	if err != nil || parentLength < 0 || parentLength > len(keyTypes) {
		return CollectionInfo{}, fmt.Errorf("%w: the catalog has the malformed key type %q for table %q", ledger.ErrCorrupt, t.KeyType, name)
	}
	info := CollectionInfo{Name: name, Kind: KindTable, KeyTypes: keyTypes, ParentLength: parentLength, Indexes: t.describeIndexes()}
	for _, dropped := range t.Dropped {
		info.DroppedIndexNames = append(info.DroppedIndexNames, dropped.Name)
	}
	return info, nil
}

// cutElementTypes splits a stored key type or index definition, which starts as "(string, integer) ".
func cutElementTypes(definition string) (types []string, rest string) {
	list, rest, _ := strings.Cut(strings.TrimPrefix(definition, "("), ") ")
	return strings.Fields(strings.ReplaceAll(list, ",", "")), rest
}

func (s *collectionSearch) searchGroups(ctx context.Context, isSample bool) error {
	_, err := s.seekPrefixes(ctx, keyrange.ForPrefix(keyrange.TableNamespace+groupTag), false, func(key string) (string, error) {
		_, prefix, _ := cutGroup(key)
		isPartial, err := s.searchPrefix(ctx, prefix, isSample)
		s.isPartial = s.isPartial || isPartial
		return prefix, err
	})
	return err
}

// searchPrefix adds the logs and counters that have keys with prefix. It reads partitions in parallel.
func (s *collectionSearch) searchPrefix(ctx context.Context, prefix string, isSample bool) (isPartial bool, err error) {
	for scan := (read.Scan{Keys: keyrange.ForPrefix(prefix)}); ; {
		var pieces []keyrange.Range
		pieces, scan.Keys = s.engine.GetReader().CutRange(ctx, scan, maxSearchWidth, getSearchPrefix)
		found, hasMore := make([]map[collectionID]CollectionInfo, len(pieces)), make([]bool, len(pieces))
		err := background.RunParallel(ctx, len(pieces), func(ctx context.Context, index int) (err error) {
			found[index] = map[collectionID]CollectionInfo{}
			hasMore[index], err = s.seekPrefixes(ctx, pieces[index], isSample, func(key string) (string, error) {
				info, prefix := parseCollectionKey(key)
				if info.Kind == KindLog || info.Kind == KindCounter {
					found[index][collectionID{info.Name, info.Kind}] = info
				}
				return prefix, nil
			})
			return err
		})
		for _, collections := range found {
			maps.Copy(s.found, collections)
		}
		if err != nil || isSample || scan.Keys.IsEmpty() {
			return slices.Contains(hasMore, true) || !scan.Keys.IsEmpty(), err
		}
	}
}

// getSearchPrefix returns the prefix of the parent of key or, outside groups, of its kind.
func getSearchPrefix(key string) string {
	if header, prefix, isGrouped := cutGroup(key); isGrouped {
		return layout{prefix: prefix, parentLength: header.ParentLength}.getParentPrefix(key)
	}
	return key[:min(len(key), len(keyrange.TableNamespace+logTag))]
}

func (s *collectionSearch) newSession() *read.Session {
	if s.snapshot == nil {
		return newCurrentSession(s.engine)
	}
	return s.engine.GetReader().NewSnapshotSession(s.snapshot, nil)
}

// getFirstEntry returns a version of the first of keys, or none.
func (s *collectionSearch) getFirstEntry(ctx context.Context, session *read.Session, keys keyrange.Range) (first []tree.Entry, err error) {
	if !s.includesHistory {
		return session.GetRange(ctx, read.Scan{Keys: keys, Limit: 1, OmitsValues: true})
	}
	_, err = s.engine.GetReader().ScanVersions(ctx, keys, s.snapshot.Timestamp, func(version tree.Entry) bool {
		first = []tree.Entry{version}
		return false
	})
	return first, err
}

// searchHistory is searchPrefix for all stored versions.
func (s *collectionSearch) searchHistory(ctx context.Context, prefix string) (err error) {
	history := collectionSearch{engine: s.engine, found: s.found, includesHistory: true}
	if history.snapshot, err = openSnapshot(ctx, s.engine, keyrange.ForPrefix(prefix)); err == nil {
		_, err = history.searchPrefix(ctx, prefix, false)
	}
	return err
}

// listErasedPrefixes returns the prefixes, of streams and parents, that start with prefix and that the history floors record
// as erased. Nothing else names one whose erasure was interrupted between the removal of its versions and of their copies.
func (s *collectionSearch) listErasedPrefixes(ctx context.Context, prefix string) (prefixes []string, err error) {
	partitions := s.engine.GetResolver().Partitions
	segments, err := partitions.LoadRange(ctx, keyrange.ForPrefix(prefix), partitions.RequireFresh())
	for _, segment := range segments {
		for _, floor := range segment.View.HistoryFloors {
			// Any other floor starts at the boundary of a merge.
			startsAtPrefix := floor.IsJoinedErasure() || keyrange.ForPrefix(floor.Keys.Start).ContainsRange(floor.Keys)
			if floor.IsErasure() && startsAtPrefix && strings.HasPrefix(floor.Keys.Start, prefix) {
				prefixes = append(prefixes, floor.Keys.Start)
			}
		}
	}
	return prefixes, err
}

// seekPrefixes passes the first of keys to visit, and continues after the keys with the prefix that it returns.
func (s *collectionSearch) seekPrefixes(ctx context.Context, keys keyrange.Range, isSample bool, visit func(key string) (string, error)) (hasMore bool, err error) {
	session := s.newSession()
	for seekCount := 0; !keys.IsEmpty(); seekCount++ {
		first, err := s.getFirstEntry(ctx, session, keys)
		if err != nil || len(first) == 0 {
			return false, err
		}
		if isSample && seekCount == maxSampleSeekCount {
			return true, nil
		}
		prefix, err := visit(first[0].Key)
		if err != nil {
			return false, err
		}
		keys.Start = keyrange.ForPrefix(prefix).End
	}
	return false, nil
}

// parseCollectionKey returns the collection of an internal key, and the prefix of that collection's keys under
// the same parent. For a key of no collection, such as an idempotency record, info is zero.
func parseCollectionKey(key string) (info CollectionInfo, prefix string) {
	rest, parent := key[len(keyrange.TableNamespace):], ""
	if header, groupPrefix, isGrouped := cutGroup(key); groupPrefix != "" {
		if parent, rest, _ = tuple.CutElements(key[len(groupPrefix):], header.ParentLength); !isGrouped || rest == "" {
			return CollectionInfo{}, key
		}
		info.Name, info.ParentLength = header.Name+"/", header.ParentLength
	}
	for kind, tag := range kindTags {
		if named, hasTag := strings.CutPrefix(rest, tag); hasTag {
			encoded, elements, _ := tuple.CutElements(named, 1)
			if name, err := nameCodec.DecodeKey(encoded); err == nil {
				info.Name, info.Kind, info.KeyTypes = info.Name+name, kind, tuple.ListElementTypes(parent+elements)
				return info, key[:len(key)-len(elements)]
			}
		}
	}
	return CollectionInfo{}, key[:len(key)-len(rest)+1]
}
