package read

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// startPrefetch runs work whose only effect is on the caches. The read that needs the data reports errors.
func (r Reader) startPrefetch(ctx context.Context, work func(context.Context) error) {
	r.Tasks.StartGoroutine(func(context.Context) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), policy.PrefetchTimeout)
		defer cancel()
		_ = r.Tasks.RunUntilClosed(ctx, work)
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

// startSecondPass reloads the heads that the second pass needs, so that this overlaps the node
// fetches of the last one. A partial view is not cached, so its reload would be wasted.
func (s *Session) startSecondPass(ctx context.Context) {
	pins, freshness := s.planSecondPass()
	for _, p := range pins {
		if !p.view.IsPartial() {
			s.reader.startPrefetch(ctx, func(ctx context.Context) error {
				_, err := s.reader.Partitions.LoadHead(ctx, p.view.Keys.Start, freshness)
				return err
			})
		}
	}
}

// PrefetchNamespace fetches, in the background, the first head of a namespace. That needs no directory page. If the namespace
// has only a few heads, most reads need the inner nodes in their roots, so it fetches those heads and nodes too, or has their owners do so.
func (r Reader) PrefetchNamespace(ctx context.Context, namespace string) {
	r.startPrefetch(ctx, func(ctx context.Context) error {
		var starts []string
		err := background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
			if index == 0 {
				_, err = r.Partitions.Directory.FindStart(ctx, directory.Position{Key: namespace})
				starts = append(r.Partitions.Directory.ListNextStarts(keyrange.ForPrefix(namespace), false, policy.MaxPrefetchedHeadCount), namespace)
			} else if r.Partitions.Peers == nil {
				_, err = r.Partitions.LoadHeadByStart(ctx, namespace)
			}
			return err
		})
		if err != nil || len(starts) > policy.MaxPrefetchedHeadCount {
			return err
		}
		return background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error { return r.Partitions.PrefetchHead(ctx, starts[index]) })
	})
}
