package engine

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// FindLastCommit returns a timestamp at or above every acknowledged commit to a key or a table, and below every commit that
// begins later, as far as timestamp order promises that. It retains no head, and the default timeout applies to each.
func (e *Engine) FindLastCommit(ctx context.Context) (uint64, error) {
	partitions := e.resolver.Partitions
	keys := keyrange.ForPrefix(keyrange.UserNamespace).ExtendRange(keyrange.ForPrefix(keyrange.TableNamespace))
	freshness := partitions.RequireFresh()
	listContext, cancel := applyDefaultTimeout(ctx, e.resolver.Settings)
	defer cancel()
	starts, err := partitions.Directory.ListStarts(listContext, keys)
	if err != nil {
		return 0, markRetryable(listContext, err)
	}
	bounds := slices.Concat(starts, []string{keys.End})
	var last atomicmax.Uint64
	err = background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		ctx, cancel := applyDefaultTimeout(ctx, e.resolver.Settings)
		defer cancel()
		segments, err := partitions.LoadRange(ctx, keyrange.Range{Start: bounds[index], End: bounds[index+1]}, freshness)
		for ; err == nil && len(segments) > 0; segments = segments[1:] {
			var timestamp uint64
			timestamp, err = e.GetReader().FindMaxCommitTimestamp(ctx, segments[0])
			last.RaiseValue(timestamp)
		}
		return markRetryable(ctx, err)
	})
	if err != nil {
		return 0, err
	}
	return last.GetValue(), e.runner.PassTimestamp(ctx, last.GetValue())
}
