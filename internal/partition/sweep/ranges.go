package sweep

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// SweepRanges returns when every object that was written for a head while that owned one of keys, and
// before the call, is either referenced or reclaimed, and no head holds a copy of such a head's state.
// starts has the start keys of those heads.
func (s *Sweeper) SweepRanges(ctx context.Context, keys keyrange.Set) (starts []string, err error) {
	if starts, err = s.listFormerOwners(ctx, keys); err != nil {
		return nil, err
	}
	return starts, background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error { return s.sweepCompletely(ctx, starts[index]) })
}

// listFormerOwners returns the start keys of the heads that own one of keys, or ever did. Each of the
// latter either was merged while it owned the key, or is the parent of a head that has owned it.
// The result includes the heads that may have tried to absorb one of them.
// An Absorb that was never installed has left its nodes under the name of a lower neighbor.
func (s *Sweeper) listFormerOwners(ctx context.Context, keys keyrange.Set) ([]string, error) {
	var mutex sync.Mutex
	var copiedStarts []string
	found, hasMerges := map[string]bool{}, false
	addAncestors := func(ctx context.Context, h *head.Head) error {
		for {
			start := strings.Clone(h.Keys.Start)
			mutex.Lock()
			isKnown := found[start]
			found[start], hasMerges = true, hasMerges || h.HasAbsorbed
			if h.IsCopied || !h.IsActive() {
				copiedStarts, hasMerges = append(copiedStarts, start), true
			}
			mutex.Unlock()
			if isKnown || h.Parent == start {
				return nil
			}
			parent, err := s.manager.LoadHeadByStart(ctx, h.Parent)
			if err != nil {
				return err
			}
			h = parent.Head
		}
	}
	err := s.manager.VisitHeads(ctx, keys, func(ctx context.Context, view *partition.View, _ keyrange.Set) (*partition.View, error) {
		return view, addAncestors(ctx, view.Head)
	})
	var heads []*head.Head
	if err == nil && hasMerges {
		heads, err = s.listHeadRanges(ctx)
	}
	// A retired head no longer leads to its parent.
	isOwner := func(h *head.Head) bool {
		return keys.OverlapsRange(keyrange.Range{Start: h.Keys.Start, End: h.OriginalEnd})
	}
	isLowerNeighbor := func(h *head.Head) bool {
		return slices.ContainsFunc(copiedStarts, func(start string) bool { return directory.Position{Key: start, IsBefore: true}.IsIn(h.Keys) })
	}
	for _, isSelected := range []func(*head.Head) bool{isOwner, isLowerNeighbor} {
		if selected := slices.DeleteFunc(slices.Clone(heads), func(h *head.Head) bool { return !isSelected(h) }); err == nil {
			err = background.RunParallel(ctx, len(selected), func(ctx context.Context, index int) error { return addAncestors(ctx, selected[index]) })
		}
	}
	return slices.Sorted(maps.Keys(found)), err
}

// listHeadRanges returns all stored heads, with only their ranges, parents and merge states.
func (s *Sweeper) listHeadRanges(ctx context.Context) (heads []*head.Head, err error) {
	var mutex sync.Mutex
	err = s.VisitStoredHeads(ctx, func(string) bool { return true }, func(_ context.Context, stored *head.Head) error {
		mutex.Lock()
		defer mutex.Unlock()
		// The clones keep the list from retaining every head's payload.
		heads = append(heads, &head.Head{Contents: head.Contents{
			Keys:        keyrange.Range{Start: strings.Clone(stored.Keys.Start), End: strings.Clone(stored.Keys.End)},
			OriginalEnd: strings.Clone(stored.OriginalEnd), Parent: strings.Clone(stored.Parent), Phase: stored.Phase, IsCopied: stored.IsCopied,
		}})
		return nil
	})
	return heads, err
}

