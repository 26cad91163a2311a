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

// loadStatusObjects gets all statuses of each head that several of intents name. Each lookup would be a call to its owner.
func (s *Session) loadStatusObjects(ctx context.Context, p *pin, intents []*head.Intent) error {
	r := s.reader
	if r.Partitions.Peers == nil || s.snapshot != nil || len(intents) < policy.MinSharedLookupCount {
		return nil
	}
	var keys []string
	counts := map[string]int{}
	for _, in := range intents {
		if _, isFinal := r.Resolver.FindFinalStatus(in.Attempt); isFinal || s.findStatusSource(p, in.Attempt).OwnsStatusOf(in.Attempt) {
			continue
		}
		start := r.Partitions.Directory.FindKnownStart(in.PrimaryKey)
		if counts[start]++; counts[start] == policy.MinSharedLookupCount {
			keys = append(keys, in.PrimaryKey)
		}
	}
	freshness := r.Partitions.RequireFresh()
	return background.RunParallel(ctx, len(keys), func(ctx context.Context, index int) error {
		r.Telemetry.CountEvent(telemetry.IntentLookedUp)
		view, err := r.Partitions.LoadWidePartialView(ctx, keys[index], freshness)
		if err == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			p.statusObjects = append(p.statusObjects, sample{view, r.Partitions.GetSequence()})
		}
		return err
	})
}
