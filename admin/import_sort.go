package admin

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// sortInput adds the records to sorter. A batch of sorted records reads and
// rewrites a few adjacent leaves, and not one leaf for each record.
func (j *importJob) sortInput(ctx context.Context, sorter *bulk.Sorter) error {
	_, err := sortRecords(func(visit func(tree.Entry) error) (historyBounds, error) {
		return j.bounds, j.readCountedRecords(ctx, visit)
	}, sorter)
	return err
}

func sortRecords(source recordSource, sorter *bulk.Sorter) (historyBounds, error) {
	var run []tree.Entry
	size := 0
	bounds, err := source(func(entry tree.Entry) (err error) {
		if run, size = append(run, entry), size+entry.GetSize(); size >= bulk.RunSize {
			err = sorter.AddRun(run)
			run, size = run[:0], 0
		}
		return err
	})
	if err != nil {
		return bounds, err
	}
	return bounds, sorter.AddRun(run)
}
