package tenant

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/jobs/schema"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

func WriteExport(ctx context.Context, r *recordremoval.RecordRange, db *ledger.DB, output io.Writer, options tabletype.ExportOptions, report *tabletype.ExportReport) error {
	timestamp, err := selectExportTimestamp(ctx, r, options)
	if err != nil {
		return err
	}
	snapshot, err := openParentSnapshot(ctx, r, timestamp)
	if err != nil {
		return err
	}
	defer snapshot.protection.Release(ctx)
	keys, err := snapshot.selectCollections(ctx, db, options.Exclude, options.AsOf == 0)
	if err == nil && options.AsOf != 0 {
		err = snapshot.requireValue(ctx, keys, "export")
	}
	if err != nil {
		return err
	}
	header := &ParentHeader{parentExportVersion, r.Parent.GroupName, formatTuple(catalog.DescribeKey(r.Parent.Key)), r.Parent.Types, timestamp, options.Exclude}
	trailer, err := transfer.Export[parentLine]{
		Header: &parentLine{Header: header, Indexes: map[string][]json.RawMessage{allGapsField: {}}}, RangeCount: len(keys),
		EncodeRange: func(ctx context.Context, index int, lines *transfer.Encoder[parentLine]) error {
			scan := *snapshot // Each concurrent scan needs its own finder.
			encoder := &parentEncoder{lines: lines, parent: r.Parent, catalog: snapshot.Finder.Catalog}
			if err := scan.visitRecords(ctx, keys[index], encoder.writeRecord); err != nil {
				return err
			}
			return scan.visitStreamStarts(ctx, keys[index], encoder.writeExpiry)
		},
		ListLastLines: func(trailer *transfer.Trailer) ([]parentLine, error) { return []parentLine{{Trailer: trailer}}, nil },
	}.WriteLines(ctx, output)
	*report = tabletype.ExportReport{Timestamp: ledger.Timestamp(timestamp), RecordCount: trailer.RecordCount}
	return err
}

// selectExportTimestamp returns options.AsOf, or else a timestamp of the present that includes all complete index builds.
func selectExportTimestamp(ctx context.Context, r *recordremoval.RecordRange, options tabletype.ExportOptions) (timestamp uint64, err error) {
	c, err := catalog.LoadCatalog(ctx, r.Engine)
	if err != nil || options.AsOf != 0 {
		return uint64(options.AsOf), err
	}
	err = catalog.RunStep(ctx, r.Engine, func(ctx context.Context) (err error) {
		timestamp, err = r.Engine.GetReader().SelectPresent(ctx, keyrange.Set{r.Keys}, c.Timestamp)
		return err
	})
	return timestamp, err
}

// getCurrentTimestamp returns a timestamp that includes all acknowledged commits in r.keys, and all complete index builds.
func getCurrentTimestamp(ctx context.Context, r *recordremoval.RecordRange) (uint64, error) {
	c, err := catalog.LoadCatalog(ctx, r.Engine)
	if err != nil {
		return 0, err
	}
	timestamp, err := r.GetTimestamp(ctx, r.Keys)
	return max(timestamp, c.Timestamp), err
}

// selectCollections is ParentScope.SelectKeys that refuses an unknown name, so that a typing
// error changes nothing. db is nil if an earlier call has checked the names. It also leaves out the tables that have been dropped since the snapshot.
func (s *ParentSnapshot) selectCollections(ctx context.Context, db *ledger.DB, excluded []string, includesIdempotency bool) (keyrange.Set, error) {
	trimmed, err := s.listTrimmedCollections(ctx)
	if err == nil && db != nil && len(excluded) > 0 {
		err = s.checkCollectionNames(ctx, db, excluded, trimmed)
	}
	if err != nil {
		return nil, err
	}
	var dropped, unreadable []string
	for _, info := range trimmed {
		if s.isDropped(info) {
			dropped = append(dropped, info.Name)
		} else if info.floorTimestamp > s.ScanOptions.AsOf.Timestamp && !slices.Contains(excluded, info.Name) {
			unreadable = append(unreadable, info.Name)
		}
	}
	if slices.Sort(unreadable); len(unreadable) > 0 {
		return nil, fmt.Errorf("%w: the history of %q starts after timestamp %d; choose a later time, or exclude these collections",
			ledger.ErrHistoryUnavailable, slices.Compact(unreadable), s.ScanOptions.AsOf.Timestamp)
	}
	return s.Parent.SelectKeys(excluded, dropped, includesIdempotency), nil
}

