package read

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// startPrefetch runs work whose only effect is on the caches. The read that needs the data reports errors.
func (r Reader) startPrefetch(ctx context.Context, work func(context.Context) error) {
	r.Tasks.StartGoroutine(func(context.Context) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), policy.PrefetchTimeout)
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

// PrefetchNamespace fetches, in the background, the first head of a namespace. That needs no directory
// page. If the head is the only one, every read needs the inner nodes in its root, so it fetches those too.
func (r Reader) PrefetchNamespace(ctx context.Context, namespace string) {
	if r.Partitions.Peers != nil {
		return // The owners have them.
	}
	r.startPrefetch(ctx, func(ctx context.Context) error {
		view, err := r.Partitions.LoadHeadByStart(ctx, namespace)
		if err != nil || !view.Keys.ContainsRange(keyrange.ForPrefix(namespace)) {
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
