package partition

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Prefetcher fills caches. No result depends on it. It ignores partial views, because their reads are not cached.
type Prefetcher struct{ manager *Manager }

// StartPrefetch runs work whose only effect is on the caches. The read that needs the data reports errors.
func (p Prefetcher) StartPrefetch(ctx context.Context, work func(context.Context) error) {
	p.manager.Tasks.StartGoroutine(func(context.Context) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), policy.PrefetchTimeout)
		defer cancel()
		_ = p.manager.Tasks.RunUntilClosed(ctx, work)
	})
}

// PrefetchVersion fetches, in the background, the nodes on the path to key in view.
func (p Prefetcher) PrefetchVersion(ctx context.Context, view *View, key string) {
	if _, found := view.FindBufferedVersion(key); !found && !view.IsPartial() && len(view.LiveRoot) > 0 {
		p.StartPrefetch(ctx, func(ctx context.Context) error {
			_, _, err := view.FindVersion(ctx, p.manager.Objects, key)
			return err
		})
	}
}

// ReloadHead fetches, in the background, a revision of view's head that freshness accepts.
func (p Prefetcher) ReloadHead(ctx context.Context, view *View, freshness Freshness) {
	if !view.IsPartial() {
		p.StartPrefetch(ctx, func(ctx context.Context) error {
			_, err := p.manager.LoadHead(ctx, view.Keys.Start, freshness)
			return err
		})
	}
}

// StartAdvancingClock starts the PUT that a read of view's head at timestamp will need, unless an owner may combine that with others.
func (p Prefetcher) StartAdvancingClock(ctx context.Context, view *View, timestamp uint64) {
	if view.Clock < timestamp && p.manager.Peers == nil {
		p.StartPrefetch(ctx, func(ctx context.Context) error {
			_, err := p.manager.AdvanceContendedClock(ctx, view, view.Keys.Start, timestamp)
			return err
		})
	}
}

// PrefetchNamespace fetches, in the background, the first head of a namespace. That needs no directory page. If the namespace
// has only a few heads, most reads need the inner nodes in their roots, so it fetches those heads and nodes too, or has their owners do so.
func (p Prefetcher) PrefetchNamespace(ctx context.Context, namespace string) {
	p.StartPrefetch(ctx, func(ctx context.Context) error {
		var starts []string
		err := background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
			if index == 0 {
				_, err = p.manager.Directory.FindStart(ctx, directory.Position{Key: namespace})
				starts = append(p.manager.Directory.ListNextStarts(keyrange.ForPrefix(namespace), false, policy.MaxPrefetchedHeadCount), namespace)
			} else if p.manager.Peers == nil {
				_, err = p.manager.LoadHeadByStart(ctx, namespace)
			}
			return err
		})
		if err != nil || len(starts) > policy.MaxPrefetchedHeadCount {
			return err
		}
		return background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error { return p.prefetchHead(ctx, starts[index]) })
	})
}

// prefetchHead loads the head at start, and the inner nodes in its live root, into the caches of the instance that answers its reads.
func (p Prefetcher) prefetchHead(ctx context.Context, start string) error {
	if p.manager.Peers == nil {
		return p.prefetchStoredHead(ctx, start)
	}
	if _, hasOwner := p.manager.Peers.Mesh.FindOwner(peer.HashHead(start)); !hasOwner {
		return nil
	}
	// The partial view shows a revision that precedes the caller's reads, which may then need no second pass.
	return background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			_, err = p.manager.Planner.PreviewKey(ctx, start, Freshness{})
			return err
		}
		var e codec.Encoder
		e.PutString(start)
		_, err = p.manager.Peers.CallOwner(ctx, peer.HashHead(start), peer.MethodPrefetchHead, e.Bytes)
		return err
	})
}

func (p Prefetcher) servePrefetch(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start := d.GetString()
	e.PutBool(true)
	if err := d.FinishDecoding(); err != nil || len(p.manager.Peers.SliceMaps.GetSliceMap(start).Slices) > 0 {
		return err
	}
	return p.prefetchStoredHead(ctx, start)
}

func (p Prefetcher) prefetchStoredHead(ctx context.Context, start string) error {
	view, err := p.manager.heads.LoadView(ctx, start, Freshness{})
	if err != nil {
		return err
	}
	return p.manager.Objects.FetchInnerNodes(ctx, view.LiveRoot)
}

// prefersPeerNodes reports whether a read should call a peer, although cached is recent enough for it.
//
// The replicas of a head have its leaves, and its owner and its validator do not. If the owner has to fetch a node for a strong read, another
// GET of the head takes no time. A view from before the caller's other reads, as that of a prefetch is, would cost those a second pass.
func (m *Manager) prefersPeerNodes(ctx context.Context, cached *View, needed demand) bool {
	if needed.extent.Count == 0 {
		return false
	}
	if needed.Sequence == 0 {
		return needed.OwnerMaxAge == 0 && m.Planner.hasReplicas(cached)
	}
	if owner, _ := m.Peers.Mesh.FindOwner(peer.HashHead(cached.Keys.Start)); owner != m.Peers.Mesh.GetSelf() {
		return false
	}
	_, _, err := cached.FindVersion(ctx, tree.CachedSource{Source: m.Objects}, needed.extent.Keys.Start)
	return errors.Is(err, tree.ErrUncachedNode)
}
