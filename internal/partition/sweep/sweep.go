// Package sweep reclaims the nodes and values that no head ever referenced:
// those of crashed flushes, of aborted attempts and of late PUTs.
//
// An object is reclaimed only if, in this order:
//  1. its base revision is below the reclaim horizon of the head that could
//     install it, so that no request can add a reference to it; and
//  2. it is unreachable from the head that owns its key.
//
// Neither condition depends on a clock.
package sweep

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	// maxEpochCount bounds the epochs that one flush sweeps.
	maxEpochCount = 8
	// A sweep of more than maxListedEpochCount epochs lists all of the head's objects instead.
	// Most such epochs are empty, because a merge has skipped their revisions.
	maxListedEpochCount = 64
	// batchSize is the count of objects between two records of progress.
	batchSize = 256
	// InstanceCheckCount is the maxCheckCount of sweeps that run beside an application.
	InstanceCheckCount = 8
)

var errOutOfTime = errors.New("the sweep has passed its deadline")

// maxMarkerSize is the size of a marker of format 1. Later markers are empty, and every node and value is larger.
var maxMarkerSize = int64(len(codec.SealEnvelope(codec.KindReclaimed, nil)))

// Sweeper sweeps the partitions of one database. It is safe for concurrent use.
type Sweeper struct {
	manager    *partition.Manager
	checkSlots *semaphore.Weighted
}

// NewSweeper returns a Sweeper that holds at most maxCheckCount objects in memory.
func NewSweeper(manager *partition.Manager, maxCheckCount int64) *Sweeper {
	return &Sweeper{manager: manager, checkSlots: semaphore.NewWeighted(maxCheckCount)}
}

// Report counts the objects of one sweep, markers excluded.
type Report struct {
	ListedCount, ReclaimedCount, ReclaimedSize int64
	// DeferredCount counts objects that a request in progress may still install.
	DeferredCount int64
	// Faults are the objects that were kept because they, or the nodes above them, are corrupt.
	Faults []error
}

// pass is one sweep of the objects written for one head.
type pass struct {
	*Sweeper
	view *partition.View
	// endRevision, if set, restricts the pass to lower base revisions, and makes it reclaim replaced nodes without a delay.
	endRevision uint64
	// deadline, if set, is when to stop, so that the progress up to checkedRevision is recorded.
	deadline        time.Time
	checkedRevision uint64

	mutex  sync.Mutex
	report Report
	// sweptRevision is at most the base revision of every deferred object.
	sweptRevision uint64
	// blockers has the heads that may still install a deferred object, by start key.
	blockers map[string]*partition.View
}

func (p *pass) isInBackground() bool { return !p.deadline.IsZero() }

// SweepEpochs sweeps the epochs that are entirely below view's reclaim horizon,
// and returns the new SweptRevision. It sends no request until an epoch has ended,
// which the last one of a frozen head has. The result is valid after an error too.
func (s *Sweeper) SweepEpochs(ctx context.Context, view *partition.View) (uint64, error) {
	end := min(view.Head.GetReclaimHorizon()/storeio.EpochSize, view.SweptRevision/storeio.EpochSize+maxEpochCount) * storeio.EpochSize
	if !view.IsActive() {
		end = view.Revision + 1
	}
	if end <= view.SweptRevision {
		return view.SweptRevision, nil
	}
	p := &pass{Sweeper: s, view: view, sweptRevision: end, checkedRevision: view.SweptRevision}
	if view.IsActive() {
		p.deadline = time.Now().Add(s.manager.Store.GetDelay(policy.ObligationTimeout))
	}
	err := p.sweepRevisions(ctx, view.SweptRevision, end)
	if err != nil {
		p.sweptRevision = min(p.sweptRevision, p.checkedRevision)
	}
	if errors.Is(err, errOutOfTime) {
		err = nil
	}
	for _, fault := range p.report.Faults {
		s.manager.Settings.Logger.ErrorContext(ctx, "ledger: sweep found a corrupt object", "error", failure.FormatForLog(fault))
	}
	return p.sweptRevision, err
}

// SweepHead sweeps the objects of view's head from its SweptRevision on, or all of
// them, and reclaims the replaced nodes that the head lists.
func (s *Sweeper) SweepHead(ctx context.Context, view *partition.View, isFull bool) (Report, error) {
	p := &pass{Sweeper: s, view: view, sweptRevision: view.Head.GetReclaimHorizon()}
	var err error
	if isFull {
		err = p.sweepPrefixes(ctx, 0, s.manager.Directory.Names.GetObjectPrefix(head.GetID(view.Keys.Start)))
	} else {
		err = p.sweepRevisions(ctx, view.SweptRevision, view.Revision+1)
	}
	if err != nil || !view.IsActive() {
		return p.report, err
	}
	edit := head.Edit{}
	// A PUT pays off only if it saves the next sweep a request.
	if p.report.ListedCount > 0 || p.sweptRevision/storeio.EpochSize > view.SweptRevision/storeio.EpochSize {
		edit.SweptRevision = p.sweptRevision
	}
	if len(p.view.Head.Garbage) > 0 {
		if edit.Reclaimed, err = p.reclaimReplacedNodes(ctx); err != nil {
			return p.report, err
		}
	}
	return p.report, s.manager.Maintenance.CleanUpHead(ctx, view, edit)
}

