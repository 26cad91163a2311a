package schema

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// A backfill inserts at random positions of the index. One head with fine trees would rewrite a leaf for every few
// entries, and fetch one for each unique value. A large backfill therefore splits the index, and gives
// it coarse trees until its end. Neither affects a result. See journal/migration-speed.md.

// spreadIndex divides the index evenly among the entries of a sample of records, unless
// it has several partitions. It reports whether the entries of records now go to several.
func (b backfill) spreadIndex(ctx context.Context, records []tree.Entry) (bool, error) {
	const sampleCount, maxSplitCount = 32 * policy.BackfillPartitionCount, 4
	keys, partitions := make([]string, sampleCount), b.engine.GetResolver().Partitions
	for position := range keys {
		keys[position] = records[position*len(records)/sampleCount].Key
	}
	session := catalog.NewCurrentSession(b.engine)
	sample, err := session.GetEntries(read.WithoutValues(ctx), keys...)
	if err != nil {
		return false, err
	}
	var entryKeys []string
	_, err = new(read.ValueLoader).VisitChunks(ctx, sample, session.LoadValues, func(_ int, chunk []tree.Entry) (bool, error) {
		for _, record := range chunk {
			entries, _ := b.index.Table.ComputeEntries([]*catalog.BoundIndex{b.index}, record) // The record's transaction reports the error.
			entryKeys = append(entryKeys, catalog.ListEntryKeys(entries)...)
		}
		return true, nil
	})
	separators := selectSeparators(entryKeys)
	if err != nil || len(separators) == 0 {
		return false, err
	}
	for range maxSplitCount { // A flush can overtake a split.
		view, err := partitions.LoadHead(ctx, separators[0], partitions.RequireFresh())
		if err != nil || view.Keys.Start > b.index.Prefix || !view.Keys.ContainsKey(separators[len(separators)-1]) {
			return true, err
		}
		starts := slices.Compact(slices.Concat([]string{view.Keys.Start, b.index.Prefix}, separators))
		if err := partitions.Maintenance.SplitWithSalt(ctx, view, starts[1:]); err != nil {
			if _, err := partitions.ReplaceStaleView(ctx, view, view.Keys.Start, err); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// selectSeparators returns the shortest start key near each quantile of keys. It returns none
// if keys mostly ascend or descend, because the later entries would then be outside their range.
func selectSeparators(keys []string) (separators []string) {
	ascendingCount, pairCount := 0, len(keys)/2
	for position := range pairCount {
		if keys[position] < keys[position+pairCount] {
			ascendingCount++
		}
	}
	if 10*min(ascendingCount, pairCount-ascendingCount) <= pairCount {
		return nil
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	pieceSize := len(keys) / policy.BackfillPartitionCount
	for piece := 1; piece < policy.BackfillPartitionCount; piece++ {
		var best string
		for position := piece * pieceSize; position < piece*pieceSize+pieceSize/2; position++ {
			if start, isAllowed := head.FindStartKey(keys[position-1], keys[position]); isAllowed && (best == "" || len(start) < len(best)) {
				best = start
			}
		}
		if best != "" {
			separators = append(separators, best)
		}
	}
	return separators
}

// setShape selects the shape of the heads that start in the index.
func (b backfill) setShape(ctx context.Context, kind head.RequestKind) error {
	partitions := b.engine.GetResolver().Partitions
	return catalog.RunStep(ctx, b.engine, func(ctx context.Context) error {
		return partitions.VisitHeads(ctx, keyrange.Set{b.index.GetAllKeys()}, func(ctx context.Context, view *partition.View, _ keyrange.Set) (_ *partition.View, err error) {
			if view.Keys.Start >= b.index.Prefix && view.Load.IsCoarse != (kind == head.KindSetCoarse) {
				_, err = partitions.SubmitRequest(ctx, view, &head.Request{Kind: kind, RoutingKey: view.Keys.Start, Edit: &head.Edit{}})
			}
			return view, err
		})
	})
}
