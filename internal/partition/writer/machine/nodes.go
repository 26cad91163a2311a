package machine

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// NoticeNodes reports the end of the LoadNodes for p. nodes has nil for those that it could not read. An error ends p.
func (m *Machine) NoticeNodes(p *delivery.Pending, nodes []*tree.Node, err error) {
	state := m.states[p]
	if state == nil {
		return
	}
	for _, node := range nodes {
		if node != nil {
			state.keepNode(node)
		}
	}
	state.isLoadingNodes, state.nodeError, m.hasNewInput = false, err, true
}

var errNodeNotCached = errors.New("node is not cached")

// offlineSource is the tree.Source of ApplyRequest. It lists the nodes that it lacks.
type offlineSource struct {
	host    Host
	state   *requestState
	missing []tree.ObjectID
	// isInsufficient means that the request cannot apply without the missing nodes.
	isInsufficient bool
}

func (s *offlineSource) GetCachedNode(id tree.ObjectID) *tree.Node {
	if node := s.state.nodes[id]; node != nil {
		return node
	}
	return s.host.GetCachedNode(id)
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
