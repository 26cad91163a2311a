package admin

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// maxRunSize is the bytes of the input that are sorted together. Changing it needs a new sortedProgressKeyPrefix.
const maxRunSize = 24 << 20

// readSortedRuns is rereadInput with each run of maxRunSize sorted by key. The records of one key keep their
// order. A batch then reads and rewrites a few adjacent leaves, and not one leaf for each record.
func (j *importJob) readSortedRuns(ctx context.Context, visit func(tree.Entry) error) error {
	var run []*tree.Entry
	size := 0
	visitRun := func() error {
		slices.SortStableFunc(run, func(first, second *tree.Entry) int { return strings.Compare(first.Key, second.Key) })
		for _, entry := range run {
			if err := visit(*entry); err != nil {
				return err
			}
		}
		run, size = nil, 0
		return nil
	}
	err := j.rereadInput(ctx, func(entry tree.Entry) error {
		if run, size = append(run, &entry), size+entry.GetSize(); size < maxRunSize {
			return nil
		}
		return visitRun()
	})
	if err != nil {
		return err
	}
	return visitRun()
}
