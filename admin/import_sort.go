package admin

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// sortInput adds the records to sorter. A batch of sorted records reads and
// rewrites a few adjacent leaves, and not one leaf for each record.
func (j *importJob) sortInput(ctx context.Context, sorter *bulk.Sorter) error {
	var run []tree.Entry
	size := 0
	err := j.rereadInput(ctx, func(entry tree.Entry) (err error) {
		if run, size = append(run, entry), size+entry.GetSize(); size >= bulk.RunSize {
			err = sorter.AddRun(run)
			run, size = run[:0], 0
		}
		return err
	})
	if err != nil {
		return err
	}
	return sorter.AddRun(run)
}
