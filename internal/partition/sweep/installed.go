package sweep

import (
	"context"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// referenceSearch finds objects in a head's trees, which saves the GET of each.
type referenceSearch struct {
	headID      tree.HeadID
	minRevision uint64
	// includesValues is false in a sweep that an operator has requested, which reads and checks each value.
	includesValues bool

	mutex   sync.Mutex
	unknown map[tree.Slot]bool
	// innerNodes and leaves are not read yet.
	innerNodes, leaves []tree.ObjectID
}

func (s *referenceSearch) addReference(id tree.ObjectID) {
	if id.Head == s.headID {
		delete(s.unknown, id.GetSlot())
	}
}

// addContent records the references of a head or a node. A node is never older than an object
// that it references, so the search omits those below minRevision.
func (s *referenceSearch) addContent(pointers []tree.Pointer, entries []tree.Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, pointer := range pointers {
		switch s.addReference(pointer.ID); {
		case pointer.ID.BaseRevision < s.minRevision:
		case pointer.Height > 0:
			s.innerNodes = append(s.innerNodes, pointer.ID)
		default:
			s.leaves = append(s.leaves, pointer.ID)
		}
	}
	for index := range entries {
		if !s.includesValues || entries[index].Flags&tree.FlagExternal == 0 {
			continue
		}
		if reference, err := head.DecodeReference(entries[index].Value); err == nil {
			s.addReference(reference.ID)
		}
	}
}

// excludeReferencedObjects returns objects, whose base revisions are at least minRevision, without those
// that p.view is found to reference. A node that is unreadable only lengthens the result.
func (p *pass) excludeReferencedObjects(ctx context.Context, objects []tree.ObjectID, minRevision uint64) []tree.ObjectID {
	s := &referenceSearch{headID: head.GetID(p.view.Keys.Start), minRevision: minRevision, includesValues: p.isInBackground(), unknown: map[tree.Slot]bool{}}
	for _, id := range objects {
		s.unknown[id.GetSlot()] = true
	}
	for _, garbage := range p.view.Head.Garbage {
		if p.endRevision == 0 {
			s.addReference(garbage.ID)
		}
	}
	s.addContent(p.view.LiveRoot, p.view.Live)
	s.addContent(p.view.HistoryRoot, p.view.History)
	readNodes := func(ids []tree.ObjectID) {
		_ = background.RunParallel(ctx, len(ids), func(ctx context.Context, index int) error { // checkObjects reports the error of ctx.
			if err := p.checkSlots.Acquire(ctx, 1); err != nil {
				return err
			}
			defer p.checkSlots.Release(1)
			if node, err := p.manager.Objects.GetNode(ctx, ids[index]); err == nil {
				s.addContent(node.Children, node.Entries)
			}
			return nil
		})
	}
	for len(s.unknown) > 0 && len(s.innerNodes) > 0 {
		level := s.innerNodes
		s.innerNodes = nil
		readNodes(level)
	}
	if s.includesValues && len(s.leaves) < len(s.unknown) {
		readNodes(s.leaves)
	}
	return slices.DeleteFunc(objects, func(id tree.ObjectID) bool { return !s.unknown[id.GetSlot()] })
}
