package read

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

const (
	prefetchTimeout = 2 * time.Second
	// maxMissedWrites is how many writes a cached head may have missed for its trees to be probably current.
	maxMissedWrites = 4
)

// startPrefetch runs work whose only effect is on the caches. The read that needs the data reports errors.
func (r Reader) startPrefetch(ctx context.Context, work func(context.Context) error) {
	r.Tasks.StartGoroutine(func(context.Context) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), prefetchTimeout)
		defer cancel()
		_ = work(ctx)
	})
}

// PrefetchVersion fetches, in the background, the nodes on the path to key in view.
func (r Reader) PrefetchVersion(ctx context.Context, view *partition.View, key string) {
	if _, found := view.FindBufferedVersion(key); !found && len(view.LiveRoot) > 0 {
		r.startPrefetch(ctx, func(ctx context.Context) error {
			_, _, err := view.FindVersion(ctx, r.Partitions.Objects, key)
			return err
		})
	}
}

func (s *Session) needsSecondPass() bool { return s.isReadOnly && s.snapshot == nil && s.cut == nil }

// startSecondPass reloads the head of first after sequence, so that this overlaps the node fetches of the next head.
// An excerpt is not cached, so its reload would be wasted.
func (s *Session) startSecondPass(ctx context.Context, first *partition.View, sequence uint64) {
	if first.Excerpt == nil {
		s.reader.startPrefetch(ctx, func(ctx context.Context) error {
			_, err := s.reader.Partitions.LoadHead(ctx, first.Keys.Start, partition.Freshness{Sequence: sequence})
			return err
		})
	}
}

// PrefetchInnerNodes fetches, in the background, the head of key and the inner nodes in the root of its live tree.
func (r Reader) PrefetchInnerNodes(ctx context.Context, key string) {
	r.startPrefetch(ctx, func(ctx context.Context) error {
		view, err := r.Partitions.LoadExcerpt(ctx, head.Extent{Keys: keyrange.ForKey(key)}, partition.Freshness{})
		if err != nil || view.Excerpt != nil {
			return err
		}
		return background.RunParallel(ctx, len(view.LiveRoot), func(ctx context.Context, index int) (err error) {
			if pointer := &view.LiveRoot[index]; pointer.Height > 0 {
				_, err = r.Partitions.Objects.GetNode(ctx, pointer.ID)
			}
			return err
		})
	})
}
