package sweep

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// The erasure of a start key first replaces its forwarding record with a retired one, which has no key. Any
// instance can then recognize a copy of that key by its hash, so a later sweep also removes a late copy.

// headCatalog describes all stored heads.
type headCatalog struct {
	// starts ascend. They and startsByID omit the retired heads.
	starts     []string
	startsByID map[tree.HeadID]string
	// otherStarts has the result of head.Contents.ListOtherStarts for each of starts, and floorBounds that of ListFloorBounds.
	otherStarts, floorBounds map[string][]string
	// splitting has those of starts whose split is unfinished.
	splitting []string
	retired   map[tree.HeadID]*head.Head
}

func (s *Sweeper) loadHeadCatalog(ctx context.Context) (*headCatalog, error) {
	var mutex sync.Mutex
	c := &headCatalog{startsByID: map[tree.HeadID]string{}, otherStarts: map[string][]string{}, floorBounds: map[string][]string{}, retired: map[tree.HeadID]*head.Head{}}
	err := s.visitHeadObjects(ctx, func(string) bool { return true }, func(_ context.Context, stored *head.Head) error {
		mutex.Lock()
		defer mutex.Unlock()
		if stored.Retirement != nil {
			c.retired[stored.Retirement.ID] = stored
			return nil
		}
		start := strings.Clone(stored.Keys.Start) // The clones keep the catalog from retaining every head's payload.
		c.starts, c.startsByID[head.GetID(start)] = append(c.starts, start), start
		for _, other := range stored.ListOtherStarts() {
			c.otherStarts[start] = append(c.otherStarts[start], strings.Clone(other))
		}
		for _, bound := range stored.ListFloorBounds() {
			c.floorBounds[start] = append(c.floorBounds[start], strings.Clone(bound))
		}
		if len(stored.GetUncreatedLinks()) > 0 {
			c.splitting = append(c.splitting, start)
		}
		return nil
	})
	slices.Sort(c.starts)
	slices.Sort(c.splitting)
	return c, err
}

func (c *headCatalog) isRetired(start string) bool { return c.retired[head.GetID(start)] != nil }

// listErasedStarts returns the start keys of retired heads that the head at start holds.
func (c *headCatalog) listErasedStarts(start string) (erased []head.ErasedStart) {
	for _, other := range slices.Concat(c.otherStarts[start], c.floorBounds[start]) {
		if !c.isRetired(other) {
			continue
		}
		id, next := head.GetID(other), ""
		for c.retired[id] != nil && c.retired[id].Retirement.ParentID != id {
			id = c.retired[id].Retirement.ParentID
		}
		if index, _ := slices.BinarySearch(c.starts, other); index < len(c.starts) {
			next = c.starts[index]
		}
		erased = append(erased, head.ErasedStart{Key: other, Parent: c.startsByID[id], Next: next})
	}
	return erased
}

// ListNearbyStarts returns ascending start keys, among which are all that may be derived from one of keys and that a head still holds.
func (s *Sweeper) ListNearbyStarts(ctx context.Context, keys keyrange.Set) (starts []string, err error) {
	var mutex sync.Mutex
	hasMerges := false
	err = s.manager.VisitHeads(ctx, keys, func(_ context.Context, view *partition.View, _ keyrange.Set) (*partition.View, error) {
		mutex.Lock()
		defer mutex.Unlock()
		starts, hasMerges = append(starts, strings.Clone(view.Keys.Start), strings.Clone(view.Keys.End)), hasMerges || view.HasAbsorbed
		return view, nil
	})
	if err == nil && hasMerges {
		var c *headCatalog
		c, err = s.loadHeadCatalog(ctx)
		for _, start := range c.starts {
			starts = append(append(starts, start), c.otherStarts[start]...)
		}
	}
	slices.Sort(starts)
	return slices.Compact(starts), err
}

