package table

import (
	"cmp"
	"context"
	"math"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// countPageSize is the keys that GetRangeCount reads at once.
const countPageSize = 8192

// CountRange returns how many records ScanRecords would yield, from one snapshot. It reads only keys, and on an index only those
// of the index. Its cost grows with the result, which query.Limit bounds. See DeclareCount for a count at constant cost.
func (l listing[K, V]) CountRange(ctx context.Context, db *ledger.DB, query Query, options ...ledger.ReadOption) (count int64, err error) {
	e := engine.UnwrapHandle(db)
	countRecords := func(ctx context.Context) error {
		return l.runSnapshotRead(ctx, e, query, options, func(r snapshotRead) (bool, error) {
			count, r.index, r.layout.OmitsValues = 0, nil, true // An index is read as a collection of entries.
			err := r.visitRecords(read.WithoutValues(ctx), e, func(listed, _ tree.Entry) (bool, error) {
				if count++; count > 1 {
					return true, nil
				}
				return true, l.checkListedKey(listed)
			})
			return count > 0, err
		})
	}
	if read.BuildOptions(options).AsOf == nil {
		err = recordremoval.RunScanningOperation(ctx, e, "count", countRecords)
	} else {
		err = e.RunUnboundedOperation(ctx, "count", countRecords)
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

// GetRangeCount is CountRange in a transaction. It sees and conflicts with the same writes as GetRange.
func (l listing[K, V]) GetRangeCount(reader ledger.Reader, query Query) (int64, error) {
	return readInRun(reader, l.records.table, func(run *engine.Run) (int64, error) {
		layout := l.records.getQueryLayout(query)
		layout.OmitsValues = true
		getPage := func(scan read.Scan) (page []tree.Entry, err error) {
			err = l.records.checkKeysInRun(run, func() (_ bool, err error) {
				if page, err = layout.GetPage(run.Context, run.Engine, run.Source, scan); err != nil || len(page) == 0 {
					return false, err
				}
				return true, l.checkListedKey(page[0])
			})
			return page, err
		}
		if l.index != nil {
			state := indexing.GetRunState(run)
			index, err := state.BindIndex(l.index)
			if err != nil {
				return 0, err
			}
			layout, getPage = index.Layout, func(scan read.Scan) ([]tree.Entry, error) { return state.ReadEntries(index, scan) }
		}
		scan, err := query.getScan(layout, l.queries)
		if err != nil {
			return 0, err
		}
		count, maxCount := 0, cmp.Or(query.Limit, math.MaxInt)
		for scan.Limit = min(maxCount, countPageSize); count < maxCount; {
			page, err := getPage(scan)
			if err != nil {
				return 0, err
			}
			if count += len(page); len(page) < scan.Limit {
				break
			}
			scan = scan.SelectPart(scan.Keys.GetRemainder(page[len(page)-1].Key, scan.Reverse), min(maxCount-count, countPageSize))
		}
		return int64(count), nil
	})
}

// checkListedKey decodes the key of an entry that is counted, unless that is in an index. One key proves the key type of a table.
func (l listing[K, V]) checkListedKey(listed tree.Entry) (err error) {
	if l.index == nil {
		_, err = l.records.decodeRecord(tree.Entry{Key: listed.Key, Flags: tree.FlagTombstone})
	}
	return err
}
