package admin

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// An erasure finds a start key in an index only through the stored versions of its record. A restore can lack
// those, so it keeps a start key with a part of an index value only if the first entry of that partition has the part too.

// indexStart is the start key of the piece at pieceIndex. prefix is the part of it that an erasure must be able to remove.
type indexStart struct {
	pieceIndex  int
	key, prefix string
}

// listIndexStarts returns those of a part, in ascending order.
func (j *restoreJob) listIndexStarts(partIndex int) (starts []indexStart) {
	for index, endIndex := j.findPieces(partIndex); index < endIndex; index++ {
		key := string(j.pieces.Parts[index].Start)
		if !j.pieces.Parts[index].StartsPartition || !strings.HasPrefix(key, head.IndexEntryPrefix) {
			continue
		}
		entries := keyrange.ForPrefix(head.CutIndexValue(key))
		purge := head.Purge{Ranges: keyrange.Set{entries}, Scope: entries, Removal: head.RemovalErased}
		if prefix := purge.FindDerivedPrefix(key); prefix != "" {
			starts = append(starts, indexStart{index, key, prefix})
		}
	}
	return starts
}

// removeOrphanedIndexStarts joins each partition whose start key fails the check to its predecessor. It precedes all writes of pieces.
func (j *restoreJob) removeOrphanedIndexStarts(ctx context.Context) error {
	var partIndexes []int
	for index := range j.plan.Parts {
		if len(j.listIndexStarts(index)) > 0 {
			partIndexes = append(partIndexes, index)
		}
	}
	if len(partIndexes) == 0 {
		return nil
	}
	checks := newTasks[[]int](j.load.Client, len(partIndexes), j.load.GetNames().GetLoadPrefix()+"index-starts/")
	err := checks.finishTasks(ctx, j.options.OnProgress, "parts of indexes checked", func(ctx context.Context, index int) ([]int, error) {
		return j.findOrphanedIndexStarts(ctx, partIndexes[index])
	})
	if err != nil {
		return err
	}
	results, err := checks.loadResults(ctx)
	if err != nil {
		return err
	}
	orphaned := slices.Concat(results...)
	j.pieces.Parts = slices.Clone(j.pieces.Parts) // It may be that of j.plan.
	return j.pieces.removeErasedStarts(orphaned)
}

var errStartsChecked = errors.New("all start keys of the part are checked")

// findOrphanedIndexStarts returns indexes of pieces. It reads the part only up to the entry that follows its last indexStart.
func (j *restoreJob) findOrphanedIndexStarts(ctx context.Context, partIndex int) (pieceIndexes []int, _ error) {
	starts := j.listIndexStarts(partIndex)
	_, _, err := j.readPart(ctx, partIndex, func(version tree.Entry) error {
		for ; len(starts) > 0 && !version.IsTombstone() && version.Key >= starts[0].key; starts = starts[1:] {
			// An erasure checks only the bounds of the partitions that have its keys.
			if isEmpty := len(starts) > 1 && version.Key >= starts[1].key; isEmpty || !strings.HasPrefix(version.Key, starts[0].prefix) {
				pieceIndexes = append(pieceIndexes, starts[0].pieceIndex)
			}
		}
		if len(starts) == 0 {
			return errStartsChecked
		}
		return nil
	})
	if err != nil && !errors.Is(err, errStartsChecked) {
		return nil, err
	}
	for _, start := range starts {
		pieceIndexes = append(pieceIndexes, start.pieceIndex)
	}
	return pieceIndexes, nil
}
