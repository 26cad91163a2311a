package schema

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
	"github.com/nuvola-fleet/ledger/tuple"
)

// cutBatches divides the keys of records among transactions.
func cutBatches(l catalog.Layout, records []tree.Entry) (batches [][]string) {
	// A record counts once more for each weightUnit bytes of its value.
	const weightUnit, externalValueWeight = 512, 16
	var keys []string
	parentCount, weight := 0, 0
	for position, record := range records {
		if keys = append(keys, strings.Clone(record.Key)); position == 0 || !l.AreAdjacent(records[position-1].Key, record.Key) {
			parentCount++
		}
		if weight += 1 + len(record.Value)/weightUnit; record.Flags&tree.FlagExternal != 0 {
			weight += externalValueWeight
		}
		if weight >= policy.BackfillBatchSize || parentCount == policy.BackfillParentCount || position == len(records)-1 {
			batches, keys, parentCount, weight = append(batches, keys), nil, 0, 0
		}
	}
	return batches
}

// storeDuplicates lets writes add any value but those of duplicates, which are all that the table has.
func (b backfill) storeDuplicates(ctx context.Context, duplicates []tabletype.Duplicate) error {
	hashes := make([]uint64, len(duplicates))
	for position, duplicate := range duplicates {
		encoded, err := tuple.EncodeTuple(duplicate.Value)
		if err != nil {
			return err
		}
		hashes[position] = indexing.HashValue(encoded)
	}
	if b.engine.GetResolver().Partitions.Directory.Format.HasFormat(codec.Format4) {
		if err := b.storeWholeHashes(ctx, hashes); err != nil {
			return err
		}
		for position, hash := range hashes {
			hashes[position] = indexing.ShortenHash(hash)
		}
	}
	_, err := editStoredTable(ctx, b.engine, b.index.Table, func(_ *catalog.Catalog, table *catalog.StoredTable) (bool, error) {
		stored := table.FindIndex(b.index.Name)
		if !stored.HasStateOf(b.index.Stored) || slices.Equal(stored.DuplicateHashes, hashes) {
			return false, nil
		}
		stored.DuplicateHashes = hashes
		return true, nil
	})
	return err
}

func (b backfill) storeWholeHashes(ctx context.Context, hashes []uint64) error {
	return removal.NewRemover(b.engine).RunTransaction(ctx, func(run *engine.Run) error {
		data, err := json.Marshal(catalog.Duplicates{IndexID: b.index.Stored.ID, Hashes: hashes})
		run.Transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: catalog.GetDuplicatesKey(b.index.Stored.ID), Value: string(data)})
		return cmp.Or(err, b.requireFences(run))
	})
}

func (b backfill) loadCheckpoint(ctx context.Context) (reached checkpoint, err error) {
	err = catalog.RunStep(ctx, b.engine, func(ctx context.Context) error {
		entry, err := b.engine.GetReader().GetEntry(ctx, b.getCheckpointKey(), read.Options{})
		if err == nil && !entry.IsTombstone() && json.Unmarshal([]byte(entry.Value), &reached) != nil {
			return fmt.Errorf("%w: the checkpoint of %v is malformed", ledger.ErrCorrupt, b.index.IndexDeclaration)
		}
		return err
	})
	return reached, err
}

// requireIndex fails if the index has been dropped in c.
func (b backfill) requireIndex(c *catalog.Catalog) error {
	table := c.Tables[b.index.Table.Name]
	if stored := table.FindIndex(b.index.Name); stored == nil || stored.ID != b.index.Stored.ID || stored.State == tabletype.IndexDropping || table.DropVersion != 0 {
		return b.index.NewNotReadyError("was dropped during the backfill")
	}
	return nil
}

// requireFences keeps run from committing after a drop of the index or its table. A fence repeats the run with a newer catalog.
func (b backfill) requireFences(run *engine.Run) error {
	c, state := catalog.GetCatalogCache(b.engine).Newest.Load(), indexing.GetRunState(run)
	state.RequireFence(b.index.Table.Prefix, b.index.Table.Name, c.Version)
	state.RequireFence(b.index.Prefix, "", c.Version)
	return b.requireIndex(c)
}