// VisitStoredHeads calls visit, in parallel, for the heads in any phase whose object names include accepts, except retired ones.
func (s *Sweeper) VisitStoredHeads(ctx context.Context, include func(name string) bool, visit func(context.Context, *head.Head) error) error {
	return s.visitHeadObjects(ctx, include, func(ctx context.Context, stored *head.Head) error {
		if stored.Retirement != nil {
			return nil
		}
		return visit(ctx, stored)
	})
}

func (s *Sweeper) visitHeadObjects(ctx context.Context, include func(name string) bool, visit func(context.Context, *head.Head) error) error {
	var names []string
	err := s.manager.Store.VisitObjects(ctx, s.manager.Directory.Names.GetHeadPrefix(), func(info objectstore.ObjectInfo) {
		if include(info.Name) {
			names = append(names, info.Name)
		}
	})
	if err != nil {
		return err
	}
	return background.RunParallel(ctx, len(names), func(ctx context.Context, index int) error {
		stored, err := s.readStoredHead(ctx, names[index])
		if err != nil {
			return err
		}
		return visit(ctx, stored)
	})
}

func (s *Sweeper) readStoredHead(ctx context.Context, name string) (*head.Head, error) {
	object, err := s.manager.Store.GetRequiredObject(ctx, name)
	if err != nil {
		return nil, err
	}
	stored, err := head.DecodeAnyHead(object.Body)
	if err != nil {
		return nil, &failure.ObjectError{Name: name, Err: err}
	}
	return stored, nil
}

// sweepCompletely finishes the merge or split of the head at start, and sweeps its objects until none is deferred.
func (s *Sweeper) sweepCompletely(ctx context.Context, start string) error {
	view, err := s.manager.Maintenance.RetireHead(ctx, start)
	if err != nil {
		return err
	}
	if len(view.GetUncreatedLinks()) > 0 {
		if err := s.manager.Maintenance.FinishSplit(ctx, view); err != nil {
			return err
		}
	}
	if err := s.manager.Objects.ReclaimObjects(ctx, listGarbageIDs(view)); err != nil {
		return err
	}
	for endRevision, round := view.Revision+1, 1; ; round++ {
		p := &pass{Sweeper: s, view: view, endRevision: endRevision}
		err := p.sweepPrefixes(ctx, 0, s.manager.Directory.Names.GetObjectPrefix(head.GetID(start)))
		if err = errors.Join(append(p.report.Faults, err)...); err != nil || p.report.DeferredCount == 0 {
			return err
		}
		if err := background.SleepFor(ctx, s.manager.Settings.IntentExpiry); err != nil {
			return err
		}
		if round >= maxWaitedRoundCount {
			// A split or a merge may have moved a hold to another head.
			for _, blockerStart := range slices.Sorted(maps.Keys(p.blockers)) {
				if err := s.abortHolds(ctx, p.blockers[blockerStart], endRevision, 0); err != nil {
					return err
				}
			}
		}
		if view, err = s.manager.LoadHeadByStart(ctx, start); err != nil {
			return err
		}
	}
}

// maxWaitedRoundCount is the count of sweeps after which slow attempts no longer defer an erasure.
const maxWaitedRoundCount = 10

// abortHolds aborts the attempts that keep the reclaim horizon of view below endRevision, and have not renewed their holds for minAge.
func (s *Sweeper) abortHolds(ctx context.Context, view *partition.View, endRevision uint64, minAge time.Duration) error {
	wallTime := s.manager.Store.GetConvergentMicros()
	return background.RunParallel(ctx, len(view.Statuses), func(ctx context.Context, index int) (err error) {
		if status := view.Statuses[index]; status.IsHold() && status.BaseRevision < endRevision && head.GetDistance(wallTime, status.Timestamp) >= uint64(minAge.Microseconds()) {
			request := status.NewStatusRequest(head.KindAbort)
			_, err = s.manager.SubmitRequest(ctx, view, request)
		}
		return err
	})
}
