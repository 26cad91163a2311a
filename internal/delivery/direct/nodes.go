package direct

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// nodeFetch loads the nodes that a request needs, outside the queue's goroutine.
type nodeFetch struct {
	nodes []*tree.Node
	err   error
	done  chan struct{}
}

func (r *route) fetchNodes(view *delivery.View, state *requestState, ids []tree.ObjectID) {
	fetch := &nodeFetch{nodes: make([]*tree.Node, len(ids)), done: make(chan struct{})}
	state.nodeFetch = fetch
	r.Tasks.StartGoroutine(func(ctx context.Context) {
		defer background.NotifyChannel(r.wake)
		defer close(fetch.done)
		ctx, cancel := context.WithTimeout(ctx, policy.RoundTimeout)
		defer cancel()
		err := background.RunParallel(ctx, len(ids), func(ctx context.Context, index int) (err error) {
			fetch.nodes[index], err = r.nodes.GetNode(ctx, ids[index])
			return err
		})
		if err != nil {
			var owner *delivery.View
			if owner, err = r.host.ReplaceStaleView(ctx, view, r.start, err); err == nil && owner.Keys.Start != r.start {
				_, err = r.host.LoadHeadByStart(ctx, r.start) // The head was merged.
			}
			if ctx.Err() == nil {
				fetch.err = err
			}
		}
	})
}

// collectNodes takes over the nodes of a complete fetch. It reports whether the request can be applied.
func (s *requestState) collectNodes() (isReady bool, err error) {
	fetch := s.nodeFetch
	if fetch == nil || !background.IsClosed(fetch.done) {
		return fetch == nil, nil
	}
	s.nodeFetch = nil
	for _, node := range fetch.nodes {
		if node != nil {
			s.keepNode(node)
		}
	}
	return true, fetch.err
}

var errNodeNotCached = errors.New("node is not cached")

// offlineSource is the tree.Source of ApplyRequest. It lists the nodes that it lacks.
type offlineSource struct {
	cache   tree.Source
	state   *requestState
	missing []tree.ObjectID
}

func (s *offlineSource) GetCachedNode(id tree.ObjectID) *tree.Node {
	if node := s.state.nodes[id]; node != nil {
		return node
	}
	return s.cache.GetCachedNode(id)
}

func (s *offlineSource) GetNode(_ context.Context, id tree.ObjectID) (*tree.Node, error) {
	node := s.GetCachedNode(id)
	if node == nil {
		if !slices.Contains(s.missing, id) {
			s.missing = append(s.missing, id)
		}
		return nil, errNodeNotCached
	}
	s.state.keepNode(node)
	return node, nil
}

func (s *requestState) keepNode(node *tree.Node) {
	if s.nodes == nil {
		s.nodes = map[tree.ObjectID]*tree.Node{}
	}
	s.nodes[node.ID] = node
}
