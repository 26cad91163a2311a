package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
	"github.com/nuvola-fleet/ledger/tuple"
)

var KindTags = map[tabletype.Kind]string{tabletype.KindTable: TableTag, tabletype.KindLog: LogTag, tabletype.KindCounter: CounterTag}

// maxSampleSeekCount bounds the seeks in each of a group's first maxSearchWidth pieces, without InventoryOptions.AllParents.
const maxSampleSeekCount, maxSearchWidth = 64, 32

// CollectionSearch derives schemas from stored data. Only tables are in the catalog, so that appends and adds need not read it.
type CollectionSearch struct {
	Engine    *engine.Engine
	Found     map[CollectionID]tabletype.CollectionInfo
	IsPartial bool
	// Snapshot is nil for the current state. If includesHistory is set, the search also finds the keys that were deleted before it.
	Snapshot        *read.Snapshot
	includesHistory bool
}

type CollectionID struct {
	Name string
	Kind tabletype.Kind
}

func NewCollectionSearch(db *ledger.DB) *CollectionSearch {
	return &CollectionSearch{Engine: engine.UnwrapHandle(db), Found: map[CollectionID]tabletype.CollectionInfo{}}
}

func (s *CollectionSearch) AddTables(ctx context.Context) error {
	c, err := LoadCatalog(ctx, s.Engine)
	if err == nil && s.Snapshot != nil {
		c, err = ReadCatalog(ctx, s.newSession())
	}
	if err != nil {
		return err
	}
	for name, table := range c.Tables {
		if s.Found[CollectionID{name, tabletype.KindTable}], err = table.describeTable(name); err != nil {
			return err
		}
	}
	return nil
}

func (t *StoredTable) describeTable(name string) (tabletype.CollectionInfo, error) {
	keyTypes, rest := tupletext.CutElementTypes(t.KeyType)
	parentLength, err := strconv.Atoi(strings.TrimPrefix(rest, "parent="))
	if err != nil || parentLength < 0 || parentLength > len(keyTypes) {
		return tabletype.CollectionInfo{}, fmt.Errorf("%w: the catalog has the malformed key type %q for table %q", ledger.ErrCorrupt, t.KeyType, name)
	}
	info := tabletype.CollectionInfo{Name: name, Kind: tabletype.KindTable, KeyTypes: keyTypes, ParentLength: parentLength, Indexes: t.DescribeIndexes()}
	for _, dropped := range t.Dropped {
		info.DroppedIndexNames = append(info.DroppedIndexNames, dropped.Name)
	}
	return info, nil
}

func (s *CollectionSearch) SearchGroups(ctx context.Context, isSample bool) error {
	_, err := s.SeekPrefixes(ctx, keyrange.ForPrefix(keyrange.TableNamespace+GroupTag), false, func(key string) (string, error) {
		_, prefix, _ := CutGroup(key)
		isPartial, err := s.SearchPrefix(ctx, prefix, isSample)
		s.IsPartial = s.IsPartial || isPartial
		return prefix, err
	})
	return err
}

// SearchPrefix adds the logs and counters that have keys with prefix. It reads partitions in parallel.
func (s *CollectionSearch) SearchPrefix(ctx context.Context, prefix string, isSample bool) (isPartial bool, err error) {
	for scan := (read.Scan{Keys: keyrange.ForPrefix(prefix)}); ; {
		var pieces []keyrange.Range
		pieces, scan.Keys = s.Engine.GetReader().CutRange(ctx, scan, maxSearchWidth, getSearchPrefix)
		found, hasMore := make([]map[CollectionID]tabletype.CollectionInfo, len(pieces)), make([]bool, len(pieces))
		err := background.RunParallel(ctx, len(pieces), func(ctx context.Context, index int) (err error) {
			found[index] = map[CollectionID]tabletype.CollectionInfo{}
			hasMore[index], err = s.SeekPrefixes(ctx, pieces[index], isSample, func(key string) (string, error) {
				info, prefix := ParseCollectionKey(key)
				if info.Kind == tabletype.KindLog || info.Kind == tabletype.KindCounter {
					found[index][CollectionID{info.Name, info.Kind}] = info
				}
				return prefix, nil
			})
			return err
		})
		for _, collections := range found {
			maps.Copy(s.Found, collections)
		}
		if err != nil || isSample || scan.Keys.IsEmpty() {
			return slices.Contains(hasMore, true) || !scan.Keys.IsEmpty(), err
		}
	}
}

