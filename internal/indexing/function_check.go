package indexing

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// functionSampleCount is the count of records that a sample takes from each end of an index, and from its table.
const functionSampleCount = 16

// CheckedFunctions has a functionID for each function that has agreed with a sample on this instance.
type CheckedFunctions struct {
	IDs sync.Map
	// samples lets concurrent transactions share one sample.
	samples background.SharedCalls[functionID, sampleResult]
}

// sampleResult has the keys of the sampled records that seem to contradict a function, and the sampled entries by record key.
type sampleResult struct {
	keys    []string
	entries map[string][]catalog.IndexEntry
	// isConclusive means that the sample is empty, or that one of its records could be compared.
	isConclusive bool
}

type functionID struct {
	declaration *catalog.IndexDeclaration
	indexID     uint64
}

// checkIndexFunction precedes a new entry of a function index, whose lookups and conflicts find only the entries of an equal function.
// It fails if the function contradicts a sample of the stored records. After one conclusive success, an instance reads no further sample.
func (s *RunState) checkIndexFunction(added catalog.IndexEntry) error {
	index := added.Index
	functions := engine.GetExtensionState[CheckedFunctions](s.Engine)
	checked, id := &functions.IDs, functionID{index.IndexDeclaration, index.Stored.ID}
	if _, isChecked := checked.Load(id); isChecked || index.Table.HasCopiedValues {
		return nil
	}
	// Reads of the transaction would make it conflict with every writer of the sample, so they only confirm a difference.
	sample, err := functions.samples.ShareCall(s.Context, id, func() (sampleResult, error) {
		session := catalog.NewCurrentSession(s.Engine)
		keys, entries, err := selectSample(s.Context, session, added)
		if err != nil {
			return sampleResult{}, err
		}
		return compareRecords(s.Context, s.Engine, index, session.GetEntries, keys, entries)
	})
	if errors.Is(err, ledger.ErrCorrupt) {
		return nil // The write itself may need no damaged node. The next one tries again.
	}
	if err != nil {
		return err
	}
	confirmed, err := compareRecords(s.Context, s.Engine, index, s.Transaction.GetStoredEntries, sample.keys, sample.entries)
	if err != nil {
		return err
	}
	if len(confirmed.keys) > 0 {
		return index.NewChangedFunctionError(confirmed.keys[0])
	}
	if sample.isConclusive && confirmed.isConclusive {
		checked.Store(id, true)
	}
	return nil
}

// compareRecords selects those of keys whose record has other stored values in x than its function returns.
// The stored values are those of its manifest, and of its sampledEntries that still exist.
func compareRecords(
	ctx context.Context, e *engine.Engine, x *catalog.BoundIndex, getEntries func(context.Context, ...string) ([]tree.Entry, error),
	keys []string, sampledEntries map[string][]catalog.IndexEntry,
) (sampleResult, error) {
	result := sampleResult{entries: sampledEntries, isConclusive: len(keys) == 0}
	if len(keys) == 0 {
		return result, nil
	}
	var readKeys []string
	for _, key := range keys {
		readKeys = append(append(readKeys, key, key+catalog.ManifestSuffix), catalog.ListEntryKeys(sampledEntries[key])...)
	}
	versions, err := getEntries(ctx, readKeys...)
	if errors.Is(err, ledger.ErrCorrupt) { // A damaged record says nothing about the function, and must not stop the writes of others.
		for index := 0; index < len(keys) && len(keys) > 1; index++ {
			single, err := compareRecords(ctx, e, x, getEntries, keys[index:index+1], sampledEntries)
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
		record := catalog.StoredRecord{Entry: getVersion(key)}
		if err := catalog.EscapeLegacyValue(ctx, e, &record.Entry); err != nil {
			return result, err
		}
		computed, err := x.Table.ComputeEntries([]*catalog.BoundIndex{x}, record.Entry)
		if err != nil || record.IsTombstone() || record.SetManifest(getVersion(key+catalog.ManifestSuffix)) != nil {
			continue // It says nothing about the function.
		}
		result.isConclusive = true
		hasOtherEntry := slices.ContainsFunc(sampledEntries[key], func(entry catalog.IndexEntry) bool {
			entry.Index = x // The transaction that has read a shared sample has another binding of the index.
			return entry.IsStoredAs(getVersion(entry.Key)) && !slices.Contains(computed, entry)
		})
		if hasOtherEntry || x.CheckManifest(record, catalog.SelectValues(x, computed)) != nil {
			result.keys = append(result.keys, key)
		}
	}
	return result, nil
}

// selectSample returns the keys of the records at both ends of the index of added, with those entries, and of the
// first records of its parent or ungrouped table. Values that start with a space, a capital or a non-ASCII letter sort at the ends.
func selectSample(ctx context.Context, source engine.Source, added catalog.IndexEntry) (keys []string, entries map[string][]catalog.IndexEntry, err error) {
	index, table := added.Index, added.Index.Table.Layout
	table.OmitsValues = true
	records, err := table.GetRecords(ctx, source, read.Scan{
		Keys: keyrange.ForPrefix(table.GetParentPrefix(table.MakeKey(added.RecordKey)) + table.Infix), Limit: functionSampleCount,
	})
	if err != nil {
		return nil, nil, err
	}
	for _, record := range records {
		keys = append(keys, record.Key)
	}
	entries = map[string][]catalog.IndexEntry{}
	for _, isReverse := range []bool{false, true} {
		page, err := source.GetRange(ctx, read.Scan{Keys: index.GetAllKeys(), Reverse: isReverse, Limit: functionSampleCount})
		if err != nil {
			return nil, nil, err
		}
		for _, stored := range page {
			key := index.GetRecordKey(stored)
			keys, entries[key] = append(keys, key), append(entries[key], index.ParseEntry(stored))
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), entries, nil
}
