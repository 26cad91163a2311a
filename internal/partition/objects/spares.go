package objects

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// A replaced node of a coarse partition is available for reuse until spareLifetimeRatio times ReclaimDelay after its edit.
const spareLifetimeRatio = 10

// ErrSpareLost means that another instance has overwritten a spare.
var ErrSpareLost = errors.New("the object of a replaced node was overwritten before its reuse")

// Spare is a replaced node, over which a new one can be written. That saves the PUT of a marker.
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

// TakeSpare removes the oldest spare that was written for view's head and is in its Garbage.
// Sweeps and erasure rely on every node being named after the head that can install it.
func (o *Store) TakeSpare(view *delivery.View) (Spare, bool) {
	p, headID := &o.spares, head.GetID(view.Keys.Start)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := 0; index < len(view.Head.Garbage) && len(p.eTags) > 0; index++ {
		id := view.Head.Garbage[index].ID
		if eTag := p.eTags[id]; eTag != objectstore.NoETag && !id.IsLegacy && id.Head == headID {
			delete(p.eTags, id)
			return Spare{id, eTag}, true
		}
	}
	return Spare{}, false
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
