package schema

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// rewriteBatchSize is the most records that one transaction of AddZeroTexts reads.
const rewriteBatchSize = 128

// AddZeroTexts converts d, if it is ready and was added before format 4, to the definition with its zero texts. It stays readable.
//
// Invariant: from the fence on, every write replaces the entries that its manifest lists by those of the new definition. The conversion is never canceled.
func AddZeroTexts(ctx context.Context, e *engine.Engine, d *catalog.IndexDeclaration, options tabletype.BuildOptions) error {
	former := d.WithoutZeroTexts()
	if former == d {
		return nil
	}
	if err := catalog.RequireFormat(ctx, e, codec.Format4); errors.Is(err, ledger.ErrUpgradePending) {
		return nil
	} else if err != nil {
		return err
	}
	needsConversion := func(table *catalog.StoredTable) bool {
		stored := table.FindIndex(d.Name)
		return stored != nil && stored.State == tabletype.IndexReady && stored.Definition == former.GetDefinition() && stored.Conversion.Definition == ""
	}
	signatures := d.ListSignatures()
	if err := waitForWriters(ctx, e, d, signatures[len(signatures)-1], options, needsConversion); err != nil {
		return err
	}
	c, err := editStoredTable(ctx, e, d.Table, func(c *catalog.Catalog, table *catalog.StoredTable) (bool, error) {
		if !needsConversion(table) {
			return false, nil
		}
		if _, err := c.BindTable(d.Table); err != nil { // This program could not finish the conversion.
			return false, err
		}
		table.FindIndex(d.Name).Conversion = catalog.IndexConversion{Definition: d.GetDefinition(), Version: c.Version + 1}
		return true, nil
	})
	if err != nil {
		return err
	}
	index, err := c.BindIndex(d)
	if err != nil || !index.IsGettingZeroTexts() {
		return err
	}
	if err := raiseFence(ctx, e, d.Table.Prefix, d.Table.Name, c.Version); err != nil {
		return err
	}
	if err := settleIntents(ctx, e, d.Table.GetAllKeys()); err != nil {
		return err
	}
	if index.IsUnique && !index.Stored.Conversion.IsFenced {
		fenced := *index.Stored
		fenced.Conversion.IsFenced = true
		if _, err := storeNextState(ctx, index, e, fenced); err != nil {
			return err
		}
		return AddZeroTexts(ctx, e, d, options) // A concurrent call may have changed the index.
	}
	if err := rewriteAffectedRecords(ctx, e, index); err != nil {
		return err
	}
	next := *index.Stored
	next.Definition, next.Conversion = next.Conversion.Definition, catalog.IndexConversion{}
	_, err = storeNextState(ctx, index, e, next)
	return err
}

// computeValues returns nil for a record that does not fit index.
func computeValues(index *catalog.BoundIndex, record tree.Entry) []string {
	entries, _ := index.Table.ComputeEntries([]*catalog.BoundIndex{index}, record)
	return catalog.SelectValues(index, entries)
}

// rewriteAffectedRecords calls rewriteRecords for the records whose values in index depend on its zero texts.
func rewriteAffectedRecords(ctx context.Context, e *engine.Engine, index *catalog.BoundIndex) error {
	former := &catalog.BoundIndex{IndexDeclaration: index.WithoutZeroTexts(), Stored: &catalog.StoredIndex{}}
	return index.Table.VisitPages(ctx, e, nil, read.Scan{Keys: index.Table.GetAllKeys()}, func(page []tree.Entry) (bool, error) {
		var keys []string
		for _, record := range page {
			if err := catalog.EscapeLegacyValue(ctx, e, &record); err != nil {
				return false, err
			}
			if !slices.Equal(computeValues(index, record), computeValues(former, record)) {
				keys = append(keys, strings.Clone(record.Key))
			}
		}
		batches := slices.Collect(slices.Chunk(keys, rewriteBatchSize))
		return true, background.RunParallel(ctx, len(batches), func(ctx context.Context, position int) error { return rewriteRecords(ctx, e, index, batches[position]) })
	})
}

// rewriteRecords replaces the entries of each of keys whose manifest has other values than index computes. A put would restart its MaxAge.
func rewriteRecords(ctx context.Context, e *engine.Engine, index *catalog.BoundIndex, keys []string) error {
	_, err := jobs.CommitTransaction(ctx, e, func(run *engine.Run) error {
		return catalog.VisitStoredRecords(run, keys, func(int) bool { return true }, func(record catalog.StoredRecord) error {
			position := record.Manifest.FindSection(index)
			if !record.IsTombstone() && (position < 0 || !slices.Equal(record.Manifest[position].Values, computeValues(index, record.Entry))) {
				indexing.GetRunState(run).ReindexRecord(index.Table, record.Entry)
			}
			return nil
		})
	})
	if !errors.Is(err, ledger.ErrTooLarge) || len(keys) == 1 {
		return err
	}
	if err := rewriteRecords(ctx, e, index, keys[:len(keys)/2]); err != nil {
		return err
	}
	return rewriteRecords(ctx, e, index, keys[len(keys)/2:])
}
