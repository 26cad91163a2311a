package removal

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// eraseStartKeys follows purges. It merges the partitions whose start keys are derived from destroyed keys, and erases those start keys.
func (r Remover) eraseStartKeys(ctx context.Context, purges []head.Purge) error {
	purges = slices.DeleteFunc(slices.Clone(purges), func(purge head.Purge) bool { return !purge.Removal.ErasesKeys() })
	if len(purges) == 0 {
		return nil
	}
	// The cached marker may precede the finalization.
	switch err := r.runStep(ctx, func(ctx context.Context) error {
		return r.partitions.Directory.Format.RequireFormat(ctx, codec.Format3)
	}); {
	case errors.Is(err, failure.ErrUpgradePending): // Version 0.4 compatibility: it cannot read a retired head.
		return nil
	case err != nil:
		return err
	}
	sweeper := sweep.NewSweeper(r.partitions, maxSweptObjectCount)
	nearby, err := sweeper.ListNearbyStarts(ctx, getAllRanges(purges))
	if err != nil {
		return err
	}
	starts, err := r.selectOrphanedStarts(ctx, nearby, func(context.Context, string) ([]head.Purge, error) { return purges, nil })
	if err != nil || len(starts) == 0 {
		return err
	}
	// Each round merges disjoint pairs of neighbors.
	for stride := 2; stride/2 <= len(starts) && err == nil; stride *= 2 {
		err = background.RunParallel(ctx, (len(starts)+stride/2)/stride, func(ctx context.Context, index int) error {
			return r.partitions.Maintenance.RemoveBoundary(ctx, starts[index*stride+stride/2-1])
		})
	}
	if err == nil {
		err = r.purgeStartKeys(ctx, purges, starts)
	}
	if err == nil {
		err = sweeper.EraseStarts(ctx, starts)
	}
	if err != nil {
		return err
	}
	return sweeper.SweepOutboxesAndLoads(ctx)
}

// purgeStartKeys removes no version. It replaces the bounds that the splits at starts have left in
// the trees, and removes the commit records of range deletions, whose primary key can be a start key.
func (r Remover) purgeStartKeys(ctx context.Context, purges []head.Purge, starts []string) error {
	timestamp, err := r.GetTimestamp(ctx, keyrange.NewKeySet(starts...).GetSpan())
	if err != nil {
		return err
	}
	var stage []head.Purge
	for _, purge := range purges {
		if derived := slices.DeleteFunc(slices.Clone(starts), func(start string) bool { return purge.FindDerivedPrefix(start) == "" }); len(derived) > 0 {
			purge.Ranges, purge.MaxTimestamp, purge.MaxEndTimestamp, purge.MaxStatusTimestamp = keyrange.NewKeySet(derived...), 0, 0, timestamp
			stage = append(stage, purge)
		}
	}
	return r.eraseStages(ctx, [][]head.Purge{stage})
}

// SelectErasedStarts returns those of starts, which heads have had, that are derived from the keys of a completed purge.
func (r Remover) SelectErasedStarts(ctx context.Context, starts []string) ([]string, error) {
	freshness := r.partitions.RequireFresh()
	return r.selectOrphanedStarts(ctx, starts, func(ctx context.Context, start string) (purges []head.Purge, _ error) {
		for _, position := range []directory.Position{{Key: start}, {Key: start, IsBefore: true}} {
			view, err := r.partitions.LoadHeadAt(ctx, position, freshness)
			if err != nil {
				return nil, err
			}
			for _, floor := range view.HistoryFloors {
				if scope := (keyrange.Range{Start: head.CutIndexValue(floor.Keys.Start), End: floor.Keys.End}); floor.Removal.ErasesKeys() {
					purges = append(purges, head.Purge{Ranges: keyrange.Set{floor.Keys}, Scope: scope, Pattern: floor.Pattern, Removal: head.RemovalErased})
				}
			}
		}
		return purges, nil
	})
}

// selectOrphanedStarts returns those of starts that have a prefix of a key of their purges, and share it with no remaining version.
func (r Remover) selectOrphanedStarts(ctx context.Context, starts []string, listPurges func(ctx context.Context, start string) ([]head.Purge, error)) ([]string, error) {
	orphaned, reader := make([]string, len(starts)), r.getRemnantReader()
	err := background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		purges, err := listPurges(ctx, starts[index])
		prefix := ""
		for _, purge := range purges {
			prefix = max(prefix, purge.FindDerivedPrefix(starts[index]))
		}
		if prefix == "" {
			return err
		}
		timestamp, err := r.GetTimestamp(ctx, keyrange.ForPrefix(prefix))
		if err != nil {
			return err
		}
		orphaned[index] = starts[index]
		_, err = reader.ScanVersions(read.WithoutValues(ctx), keyrange.ForPrefix(prefix), timestamp, func(tree.Entry) bool {
			orphaned[index] = ""
			return false
		})
		return err
	})
	return slices.DeleteFunc(orphaned, func(start string) bool { return start == "" }), err
}
