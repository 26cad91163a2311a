package workload

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// splitPartition splits the partition of an internal key, whatever its load: at
// that key, or at a key in its head. The library's own policy would seldom cut
// through a running transaction. Only the requests in this file are outside the public API.
func (e *execution) splitPartition(ctx context.Context) error {
	instance := engine.UnwrapHandle(e.db)
	return instance.RunOperation(ctx, "split", func(ctx context.Context) error {
		manager, separator := instance.GetResolver().Partitions, e.request.SplitKey
		view, err := manager.LoadHead(ctx, separator, manager.RequireFresh())
		if err != nil {
			return err
		}
		candidates := []string{separator}
		for _, entry := range view.Live {
			candidates = append(candidates, entry.Key)
		}
		for _, intent := range view.Intents {
			for _, write := range intent.Writes {
				candidates = append(candidates, write.Key)
			}
		}
		if !e.request.IsExactSplit && (separator == view.Keys.Start || e.request.ID%2 == 0) {
			separator = candidates[e.request.ID/2%len(candidates)]
		}
		if separator <= view.Keys.Start || !head.IsValidSeparator(separator) {
			return nil
		}
		if err := manager.Maintenance.SplitHead(ctx, view, []string{separator}); !errors.Is(err, failure.ErrReclaimed) {
			return err
		}
		return nil // A flush has replaced the trees of view.
	})
}

// mergePartition merges the partition of an internal key into its lower neighbor,
// whatever the two hold. The library's own policy merges only idle, empty ones.
func (e *execution) mergePartition(ctx context.Context) error {
	const maxTryCount = 8 // An intent or a commit makes the head refuse.
	instance := engine.UnwrapHandle(e.db)
	return instance.RunOperation(ctx, "merge", func(ctx context.Context) error {
		manager := instance.GetResolver().Partitions
		for range maxTryCount {
			view, err := manager.LoadHead(ctx, e.request.SplitKey, manager.RequireFresh())
			if err != nil {
				return err
			}
			if !view.CanFreeze() {
				continue
			}
			if err := e.mergeHead(ctx, manager, view); err != nil {
				return err
			}
			if owner := manager.FindCachedHead(ctx, e.request.SplitKey); owner == nil || owner.Keys.Start != view.Keys.Start {
				return nil
			}
		}
		return nil
	})
}

// mergeHead merges as an owner does for two requests in three, and otherwise as a scan does.
func (e *execution) mergeHead(ctx context.Context, manager *partition.Manager, upper *partition.View) error {
	if e.request.ID%3 == 0 {
		return manager.Maintenance.MergeHead(ctx, upper)
	}
	lower, err := manager.LoadHeadAt(ctx, directory.Position{Key: upper.Keys.Start, IsBefore: true}, manager.RequireFresh())
	if err != nil || !lower.IsActive() || lower.Keys.End != upper.Keys.Start {
		return err
	}
	if err := manager.Maintenance.MergeBusyHead(ctx, lower, upper, time.Now().Add(time.Minute)); !errors.Is(err, failure.ErrReclaimed) {
		return err
	}
	return nil // A flush has replaced the trees of a view.
}

// markPartitionShared stores a revision that is read without locks. That otherwise takes dozens of racing prewrites.
func (e *execution) markPartitionShared(ctx context.Context) error {
	const sharedScore = 48
	instance := engine.UnwrapHandle(e.db)
	return instance.RunOperation(ctx, "mark_shared", func(ctx context.Context) error {
		manager := instance.GetResolver().Partitions
		view, err := manager.LoadHead(ctx, e.request.SplitKey, manager.RequireFresh())
		if err != nil || !view.IsActive() {
			return err
		}
		next := *view.Head
		next.Revision, next.Load.SharedScore = view.Revision+1, sharedScore
		_, _, err = manager.Store.SwapObject(ctx, storeio.Swap{Name: manager.GetHeadName(next.Keys.Start), Body: head.EncodeHead(&next), ExpectedETag: view.ETag})
		return err
	})
}

// maxStrictPartitionCount is the promised width up to which a listing is strictly serializable.
const maxStrictPartitionCount = 64

// isWideQuery reports whether the instance knows of more than maxStrictPartitionCount partitions under the prefix of query.
func (e *execution) isWideQuery(query checker.Query) bool {
	keys := keyrange.ForPrefix(keyrange.UserNamespace + query.Prefix)
	starts := engine.UnwrapHandle(e.db).GetResolver().Partitions.Directory.ListNextStarts(keys, false, maxStrictPartitionCount)
	return len(starts) == maxStrictPartitionCount
}