// SweepListedObjects sweeps ids, which were written for the head at start.
func (s *Sweeper) SweepListedObjects(ctx context.Context, start string, ids []tree.ObjectID) error {
	view, err := s.manager.LoadHeadByStart(ctx, start)
	if err != nil {
		return err
	}
	return (&pass{Sweeper: s, view: view}).sweepObjects(ctx, ids)
}

// reclaimReplacedNodes reclaims the head's garbage list once readers are unlikely to need it.
func (p *pass) reclaimReplacedNodes(ctx context.Context) ([]tree.ObjectID, error) {
	settings, garbage := p.manager.Settings, p.view.Head.Garbage
	if head.GetDistance(p.manager.Store.GetConvergentMicros(), garbage[len(garbage)-1].WallTime) < uint64(settings.ReclaimDelay.Microseconds()) {
		if err := background.SleepFor(ctx, settings.ReclaimDelay); err != nil {
			return nil, err
		}
	}
	marked, undecided, err := p.reclaimGarbage(ctx, listGarbageIDs(p.view))
	if err != nil || len(undecided) == 0 {
		return marked, err
	}
	// Only sweepObjects raises the horizon of an idle head above the node of a killed flush.
	if err := p.sweepObjects(ctx, undecided); err != nil {
		return nil, err
	}
	swept, _, err := p.reclaimGarbage(ctx, slices.DeleteFunc(listGarbageIDs(p.view), func(id tree.ObjectID) bool { return !slices.Contains(undecided, id) }))
	return append(marked, swept...), err
}

func listGarbageIDs(view *partition.View) []tree.ObjectID {
	ids := make([]tree.ObjectID, len(view.Head.Garbage))
	for index, garbage := range view.Head.Garbage {
		ids[index] = garbage.ID
	}
	return ids
}

// reclaimGarbage reclaims ids, which must be in p.view.Garbage: the object of a dropped entry may hold an installed node.
// undecided has the entries whose objects hold a node that the head of p.view may still install.
func (p *pass) reclaimGarbage(ctx context.Context, ids []tree.ObjectID) (marked, undecided []tree.ObjectID, err error) {
	err = background.RunParallel(ctx, len(ids), func(ctx context.Context, index int) error {
		isMarked, size, err := p.manager.Objects.ReclaimGarbage(ctx, p.view, ids[index])
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if isMarked {
			marked = append(marked, ids[index])
			p.report.ReclaimedCount += int64(min(size, 1))
			p.report.ReclaimedSize += int64(size)
		} else if ids[index].Head == head.GetID(p.view.Keys.Start) {
			undecided = append(undecided, ids[index])
		}
		return err
	})
	return marked, undecided, err
}

