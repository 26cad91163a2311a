package indexing

import (
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// entrySearch finds the entries that the old versions of a run's records own. It
// takes them from stored data only, so a write never removes another record's entry.
type entrySearch struct {
	owned []catalog.IndexEntry
	// candidates were computed for records without a manifest section.
	candidates []catalog.IndexEntry
	// unknownKeys has, for each of scannedIndexes, the tuple keys of the records with neither a section nor computable values.
	scannedIndexes []*catalog.BoundIndex
	unknownKeys    map[*catalog.BoundIndex]map[string]bool
}

// listOldEntries returns the entries that the old versions of the changed records own. search has all of those versions.
func (s *RunState) listOldEntries(search *entrySearch) ([]catalog.IndexEntry, error) {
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

func (e *entrySearch) addRecord(table *catalog.BoundTable, record catalog.StoredRecord) error {
	// A record that cannot be decoded or indexed must remain replaceable.
	entries, computeErr := table.ComputeEntries(table.Indexes, record.Entry)
	recordKey := table.GetTupleKey(record.Key)
	for _, index := range table.Indexes {
		computed := catalog.SelectValues(index, entries)
		switch position := record.Manifest.FindSection(index); {
		case position >= 0:
			if err := index.CheckManifest(record, computed); err != nil && computeErr == nil {
				return err
			}
			e.owned = index.AppendEntries(e.owned, recordKey, record.Manifest[position].Values)
		case computeErr == nil && len(entries) <= maxCandidateCount && !index.IsGettingZeroTexts():
			e.candidates = index.AppendEntries(e.candidates, recordKey, computed)
		case e.unknownKeys[index] != nil:
			e.unknownKeys[index][recordKey] = true
		default:
			if e.unknownKeys == nil {
				e.unknownKeys = map[*catalog.BoundIndex]map[string]bool{}
			}
			e.scannedIndexes, e.unknownKeys[index] = append(e.scannedIndexes, index), map[string]bool{recordKey: true}
		}
	}
	return nil
}

// confirmCandidates reads the candidates. In a complete index each must name its record.
func (e *entrySearch) confirmCandidates(s *RunState) error {
	var candidates []catalog.IndexEntry
	for _, entry := range e.candidates {
		if entry.CheckSize() == nil {
			candidates = append(candidates, entry)
		} else if entry.Index.Stored.State == tabletype.IndexReady {
			return entry.Index.NewChangedFunctionError(entry.Index.Table.MakeKey(entry.RecordKey))
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	stored, err := s.Transaction.GetStoredEntries(s.Context, catalog.ListEntryKeys(candidates)...)
	if err != nil {
		return err
	}
	for position, entry := range candidates {
		switch {
		case entry.IsStoredAs(stored[position]):
			e.owned = append(e.owned, entry)
		case s.mayPrecedeBackfill(entry.Index):
			return engine.ErrRerun
		case entry.Index.Stored.State == tabletype.IndexReady:
			return entry.Index.NewChangedFunctionError(entry.Index.Table.MakeKey(entry.RecordKey))
		}
	}
	return nil
}

// scanIndex reads all of index outside the transaction. That needs no validation:
// a record's entries change only with the record or its manifest, which the transaction has read before.
func (e *entrySearch) scanIndex(s *RunState, index *catalog.BoundIndex) error {
	return s.Engine.GetReader().ScanEntries(s.Context, read.Scan{Keys: index.GetAllKeys()}, read.Options{}, func(stored tree.Entry) bool {
		if entry := index.ParseEntry(stored); e.unknownKeys[index][entry.RecordKey] {
			e.owned = append(e.owned, entry)
		}
		return true
	})
}
