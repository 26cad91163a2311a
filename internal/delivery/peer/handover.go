package peer

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Before a unit moves, its member sends the next one the head's slice map and the IDs of the upper nodes in its cache.
// The first reads there would otherwise each wait for one GET per level of the tree.

const methodPrepareUnit mesh.Method = 48

// maxHandedOverNodeCount bounds the burst of GETs at the next member. A read then lacks about one node.
const maxHandedOverNodeCount = 64

// prepareMove implements mesh.MovePreparer.
func (s *replicaServer) prepareMove(ctx context.Context, unit placement.Unit, destination mesh.MemberID) {
	s.sendCachedNodes(ctx, unit, destination)
	if unit.ID == unit.Head {
		s.host.WaitForLayoutChange(ctx, unit.Head)
	}
}

func (s *replicaServer) sendCachedNodes(ctx context.Context, unit placement.Unit, destination mesh.MemberID) {
	ctx, cancel := context.WithTimeout(ctx, s.store.GetDelay(policy.Timeout(policy.PlanInterval)))
	defer cancel()
	start, isFound := s.sliceMaps.findStart(unit.Head)
	if !isFound {
		return
	}
	var ids []tree.ObjectID
	known := s.sliceMaps.getMap(start)
	if index := slices.IndexFunc(known.Slices, func(slice slicing.Slice) bool { return slices.Contains(slice.Units, unit.ID) }); index >= 0 {
		bounds := known.Slices[index].Keys
		if view := s.getFollower(sliceID{start, bounds}).latest.Load(); view != nil {
			ids = s.listCachedNodes(&view.Contents, bounds)
		}
	} else if unit.ID == unit.Head {
		if view, err := s.host.LoadStoredView(ctx, start, delivery.Freshness{}); err == nil {
			ids = s.listCachedNodes(view.Contents, view.Keys)
		}
	}
	var e codec.Encoder
	e.PutString(start)
	slicing.PutMap(&e, known)
	codec.PutList(&e, ids, tree.PutNodeID)
	_, _ = s.CallMember(ctx, destination, methodPrepareUnit, e.Bytes) // Without it, the destination loads the nodes on demand.
}

// findStart returns the start key of a known head whose hash is headHash.
func (m *SliceMaps) findStart(headHash uint64) (string, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, start := range slices.Concat(m.sampledHeads.Keys(), m.storeOrder.Keys()) {
		if HashHead(start) == headHash {
			return start, true
		}
	}
	return "", false
}

// listCachedNodes returns the cached nodes of both trees within bounds, from the roots down.
func (s *replicaServer) listCachedNodes(contents *head.Contents, bounds keyrange.Range) (ids []tree.ObjectID) {
	nodes := s.getNodes(bounds)
	keys := [...]keyrange.Range{tree.SectionLive: bounds, tree.SectionHistory: head.GetHistoryRange(bounds)}
	parents := []*tree.Node{{Section: tree.SectionLive, Children: contents.LiveRoot}, {Section: tree.SectionHistory, Children: contents.HistoryRoot}}
	for index := 0; index < len(parents); index++ {
		for _, pointer := range parents[index].Children {
			if len(ids) == maxHandedOverNodeCount || !pointer.Keys.OverlapsRange(keys[parents[index].Section]) || !nodes.HasNode(pointer.ID) {
				continue
			}
			if node := nodes.GetCachedNode(pointer.ID); node != nil {
				ids, parents = append(ids, pointer.ID), append(parents, node)
			}
		}
	}
	return ids
}

// servePreparation loads no node in an instance that is short of CPU. The GETs outlast the call.
func (s *replicaServer) servePreparation(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start, known, ids := d.GetString(), slicing.GetMap(d), codec.GetList(d, tree.GetNodeID)
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	s.sliceMaps.StoreSliceMap(start, known)
	if e.PutBool(true); s.Overload.IsShortOfCPU() {
		return nil
	}
	ctx, cancel := context.WithTimeout(overload.WithPriority(markRead(context.WithoutCancel(ctx)), overload.PriorityRead), policy.PrefetchTimeout)
	defer cancel()
	return background.RunParallel(ctx, min(len(ids), maxHandedOverNodeCount), func(ctx context.Context, index int) error {
		s.Telemetry.CountEvent(telemetry.ReplicaNodePrefetched)
		_, _ = s.nodes.GetNode(ctx, ids[index]) // The read that needs the node reports errors.
		return nil
	})
}
