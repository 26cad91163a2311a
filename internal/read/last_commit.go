package read

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// FindLastCommit returns a timestamp at or above every commit in keys that was acknowledged before the call. It retains no head.
func (r Reader) FindLastCommit(ctx context.Context, keys keyrange.Set) (uint64, error) {
	var last atomicmax.Uint64
	err := r.Partitions.VisitHeads(ctx, keys, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		timestamp, err := r.FindMaxCommitTimestamp(ctx, partition.Segment{Keys: part.GetSpan(), View: view})
		last.RaiseValue(timestamp)
		return view, err
	})
	return last.GetValue(), err
}
