package table

import (
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// manifestSuffix follows a record's key in the key of its manifest. It is not the tag of a tuple element.
const manifestSuffix = "#"

// manifest lists the index entries that one record owns, so that they can be found
// without its codec, its index functions or the catalog.
//
// Every transaction that adds or removes an entry updates the manifest. An index
// has no section if the record precedes its backfill, if it is being dropped, or if the entries were
// written in format 1. A section of a dropped index stays until the record's next write.
type manifest []manifestSection

// manifestSection has the encoded values of a record in one index, in order.
type manifestSection struct {
	indexID  uint64
	isUnique bool
	values   []string
}

// newManifest returns the manifest of a record that has entries. A dropping index has no section:
// it may never have been fenced in, and a writer that does not know it would orphan the manifest.
func (t *boundTable) newManifest(entries []indexEntry) (m manifest) {
	for _, index := range t.indexes {
		if index.stored.State == IndexBuilding || index.stored.State == IndexReady {
			m = m.setSection(index, entries)
		}
	}
	return m
}

func (m manifest) findSection(index *boundIndex) int {
	return slices.IndexFunc(m, func(section manifestSection) bool { return section.indexID == index.stored.ID })
}

// setSection returns m with a section that has those of entries that belong to index.
func (m manifest) setSection(index *boundIndex, entries []indexEntry) manifest {
	section := manifestSection{index.stored.ID, index.isUnique, selectValues(index, entries)}
	if position := m.findSection(index); position >= 0 {
		m[position] = section
		return m
	}
	return append(m, section)
}

func selectValues(index *boundIndex, entries []indexEntry) (values []string) {
	for _, entry := range entries {
		if entry.index == index {
			values = append(values, entry.value)
		}
	}
	return values
}

// encodeManifest returns "" for a manifest without sections, which is not stored.
func encodeManifest(m manifest) string {
	var e codec.Encoder
	for _, section := range m {
		e.PutUint(section.indexID)
		e.PutBool(section.isUnique)
		codec.PutList(&e, section.values, (*codec.Encoder).PutString)
	}
	return string(e.Bytes)
}

func decodeManifest(encoded string) (m manifest, err error) {
	d := codec.NewDecoder(encoded)
	for d.GetRemainingSize() > 0 {
		m = append(m, manifestSection{d.GetUint(), d.GetBool(), codec.GetList(d, (*codec.Decoder).GetString)})
	}
	return m, d.FinishDecoding()
}

// storedRecord is the committed version of a record, with its manifest.
type storedRecord struct {
	tree.Entry
	manifest        manifest
	encodedManifest string
}

// readStoredRecords reads the records with keys, and the manifests of those for which hasManifest is true.
func readStoredRecords(ctx context.Context, t *txn.Transaction, keys []string, hasManifest func(position int) bool) ([]storedRecord, error) {
	var allKeys []string
	for position, key := range keys {
		if allKeys = append(allKeys, key); hasManifest(position) {
			allKeys = append(allKeys, key+manifestSuffix)
		}
	}
	entries, err := t.GetStoredEntries(ctx, allKeys...)
	if err != nil {
		return nil, err
	}
	records := make([]storedRecord, len(keys))
	for position := range records {
		record := &records[position]
		if record.Entry, entries = entries[0], entries[1:]; !hasManifest(position) {
			continue
		}
		if err := record.setManifest(entries[0]); err != nil {
			return nil, err
		}
		entries = entries[1:]
	}
	return records, nil
}

func (r *storedRecord) setManifest(stored tree.Entry) (err error) {
	if !stored.IsTombstone() {
		r.encodedManifest = stored.Value
	}
	if r.manifest, err = decodeManifest(r.encodedManifest); err != nil {
		return fmt.Errorf("%w: the index manifest of key %q is malformed: %w", ledger.ErrCorrupt, r.Key, err)
	}
	return nil
}

// writeManifest replaces the manifest of old with next, if they differ.
func writeManifest(t *txn.Transaction, old storedRecord, next manifest) {
	write := head.Write{Operation: head.OperationPut, Key: old.Key + manifestSuffix, Value: encodeManifest(next)}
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

// checkManifest fails if computed, the values that x's function returns for record, contradict those in its manifest.
func (x *boundIndex) checkManifest(record storedRecord, computed []string) error {
	position := record.manifest.findSection(x)
	if position < 0 {
		return nil
	}
	listed := record.manifest[position].values
	hasOtherValue := slices.ContainsFunc(listed, func(value string) bool {
		_, isComputed := slices.BinarySearch(computed, value)
		return !isComputed
	})
	// Until a unique index is complete, a duplicate may hold the entry of a computed value.
	mayLackEntries := x.isUnique && x.stored.State != IndexReady
	if hasOtherValue || len(listed) < len(computed) && !mayLackEntries {
		return x.newChangedFunctionError(record.Key)
	}
	return nil
}

// errChangedFunction is the ErrSchemaMismatch that concerns a single record.
var errChangedFunction = fmt.Errorf("%w: the function", ErrSchemaMismatch)

func (x *boundIndex) newChangedFunctionError(key string) error {
	return fmt.Errorf("%w of %v does not return the values that are stored for record %v; restore the function, or drop the index and build it with a higher WithVersion",
		errChangedFunction, x.indexDeclaration, x.table.describeKey(key))
}
