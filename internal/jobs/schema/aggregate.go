package schema

import (
	"context"
	"reflect"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// writeContributions adds those of records to the aggregate whose manifests lack its section. A repetition therefore adds nothing.
func (b backfill) writeContributions(t *txn.Transaction, keys []string, records []catalog.StoredRecord) error {
	deltas, size := catalog.Subtotals{}, 0
	for position, record := range records {
		if record.Manifest.FindSection(b.index) >= 0 {
			continue
		}
		section, err := b.index.ComputeContribution(record.Entry, catalog.SelectStripe(keys[0], position, len(records)))
		if err != nil {
			return err
		}
		deltas.AddSection(section)
		catalog.WriteManifest(t, record, append(record.Manifest, section))
	}
	for key := range deltas {
		size += len(key)
	}
	if len(keys) > 1 && (size > policy.BackfillEntrySize || len(deltas) > txn.MaxKeyCount) {
		return errBatchTooLarge
	}
	deltas.WriteDeltas(t)
	return nil
}

// aggregateCheck compares one aggregate with the records of a Verification.
type aggregateCheck struct {
	*Verification
	aggregate *catalog.BoundIndex
	// differences has the contributions of the records, and the negated subtotals. Those of each key must add up to 0.
	differences bulk.Sorter
}

// addRecords checks that the manifests of records have their contributions.
func (c *aggregateCheck) addRecords(records []catalog.StoredRecord) error {
	expected := catalog.Subtotals{}
	for _, record := range records {
		var stored catalog.ManifestSection
		if position := record.Manifest.FindSection(c.aggregate); position >= 0 {
			stored = record.Manifest[position]
		}
		computed, err := c.aggregate.ComputeContribution(record.Entry, stored.Stripe)
		if err != nil {
			return err
		}
		if expected.AddSection(computed); !reflect.DeepEqual(stored, computed) {
			c.addFault(tabletype.WrongContribution, catalog.IndexEntry{Index: c.aggregate, RecordKey: c.Table.GetTupleKey(record.Key)})
		}
	}
	return c.differences.AddRun(expected.ListEntries())
}

// compareSubtotals follows addRecords for all records.
func (c *aggregateCheck) compareSubtotals(ctx context.Context) error {
	err := c.aggregate.VisitPages(ctx, c.Engine, c.snapshot, read.Scan{Keys: c.aggregate.GetAllKeys()}, func(page []tree.Entry) (bool, error) {
		negated := catalog.Subtotals{}
		for _, stored := range page {
			amount := negated.GetAmount(stored.Key)
			if err := c.aggregate.ParseSubtotal(stored, amount); err != nil {
				return false, err
			}
			amount.Neg(amount)
		}
		c.Report.EntryCount += uint64(len(page))
		return true, c.differences.AddRun(negated.ListEntries())
	})
	if err != nil {
		return err
	}
	return catalog.SumSortedEntries(ctx, &c.differences, func(difference tree.Entry) error {
		c.addFault(tabletype.WrongTotal, catalog.IndexEntry{Index: c.aggregate, Value: c.aggregate.GetSubtotalValue(difference.Key)})
		return nil
	})
}
