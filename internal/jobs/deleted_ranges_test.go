package jobs

import (
	"context"
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// pageRecorder is a source that records its largest page, and the count of all entries.
type pageRecorder struct {
	engine.Source
	maxPageSize, entryCount int
}

func (r *pageRecorder) GetRange(ctx context.Context, scan read.Scan) ([]tree.Entry, error) {
	entries, err := r.Source.GetRange(ctx, scan)
	r.maxPageSize, r.entryCount = max(r.maxPageSize, len(entries)), r.entryCount+len(entries)
	return entries, err
}

// readAlternatingRanges gives every second key a deleted range that ends at the next key, and looks up the first keyCount keys.
func readAlternatingRanges(t *testing.T, f fixture, rangeCount, keyCount int) (isDeleted []bool, source pageRecorder) {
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
	isDeleted, err = runReadStep(t.Context(), f.engine, func(run *engine.Run) ([]bool, error) {
		source = pageRecorder{Source: run.Source}
		return job.findRangeDeletedKeys(&engine.Run{Context: run.Context, Source: &source}, keys[:keyCount])
	})
	requireError(t, err, nil)
	return isDeleted, source
}

func TestDeletedRangesAreReadInPages(t *testing.T) {
	const rangeCount = 2*deletedRangePageSize + 1
	runInDatabase(t, func(t *testing.T, f fixture) {
		isDeleted, source := readAlternatingRanges(t, f, rangeCount, 2*rangeCount)
		for index := range 2 * rangeCount {
			if isDeleted[index] != (index%2 == 0) {
				t.Fatalf("index=%d isDeleted=%v, expected the opposite", index, isDeleted[index])
			}
		}
		if source.maxPageSize > deletedRangePageSize {
			t.Errorf("maxPageSize=%d, expected at most %d", source.maxPageSize, deletedRangePageSize)
		}
	})
}

func TestBatchReadsOnlyDeletedRangesNearItsKeys(t *testing.T) {
	const rangeCount, maxEntryCount = 1000, 100
	expectation := knownbug.ExpectFailure(t, "batch-reads-all-deleted-ranges")
	runInDatabase(t, func(t *testing.T, f fixture) {
		if _, source := readAlternatingRanges(t, f, rangeCount, 1); source.entryCount > maxEntryCount {
			expectation.Errorf("entryCount=%d for one key, expected at most %d", source.entryCount, maxEntryCount)
		}
	})
}