// finishPage stores reached if isComplete is set.
func (b backfill) finishPage(ctx context.Context, reached checkpoint, isComplete bool) error {
	return catalog.RunStep(ctx, b.engine, func(ctx context.Context) error {
		data, err := json.Marshal(reached)
		if err != nil || !isComplete {
			return err
		}
		_, err = b.engine.RunTransaction(ctx, nil, func(tx *engine.Tx) error {
			if err := b.requireFences(tx.GetRun()); err != nil {
				return err
			}
			// The fence applies to this read. The key of an absent record may have been erased, and must not be stored again.
			last, err := tx.GetTransaction().GetStoredEntries(ctx, string(reached.LastKey))
			if err == nil && !last[0].IsTombstone() {
				tx.GetTransaction().AddWrite(head.Write{Operation: head.OperationPut, Key: b.getCheckpointKey(), Value: string(data)})
			}
			return err
		})
		return err
	})
}

var errBatchTooLarge = fmt.Errorf("%w: the batch has too many entries", ledger.ErrTooLarge)

// indexBatch indexes keys in transactions that each hold about valueBudget bytes of external values at most.
func (b backfill) indexBatch(ctx context.Context, keys []string, valueBudget int) (duplicates []tabletype.Duplicate, err error) {
	err = read.RunInParts(keys, valueBudget, func(keys []string, budget *read.ValueBudget) error {
		more, err := b.indexPart(ctx, keys, budget, false)
		duplicates = append(duplicates, more...)
		return err
	})
	return duplicates, err
}

// indexPart indexes the records from the first to the last of keys in one transaction, or in halves if their entries
// or manifests are too large. It inserts unique entries, and reads them only if that has failed and so readsEntries is set.
func (b backfill) indexPart(ctx context.Context, keys []string, budget *read.ValueBudget, readsEntries bool) (duplicates []tabletype.Duplicate, err error) {
	err = catalog.RunStep(ctx, b.engine, func(ctx context.Context) error {
		_, err := b.engine.RunTransaction(ctx, nil, func(tx *engine.Tx) (err error) {
			tx.GetTransaction().SetValueBudget(budget)
			if err = b.requireFences(tx.GetRun()); err == nil {
				duplicates, err = b.writeEntries(ctx, tx.GetTransaction(), keys, readsEntries)
			}
			return err
		})
		return err
	})
	if errors.Is(err, ledger.ErrKeyExists) && !readsEntries {
		return b.indexPart(ctx, keys, budget, true)
	}
	if err == nil {
		return duplicates, nil
	}
	if !errors.Is(err, ledger.ErrTooLarge) || len(keys) == 1 {
		return nil, err
	}
	if duplicates, err = b.indexPart(ctx, keys[:len(keys)/2], budget, readsEntries); err != nil {
		return nil, err
	}
	more, err := b.indexPart(ctx, keys[len(keys)/2:], budget, readsEntries)
	if err != nil {
		return nil, err
	}
	return append(duplicates, more...), nil
}

// readRecords returns the records that have keys or lie between adjacent ones. One range for each parent costs a head less than a lock for each key.
func (b backfill) readRecords(ctx context.Context, t *txn.Transaction, keys []string) (records []catalog.StoredRecord, err error) {
	const sampleInterval = 32
	var starts, ends, sampled []string
	for position, key := range keys {
		if position == 0 || !b.index.Table.AreAdjacent(keys[position-1], key) {
			starts, ends = append(starts, key), append(ends, "")
		}
		if key == starts[len(starts)-1] || position%sampleInterval == 0 {
			sampled = append(sampled, key)
		}
		ends[len(ends)-1] = key + catalog.ManifestSuffix + "\x00"
	}
	if _, err := t.GetStoredEntries(ctx, sampled...); err != nil { // This loads the heads and most leaves in parallel.
		return nil, err
	}
	// A copy of the section of a dropped index could outlast its scrub.
	dropped := catalog.GetCatalogCache(b.engine).Newest.Load().NewScrub(b.index.Table.Name)
	for position, start := range starts {
		entries, err := t.GetRange(ctx, read.Scan{Keys: keyrange.Range{Start: start, End: ends[position]}})
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if !b.index.Table.IsManifestKey(entry.Key) {
				records = append(records, catalog.StoredRecord{Entry: entry})
			} else if last := len(records) - 1; last >= 0 && strings.HasPrefix(entry.Key, records[last].Key) {
				if err := records[last].SetManifest(entry); err != nil {
					return nil, err
				}
				records[last].Manifest = slices.DeleteFunc(records[last].Manifest, func(section catalog.ManifestSection) bool { return dropped.SelectsIndex(section.IndexID) })
			}
		}
	}
	return records, catalog.EscapeLegacyValues(ctx, b.engine, records)
}

