package table

import (
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// entrySearch finds the entries that the old versions of a run's records own. It
// takes them from stored data only, so a write never removes another record's entry.
type entrySearch struct {
	owned []indexEntry
	// candidates were computed for records without a manifest section.
	candidates []indexEntry
	// unknownKeys has, for each of scannedIndexes, the tuple keys of the records with neither a section nor computable values.
	scannedIndexes []*boundIndex
	unknownKeys    map[*boundIndex]map[string]bool
}

// listOldEntries returns the entries that the old versions of the changed records own.
func (s *runState) listOldEntries() ([]indexEntry, error) {
	var search entrySearch
	for _, change := range s.changes {
		if !change.old.IsTombstone() {
			if err := search.addRecord(change.bound, change.old); err != nil {
				return nil, err
			}
		}
	}
	if err := search.confirmCandidates(s); err != nil {
		return nil, err
	}
	for _, index := range search.scannedIndexes {
		if err := search.scanIndex(s, index); err != nil {
			return nil, err
		}
	}
	return search.owned, nil
}

// maxCandidateCount is the most candidates of one record. It leaves half of the reads to the closure. Above it, a scan finds the entries.
const maxCandidateCount = txn.MaxReadCount / 2

func (e *entrySearch) addRecord(table *boundTable, record storedRecord) error {
	// A record that cannot be decoded or indexed must remain replaceable.
	entries, computeErr := table.computeEntries(table.indexes, record.Entry)
	recordKey := table.getTupleKey(record.Key)
	for _, index := range table.indexes {
		computed := selectValues(index, entries)
		switch position := record.manifest.findSection(index); {
		case position >= 0:
			if err := index.checkManifest(record, computed); err != nil && computeErr == nil {
				return err
			}
			e.owned = index.appendEntries(e.owned, recordKey, record.manifest[position].values)
		case computeErr == nil && len(entries) <= maxCandidateCount:
			e.candidates = index.appendEntries(e.candidates, recordKey, computed)
		case e.unknownKeys[index] != nil:
			e.unknownKeys[index][recordKey] = true
		default:
			if e.unknownKeys == nil {
				e.unknownKeys = map[*boundIndex]map[string]bool{}
			}
			e.scannedIndexes, e.unknownKeys[index] = append(e.scannedIndexes, index), map[string]bool{recordKey: true}
		}
	}
	return nil
}

// confirmCandidates reads the candidates. In a complete index each must name its record.
func (e *entrySearch) confirmCandidates(s *runState) error {
	var candidates []indexEntry
	for _, entry := range e.candidates {
		if entry.checkSize() == nil {
			candidates = append(candidates, entry)
		} else if entry.index.stored.State == IndexReady {
			return entry.index.newChangedFunctionError(entry.index.table.makeKey(entry.recordKey))
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	stored, err := s.Transaction.GetStoredEntries(s.Context, listEntryKeys(candidates)...)
	if err != nil {
		return err
	}
	for position, entry := range candidates {
		switch {
		case entry.isStoredAs(stored[position]):
			e.owned = append(e.owned, entry)
		case s.mayPrecedeBackfill(entry.index):
			return engine.ErrRerun
		case entry.index.stored.State == IndexReady:
			return entry.index.newChangedFunctionError(entry.index.table.makeKey(entry.recordKey))
		}
	}
	return nil
}

// scanIndex reads all of index outside the transaction. That needs no validation:
// a record's entries change only with the record or its manifest, which the transaction has read before.
func (e *entrySearch) scanIndex(s *runState, index *boundIndex) error {
	return s.Engine.GetReader().ScanEntries(s.Context, read.Scan{Keys: index.getAllKeys()}, read.Options{}, func(stored tree.Entry) bool {
		if entry := index.parseEntry(stored); e.unknownKeys[index][entry.recordKey] {
			e.owned = append(e.owned, entry)
		}
		return true
	})
}
