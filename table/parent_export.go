package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// ExportOptions configure Group.ExportParent. The zero value is valid.
type ExportOptions struct {
	// AsOf, if set, exports the state at that timestamp, without idempotency records.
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
// Lines with readable keys. It blocks no writer. After an error the output lacks its last line, and ImportParent refuses it.
func (g *Group[P]) ExportParent(ctx context.Context, db *ledger.DB, parent P, output io.Writer, options ExportOptions) (report ExportReport, err error) {
	err = g.runParentOperation(ctx, db, "export_parent", parent, func(ctx context.Context, r *recordRange) error {
		keys, err := r.selectCollections(ctx, db, options.Exclude, options.AsOf == 0)
		timestamp := uint64(options.AsOf)
		if err == nil && timestamp == 0 {
			timestamp, err = r.getCurrentTimestamp(ctx)
		}
		if err != nil {
			return err
		}
		snapshot, err := r.openParentSnapshot(ctx, timestamp)
		if err != nil {
			return err
		}
		encoder := newParentEncoder(output, r.parent)
		err = encoder.writeHeader(timestamp, options.Exclude)
		for _, part := range keys {
			if err == nil {
				err = snapshot.visitRecords(ctx, part, encoder.writeRecord)
			}
		}
		if report = (ExportReport{ledger.Timestamp(timestamp), encoder.recordCount}); err != nil {
			return err
		}
		return encoder.writeTrailer()
	})
	return report, err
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

// selectCollections is parentScope.selectKeys that refuses an unknown name, so that a typing error changes nothing.
func (r *recordRange) selectCollections(ctx context.Context, db *ledger.DB, excluded []string, includesIdempotency bool) (keyrange.Set, error) {
	search := newCollectionSearch(db)
	if len(excluded) > 0 {
		if _, err := search.searchPrefix(ctx, r.parent.prefix, false); err != nil {
			return nil, err
		}
	}
	for _, name := range excluded {
		_, err := search.findCollection(ctx, name, []Kind{KindTable, KindLog, KindCounter})
		if errors.Is(err, ledger.ErrNotFound) || !strings.HasPrefix(name, r.parent.groupName+"/") {
			err = fmt.Errorf("%w: the excluded name %q is no table, log or counter of the form \"%s/NAME\"", ledger.ErrInvalidArgument, name, r.parent.groupName)
		}
		if err != nil {
			return nil, err
		}
	}
	return r.parent.selectKeys(excluded, includesIdempotency), nil
}

// selectKeys returns the keys of p without those of the excluded collections.
func (p *parentScope) selectKeys(excluded []string, includesIdempotency bool) (keys keyrange.Set) {
	var omitted []keyrange.Range
	if !includesIdempotency {
		omitted = append(omitted, keyrange.ForPrefix(p.prefix+idempotencyTag))
	}
	for _, name := range excluded {
		for _, tag := range kindTags {
			omitted = append(omitted, keyrange.ForPrefix(p.prefix+tag+nameCodec.EncodeKey(strings.TrimPrefix(name, p.groupName+"/"))))
		}
	}
	for part, isOmitted := range keyrange.NewSet(omitted...).DivideRange(keyrange.ForPrefix(p.prefix)) {
		if !isOmitted {
			keys = append(keys, part)
		}
	}
	return keys
}

// parentRecord is the state of one key of a parent. It does not depend on the index IDs of any database.
type parentRecord struct {
	tree.Entry
	// indexValues has the encoded values of a table's record in each of indexes.
	indexes     []indexIdentity
	indexValues [][]string
}

type indexIdentity struct {
	Name       string `json:"name"`
	Definition string `json:"definition"`
}

// parentSnapshot reads a parent at one timestamp.
type parentSnapshot struct {
	*recordRange
	finder tableFinder
}

func (r *recordRange) openParentSnapshot(ctx context.Context, timestamp uint64) (*parentSnapshot, error) {
	c, err := loadCatalog(ctx, r.engine)
	r.scanOptions.AsOf = read.NewSnapshot(timestamp)
	return &parentSnapshot{r, tableFinder{catalog: c}}, err
}

// visitRecords passes the values in keys, except manifests, to visit.
func (s *parentSnapshot) visitRecords(ctx context.Context, keys keyrange.Range, visit func(parentRecord) error) error {
	var pending tree.Entry
	visitPending := func(encodedManifest string) error {
		if pending.Key == "" {
			return nil
		}
		record, err := s.addIndexValues(ctx, pending, encodedManifest)
		if pending.Key = ""; err != nil {
			return err
		}
		return visit(record)
	}
	err := consumeEntries(func(visit func(tree.Entry) bool) error {
		return s.engine.GetReader().ScanEntries(ctx, read.Scan{Keys: keys}, s.scanOptions, visit)
	}, func(entry tree.Entry) (bool, error) {
		if isManifest, err := s.finder.isManifestKey(entry.Key); isManifest || err != nil {
			return true, cmp.Or(err, visitPending(entry.Value))
		}
		err := visitPending("")
		pending = entry
		return true, err
	})
	if err != nil {
		return err
	}
	return visitPending("")
}

// addIndexValues returns entry with its values in the indexes that have been complete since the snapshot.
func (s *parentSnapshot) addIndexValues(ctx context.Context, entry tree.Entry, encodedManifest string) (parentRecord, error) {
	record := parentRecord{Entry: entry}
	table, err := s.finder.findTable(entry.Key)
	if table == nil || entry.IsTombstone() {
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
		} else {
			keys, err := s.findUnlistedEntries(ctx, index, entry.Key)
			if err != nil {
				return record, err
			}
			for _, key := range keys {
				values = append(values, index.parseEntry(tree.Entry{Key: key}).value)
			}
		}
		record.indexes, record.indexValues = append(record.indexes, indexIdentity{index.name, index.stored.Definition}), append(record.indexValues, values)
	}
	return record, nil
}

func (f *tableFinder) isManifestKey(key string) (bool, error) {
	table, err := f.findTable(key)
	return table != nil && table.isManifestKey(key), err
}