func (b backfill) writeEntries(ctx context.Context, t *txn.Transaction, keys []string, readsEntries bool) (duplicates []tabletype.Duplicate, err error) {
	records, err := b.readRecords(ctx, t, keys)
	if err != nil {
		return nil, err
	}
	if b.index.Aggregate != nil {
		return nil, b.writeContributions(t, keys, records)
	}
	var entries []catalog.IndexEntry
	var unindexed []catalog.StoredRecord
	for _, record := range records {
		computed, err := b.index.Table.ComputeEntries([]*catalog.BoundIndex{b.index}, record.Entry)
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(b.index.CheckManifest(record, catalog.SelectValues(b.index, computed)), catalog.CheckEntrySizes(computed)); err != nil {
			return nil, err
		}
		if position := record.Manifest.FindSection(b.index); position < 0 || len(record.Manifest[position].Values) < len(computed) {
			if len(computed) > txn.MaxKeyCount {
				return nil, fmt.Errorf("%w: record %v has %d values in %v, the limit is %d",
					ledger.ErrTooLarge, b.index.Table.DescribeKey(record.Key), len(computed), b.index.IndexDeclaration, txn.MaxKeyCount)
			}
			entries, unindexed = append(entries, computed...), append(unindexed, record)
		}
	}
	size := 0
	for _, entry := range entries {
		size += len(entry.Key) + len(entry.GetStoredValue())
	}
	if len(keys) > 1 && (size > policy.BackfillEntrySize || len(entries) > txn.MaxKeyCount) {
		return nil, errBatchTooLarge
	}
	operation := head.OperationPut
	if b.index.IsUnique && !readsEntries {
		operation = head.OperationInsert
	} else if b.index.IsUnique {
		if entries, duplicates, err = selectAvailableEntries(ctx, t, entries); err != nil {
			return nil, err
		}
	}
	entriesByRecord := make(map[string][]catalog.IndexEntry, len(unindexed))
	for _, entry := range entries {
		t.AddWrite(head.Write{Operation: operation, Key: entry.Key, Value: entry.GetStoredValue()})
		entriesByRecord[entry.RecordKey] = append(entriesByRecord[entry.RecordKey], entry)
	}
	for _, record := range unindexed {
		catalog.WriteManifest(t, record, record.Manifest.SetSection(b.index, entriesByRecord[b.index.Table.GetTupleKey(record.Key)]))
	}
	return duplicates, nil
}

// selectAvailableEntries returns the unique entries that no other record holds, and a Duplicate for each of the rest.
func selectAvailableEntries(ctx context.Context, t *txn.Transaction, entries []catalog.IndexEntry) (available []catalog.IndexEntry, duplicates []tabletype.Duplicate, err error) {
	stored, err := t.GetEntries(ctx, catalog.ListEntryKeys(entries)...)
	if err != nil {
		return nil, nil, err
	}
	holders := make(map[string]string, len(entries))
	for _, entry := range stored {
		if !entry.IsTombstone() {
			holders[entry.Key] = entry.Value
		}
	}
	for _, entry := range entries {
		if holder, isTaken := holders[entry.Key]; !isTaken || holder == entry.RecordKey {
			available, holders[entry.Key] = append(available, entry), entry.RecordKey
		} else {
			duplicates = append(duplicates, tabletype.Duplicate{Value: catalog.DescribeKey(entry.Value), IndexedKey: catalog.DescribeKey(holder), Key: catalog.DescribeKey(entry.RecordKey)})
		}
	}
	return available, duplicates, nil
}