// getSearchPrefix returns the prefix of the parent of key or, outside groups, of its kind.
func getSearchPrefix(key string) string {
	if header, prefix, isGrouped := CutGroup(key); isGrouped {
		return Layout{Prefix: prefix, ParentLength: header.ParentLength}.GetParentPrefix(key)
	}
	return key[:min(len(key), len(keyrange.TableNamespace+LogTag))]
}

func (s *CollectionSearch) newSession() *read.Session {
	if s.Snapshot == nil {
		return NewCurrentSession(s.Engine)
	}
	return s.Engine.GetReader().NewSnapshotSession(s.Snapshot, nil)
}

// getFirstEntry returns a version of the first of keys, or none.
func (s *CollectionSearch) getFirstEntry(ctx context.Context, session *read.Session, keys keyrange.Range) (first []tree.Entry, err error) {
	if !s.includesHistory {
		return session.GetRange(ctx, read.Scan{Keys: keys, Limit: 1, OmitsValues: true})
	}
	_, err = s.Engine.GetReader().ScanVersions(ctx, keys, s.Snapshot.Timestamp, func(version tree.Entry) bool {
		first = []tree.Entry{version}
		return false
	})
	return first, err
}

// searchHistory is SearchPrefix for all stored versions.
func (s *CollectionSearch) searchHistory(ctx context.Context, prefix string) (err error) {
	history := CollectionSearch{Engine: s.Engine, Found: s.Found, includesHistory: true}
	if history.Snapshot, err = OpenSnapshot(ctx, s.Engine, keyrange.ForPrefix(prefix)); err == nil {
		_, err = history.SearchPrefix(ctx, prefix, false)
	}
	return err
}

