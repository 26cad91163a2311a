package table

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// An entryScan counts scannedEntryOverhead bytes for each entry besides its keys.
const (
	maxEntryScanSize     = 64 << 20
	scannedEntryOverhead = 96
)

// entryScan is the result of one scan of an index, for the records in recordKeys.
type entryScan struct {
	recordKeys keyrange.Range
	// entryKeys has the keys of each record's entries. They take size bytes.
	entryKeys map[string][]string
	size      int
	// isCheckedForErasures means that entryLossCache has the result for this scan. Its mutex guards the field.
	isCheckedForErasures bool
}

// addEntry narrows s.recordKeys around requiredKey if s would exceed maxSize.
func (s *entryScan) addEntry(recordKey, entryKey, requiredKey string, maxSize int) {
	if !s.recordKeys.ContainsKey(recordKey) {
		return
	}
	s.entryKeys[recordKey] = append(s.entryKeys[recordKey], strings.Clone(entryKey))
	if s.size += len(recordKey) + len(entryKey) + scannedEntryOverhead; s.size <= maxSize {
		return
	}
	keys := slices.Sorted(maps.Keys(s.entryKeys))
	first, _ := slices.BinarySearch(keys, requiredKey)
	s.recordKeys.Start = requiredKey
	if end := first + len(keys)/2 + 1; end < len(keys) {
		s.recordKeys.End = keys[end]
	}
	for _, key := range slices.DeleteFunc(keys, s.recordKeys.ContainsKey) {
		for _, removed := range s.entryKeys[key] {
			s.size -= len(key) + len(removed) + scannedEntryOverhead
		}
		delete(s.entryKeys, key)
	}
}

// findUnlistedEntries returns the entry keys of a record whose manifest has no section for index.
func (r *recordRange) findUnlistedEntries(ctx context.Context, index *boundIndex, recordKey string) ([]string, error) {
	scan, err := r.scanEntries(ctx, index, recordKey, maxEntryScanSize)
	if err != nil {
		return nil, err
	}
	return scan.entryKeys[recordKey], nil
}

// scanEntries returns a scan of index that covers recordKey. One scan serves the following records too, up
// to maxSize, because whatever changes the entries of a readable index adds a section to the record's manifest.
func (r *recordRange) scanEntries(ctx context.Context, index *boundIndex, recordKey string, maxSize int) (*entryScan, error) {
	if err := r.scanLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.scanLock.Release(1)
	if scan := r.scanned[index.stored.ID]; scan != nil && scan.recordKeys.ContainsKey(recordKey) {
		return scan, nil
	}
	scan, reader := &entryScan{recordKeys: r.keys, entryKeys: map[string][]string{}}, r.engine.GetReader()
	reader.AcceptsErasures = true // No erasure removes a current entry. findUnlistedValues checks an earlier state.
	err := reader.ScanEntries(ctx, read.Scan{Keys: index.getAllKeys()}, r.scanOptions, func(entry tree.Entry) bool {
		scan.addEntry(index.getRecordKey(entry), entry.Key, recordKey, maxSize)
		return true
	})
	if err != nil {
		return nil, err
	}
	r.scanned[index.stored.ID] = scan
	return scan, nil
}