func (s *ParentSnapshot) checkCollectionNames(ctx context.Context, db *ledger.DB, excluded []string, trimmed []trimmedCollection) error {
	search := catalog.NewCollectionSearch(db)
	if _, err := search.SearchPrefix(ctx, s.Parent.Prefix, false); err != nil {
		return err
	}
	for _, info := range trimmed {
		search.Found[catalog.CollectionID{Name: info.Name, Kind: info.Kind}] = info.CollectionInfo
	}
	c, err := catalog.LoadCatalog(ctx, s.Engine)
	if err != nil {
		return err
	}
	for _, name := range excluded {
		if !slices.Contains(c.DroppedTables, name) {
			_, err = search.FindCollection(ctx, name, []tabletype.Kind{tabletype.KindTable, tabletype.KindLog, tabletype.KindCounter})
		}
		if errors.Is(err, ledger.ErrNotFound) || !strings.HasPrefix(name, s.Parent.GroupName+"/") {
			err = fmt.Errorf("%w: the excluded name %q is no table, log or counter of the form \"%s/NAME\"", ledger.ErrInvalidArgument, name, s.Parent.GroupName)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type trimmedCollection struct {
	tabletype.CollectionInfo
	floorTimestamp uint64
}

// isDropped reports whether info is a table whose drop has ended, or has begun and leaves it unreadable in s.
func (s *ParentSnapshot) isDropped(info trimmedCollection) bool {
	state := schema.GetTableState(s.Finder.Catalog, info.Name)
	return info.Kind == tabletype.KindTable && (state == schema.TargetAbsent || state == schema.TargetDropping && info.floorTimestamp > s.ScanOptions.AsOf.Timestamp)
}

// omitDroppingTables returns keys without the tables whose drop has begun. Those accept no writes.
func (s *ParentSnapshot) omitDroppingTables(keys keyrange.Set) keyrange.Set {
	for name := range s.Finder.Catalog.Tables {
		if strings.HasPrefix(name, s.Parent.GroupName+"/") && schema.GetTableState(s.Finder.Catalog, name) == schema.TargetDropping {
			keys = s.Parent.OmitTable(keys, name)
		}
	}
	return keys
}

// listTrimmedCollections returns the collections that have a history floor. They may have no key any more.
func (s *ParentSnapshot) listTrimmedCollections(ctx context.Context) (collections []trimmedCollection, err error) {
	partitions := s.Engine.GetReader().Partitions
	segments, err := partitions.LoadRange(ctx, s.Keys, partitions.RequireFresh())
	for _, segment := range segments {
		for _, floor := range segment.View.HistoryFloors {
			if floor.Pattern.Infix != "" && floor.Pattern.Infix != catalog.IdempotencyTag && floor.OverlapsRange(s.Keys) {
				info, _ := catalog.ParseCollectionKey(s.Parent.Prefix + floor.Pattern.Infix)
				collections = append(collections, trimmedCollection{info, floor.Timestamp})
			}
		}
	}
	return collections, err
}

// ParentRecord is the state of one key of a parent. It does not depend on the index IDs of any database.
type ParentRecord struct {
	tree.Entry
	// indexValues has the encoded values of a table's record in each of indexes.
	indexes     []indexIdentity
	indexValues [][]string
	// origin is set for an idempotency record that is copied.
	origin txn.Origin
	// replacedTimestamp is, in a change of a cancellation, the timestamp of the version that it reverts.
	replacedTimestamp uint64
}

type indexIdentity struct {
	Name       string `json:"name"`
	Definition string `json:"definition"`
}

// ParentSnapshot reads a parent at one timestamp.
type ParentSnapshot struct {
	*recordremoval.RecordRange
	Finder      catalog.TableFinder
	protection  *removal.Protection
	entryLosses *entryLossCache
	// declared has the tables whose index values the caller computes.
	declared map[string]*catalog.TableDeclaration
}

// openParentSnapshot keeps retention policies from removing the state at timestamp, until the caller releases the protection.
func openParentSnapshot(ctx context.Context, r *recordremoval.RecordRange, timestamp uint64) (*ParentSnapshot, error) {
	c, err := catalog.LoadCatalog(ctx, r.Engine)
	if err != nil {
		return nil, err
	}
	s := &ParentSnapshot{RecordRange: recordremoval.NewRecordRange(r.Engine, r.Keys), Finder: catalog.TableFinder{Catalog: c}, entryLosses: &entryLossCache{results: map[uint64]bool{}}}
	s.Parent, s.ScanOptions.AsOf = r.Parent, read.NewSnapshot(timestamp)
	s.protection, err = r.ProtectTimestamp(ctx, keyrange.NewSet(r.Keys), timestamp)
	return s, err
}

// requireValue refuses a snapshot without a value in selected, which suggests a mistake in the time or the parent.
func (s *ParentSnapshot) requireValue(ctx context.Context, selected keyrange.Set, operation string) error {
	hasValue, timestamp := false, ledger.Timestamp(s.ScanOptions.AsOf.Timestamp)
	for _, keys := range selected {
		err := s.Engine.GetReader().ScanEntries(ctx, read.Scan{Keys: keys, Limit: 1}, s.ScanOptions, func(tree.Entry) bool {
			hasValue = true
			return false
		})
		if hasValue || errors.Is(err, read.ErrVersionErased) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: parent %v had nothing to %s at timestamp %d (%s)", ledger.ErrNotFound, catalog.DescribeKey(s.Parent.Key), operation, timestamp, timestamp.GetTime().UTC().Format(time.RFC3339))
}

// visitRecords passes the values in keys, except manifests and origins, to visit.
func (s *ParentSnapshot) visitRecords(ctx context.Context, keys keyrange.Range, visit func(ParentRecord) error) error {
	var pending tree.Entry
	visitPending := func(encodedManifest, nextKey string) error {
		if pending.Key == "" || isOriginKey(s.Parent, pending.Key) {
			return nil
		}
		record, err := s.addIndexValues(ctx, pending, encodedManifest, 0)
		if err == nil && strings.HasPrefix(pending.Key[len(s.Parent.Prefix):], catalog.IdempotencyTag) {
			record.origin, err = loadOrigin(ctx, s.RecordRange, &pending, nextKey, s.ScanOptions.AsOf.Timestamp)
		}
		if pending.Key = ""; err != nil {
			return err
		}
		return visit(record)
	}
	err := catalog.ConsumeEntries(func(visit func(tree.Entry) bool) error {
		return s.Engine.GetReader().ScanEntries(ctx, read.Scan{Keys: keys}, s.ScanOptions, visit)
	}, func(entry tree.Entry) (bool, error) {
		if isManifest, err := s.Finder.IsManifestKey(entry.Key); isManifest || err != nil {
			return true, cmp.Or(err, visitPending(entry.Value, entry.Key))
		}
		err := visitPending("", entry.Key)
		pending = entry
		return true, err
	})
	if err != nil {
		return err
	}
	return visitPending("", "")
}

// addIndexValues returns entry, a version in the snapshot, with its values in the indexes that have been complete since then.
// endTimestamp, if not 0, is when entry was replaced, and encodedManifest is of that time. It then also adds the indexes that were
// complete by that time, and omits those on fields, whose values this database computes.
func (s *ParentSnapshot) addIndexValues(ctx context.Context, entry tree.Entry, encodedManifest string, endTimestamp uint64) (ParentRecord, error) {
	record := ParentRecord{Entry: entry}
	table, err := s.Finder.FindTable(entry.Key)
	if table != nil {
		err = catalog.EscapeLegacyValue(ctx, s.Engine, &record.Entry)
	}
	if err != nil || table == nil || entry.IsTombstone() || s.declared[table.Name] != nil {
		return record, err
	}
	m, err := catalog.DecodeManifest(encodedManifest)
	if err != nil {
		return record, err
	}
	for _, index := range table.ListIndexesAndAggregates() {
		var values []string
		switch position, readyTimestamp := m.FindSection(index), index.Stored.ReadyTimestamp; {
		case index.Stored.State != tabletype.IndexReady, endTimestamp != 0 && index.Fields != nil,
			readyTimestamp > s.ScanOptions.AsOf.Timestamp && (position < 0 || readyTimestamp >= endTimestamp):
			continue
		case index.Aggregate != nil: // An import needs only its definition.
		case position >= 0:
			values = m[position].Values
		default:
			if values, err = s.findUnlistedValues(ctx, index, entry.Key); err != nil {
				return record, err
			}
		}
		record.indexes, record.indexValues = append(record.indexes, indexIdentity{index.Name, index.Stored.Definition}), append(record.indexValues, values)
	}
	return record, nil
}
