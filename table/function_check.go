package table

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// functionSampleCount is the count of records that a sample takes from each end of an index, and from its table.
const functionSampleCount = 16

// checkedFunctions has a functionID for each function that has agreed with a sample on this instance.
type checkedFunctions struct {
	ids sync.Map
	// samples lets concurrent transactions share one sample.
	samples background.SharedCalls[functionID, sampleResult]
}

// sampleResult has the keys of the sampled records that seem to contradict a function, and the sampled entries by record key.
type sampleResult struct {
	keys    []string
	entries map[string][]indexEntry
	// isConclusive means that the sample is empty, or that one of its records could be compared.
	isConclusive bool
}

type functionID struct {
	declaration *indexDeclaration
	indexID     uint64
}

// checkIndexFunction precedes the insert of a unique entry, which conflicts only with the entries of an equal function.
// It fails if the function contradicts a sample of the stored records. After one conclusive success, an instance reads no further sample.
func (s *runState) checkIndexFunction(added indexEntry) error {
	index := added.index
	functions := engine.GetExtensionState[checkedFunctions](s.Engine)
	checked, id := &functions.ids, functionID{index.indexDeclaration, index.stored.ID}
	if _, isChecked := checked.Load(id); isChecked || index.table.hasCopiedValues {
		return nil
	}
	// Reads of the transaction would make it conflict with every writer of the sample, so they only confirm a difference.
	sample, err := functions.samples.ShareCall(s.Context, id, func() (sampleResult, error) {
		session := newCurrentSession(s.Engine)
		keys, entries, err := selectSample(s.Context, session, added)
		if err != nil {
			return sampleResult{}, err
		}
		return index.compareRecords(s.Context, session.GetEntries, keys, entries)
	})
	if errors.Is(err, ledger.ErrCorrupt) {
		return nil // The write itself may need no damaged node. The next one tries again.
	}
	if err != nil {
		return err
	}
	confirmed, err := index.compareRecords(s.Context, s.Transaction.GetStoredEntries, sample.keys, sample.entries)
	if err != nil {
		return err
	}
	if len(confirmed.keys) > 0 {
		return index.newChangedFunctionError(confirmed.keys[0])
	}
	if sample.isConclusive && confirmed.isConclusive {
		checked.Store(id, true)
	}
	return nil
}

// compareRecords selects those of keys whose record has other stored values in x than its function returns.
// The stored values are those of its manifest, and of its sampledEntries that still exist.
func (x *boundIndex) compareRecords(
	ctx context.Context, getEntries func(context.Context, ...string) ([]tree.Entry, error), keys []string, sampledEntries map[string][]indexEntry,
) (sampleResult, error) {
	result := sampleResult{entries: sampledEntries, isConclusive: len(keys) == 0}
	if len(keys) == 0 {
		return result, nil
	}
	var readKeys []string
	for _, key := range keys {
		readKeys = append(append(readKeys, key, key+manifestSuffix), listEntryKeys(sampledEntries[key])...)
	}
	versions, err := getEntries(ctx, readKeys...)
	if errors.Is(err, ledger.ErrCorrupt) { // A damaged record says nothing about the function, and must not stop the writes of others.
		for index := 0; index < len(keys) && len(keys) > 1; index++ {
			single, err := x.compareRecords(ctx, getEntries, keys[index:index+1], sampledEntries)
			if err != nil || len(single.keys) > 0 {
				return single, err
			}
			result.isConclusive = result.isConclusive || single.isConclusive
		}
		return result, nil
	}
	if err != nil {
		return result, err
	}
	getVersion := func(key string) tree.Entry { return versions[slices.Index(readKeys, key)] }
	for _, key := range keys {
		record := storedRecord{Entry: getVersion(key)}
		computed, err := x.table.computeEntries([]*boundIndex{x}, record.Entry)
		if err != nil || record.IsTombstone() || record.setManifest(getVersion(key+manifestSuffix)) != nil {
			continue // It says nothing about the function.
		}
		result.isConclusive = true
		hasOtherEntry := slices.ContainsFunc(sampledEntries[key], func(entry indexEntry) bool {
			entry.index = x // The transaction that has read a shared sample has another binding of the index.
			return entry.isStoredAs(getVersion(entry.key)) && !slices.Contains(computed, entry)
		})
		if hasOtherEntry || x.checkManifest(record, selectValues(x, computed)) != nil {
			result.keys = append(result.keys, key)
		}
	}
	return result, nil
}

// selectSample returns the keys of the records at both ends of the index of added, with those entries, and of the
// first records of its parent or ungrouped table. Values that start with a space, a capital or a non-ASCII letter sort at the ends.
func selectSample(ctx context.Context, source engine.Source, added indexEntry) (keys []string, entries map[string][]indexEntry, err error) {
	index, table := added.index, added.index.table.layout
	table.omitsValues = true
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
