package recordremoval

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// An EntryScan counts ScannedEntryOverhead bytes for each entry besides its keys.
const (
	MaxEntryScanSize     = 64 << 20
	ScannedEntryOverhead = 96
)

// EntryScan is the result of one scan of an index, for the records in recordKeys.
type EntryScan struct {
	recordKeys keyrange.Range
	// EntryKeys has the keys of each record's entries. They take size bytes.
	EntryKeys map[string][]string
	size      int
	// IsCheckedForErasures means that entryLossCache has the result for this scan. Its mutex guards the field.
	IsCheckedForErasures bool
}

// addEntry narrows s.recordKeys around requiredKey if s would exceed maxSize.
func (s *EntryScan) addEntry(recordKey, entryKey, requiredKey string, maxSize int) {
	if !s.recordKeys.ContainsKey(recordKey) {
		return
	}
	s.EntryKeys[recordKey] = append(s.EntryKeys[recordKey], strings.Clone(entryKey))
	if s.size += len(recordKey) + len(entryKey) + ScannedEntryOverhead; s.size <= maxSize {
		return
	}
	keys := slices.Sorted(maps.Keys(s.EntryKeys))
	first, _ := slices.BinarySearch(keys, requiredKey)
	s.recordKeys.Start = requiredKey
	if end := first + len(keys)/2 + 1; end < len(keys) {
		s.recordKeys.End = keys[end]
	}
	for _, key := range slices.DeleteFunc(keys, s.recordKeys.ContainsKey) {
		for _, removed := range s.EntryKeys[key] {
			s.size -= len(key) + len(removed) + ScannedEntryOverhead
		}
		delete(s.EntryKeys, key)
	}
}

// findUnlistedEntries returns the entry keys of a record whose manifest has no section for index.
func (r *RecordRange) findUnlistedEntries(ctx context.Context, index *catalog.BoundIndex, recordKey string) ([]string, error) {
	scan, err := r.ScanEntries(ctx, index, recordKey, MaxEntryScanSize)
	if err != nil {
		return nil, err
	}
	return scan.EntryKeys[recordKey], nil
}

// ScanEntries returns a scan of index that covers RecordKey. One scan serves the following records too, up
// to maxSize, because whatever changes the entries of a readable index adds a section to the record's manifest.
func (r *RecordRange) ScanEntries(ctx context.Context, index *catalog.BoundIndex, recordKey string, maxSize int) (*EntryScan, error) {
	if err := r.scanLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.scanLock.Release(1)
	if scan := r.scanned[index.Stored.ID]; scan != nil && scan.recordKeys.ContainsKey(recordKey) {
		return scan, nil
	}
	scan, reader := &EntryScan{recordKeys: r.Keys, EntryKeys: map[string][]string{}}, r.Engine.GetReader()
	reader.AcceptsErasures = true // No erasure removes a current entry. findUnlistedValues checks an earlier state.
	err := reader.ScanEntries(ctx, read.Scan{Keys: index.GetAllKeys()}, r.ScanOptions, func(entry tree.Entry) bool {
		scan.addEntry(index.GetRecordKey(entry), entry.Key, recordKey, maxSize)
		return true
	})
	if err != nil {
		return nil, err
	}
	r.scanned[index.Stored.ID] = scan
	return scan, nil
}