// EraseStarts retires the heads at starts, which are merged and swept, and returns when no head or directory page holds one of starts.
func (s *Sweeper) EraseStarts(ctx context.Context, starts []string) error {
	c, err := s.loadHeadCatalog(ctx)
	if err != nil {
		return err
	}
	// A reader finds the initial state of an uncreated head through the parents, which a retired head hides.
	err = s.visitHeadsAt(ctx, c.splitting, s.manager.Maintenance.FinishSplit)
	if err == nil { // The repetition of an interrupted erasure would not find a key that only the directory has.
		err = s.manager.Directory.EraseStarts(ctx, func(start string) bool { return slices.Contains(starts, start) })
	}
	if err == nil {
		err = s.visitHeadsAt(ctx, starts, func(ctx context.Context, view *partition.View) (err error) {
			for err == nil && view.Phase == head.PhaseForwarding && view.Retirement == nil {
				view, err = s.replaceRecord(ctx, view, view.MakeRetiredRecord())
			}
			return err
		})
	}
	if err == nil {
		_, err = s.removeRetiredStarts(ctx)
	}
	return err
}

func (s *Sweeper) visitHeadsAt(ctx context.Context, starts []string, visit func(context.Context, *partition.View) error) error {
	return background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		view, err := s.manager.LoadHeadByStart(ctx, starts[index])
		if err != nil {
			return err
		}
		return visit(ctx, view)
	})
}

// replaceRecord tries to store next in place of view, a forwarding record. It returns the stored revision.
func (s *Sweeper) replaceRecord(ctx context.Context, view *partition.View, next *head.Head) (*partition.View, error) {
	name := s.manager.Directory.Names.GetHeadName(head.GetID(view.Keys.Start))
	if _, _, err := s.manager.Store.SwapObject(ctx, storeio.Swap{Name: name, Body: head.EncodeHead(next), ExpectedETag: view.ETag}); err != nil {
		return nil, err
	}
	return s.manager.LoadHeadByStart(ctx, view.Keys.Start)
}

// removeRetiredStarts removes the start keys of all retired heads from the directory and the other heads.
// It reads all heads until none has one, because a merge can copy them.
func (s *Sweeper) removeRetiredStarts(ctx context.Context) (*headCatalog, error) {
	for {
		c, err := s.loadHeadCatalog(ctx)
		if err == nil && len(c.retired) > 0 {
			err = s.manager.Directory.EraseStarts(ctx, c.isRetired)
		}
		holders := slices.DeleteFunc(slices.Clone(c.starts), func(start string) bool { return len(c.listErasedStarts(start)) == 0 })
		if err != nil || len(holders) == 0 {
			return c, err
		}
		err = s.visitHeadsAt(ctx, holders, func(ctx context.Context, view *partition.View) (err error) {
			switch erased := c.listErasedStarts(view.Keys.Start); view.Phase {
			case head.PhaseActive:
				_, err = s.manager.SubmitRequest(ctx, view, &head.Request{Kind: head.KindEraseStarts, RoutingKey: view.Keys.Start, Edit: &head.Edit{ErasedStarts: erased}})
			case head.PhaseFrozen:
				_, err = s.manager.Maintenance.RetireHead(ctx, view.Keys.Start)
			case head.PhaseForwarding:
				next := view.Head.MakeNextRevision()
				next.EraseStarts(erased, 0)
				_, err = s.replaceRecord(ctx, view, next)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
}

// SweepRetiredHeads removes late copies of erased start keys, and the values that were uploaded late for retired heads.
func (s *Sweeper) SweepRetiredHeads(ctx context.Context) error {
	c, err := s.removeRetiredStarts(ctx)
	if err != nil {
		return err
	}
	ids := slices.SortedFunc(maps.Keys(c.retired), func(first, second tree.HeadID) int { return bytes.Compare(first[:], second[:]) })
	return background.RunParallel(ctx, len(ids), func(ctx context.Context, index int) error {
		p := &pass{Sweeper: s, view: delivery.NewView(c.retired[ids[index]], objectstore.NoETag, 0), endRevision: math.MaxUint64}
		err := p.sweepPrefixes(ctx, 0, s.manager.Directory.Names.GetObjectPrefix(ids[index]))
		return errors.Join(append(p.report.Faults, err)...)
	})
}
