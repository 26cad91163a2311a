package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// headVisitor processes a head. It returns the revision whose links to follow, or nil if that is damaged.
type headVisitor func(context.Context, head.Link) (*head.Head, error)

// partitioning is how the heads of a walk divide the key space.
type partitioning struct {
	// owners has the ascending start keys of the heads that own keys.
	owners []string
	// faults describes the overlaps and gaps, by the start key of a head.
	faults map[string]string
}

// headVisit is the last visit of a head. Visits in a later round began after it had ended.
type headVisit struct {
	link              head.Link
	keys              keyrange.Range
	phase             head.Phase
	isDamaged         bool
	firstRound, round int
}

// headWalk is the state of walkHeads.
type headWalk struct {
	visit       headVisitor
	parallelism int
	round       int
	visits      map[string]*headVisit

	mutex            sync.Mutex
	links, neighbors []head.Link
}

// walkHeads calls visit, at most parallelism times at once, for starts and for every head
// that they lead to. It visits a head again if a merge may have changed it during the walk.
func walkHeads(ctx context.Context, starts []string, parallelism int, visit headVisitor) (partitioning, error) {
	w := &headWalk{visit: visit, parallelism: parallelism, visits: map[string]*headVisit{}}
	for _, start := range starts {
		w.links = append(w.links, head.Link{Start: start})
	}
	for {
		due := w.takeNewVisits()
		if len(due) == 0 {
			var found partitioning
			if found, due = w.findPartitioning(); len(due) == 0 {
				return found, nil
			}
		}
		if err := w.runRound(ctx, due); err != nil {
			return partitioning{}, err
		}
	}
}

// takeNewVisits takes the links before the neighbors, which may exist only as the initial state in a link.
func (w *headWalk) takeNewVisits() (due []*headVisit) {
	for _, links := range []*[]head.Link{&w.links, &w.neighbors} {
		for _, link := range *links {
			if w.visits[link.Start] == nil {
				w.visits[link.Start] = &headVisit{link: link, firstRound: w.round + 1}
				due = append(due, w.visits[link.Start])
			}
		}
		if *links = nil; len(due) > 0 {
			break
		}
	}
	return due
}

func (w *headWalk) runRound(ctx context.Context, due []*headVisit) error {
	w.round++
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(w.parallelism)
	for _, v := range due {
		group.Go(func() error {
			visited, err := w.visit(ctx, v.link)
			if v.round, v.isDamaged = w.round, visited == nil; v.isDamaged || err != nil {
				return err
			}
			// The clones keep the walk from retaining every head's payload.
			v.keys, v.phase = keyrange.Range{Start: v.link.Start, End: strings.Clone(visited.Keys.End)}, visited.Phase
			w.mutex.Lock()
			defer w.mutex.Unlock()
			for _, next := range visited.Links {
				w.links = append(w.links, head.Link{Start: strings.Clone(next.Start), InitialState: strings.Clone(next.InitialState)})
			}
			if v.keys.End != "" && v.phase != head.PhaseForwarding {
				w.neighbors = append(w.neighbors, head.Link{Start: v.keys.End})
			}
			return nil
		})
	}
	return group.Wait()
}

// findPartitioning also returns the visits to repeat, because a concurrent merge
// would explain what looks like an overlap or a gap. A missing head is the visitor's to report.
func (w *headWalk) findPartitioning() (found partitioning, due []*headVisit) {
	found.faults = map[string]string{}
	// last is the latest owner, and active the latest that is not frozen. No visit from active to last followed lastRound.
	var active, last *headVisit
	var lastRound int
	for _, start := range slices.Sorted(maps.Keys(w.visits)) {
		v := w.visits[start]
		isCovered := last != nil && last.keys.EndsAfter(start)
		isOverlap := isCovered && v.phase == head.PhaseActive
		isGap := last != nil && last.keys.End == start && v.phase == head.PhaseForwarding
		switch {
		case v.isDamaged:
			active, last = nil, nil
		case isOverlap && active.round <= v.firstRound, isGap && active.round <= v.round:
			due = append(due, active)
		case isOverlap && v.round <= lastRound:
			due = append(due, v)
		case isOverlap:
			found.faults[last.keys.Start] = fmt.Sprintf("its keys overlap those of the head that starts at %q", start)
		case isGap:
			found.faults[start] = "the head or its nodes are marked as merged, but no head has absorbed it"
		case isCovered:
		case v.phase == head.PhaseActive:
			active, last, lastRound, found.owners = v, v, v.round, append(found.owners, start)
		case v.phase == head.PhaseFrozen && last != nil && last.keys.End == start:
			last, lastRound, found.owners = v, max(lastRound, v.round), append(found.owners, start)
		}
	}
	slices.SortFunc(due, func(first, second *headVisit) int { return strings.Compare(first.link.Start, second.link.Start) })
	return found, slices.Compact(due)
}
