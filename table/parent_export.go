package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// ExportOptions configure Group.ExportParent. The zero value is valid.
type ExportOptions struct {
	// AsOf, if set, exports the state at that timestamp, without idempotency records.
	// A parent that had no value then gives ledger.ErrNotFound.
	AsOf ledger.Timestamp
	// Exclude names tables, logs and counters to leave out, as "group/name".
	Exclude []string
}

// ExportReport is the result of Group.ExportParent.
type ExportReport struct {
	Timestamp   ledger.Timestamp
	RecordCount int64
}

// ExportParent writes one snapshot of the records, events, counters and idempotency records of parent to output, as JSON
// Lines with readable keys. Writers continue meanwhile. It collects the lines in a temporary file, so that it can start again if an
// erasure removes a value of the snapshot. After an error the output lacks its last line, and ImportParent refuses it.
func (g *Group[P]) ExportParent(ctx context.Context, db *ledger.DB, parent P, output io.Writer, options ExportOptions) (report ExportReport, err error) {
	r, err := g.newParentRange(db, parent)
	if err != nil {
		return report, err
	}
	writeExport := func(ctx context.Context) error {
		return transfer.SpoolOutput(output, func(file io.Writer) error { return r.writeExport(ctx, db, file, options, &report) })
	}
	if options.AsOf == 0 {
		err = runScanningOperation(ctx, r.engine, "export_parent", writeExport)
	} else {
		err = r.engine.RunUnboundedOperation(ctx, "export_parent", writeExport)
	}
	return report, err
}

func (r *recordRange) writeExport(ctx context.Context, db *ledger.DB, output io.Writer, options ExportOptions, report *ExportReport) error {
	timestamp, err := r.selectExportTimestamp(ctx, options)
	if err != nil {
		return err
	}
	snapshot, err := r.openParentSnapshot(ctx, timestamp)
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
	header := &parentHeader{parentExportVersion, r.parent.groupName, formatTuple(describeKey(r.parent.key)), r.parent.types, timestamp, options.Exclude}
	trailer, err := transfer.Export[parentLine]{
		Header: &parentLine{Header: header}, RangeCount: len(keys),
		EncodeRange: func(ctx context.Context, index int, lines *transfer.Encoder[parentLine]) error {
			scan := *snapshot // Each concurrent scan needs its own finder.
			encoder := &parentEncoder{lines: lines, parent: r.parent}
			if err := scan.visitRecords(ctx, keys[index], encoder.writeRecord); err != nil {
				return err
			}
			return scan.visitLastExpiries(ctx, keys[index], encoder.writeExpiry)
		},
		ListLastLines: func(trailer *transfer.Trailer) ([]parentLine, error) { return []parentLine{{Trailer: trailer}}, nil },
	}.WriteLines(ctx, output)
	*report = ExportReport{ledger.Timestamp(timestamp), trailer.RecordCount}
	return err
}

// selectExportTimestamp returns options.AsOf, or else a timestamp of the present that includes all complete index builds.
func (r *recordRange) selectExportTimestamp(ctx context.Context, options ExportOptions) (timestamp uint64, err error) {
	c, err := loadCatalog(ctx, r.engine)
	if err != nil || options.AsOf != 0 {
		return uint64(options.AsOf), err
	}
	err = runStep(ctx, r.engine, func(ctx context.Context) (err error) {
		timestamp, err = r.engine.GetReader().SelectPresent(ctx, keyrange.Set{r.keys}, c.timestamp)
		return err
	})
	return timestamp, err
}

// getCurrentTimestamp returns a timestamp that includes all acknowledged commits in r.keys, and all complete index builds.
func (r *recordRange) getCurrentTimestamp(ctx context.Context) (uint64, error) {
	c, err := loadCatalog(ctx, r.engine)
	if err != nil {
		return 0, err
	}
	timestamp, err := r.GetTimestamp(ctx, r.keys)
	return max(timestamp, c.timestamp), err
}

