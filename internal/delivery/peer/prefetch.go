package peer

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A flush replaces the top of a tree, which every read of every slice needs. So the owner names the new
// nodes once they are stored, and the replicas load them while the PUT that installs them is outstanding.

// maxAnnouncedCount bounds the heads whose last edit an owner remembers, and the announced nodes that a replica remembers.
const maxAnnouncedCount = 256

// announcedEdit is the inner nodes of an edit of the trees that have treeVersion.
type announcedEdit struct {
	treeVersion uint64
	// pointers is indexed by tree.Section. Each has only an ID and Keys.
	pointers [2][]tree.Pointer
}

// nodeChanges is the nodes that a follower should load, and those that it no longer needs.
type nodeChanges struct{ added, replaced []tree.ObjectID }

func putNodeChanges(e *codec.Encoder, changes nodeChanges) {
	codec.PutList(e, changes.added, tree.PutNodeID)
	codec.PutList(e, changes.replaced, tree.PutNodeID)
}

func getNodeChanges(d *codec.Decoder) nodeChanges {
	return nodeChanges{codec.GetList(d, tree.GetNodeID), codec.GetList(d, tree.GetNodeID)}
}

// AnnounceNodes reports the stored nodes of an edit of view that is about to be submitted.
func (p *Publisher) AnnounceNodes(view *delivery.View, nodes []*tree.Node) {
	edit := &announcedEdit{treeVersion: view.TreeVersion}
	for _, node := range nodes {
		if count := len(node.Children); count > 0 {
			keys := keyrange.Range{Start: node.Children[0].Keys.Start, End: node.Children[count-1].Keys.End}
			edit.pointers[node.Section] = append(edit.pointers[node.Section], tree.Pointer{ID: node.ID, Keys: keys.CloneBounds()})
		}
	}
	p.announcedEdits.Add(strings.Clone(view.Keys.Start), edit)
	if validator := p.sliceMaps.GetSliceMap(view.Keys.Start).Validator; validator != 0 {
		p.sendEdit(validator, view.Keys.Start, edit)
	}
}

// listNodeChanges returns the changes for the follower of bounds that moves from base, which may be nil, to current.
func (p *Publisher) listNodeChanges(current, base *head.Slice, bounds keyrange.Range) (changes nodeChanges) {
	if base == nil {
		return changes
	}
	if edit, found := p.announcedEdits.Get(current.Keys.Start); found && edit.treeVersion == base.TreeVersion {
		for section, keys := range [...]keyrange.Range{bounds, head.GetHistoryRange(bounds)} {
			for _, pointer := range edit.pointers[section] {
				if pointer.Keys.OverlapsRange(keys) {
					changes.added = append(changes.added, pointer.ID)
				}
			}
		}
	}
	if current.TreeVersion > base.TreeVersion {
		for _, garbage := range slices.Backward(current.Complete.Garbage) {
			if slices.Contains(base.Complete.Garbage, garbage) {
				break
			}
			changes.replaced = append(changes.replaced, garbage.ID)
		}
	}
	return changes
}

func (s *replicaServer) applyNodeChanges(changes nodeChanges) {
	for _, id := range changes.added {
		if isStarted, _ := s.prefetchedNodes.ContainsOrAdd(id, struct{}{}); !isStarted {
			s.Tasks.StartGoroutine(func(ctx context.Context) {
				ctx, cancel := context.WithTimeout(markRead(ctx), policy.PrefetchTimeout)
				defer cancel()
				s.Telemetry.CountEvent(telemetry.ReplicaNodePrefetched)
				_, _ = s.nodes.GetNode(ctx, id) // The read that needs the node reports errors.
			})
		}
	}
	if len(changes.replaced) > 0 {
		time.AfterFunc(policy.MaxReplicaViewAge, func() { // Reads in progress still have the earlier revision.
			for _, id := range changes.replaced {
				s.nodes.EvictReplacedNode(id)
			}
		})
	}
}

// preparedFragments is what putFragments appends for one extent of a revision, if that is a small reply. It may be the zero value.
type preparedFragments struct {
	revision *servedRevision
	encoded  []byte
}

// prefetchExtent reads extent in cached, if its trees are probably current. The read that follows reports errors.
func (v *viewEncoder) prefetchExtent(ctx context.Context, cached *servedView, extent *head.Extent, limits fragmentLimits) preparedFragments {
	if age := time.Since(cached.requestedAt); age >= policy.MaxReplicaViewAge && age.Seconds()*cached.Load.GetRate() >= policy.MaxMissedWriteCount {
		return preparedFragments{}
	}
	fragments, err := v.readFragments(ctx, cached.servedRevision, extent, limits)
	if err != nil || fragments.getSize() > overload.MaxSmallReplySize {
		return preparedFragments{}
	}
	e := codec.Encoder{Bytes: make([]byte, 0, 384)}
	putFragments(&e, fragments)
	return preparedFragments{cached.servedRevision, e.Bytes}
}

// isValidFor reports whether current has the same fragments of extent.
func (p preparedFragments) isValidFor(current *servedRevision, extent *head.Extent) bool {
	return p.revision != nil && current.HasSameVersions(&p.revision.Slice, extent.GetSpan())
}
