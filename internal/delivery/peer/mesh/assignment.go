package mesh

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// The store orders the versions of the assignment, and the members spread them: each reply
// has the version of its sender, and a caller with an earlier one fetches it from there.

// StoredAssignment is a state of the assignment object.
type StoredAssignment struct {
	// Assignment is empty if the object is absent or damaged. The next write replaces it.
	*placement.Assignment

	store *storeio.Client
	name  string
	etag  objectstore.ETag
}

// NewStoredAssignment returns an empty StoredAssignment. It sends no request.
func NewStoredAssignment(store *storeio.Client, names storeio.Names) *StoredAssignment {
	return &StoredAssignment{Assignment: &placement.Assignment{}, store: store, name: names.GetAssignmentName()}
}

// LoadAssignment makes s the current state.
func (s *StoredAssignment) LoadAssignment(ctx context.Context) error {
	object, err := s.store.GetObject(ctx, s.name, s.etag)
	if errors.Is(err, objectstore.ErrNotModified) {
		return nil
	} else if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	return s.setObject(object)
}

// ReplaceAssignment makes one attempt to store next in place of s, which becomes the state that follows.
func (s *StoredAssignment) ReplaceAssignment(ctx context.Context, next *placement.Assignment) (isOwn bool, err error) {
	object, isOwn, err := s.store.SwapObject(ctx, storeio.Swap{Name: s.name, Body: placement.EncodeAssignment(next), ExpectedETag: s.etag})
	if err != nil {
		return false, err
	}
	return isOwn, s.setObject(object)
}

func (s *StoredAssignment) setObject(object objectstore.Object) error {
	decoded, err := placement.DecodeAssignment(object.Body)
	if errors.Is(err, failure.ErrNewerFormat) {
		return &failure.ObjectError{Name: s.name, Err: err}
	} else if err != nil {
		decoded = &placement.Assignment{}
	}
	s.Assignment, s.etag = decoded, object.ETag
	return nil
}

func (t *peerTable) storeViewLocked(current *view, assignment *placement.Assignment) {
	current.table.Store(placement.NewTable(current.ids, assignment))
	t.view.Store(current)
	background.NotifyChannel(t.tableChanged)
}

// installAssignment ignores a version that is not later than the current one.
func (t *peerTable) installAssignment(assignment *placement.Assignment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if assignment.Version <= t.getTable().Version {
		return
	}
	_, moved := t.getTable().ListMoves(assignment)
	for _, unit := range moved {
		if unit.Member == t.self.ID {
			t.handoverAt.Store(int64(t.store.GetUptime()))
		} else if p := t.peers[unit.Member]; p != nil && p.getHealth() != placement.Healthy {
			t.pings.requestCheckLocked(p) // This instance may have missed its recovery.
		}
	}
	t.storeViewLocked(t.view.Load(), assignment)
}

// GetHandoverTime returns the uptime at which this instance last gained a unit from another member, or 0.
func (t *Topology) GetHandoverTime() time.Duration { return time.Duration(t.handoverAt.Load()) }

func (c *coordinator) loadAssignment(ctx context.Context, stored *StoredAssignment) error {
	ctx, cancel := context.WithTimeout(ctx, c.store.GetDelay(policy.RosterChangeTimeout))
	defer cancel()
	return stored.LoadAssignment(ctx)
}

func (c *coordinator) reloadAssignment(ctx context.Context) error {
	stored := NewStoredAssignment(c.store, c.names)
	err := c.loadAssignment(ctx, stored)
	c.table.installAssignment(stored.Assignment)
	return err
}

// followFailovers runs until Close. The owner of a head checks as often as the coordinator plans, because a spare is already racing with it.
func (c *coordinator) followFailovers(ctx context.Context) {
	stored := NewStoredAssignment(c.store, c.names)
	for loadedAt := time.Now(); background.SleepFor(ctx, policy.PlanInterval) == nil; {
		if !c.IsIsolated() || !c.self.ID.IsWorker() {
			continue
		}
		interval := c.getReportInterval()
		if !c.fitness.work.hasUnits.Load() { // Only a coordinator that has not yet noticed the cut gives it any.
			interval = max(interval, c.getIsolatedTime()/2)
		}
		if time.Since(loadedAt) >= interval || slices.ContainsFunc(c.listUnits(c.self.ID), placement.Unit.IsHead) {
			loadedAt = time.Now()
			c.reportFailure(ctx, c.followFailover(ctx, stored))
		}
	}
}

// followFailover is reloadAssignment for an isolated instance, which would otherwise race with the new owners of its heads. Both ends of
// a move follow it if it leaves its source no unit. Any other is a planned move, whose source keeps serving with its warm caches.
func (c *coordinator) followFailover(ctx context.Context, stored *StoredAssignment) error {
	err := c.loadAssignment(ctx, stored)
	if stored.Version <= c.getTable().Version {
		return err
	}
	hasNoUnit := func(id MemberID) bool {
		return !slices.ContainsFunc(stored.Units, func(unit placement.Unit) bool { return unit.Member == id })
	}
	shouldFollow := hasNoUnit(c.self.ID)
	sources, destinations := c.getTable().ListMoves(stored.Assignment)
	for index, unit := range destinations {
		shouldFollow = shouldFollow || unit.Member == c.self.ID && unit.IsHead() && hasNoUnit(sources[index].Member)
	}
	if shouldFollow {
		c.table.installAssignment(stored.Assignment)
	}
	return err
}

func (c *coordinator) receiveAssignment(encoded []byte) error {
	assignment, err := placement.DecodeAssignment(encoded)
	if err == nil {
		c.table.installAssignment(assignment)
	}
	return err
}

// observeAssignment fetches the assignment of the member id in the background, if version is later than this instance's.
func (c *coordinator) observeAssignment(id MemberID, version uint32) {
	if version <= c.getTable().Version || c.isFetching.Swap(true) {
		return
	}
	c.Tasks.StartGoroutine(func(ctx context.Context) {
		defer c.isFetching.Store(false)
		ctx, cancel := context.WithTimeout(ctx, policy.MaxPingTimeout)
		defer cancel()
		if encoded, err := c.caller.callControl(ctx, id, controlFetchAssignment, nil); err == nil { // The next reply starts another fetch.
			c.reportFailure(ctx, c.receiveAssignment(encoded))
		}
	})
}