// selectCollections is parentScope.selectKeys that refuses an unknown name, so that a typing
// error changes nothing. It also leaves out the tables that have been dropped since the snapshot.
func (s *parentSnapshot) selectCollections(ctx context.Context, db *ledger.DB, excluded []string, includesIdempotency bool) (keyrange.Set, error) {
	search := newCollectionSearch(db)
	if len(excluded) > 0 {
		if _, err := search.searchPrefix(ctx, s.parent.prefix, false); err != nil {
			return nil, err
		}
	}
	trimmed, err := s.listTrimmedCollections(ctx)
	if err != nil {
		return nil, err
	}
	var dropped, unreadable []string
	for _, info := range trimmed {
		if search.found[collectionID{info.Name, info.Kind}] = info.CollectionInfo; s.isDropped(info) {
			dropped = append(dropped, info.Name)
		} else if info.floorTimestamp > s.scanOptions.AsOf.Timestamp && !slices.Contains(excluded, info.Name) {
			unreadable = append(unreadable, info.Name)
		}
	}
	for _, name := range excluded {
		_, err := search.findCollection(ctx, name, []Kind{KindTable, KindLog, KindCounter})
		if errors.Is(err, ledger.ErrNotFound) || !strings.HasPrefix(name, s.parent.groupName+"/") {
			err = fmt.Errorf("%w: the excluded name %q is no table, log or counter of the form \"%s/NAME\"", ledger.ErrInvalidArgument, name, s.parent.groupName)
		}
		if err != nil {
			return nil, err
		}
	}
	if slices.Sort(unreadable); len(unreadable) > 0 {
		return nil, fmt.Errorf("%w: the history of %q starts after timestamp %d; choose a later time, or exclude these collections",
			ledger.ErrHistoryUnavailable, slices.Compact(unreadable), s.scanOptions.AsOf.Timestamp)
	}
	return s.parent.selectKeys(excluded, dropped, includesIdempotency), nil
}

type trimmedCollection struct {
	CollectionInfo
	floorTimestamp uint64
}

// isDropped reports whether info is a table whose drop has ended, or has begun and leaves it unreadable in s.
func (s *parentSnapshot) isDropped(info trimmedCollection) bool {
	state := s.finder.catalog.getTableState(info.Name)
	return info.Kind == KindTable && (state == targetAbsent || state == targetDropping && info.floorTimestamp > s.scanOptions.AsOf.Timestamp)
}

// omitDroppingTables returns keys without the tables whose drop has begun. Those accept no writes.
func (s *parentSnapshot) omitDroppingTables(keys keyrange.Set) keyrange.Set {
	for name := range s.finder.catalog.Tables {
		if strings.HasPrefix(name, s.parent.groupName+"/") && s.finder.catalog.getTableState(name) == targetDropping {
			keys = s.parent.omitTable(keys, name)
		}
	}
	return keys
}

// omitDroppedTables is omitDroppingTables that also omits the tables whose drop has ended.
func (s *parentSnapshot) omitDroppedTables(ctx context.Context, keys keyrange.Set) (keyrange.Set, error) {
	trimmed, err := s.listTrimmedCollections(ctx)
	for _, info := range trimmed {
		if s.isDropped(info) {
			keys = s.parent.omitTable(keys, info.Name)
		}
	}
	return s.omitDroppingTables(keys), err
}

func (p *parentScope) omitTable(keys keyrange.Set, name string) keyrange.Set {
	return keys.SubtractSet(keyrange.NewSet(p.getCollectionKeys(tableTag, name)))
}

// listTrimmedCollections returns the collections that have a history floor. They may have no key any more.
func (s *parentSnapshot) listTrimmedCollections(ctx context.Context) (collections []trimmedCollection, err error) {
	partitions := s.engine.GetReader().Partitions
	segments, err := partitions.LoadRange(ctx, s.keys, partitions.RequireFresh())
	for _, segment := range segments {
		for _, floor := range segment.View.HistoryFloors {
			if floor.Pattern.Infix != "" && floor.Pattern.Infix != idempotencyTag && floor.OverlapsRange(s.keys) {
				info, _ := parseCollectionKey(s.parent.prefix + floor.Pattern.Infix)
				collections = append(collections, trimmedCollection{info, floor.Timestamp})
			}
		}
	}
	return collections, err
}

// selectKeys returns the keys of p without those of the excluded collections.
func (p *parentScope) selectKeys(excluded, droppedTables []string, includesIdempotency bool) (keys keyrange.Set) {
	var omitted []keyrange.Range
	if !includesIdempotency {
		omitted = append(omitted, p.getIdempotencyKeys())
	}
	for _, name := range excluded {
		for _, tag := range kindTags {
			omitted = append(omitted, p.getCollectionKeys(tag, name))
		}
	}
	for _, name := range droppedTables {
		omitted = append(omitted, p.getCollectionKeys(tableTag, name))
	}
	for part, isOmitted := range keyrange.NewSet(omitted...).DivideRange(keyrange.ForPrefix(p.prefix)) {
		if !isOmitted {
			keys = append(keys, part)
		}
	}
	return keys
}

func (p *parentScope) getCollectionKeys(kindTag, name string) keyrange.Range {
	return keyrange.ForPrefix(p.prefix + kindTag + nameCodec.EncodeKey(strings.TrimPrefix(name, p.groupName+"/")))
}

