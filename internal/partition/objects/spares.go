package objects

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// A replaced node of a coarse partition is available for reuse until spareLifetimeRatio times ReclaimDelay after its edit.
const spareLifetimeRatio = 10

// ErrSpareLost means that another instance has overwritten a spare.
var ErrSpareLost = errors.New("the object of a replaced node was overwritten before its reuse")

// Spare is a replaced node or a placeholder, over which a new node can be written.
type Spare struct {
	ID tree.ObjectID
	// eTag is NoETag if the node was not cached.
	eTag objectstore.ETag
}

// sparePool has the spares from the edits of this instance.
type sparePool struct {
	mutex sync.Mutex
	eTags map[tree.ObjectID]objectstore.ETag
}

func (p *sparePool) offerSpares(spares []Spare) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.eTags == nil {
		p.eTags = map[tree.ObjectID]objectstore.ETag{}
	}
	for _, s := range spares {
		p.eTags[s.ID] = s.eTag
	}
}

// withdrawSpares removes and returns those of spares that no flush has taken.
func (p *sparePool) withdrawSpares(spares []Spare) []Spare {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(spares, func(s Spare) bool {
		_, isAvailable := p.eTags[s.ID]
		delete(p.eTags, s.ID)
		return !isAvailable
	})
}

// SpareCursor passes once over the spares that were written for a head and are in the Garbage of one of its revisions.
// Sweeps and erasure rely on every node being named after the head that can install it.
type SpareCursor struct {
	pool    *sparePool
	headID  tree.HeadID
	garbage []head.Garbage
}

// NewSpareCursor returns a cursor before the oldest spare of view.
func (o *Store) NewSpareCursor(view *delivery.View) *SpareCursor {
	return &SpareCursor{&o.spares, head.GetID(view.Keys.Start), view.Head.Garbage}
}

func (c *SpareCursor) isAvailable(id tree.ObjectID) bool {
	return c.pool.eTags[id] != objectstore.NoETag && !id.IsLegacy && id.Head == c.headID
}

// TakeSpare removes the next spare from the pool.
func (c *SpareCursor) TakeSpare() (Spare, bool) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	for ; len(c.garbage) > 0; c.garbage = c.garbage[1:] {
		if id := c.garbage[0].ID; c.isAvailable(id) {
			defer delete(c.pool.eTags, id)
			return Spare{id, c.pool.eTags[id]}, true
		}
	}
	return Spare{}, false
}

// CountSpares returns how many spares follow the cursor.
func (c *SpareCursor) CountSpares() (count int) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	for _, garbage := range c.garbage {
		if c.isAvailable(garbage.ID) {
			count++
		}
	}
	return count
}

// CreateSpares stores count placeholders for view's head. They are spares once an edit of view has added them to its Garbage,
// so a later flush needs neither a reservation nor a confirmation. It omits those that it could not store, which a sweep reclaims.
func (o *Store) CreateSpares(ctx context.Context, view *delivery.View, count int) (ids []tree.ObjectID) {
	spares := make([]Spare, count)
	_ = background.RunParallel(ctx, count, func(ctx context.Context, index int) (err error) {
		spares[index], err = o.putPlaceholder(ctx, o.NewID(view, view.Revision), view)
		return err
	})
	if spares = slices.DeleteFunc(spares, func(s Spare) bool { return s == Spare{} }); len(spares) == 0 {
		return nil
	}
	for _, s := range spares {
		ids = append(ids, s.ID)
	}
	o.spares.offerSpares(spares)
	lifetime := o.getGarbageLifetime(view)
	o.client.Tasks.StartTask(policy.MaintenanceTimeout, func(ctx context.Context) { o.expireSpares(ctx, spares, lifetime) })
	return ids
}

// expireSpares marks those of the offered spares that no flush takes within lifetime.
func (o *Store) expireSpares(ctx context.Context, offered []Spare, lifetime time.Duration) {
	_ = background.SleepUnless(ctx, lifetime, o.client.Tasks.GetDraining()) // markSpares returns the same error.
	o.client.Telemetry.ReportFailure(ctx, "reclaim", o.markSpares(ctx, o.spares.withdrawSpares(offered)))
}

func (o *Store) listSpares(ids []tree.ObjectID) []Spare {
	spares := make([]Spare, len(ids))
	for index, id := range ids {
		cached, _ := o.nodes.GetValue(id)
		spares[index] = Spare{id, cached.eTag}
	}
	return spares
}

// markSpares overwrites spares with markers.
func (o *Store) markSpares(ctx context.Context, spares []Spare) error {
	return background.RunParallel(ctx, len(spares), func(ctx context.Context, index int) (err error) {
		if s := spares[index]; s.eTag != objectstore.NoETag {
			_, err = o.OverwriteObject(ctx, s.ID, s.eTag)
		} else {
			_, _, err = o.reclaimSlot(ctx, s.ID, 0)
		}
		return err
	})
}
