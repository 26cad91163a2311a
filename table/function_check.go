package table

import (
	"context"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// functionSampleCount is the count of records that a sample takes from each end of an index, and from its table.
const functionSampleCount = 16

// checkedFunctions has a functionID for each function that has agreed with a sample on this instance.
type checkedFunctions struct{ ids sync.Map }

type functionID struct {
	declaration *indexDeclaration
	indexID     uint64
}

// checkIndexFunction precedes the insert of a unique entry, which conflicts only with the entries of an equal function.
// It fails if the function contradicts a sample of the stored records. After one success, an instance reads no further sample.
func (s *runState) checkIndexFunction(added indexEntry) error {
	index := added.index
	checked, id := &engine.GetExtensionState[checkedFunctions](s.Engine).ids, functionID{index.indexDeclaration, index.stored.ID}
	if _, isChecked := checked.Load(id); isChecked {
		return nil
	}
	// Reads of the transaction would make it conflict with every writer of the sample, so they only confirm a difference.
	key, err := findChangedRecord(s.Context, newCurrentSession(s.Engine), added)
	if key != "" {
		key, err = findChangedRecord(s.Context, s.Source, added)
	}
	if key != "" {
		return index.newChangedFunctionError(key)
	}
	if err == nil {
		checked.Store(id, true)
	}
	return err
}

// findChangedRecord returns the key of a sampled record that has other stored values in the index of added than its function returns, or "".
func findChangedRecord(ctx context.Context, source engine.Source, added indexEntry) (string, error) {
	index := added.index
	keys, storedEntries, err := selectSample(ctx, source, added)
	if err != nil || len(keys) == 0 {
		return "", err
	}
	recordCount := len(keys)
	for _, key := range keys {
		keys = append(keys, key+manifestSuffix)
	}
	versions, err := source.GetEntries(ctx, keys...)
	if err != nil {
		return "", err
	}
	for position, version := range versions[:recordCount] {
		record := storedRecord{Entry: version}
		computed, err := index.table.computeEntries([]*boundIndex{index}, version)
		if err != nil || version.IsTombstone() || record.setManifest(versions[recordCount+position]) != nil {
			continue // It says nothing about the function.
		}
		hasOtherEntry := slices.ContainsFunc(storedEntries[record.Key], func(entry indexEntry) bool { return !slices.Contains(computed, entry) })
		if hasOtherEntry || index.checkManifest(record, selectValues(index, computed)) != nil {
			return record.Key, nil
		}
	}
	return "", nil
}

// selectSample returns the keys of the records at both ends of the index of added, with those entries, and of the
// first records of its parent or ungrouped table. Values that start with a space, a capital or a non-ASCII letter sort at the ends.
func selectSample(ctx context.Context, source engine.Source, added indexEntry) (keys []string, entries map[string][]indexEntry, err error) {
	index, table := added.index, added.index.table
	records, err := table.getRecords(ctx, source, read.Scan{
		Keys: keyrange.ForPrefix(table.getParentPrefix(table.makeKey(added.recordKey)) + table.infix), Limit: functionSampleCount,
	})
	if err != nil {
		return nil, nil, err
	}
	for _, record := range records {
		keys = append(keys, record.Key)
	}
	entries = map[string][]indexEntry{}
	for _, isReverse := range []bool{false, true} {
		page, err := source.GetRange(ctx, read.Scan{Keys: index.getAllKeys(), Reverse: isReverse, Limit: functionSampleCount})
		if err != nil {
			return nil, nil, err
		}
		for _, stored := range page {
			key := index.getRecordKey(stored)
			keys, entries[key] = append(keys, key), append(entries[key], index.parseEntry(stored))
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), entries, nil
}
