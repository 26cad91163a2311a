package objects

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Garbage is overwritten with a marker or, in a coarse partition, with a new node. Invariants:
//   - No content of an object repeats, and the marker is its last.
//   - Every overwrite is conditional on the ETag of a content that no head references, now or
//     ever again. A late or repeated PUT therefore cannot replace anything else.
//   - A replaced node stays in a head's Garbage until its object holds the marker, or until the PUT
//     that installs the node that was written over it. The list so leads to a node that was never installed.

// maxReclaimCount bounds the garbage that one edit reclaims for others.
const maxReclaimCount = 256

// ReclaimObjects overwrites with markers the objects that still hold ids. The caller has
// established that no head references those, now or ever again.
func (o *Store) ReclaimObjects(ctx context.Context, ids []tree.ObjectID) error {
	return background.RunParallel(ctx, len(ids), func(ctx context.Context, index int) error {
		_, _, err := o.reclaimSlot(ctx, ids[index], 0)
		return err
	})
}

// ReclaimGarbage reclaims the object of an entry of view.Garbage, and returns its former size if that is known.
// isMarked is false while it holds a node that an edit may install: the entry must then stay.
func (o *Store) ReclaimGarbage(ctx context.Context, view *delivery.View, id tree.ObjectID) (isMarked bool, size int, err error) {
	return o.reclaimSlot(ctx, id, view.Head.GetReclaimHorizon())
}

// reclaimSlot puts the marker in the object of id, unless that holds another node with a base revision of at least horizon.
// The placeholder of id counts as id.
func (o *Store) reclaimSlot(ctx context.Context, id tree.ObjectID, horizon uint64) (isMarked bool, size int, err error) {
	if o.marked.Contains(id) {
		return true, 0, nil
	}
	if eTag := o.evictNode(id); eTag != objectstore.NoETag {
		isMarked, err = o.OverwriteObject(ctx, id, eTag)
	}
	for name := o.names.GetObjectName(id); !isMarked && err == nil; {
		var object objectstore.Object
		if object, err = o.client.GetObject(ctx, name, objectstore.NoETag); err != nil {
			break
		}
		node, decodeErr := tree.DecodeSlot(id, object.Body)
		if errors.Is(decodeErr, failure.ErrCorrupt) {
			_, decodeErr = head.DecodeExternalValue(object.Body)
		}
		switch {
		case errors.Is(decodeErr, failure.ErrReclaimed):
			return true, 0, nil
		case decodeErr != nil || node != nil && node.ID != id && node.ID != getPlaceholderID(id) && node.ID.BaseRevision >= horizon:
			return false, 0, nil // An unreadable body may be that of an installed node.
		}
		size = len(object.Body)
		isMarked, err = o.OverwriteObject(ctx, id, object.ETag)
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return true, 0, nil
	}
	return isMarked, size, err
}

// OverwriteObject replaces garbage that has eTag with the marker. isMarked is false if the object had another content, which may be the marker.
func (o *Store) OverwriteObject(ctx context.Context, id tree.ObjectID, eTag objectstore.ETag) (isMarked bool, err error) {
	_, err = o.client.PutIdempotently(ctx, o.names.GetObjectName(id), []byte{}, eTag)
	if errors.Is(err, objectstore.ErrPreconditionFailed) {
		return false, nil
	}
	if err == nil {
		o.client.Telemetry.CountEvent(telemetry.MaintenanceReclaimed)
		o.marked.Add(id, struct{}{})
	}
	return err == nil, err
}

// getGarbageLifetime returns how long after an edit of view's head its instance overwrites the replaced nodes at the latest.
func (o *Store) getGarbageLifetime(view *delivery.View) time.Duration {
	if view.Load.IsCoarse {
		return spareLifetimeRatio * o.client.Settings.ReclaimDelay
	}
	return o.client.Settings.ReclaimDelay
}

// ReclaimOldGarbage returns the entries of view.Garbage whose objects hold the marker. It reclaims
// those that the instance of their edit should have reclaimed by now, except those in spares.
func (o *Store) ReclaimOldGarbage(ctx context.Context, view *delivery.View, spares map[tree.Slot]Spare) ([]tree.ObjectID, error) {
	var marked, old []tree.ObjectID
	wallTime, minAge := o.client.GetConvergentMicros(), uint64((o.getGarbageLifetime(view) * 5 / 4).Microseconds())
	for _, garbage := range view.Head.Garbage {
		if _, isSpare := spares[garbage.ID.GetSlot()]; o.marked.Contains(garbage.ID) {
			marked = append(marked, garbage.ID)
		} else if !isSpare && head.GetDistance(wallTime, garbage.WallTime) > minAge && len(old) < maxReclaimCount {
			old = append(old, garbage.ID)
		}
	}
	err := background.RunParallel(ctx, len(old), func(ctx context.Context, index int) error {
		isMarked, _, err := o.ReclaimGarbage(ctx, view, old[index])
		if !isMarked {
			old[index] = tree.ObjectID{}
		}
		return err
	})
	return append(marked, slices.DeleteFunc(old, func(id tree.ObjectID) bool { return id == tree.ObjectID{} })...), err
}

// ScheduleReclamation reclaims the objects that an edit of view's head has replaced, once readers are unlikely to need them.
func (o *Store) ScheduleReclamation(view *delivery.View, ids []tree.ObjectID) {
	if len(ids) == 0 {
		return
	}
	// The cache may evict the nodes meanwhile. The task does not retain view.
	spares, spareDuration := o.listSpares(ids), o.getGarbageLifetime(view)-o.client.Settings.ReclaimDelay
	evictNodes := func() {
		for _, id := range ids {
			o.evictNode(id)
		}
	}
	if o.isNearSizeLimit(view) { // Its replaced nodes of one ReclaimDelay would evict those that the next flush needs.
		evictNodes()
	}
	o.client.Tasks.StartTask(policy.MaintenanceTimeout, func(ctx context.Context) {
		if background.SleepUnless(ctx, o.client.Settings.ReclaimDelay, o.client.Tasks.GetDraining()) != nil {
			return
		}
		if evictNodes(); spareDuration == 0 {
			o.client.Telemetry.ReportFailure(ctx, "reclaim", o.markSpares(ctx, spares))
			return
		}
		o.spares.offerSpares(spares)
		o.expireSpares(ctx, spares, spareDuration)
	})
}
