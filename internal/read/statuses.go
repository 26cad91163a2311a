package read

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// findStatusSource returns a view whose status of attempt is valid for the reads of p. That is p's own if a lookup is necessary.
func (s *Session) findStatusSource(p *pin, attempt head.Attempt) *partition.View {
	if s.cut != nil {
		if view := s.cut.findStatusView(attempt); view != nil {
			return view
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(p.statusObjects, func(known sample) bool { return known.view.OwnsStatusOf(attempt) }); index >= 0 && !p.view.OwnsStatusOf(attempt) {
		return p.statusObjects[index].view
	}
	return p.view
}

// loadStatusObjects gets all statuses of each head for which that is cheaper than a lookup for each of intents.
func (s *Session) loadStatusObjects(ctx context.Context, p *pin, intents []*head.Intent) error {
	r := s.reader
	if s.snapshot != nil || len(intents) < policy.MinSharedLookupCount {
		return nil
	}
	var keys []string
	for _, in := range intents {
		if _, isFinal := r.Resolver.FindFinalStatus(in.Attempt); !isFinal && !s.findStatusSource(p, in.Attempt).OwnsStatusOf(in.Attempt) {
			keys = append(keys, in.PrimaryKey)
		}
	}
	groups, _ := r.Partitions.Planner.GroupReadKeys(ctx, keys) // The lookup of a status reports the error.
	groups = slices.DeleteFunc(groups, func(group []string) bool { return len(group) < policy.MinSharedLookupCount })
	freshness := r.Partitions.RequireFresh()
	return background.RunParallel(ctx, len(groups), func(ctx context.Context, index int) error {
		r.Telemetry.CountEvent(telemetry.IntentLookedUp)
		view, err := r.Partitions.LoadAllIntents(ctx, groups[index][0], freshness)
		if err == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			p.statusObjects = append(p.statusObjects, sample{view, r.Partitions.GetSequence()})
		}
		return err
	})
}