// sweepRevisions sweeps the epochs that overlap the base revisions [start, end).
func (p *pass) sweepRevisions(ctx context.Context, start, end uint64) error {
	names, headID := p.manager.Directory.Names, head.GetID(p.view.Keys.Start)
	if end > start+maxListedEpochCount*storeio.EpochSize {
		return p.sweepPrefixes(ctx, start, names.GetObjectPrefix(headID))
	}
	for ; start < end; start += storeio.EpochSize - start%storeio.EpochSize {
		if err := p.recordProgress(start); err != nil {
			return err
		}
		prefixes := []string{names.GetEpochPrefix(headID, start, false)}
		// A request can have a base revision ahead of its head's.
		if p.view.LegacyRevision != 0 && start <= p.view.LegacyRevision+storeio.EpochSize {
			prefixes = append(prefixes, names.GetEpochPrefix(headID, start, true))
		}
		if err := p.sweepPrefixes(ctx, start, prefixes...); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) sweepPrefixes(ctx context.Context, minRevision uint64, prefixes ...string) error {
	var objects []tree.ObjectID
	headID := head.GetID(p.view.Keys.Start)
	if p.view.Retirement != nil {
		headID = p.view.Retirement.ID
	}
	for _, prefix := range prefixes {
		err := p.manager.Store.VisitObjects(ctx, prefix, func(info objectstore.ObjectInfo) {
			if id, isValid := p.manager.Directory.Names.ParseObjectName(headID, info.Name); isValid && info.Size > maxMarkerSize && id.BaseRevision >= minRevision &&
				(p.endRevision == 0 || id.BaseRevision < p.endRevision) {
				objects = append(objects, id)
			}
		})
		if err != nil {
			return err
		}
	}
	if len(objects) == 0 {
		return nil
	}
	p.report.ListedCount += int64(len(objects))
	if p.isInBackground() {
		objects = slices.DeleteFunc(objects, p.manager.Objects.HasInstalled)
	}
	objects = p.excludeReferencedObjects(ctx, objects, minRevision)
	slices.SortStableFunc(objects, func(first, second tree.ObjectID) int { return cmp.Compare(first.BaseRevision, second.BaseRevision) })
	for batch := range slices.Chunk(objects, batchSize) {
		if err := p.recordProgress(batch[0].BaseRevision); err != nil {
			return err
		}
		if err := p.sweepObjects(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// recordProgress records that the objects below revision are checked. It returns errOutOfTime after the deadline, once the pass has gained a revision.
func (p *pass) recordProgress(revision uint64) error {
	hasAdvanced := revision > p.checkedRevision
	if p.checkedRevision = revision; hasAdvanced && p.isInBackground() && time.Now().After(p.deadline) {
		return errOutOfTime
	}
	return nil
}

// sweepObjects checks objects. If the horizon of an idle head keeps one from being
// reclaimed, it raises that horizon and checks the object again.
func (p *pass) sweepObjects(ctx context.Context, objects []tree.ObjectID) error {
	blocked, err := p.checkObjects(ctx, objects)
	if err != nil || len(blocked) == 0 {
		return err
	}
	if err := p.raiseHorizons(ctx, blocked); err != nil {
		return err
	}
	if p.view.Retirement == nil {
		if p.view, err = p.manager.LoadHeadByStart(ctx, p.view.Keys.Start); err != nil {
			return err
		}
	}
	objects = nil
	for _, object := range blocked {
		objects = append(objects, object.id)
	}
	blocked, err = p.checkObjects(ctx, objects)
	for _, object := range blocked {
		if p.blockers == nil {
			p.blockers = map[string]*partition.View{}
		}
		p.blockers[object.blocker.Keys.Start] = object.blocker
		p.report.DeferredCount++
		p.sweptRevision = min(p.sweptRevision, object.id.BaseRevision)
	}
	return err
}

// blockedObject is an unreachable object that the head of blocker may still install.
type blockedObject struct {
	id      tree.ObjectID
	blocker *partition.View
}

func (p *pass) checkObjects(ctx context.Context, objects []tree.ObjectID) (blocked []blockedObject, err error) {
	freshness := p.manager.RequireFresh() // After p.view was read, as condition 2 requires.
	err = background.RunParallel(ctx, len(objects), func(ctx context.Context, index int) error {
		if err := p.checkSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer p.checkSlots.Release(1)
		object, err := p.checkObject(ctx, objects[index], freshness)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if errors.Is(err, failure.ErrCorrupt) {
			p.report.Faults, err = append(p.report.Faults, err), nil
		} else if object != nil {
			blocked = append(blocked, *object)
		}
		return err
	})
	return blocked, err
}

func (p *pass) reclaimObject(ctx context.Context, id tree.ObjectID, object objectstore.Object) (isMarked bool, err error) {
	if isMarked, err = p.manager.Objects.OverwriteObject(ctx, id, object.ETag); !isMarked {
		return false, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.report.ReclaimedCount++
	p.report.ReclaimedSize += int64(len(object.Body))
	return true, nil
}

// raiseHorizons writes revisions to the blocking heads until their horizons pass the
// objects, as other traffic would. It gives up on a recent hold or a flush in progress.
func (p *pass) raiseHorizons(ctx context.Context, blocked []blockedObject) error {
	slices.SortStableFunc(blocked, func(first, second blockedObject) int {
		return cmp.Or(strings.Compare(first.blocker.Keys.Start, second.blocker.Keys.Start), cmp.Compare(second.id.BaseRevision, first.id.BaseRevision))
	})
	newest := slices.CompactFunc(slices.Clone(blocked), func(first, second blockedObject) bool { return first.blocker.Keys.Start == second.blocker.Keys.Start })
	const stepsPerRetention = 8
	settings := p.manager.Settings
	return background.RunParallel(ctx, len(newest), func(ctx context.Context, index int) (err error) {
		view := newest[index].blocker
		if err := p.abortHolds(ctx, view, newest[index].id.BaseRevision+1, policy.AbandonedHoldAge); err != nil {
			return err
		}
		for range settings.RetainedRevisionCount + 3*stepsPerRetention {
			if view.LowWatermark > newest[index].id.BaseRevision {
				break
			}
			if err := background.SleepFor(ctx, settings.ResultRetention/stepsPerRetention); err != nil {
				return err
			}
			if view, err = p.manager.AdvanceClock(ctx, view, view.Keys.Start, view.Clock+1); err != nil {
				return err
			}
		}
		return nil
	})
}
