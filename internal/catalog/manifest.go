package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/manifest"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// ManifestSuffix follows a record's key in the key of its manifest.
const ManifestSuffix = manifest.Suffix

// Manifest lists the index entries that one record owns, so that they can be found
// without its codec, its index functions or the catalog.
//
// Every transaction that adds or removes an entry updates the manifest. An index
// has no section if the record precedes its backfill, if it is being dropped, or if the entries were
// written in format 1. The section of a dropped index loses its values, and stays until the record's next write.
type Manifest []ManifestSection

// ManifestSection has the encoded values of a record in one index, in order.
type ManifestSection manifest.Section

// NewManifest returns the manifest of a record that has entries. A dropping index has no section:
// it may never have been fenced in, and a writer that does not know it would orphan the manifest.
func (t *BoundTable) NewManifest(entries []IndexEntry) (m Manifest) {
	for _, index := range t.Indexes {
		if index.Stored.State == tabletype.IndexBuilding || index.Stored.State == tabletype.IndexReady {
			m = m.SetSection(index, entries)
		}
	}
	return m
}

func (m Manifest) FindSection(index *BoundIndex) int {
	return slices.IndexFunc(m, func(section ManifestSection) bool { return section.IndexID == index.Stored.ID })
}

// SetSection returns m with a section that has those of entries that belong to index.
func (m Manifest) SetSection(index *BoundIndex, entries []IndexEntry) Manifest {
	section := ManifestSection{IndexID: index.Stored.ID, Values: SelectValues(index, entries)}
	if index.IsUnique {
		section.Kind = manifest.KindUniqueIndex
	}
	if position := m.FindSection(index); position >= 0 {
		m[position] = section
		return m
	}
	return append(m, section)
}

func SelectValues(index *BoundIndex, entries []IndexEntry) (values []string) {
	for _, entry := range entries {
		if entry.Index == index {
			values = append(values, entry.Value)
		}
	}
	return values
}

// EncodeManifest returns "" for a manifest without sections, which is not stored.
func EncodeManifest(m Manifest) string {
	var e codec.Encoder
	for _, section := range m {
		manifest.PutSection(&e, manifest.Section(section))
	}
	return string(e.Bytes)
}

func DecodeManifest(encoded string) (m Manifest, err error) {
	d := codec.NewDecoder(encoded)
	for d.GetRemainingSize() > 0 {
		m = append(m, ManifestSection(manifest.GetSection(d)))
	}
	return m, d.FinishDecoding()
}

// StoredRecord is the committed version of a record, with its manifest.
type StoredRecord struct {
	tree.Entry
	Manifest        Manifest
	encodedManifest string
}

// maxEagerKeyCount is the most keys whose values VisitStoredRecords loads with their entries.
const maxEagerKeyCount = 32

// VisitStoredRecords passes the records with keys to visit, in order, with the manifests of those for which hasManifest is true.
// It holds only a chunk of their values at a time, and escapes legacy values.
func VisitStoredRecords(run *engine.Run, keys []string, hasManifest func(position int) bool, visit func(StoredRecord) error) error {
	var allKeys []string
	for position, key := range keys {
		if allKeys = append(allKeys, key); hasManifest(position) {
			allKeys = append(allKeys, key+ManifestSuffix)
		}
	}
	ctx := run.Context
	if len(allKeys) > maxEagerKeyCount {
		ctx = read.WithoutValues(ctx)
	}
	entries, err := run.Transaction.GetStoredEntries(ctx, allKeys...)
	if err != nil {
		return err
	}
	var record StoredRecord
	position, awaitsManifest := 0, false
	_, err = new(read.ValueLoader).VisitChunks(run.Context, entries, run.Transaction.LoadValues, func(_ int, chunk []tree.Entry) (_ bool, err error) {
		for index := 0; index < len(chunk) && err == nil; index++ {
			if awaitsManifest {
				awaitsManifest, err = false, record.SetManifest(chunk[index])
			} else {
				record, awaitsManifest = StoredRecord{Entry: chunk[index]}, hasManifest(position)
				err = EscapeLegacyValue(run.Context, run.Engine, &record.Entry)
			}
			if err == nil && !awaitsManifest {
				position, err = position+1, visit(record)
			}
		}
		return true, err
	})
	return err
}

func (r *StoredRecord) SetManifest(stored tree.Entry) (err error) {
	if !stored.IsTombstone() {
		r.encodedManifest = stored.Value
	}
	if r.Manifest, err = DecodeManifest(r.encodedManifest); err != nil {
		return fmt.Errorf("%w: the index manifest of key %q is malformed: %w", ledger.ErrCorrupt, r.Key, err)
	}
	return nil
}

// WriteManifest replaces the manifest of old with next, if they differ.
func WriteManifest(t *txn.Transaction, old StoredRecord, next Manifest) {
	write := head.Write{Operation: head.OperationPut, Key: old.Key + ManifestSuffix, Value: EncodeManifest(next)}
	switch {
	case write.Value == old.encodedManifest:
		return
	case write.Value == "":
		write.Operation = head.OperationDelete
	case old.encodedManifest == "":
		write.Operation = head.OperationInsert // A head keeps small values that were put, and flushes inserted ones.
	}
	t.AddAuxiliaryWrite(write)
}

// CheckManifest fails if computed, the values that x's function returns for record, contradict those in its manifest.
func (x *BoundIndex) CheckManifest(record StoredRecord, computed []string) error {
	position := record.Manifest.FindSection(x)
	if position < 0 || x.IsGettingZeroTexts() {
		return nil
	}
	listed := record.Manifest[position].Values
	hasOtherValue := slices.ContainsFunc(listed, func(value string) bool {
		_, isComputed := slices.BinarySearch(computed, value)
		return !isComputed
	})
	// Until a unique index is complete, a duplicate may hold the entry of a computed value.
	mayLackEntries := x.IsUnique && x.Stored.State != tabletype.IndexReady
	if hasOtherValue || len(listed) < len(computed) && !mayLackEntries {
		return x.NewChangedFunctionError(record.Key)
	}
	return nil
}

// ErrChangedFunction is the ErrSchemaMismatch that concerns a single record.
var ErrChangedFunction = fmt.Errorf("%w: the function", ErrSchemaMismatch)

func (x *BoundIndex) NewChangedFunctionError(key string) error {
	return fmt.Errorf("%w of %v does not return the values that are stored for record %v; deploy the release that has the stored function, or declare the new function under a new name",
		ErrChangedFunction, x.IndexDeclaration, x.Table.DescribeKey(key))
}

// ListManifestKeys returns the keys of the entries and subtotals that a stored manifest of d lists, by index ID.
func (d *TableDeclaration) ListManifestKeys(stored tree.Entry) (map[uint64][]string, error) {
	m, err := DecodeManifest(stored.Value)
	keys, recordKey := make(map[uint64][]string, len(m)), d.GetTupleKey(strings.TrimSuffix(stored.Key, ManifestSuffix))
	for _, section := range m {
		if section.Kind == manifest.KindAggregate {
			keys[section.IndexID] = section.listSubtotalKeys()
			continue
		}
		index := &BoundIndex{IndexDeclaration: &IndexDeclaration{IsUnique: section.Kind == manifest.KindUniqueIndex}, Layout: Layout{Prefix: GetEntryPrefix(section.IndexID)}}
		keys[section.IndexID] = ListEntryKeys(index.AppendEntries(nil, recordKey, section.Values))
	}
	return keys, err
}