// parentRecord is the state of one key of a parent. It does not depend on the index IDs of any database.
type parentRecord struct {
	tree.Entry
	// indexValues has the encoded values of a table's record in each of indexes.
	indexes     []indexIdentity
	indexValues [][]string
	// origin is set for an idempotency record that is copied.
	origin txn.Origin
	// replacedTimestamp is, in a change, the result of getValueTimestamp for the version that it was compared with.
	replacedTimestamp uint64
}

type indexIdentity struct {
	Name       string `json:"name"`
	Definition string `json:"definition"`
}

// parentSnapshot reads a parent at one timestamp.
type parentSnapshot struct {
	*recordRange
	finder      tableFinder
	protection  *removal.Protection
	entryLosses *entryLossCache
	// declared has the tables whose index values the caller computes.
	declared map[string]*tableDeclaration
}

// openParentSnapshot keeps retention policies from removing the state at timestamp, until the caller releases the protection.
func (r *recordRange) openParentSnapshot(ctx context.Context, timestamp uint64) (*parentSnapshot, error) {
	c, err := loadCatalog(ctx, r.engine)
	if err != nil {
		return nil, err
	}
	s := &parentSnapshot{recordRange: newRecordRange(r.engine, r.keys), finder: tableFinder{catalog: c}, entryLosses: &entryLossCache{results: map[uint64]bool{}}}
	s.parent, s.scanOptions.AsOf = r.parent, read.NewSnapshot(timestamp)
	s.protection, err = r.ProtectTimestamp(ctx, keyrange.NewSet(r.keys), timestamp)
	return s, err
}

// requireValue refuses a snapshot without a value in selected, which suggests a mistake in the time or the parent.
func (s *parentSnapshot) requireValue(ctx context.Context, selected keyrange.Set, operation string) error {
	hasValue, timestamp := false, ledger.Timestamp(s.scanOptions.AsOf.Timestamp)
	for _, keys := range selected {
		err := s.engine.GetReader().ScanEntries(ctx, read.Scan{Keys: keys, Limit: 1}, s.scanOptions, func(tree.Entry) bool {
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
	return fmt.Errorf("%w: parent %v had nothing to %s at timestamp %d (%s)", ledger.ErrNotFound, describeKey(s.parent.key), operation, timestamp, timestamp.GetTime().UTC().Format(time.RFC3339))
}

// visitRecords passes the values in keys, except manifests and origins, to visit.
func (s *parentSnapshot) visitRecords(ctx context.Context, keys keyrange.Range, visit func(parentRecord) error) error {
	var pending tree.Entry
	visitPending := func(encodedManifest, nextKey string) error {
		if pending.Key == "" || s.parent.isOriginKey(pending.Key) {
			return nil
		}
		record, err := s.addIndexValues(ctx, pending, encodedManifest)
		if err == nil && strings.HasPrefix(pending.Key[len(s.parent.prefix):], idempotencyTag) {
			record.origin, err = s.loadOrigin(ctx, &pending, nextKey, s.scanOptions.AsOf.Timestamp)
		}
		if pending.Key = ""; err != nil {
			return err
		}
		return visit(record)
	}
	err := consumeEntries(func(visit func(tree.Entry) bool) error {
		return s.engine.GetReader().ScanEntries(ctx, read.Scan{Keys: keys}, s.scanOptions, visit)
	}, func(entry tree.Entry) (bool, error) {
		if isManifest, err := s.finder.isManifestKey(entry.Key); isManifest || err != nil {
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

// addIndexValues returns entry with its values in the indexes that have been complete since the snapshot.
func (s *parentSnapshot) addIndexValues(ctx context.Context, entry tree.Entry, encodedManifest string) (parentRecord, error) {
	record := parentRecord{Entry: entry}
	table, err := s.finder.findTable(entry.Key)
	if table == nil || entry.IsTombstone() || s.declared[table.name] != nil {
		return record, err
	}
	m, err := decodeManifest(encodedManifest)
	if err != nil {
		return record, err
	}
	for _, index := range table.indexes {
		if index.stored.State != IndexReady || index.stored.ReadyTimestamp > s.scanOptions.AsOf.Timestamp {
			continue
		}
		var values []string
		if position := m.findSection(index); position >= 0 {
			values = m[position].values
		} else if values, err = s.findUnlistedValues(ctx, index, entry.Key); err != nil {
			return record, err
		}
		record.indexes, record.indexValues = append(record.indexes, indexIdentity{index.name, index.stored.Definition}), append(record.indexValues, values)
	}
	return record, nil
}

func (f *tableFinder) isManifestKey(key string) (bool, error) {
	table, err := f.findTable(key)
	return table != nil && table.isManifestKey(key), err
}
