package jobs

import (
	"context"
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// pageRecorder is a source that records its largest page.
type pageRecorder struct {
	engine.Source
	maxPageSize int
}

func (r *pageRecorder) GetRange(ctx context.Context, scan read.Scan) ([]tree.Entry, error) {
	entries, err := r.Source.GetRange(ctx, scan)
	r.maxPageSize = max(r.maxPageSize, len(entries))
	return entries, err
}

// Every second key has a deleted range, which ends at the next key.
func TestDeletedRangesAreReadInPages(t *testing.T) {
	const rangeCount = 2*deletedRangePageSize + 1
	runInDatabase(t, func(t *testing.T, f fixture) {
		job := &Job{Record: Record{ID: "import", State: StateRunning}, Engine: f.engine}
		var keys []string
		var ranges keyrange.Set
		for index := range 2 * rangeCount {
			if keys = append(keys, fmt.Sprintf("%sa/%05d", keyrange.UserNamespace, index)); index%2 == 1 {
				ranges = append(ranges, keyrange.Range{Start: keys[index-1], End: keys[index]})
			}
		}
		_, err := CommitTransaction(t.Context(), f.engine, func(run *engine.Run) error {
			job.addDeletedRanges(run, ranges)
			return nil
		})
		requireError(t, err, nil)
		var source pageRecorder
		isDeleted, err := runReadStep(t.Context(), f.engine, func(run *engine.Run) ([]bool, error) {
			source.Source = run.Source
			return job.findRangeDeletedKeys(&engine.Run{Context: run.Context, Source: &source}, keys)
		})
		requireError(t, err, nil)
		for index, key := range keys {
			if isDeleted[index] != (index%2 == 0) {
				t.Fatalf("key=%q isDeleted=%v, expected the opposite", key, isDeleted[index])
			}
		}
		if source.maxPageSize > deletedRangePageSize {
			t.Errorf("maxPageSize=%d, expected at most %d", source.maxPageSize, deletedRangePageSize)
		}
	})
}
