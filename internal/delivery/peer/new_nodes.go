package peer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A flush replaces nodes that the reads of every slice need. The owner therefore names the new nodes once they are
// stored, and the replicas load them while the PUT that installs them is outstanding. See journal/read-tail.md.

const methodLoadNodes mesh.Method = 49

// newNode is what a replica needs to decide whether it loads a node.
type newNode struct {
	id      tree.ObjectID
	section tree.Section
	isLeaf  bool
	keys    keyrange.Range
}

func describeNode(node *tree.Node) newNode {
	var spans []keyrange.Range
	if count := len(node.Entries); count > 0 {
		spans = append(spans, keyrange.ForKey(node.Entries[0].Key), keyrange.ForKey(node.Entries[count-1].Key))
	}
	if count := len(node.Children); count > 0 {
		spans = append(spans, node.Children[0].Keys, node.Children[count-1].Keys)
	}
	described := newNode{id: node.ID, section: node.Section, isLeaf: len(node.Children) == 0}
	for _, span := range spans {
		described.keys = cmp.Or(described.keys, span).ExtendRange(span)
	}
	return described
}

// getSectionKeys returns the keys that the tree of section has for bounds.
func getSectionKeys(section tree.Section, bounds keyrange.Range) keyrange.Range {
	if section == tree.SectionHistory {
		return head.GetHistoryRange(bounds)
	}
	return bounds
}

func putNewNode(e *codec.Encoder, node newNode) {
	tree.PutNodeID(e, node.id)
	e.PutBool(node.section == tree.SectionHistory)
	e.PutBool(node.isLeaf)
	e.PutRange(node.keys)
}

func getNewNode(d *codec.Decoder) newNode {
	node := newNode{id: tree.GetNodeID(d), section: tree.SectionLive}
	if d.GetBool() {
		node.section = tree.SectionHistory
	}
	node.isLeaf, node.keys = d.GetBool(), d.GetRange()
	return node
}

// AnnounceNodes reports the stored nodes of an edit of view that is about to be submitted. It does not wait for the replicas.
func (p *Publisher) AnnounceNodes(view *delivery.View, nodes []*tree.Node) {
	for _, slice := range p.sliceMaps.GetSliceMap(view.Keys.Start).Slices {
		var selected []newNode
		var parts []*tree.Node
		for _, node := range nodes {
			described := describeNode(node)
			if !described.keys.OverlapsRange(getSectionKeys(node.Section, slice.Keys)) {
				continue
			}
			if part := selectNodePart(node, slice.Keys); part != nil {
				parts = append(parts, part)
			} else {
				selected = append(selected, described)
			}
		}
		if len(selected)+len(parts) == 0 {
			continue
		}
		var e codec.Encoder
		e.PutString(view.Keys.Start)
		e.PutRange(slice.Keys)
		codec.PutList(&e, selected, putNewNode)
		codec.PutList(&e, parts, putNodePart)
		message := codec.CompressMessage(e.Bytes)
		for _, unit := range slice.Units {
			p.Tasks.StartGoroutine(func(ctx context.Context) {
				ctx, cancel := context.WithTimeout(overload.WithPriority(ctx, overload.PriorityRead), policy.PrefetchTimeout)
				defer cancel()
				if member, found := p.Mesh.FindOwner(unit); found {
					_, _ = p.CallMember(ctx, member, methodLoadNodes, message) // Without it, the replica loads the nodes on demand.
				}
			})
		}
	}
}

// serveNewNodes stores the parts of upper nodes. It loads the other inner nodes, and the successors of the cached leaves.
func (s *replicaServer) serveNewNodes(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	if err := codec.DecompressMessage(d); err != nil {
		return err
	}
	id, nodes, parts := sliceID{d.GetString(), getKeys(d)}, codec.GetList(d, getNewNode), codec.GetList(d, getNodePart)
	e.PutBool(true)
	f, found := s.followers.Peek(id)
	if err := d.FinishDecoding(); err != nil || !found || f.latest.Load() == nil {
		return err
	}
	for _, part := range parts {
		s.Telemetry.CountEvent(telemetry.ReplicaNodePrefetched)
		s.nodeParts.storePart(part, f.bounds)
	}
	view, mayLoadLeaves := f.latest.Load(), !s.Overload.IsShortOfCPU() && !s.Overload.IsStoreRefusing()
	roots := [...]tree.Root{tree.SectionLive: view.LiveRoot, tree.SectionHistory: view.HistoryRoot}
	nodes = slices.DeleteFunc(nodes, func(node newNode) bool {
		keys := node.keys.IntersectRange(getSectionKeys(node.section, id.bounds))
		return node.isLeaf && (!mayLoadLeaves || !hasCachedLeaf(s.getNodes(f.bounds), roots[node.section], keys))
	})
	return background.RunParallel(markRead(ctx), len(nodes), func(ctx context.Context, index int) error {
		s.Telemetry.CountEvent(telemetry.ReplicaNodePrefetched)
		_, _ = s.nodes.GetNode(ctx, nodes[index].id) // The read that needs the node reports errors.
		return nil
	})
}

// hasCachedLeaf reports whether the cache has a leaf below pointers that is next to keys, or overlaps them.
func hasCachedLeaf(nodes Nodes, pointers []tree.Pointer, keys keyrange.Range) bool {
	for index := range pointers {
		pointer := &pointers[index]
		isBefore := pointer.Keys.Start <= keys.Start && (index+1 == len(pointers) || pointers[index+1].Keys.Start > keys.Start)
		if !isBefore && !pointer.Keys.OverlapsRange(keys) || !nodes.HasNode(pointer.ID) {
			continue
		}
		if pointer.Height == 0 {
			return true
		}
		if node := nodes.GetCachedNode(pointer.ID); node != nil && hasCachedLeaf(nodes, node.Children, keys) {
			return true
		}
	}
	return false
}

// putReplacedNodes appends the nodes that a follower no longer needs after it has moved from base, which may be nil, to current.
func putReplacedNodes(e *codec.Encoder, current, base *head.Slice) {
	var replaced []tree.ObjectID
	if base != nil && current.TreeVersion > base.TreeVersion {
		for _, garbage := range slices.Backward(current.Complete.Garbage) {
			if slices.Contains(base.Complete.Garbage, garbage) {
				break
			}
			replaced = append(replaced, garbage.ID)
		}
	}
	codec.PutList(e, nil, tree.PutNodeID) // Version 0.4 compatibility: its replicas load the nodes of this list.
	codec.PutList(e, replaced, tree.PutNodeID)
}

func getReplacedNodes(d *codec.Decoder) []tree.ObjectID {
	codec.GetList(d, tree.GetNodeID)
	return codec.GetList(d, tree.GetNodeID)
}

// scheduleEviction leaves time for the reads that still have the earlier revision.
func (s *replicaServer) scheduleEviction(replaced []tree.ObjectID, bounds keyrange.Range) {
	time.AfterFunc(policy.MaxReplicaViewAge, func() {
		for _, id := range replaced {
			s.getNodes(bounds).EvictReplacedNode(id)
		}
	})
}
