package partition

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// PrefetchHead loads the head at start, and the inner nodes in its live root, into the caches of the instance that answers its reads.
func (m *Manager) PrefetchHead(ctx context.Context, start string) error {
	if m.Peers == nil {
		return m.prefetchStoredHead(ctx, start)
	}
	if _, hasOwner := m.Peers.Mesh.FindOwner(peer.HashHead(start)); !hasOwner {
		return nil
	}
	// The partial view shows a revision that precedes the caller's reads, which may then need no second pass.
	return background.RunParallel(ctx, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			_, err = m.PreviewKey(ctx, start, Freshness{})
			return err
		}
		var e codec.Encoder
		e.PutString(start)
		_, err = m.Peers.CallOwner(ctx, peer.HashHead(start), peer.MethodPrefetchHead, e.Bytes)
		return err
	})
}

func (m *Manager) servePrefetch(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start := d.GetString()
	e.PutBool(true)
	if err := d.FinishDecoding(); err != nil || len(m.Peers.GetSliceMap(start).Slices) > 0 {
		return err
	}
	return m.prefetchStoredHead(ctx, start)
}

func (m *Manager) prefetchStoredHead(ctx context.Context, start string) error {
	view, err := m.heads.LoadView(ctx, start, Freshness{})
	if err != nil {
		return err
	}
	return background.RunParallel(ctx, len(view.LiveRoot), func(ctx context.Context, index int) (err error) {
		if pointer := &view.LiveRoot[index]; pointer.Height > 0 {
			_, err = m.Objects.GetNode(ctx, pointer.ID)
		}
		return err
	})
}

// shouldConfirmBesideNodes reports whether the owner of cached has to fetch a node for a strong read. Another GET of the head then
// takes no time. A view from before the caller's other reads, as that of a prefetch is, would cost those a second pass.
func (m *Manager) shouldConfirmBesideNodes(ctx context.Context, cached *View, needed demand) bool {
	if owner, _ := m.Peers.Mesh.FindOwner(peer.HashHead(cached.Keys.Start)); owner != m.Peers.Mesh.GetSelf() || needed.Sequence == 0 || needed.extent.Count == 0 {
		return false
	}
	_, _, err := cached.FindVersion(ctx, cachedNodes{m.Objects}, needed.extent.Keys.Start)
	return errors.Is(err, errUncachedNode)
}

var errUncachedNode = errors.New("the node is not cached")

// cachedNodes is a tree.Source without I/O.
type cachedNodes struct{ tree.Source }

func (c cachedNodes) GetNode(_ context.Context, id tree.ObjectID) (*tree.Node, error) {
	if node := c.GetCachedNode(id); node != nil {
		return node, nil
	}
	return nil, errUncachedNode
}