// ListErasedPrefixes returns the prefixes, of streams and parents, that start with prefix and that the history floors or the unfinished
// jobs record as erased. Nothing else names one whose erasure was interrupted between the removal of its versions and of their copies.
func (s *CollectionSearch) ListErasedPrefixes(ctx context.Context, prefix string) (prefixes []string, err error) {
	// A joined floor has only the start of its first erasure.
	err = jobs.ListJobs(ctx, s.Engine, false, func(job *jobs.Job) bool {
		for _, keys := range job.Scope {
			if (job.Kind == jobs.KindEraseStream || job.Kind == jobs.KindEraseParent) && strings.HasPrefix(keys.Start, prefix) {
				prefixes = append(prefixes, keys.Start)
			}
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	partitions := s.Engine.GetResolver().Partitions
	segments, err := partitions.LoadRange(ctx, keyrange.ForPrefix(prefix), partitions.RequireFresh())
	for _, segment := range segments {
		for _, floor := range segment.View.HistoryFloors {
			// Any other floor starts at the boundary of a merge.
			startsAtPrefix := floor.Removal == head.RemovalJoined || keyrange.ForPrefix(floor.Keys.Start).ContainsRange(floor.Keys)
			if floor.IsErasure() && startsAtPrefix && strings.HasPrefix(floor.Keys.Start, prefix) {
				prefixes = append(prefixes, floor.Keys.Start)
			}
		}
	}
	return prefixes, err
}

// SeekPrefixes passes the first of keys to visit, and continues after the keys with the prefix that it returns.
func (s *CollectionSearch) SeekPrefixes(ctx context.Context, keys keyrange.Range, isSample bool, visit func(key string) (string, error)) (hasMore bool, err error) {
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

// ParseCollectionKey returns the collection of an internal key, and the prefix of that collection's keys under
// the same parent. For a key of no collection, such as an idempotency record, info is zero.
func ParseCollectionKey(key string) (info tabletype.CollectionInfo, prefix string) {
	rest, parent := key[len(keyrange.TableNamespace):], ""
	if header, groupPrefix, isGrouped := CutGroup(key); groupPrefix != "" {
		if parent, rest, _ = tuple.CutElements(key[len(groupPrefix):], header.ParentLength); !isGrouped || rest == "" {
			return tabletype.CollectionInfo{}, key
		}
		info.Name, info.ParentLength = header.Name+"/", header.ParentLength
	}
	for kind, tag := range KindTags {
		if named, hasTag := strings.CutPrefix(rest, tag); hasTag {
			encoded, elements, _ := tuple.CutElements(named, 1)
			if name, err := NameCodec.DecodeKey(encoded); err == nil {
				info.Name, info.Kind, info.KeyTypes = info.Name+name, kind, tuple.ListElementTypes(parent+elements)
				return info, key[:len(key)-len(elements)]
			}
		}
	}
	return tabletype.CollectionInfo{}, key[:len(key)-len(rest)+1]
}

// FindCollection tries the catalog, a sample of the keys, all keys, all versions and then the erased streams.
func (s *CollectionSearch) FindCollection(ctx context.Context, name string, kinds []tabletype.Kind) (tabletype.CollectionInfo, error) {
	if err := s.AddTables(ctx); err != nil {
		return tabletype.CollectionInfo{}, err
	}
	return s.SearchCollection(ctx, name, kinds)
}

// SearchCollection is FindCollection after AddTables.
func (s *CollectionSearch) SearchCollection(ctx context.Context, name string, kinds []tabletype.Kind) (tabletype.CollectionInfo, error) {
	steps := []func() error{func() error { return nil }} // A table needs no search.
	addSearch := func(prefix string, isSample bool) {
		steps = append(steps, func() error {
			_, err := s.SearchPrefix(ctx, prefix, isSample)
			return err
		})
	}
	var prefixes []string
	switch groupName, _, isGrouped := strings.Cut(name, "/"); {
	case slices.Equal(kinds, []tabletype.Kind{tabletype.KindTable}):
	case isGrouped:
		prefixes = []string{keyrange.TableNamespace + GroupTag + NameCodec.EncodeKey(groupName)}
		addSearch(prefixes[0], true)
	default:
		prefixes = []string{keyrange.TableNamespace + LogTag + NameCodec.EncodeKey(name), keyrange.TableNamespace + CounterTag + NameCodec.EncodeKey(name)}
	}
	for _, prefix := range prefixes {
		addSearch(prefix, false)
	}
	for _, prefix := range prefixes {
		steps = append(steps, func() error { return s.searchHistory(ctx, prefix) }, func() error { return s.addErasedLogs(ctx, prefix) })
	}
	for _, runSearch := range steps {
		if err := runSearch(); err != nil {
			return tabletype.CollectionInfo{}, err
		}
		for _, kind := range kinds {
			if info, isFound := s.Found[CollectionID{name, kind}]; isFound {
				return info, nil
			}
		}
	}
	return tabletype.CollectionInfo{}, fmt.Errorf("%w: the database has no collection %q of the kinds %v", ledger.ErrNotFound, name, kinds)
}

// addErasedLogs adds the logs with prefix that have had a stream erased.
func (s *CollectionSearch) addErasedLogs(ctx context.Context, prefix string) error {
	erased, err := s.ListErasedPrefixes(ctx, prefix)
	for _, key := range erased {
		if info, _ := ParseCollectionKey(key); info.Kind == tabletype.KindLog {
			s.Found[CollectionID{info.Name, info.Kind}] = info
		}
	}
	return err
}
