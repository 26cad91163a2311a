package read

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// VisitEndedVersions passes the versions that the history section of each head has in keys to visit, up to the result of
// getMaxTimestamp for that head. It reads no live tree and no external value. Versions come in any order, and may repeat.
func (r Reader) VisitEndedVersions(ctx context.Context, keys keyrange.Range, getMaxTimestamp func(*partition.View) uint64, visit func(tree.Entry)) error {
	remainingKeys, isDone := head.GetHistoryRange(keys), keys.IsEmpty()
	visitHead := func(view *partition.View) error {
		historyKeys, maxTimestamp := head.GetHistoryRange(view.Keys).IntersectRange(remainingKeys), getMaxTimestamp(view)
		if maxTimestamp == 0 || historyKeys.IsEmpty() {
			return nil
		}
		visitEntry := func(entry tree.Entry) {
			if key, isVersion := head.ParseHistoryKey(entry.Key); isVersion && entry.Timestamp <= maxTimestamp {
				entry.Key = key
				visit(entry)
			}
		}
		for _, entry := range tree.SelectEntries(view.History, historyKeys) {
			visitEntry(entry)
		}
		scanner := tree.NewScanner(ctx, r.Partitions.Objects, view.HistoryRoot, tree.ScanOptions{Keys: historyKeys, Window: tree.Window{EndTimestamp: maxTimestamp + 1}})
		defer scanner.Close()
		for {
			entry, err := scanner.GetNextEntry()
			if entry == nil {
				return err
			}
			visitEntry(*entry)
			remainingKeys.Start = entry.Key
		}
	}
	for !isDone {
		view, err := r.Partitions.LoadHead(ctx, keys.Start, r.Partitions.RequireFresh())
		if err != nil {
			return err
		}
		err = r.Partitions.ReadTrees(ctx, view, keys.Start, func(current *partition.View) error {
			view = current
			return visitHead(current)
		})
		if err != nil {
			return err
		}
		end := keys.IntersectRange(view.Keys).End
		keys.Start, isDone = end, end == keys.End
	}
	return nil
}
