package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// backupLayout has one element for each partition of the database, in ascending order. A pass stores it after its start, unless version 0.5 runs it.
type backupLayout []backupPart

func (b backupStore) getLayoutTask(passIndex int) typedTasks[backupLayout] {
	return newTasks[backupLayout](b.client, 1, getLayoutPrefix(passIndex))
}

func getLayoutPrefix(passIndex int) string { return fmt.Sprintf("layouts/%06d/", passIndex) }

// readLayout omits the start keys that are derived from erased keys.
func readLayout(ctx context.Context, e *engine.Engine) (layout backupLayout, _ error) {
	var mutex sync.Mutex
	err := e.GetReader().Partitions.VisitHeads(ctx, keyrange.Set{allExportedKeys}, func(_ context.Context, view *partition.View, keys keyrange.Set) (*partition.View, error) {
		mutex.Lock()
		defer mutex.Unlock()
		layout = append(layout, backupPart{[]byte(keys[0].Start), true, view.Load.IsCoarse})
		return view, nil
	})
	if err != nil {
		return nil, err
	}
	sortParts(layout)
	plan := backupPlan{Parts: layout}
	erased, err := plan.listErasedParts(ctx, removal.NewRemover(e))
	if err == nil {
		err = plan.removeErasedStarts(erased)
	}
	return slices.DeleteFunc(layout, func(part backupPart) bool { return !part.StartsPartition }), err
}

func compareStarts(first, second backupPart) int { return bytes.Compare(first.Start, second.Start) }

func sortParts(parts []backupPart) { slices.SortStableFunc(parts, compareStarts) }

// checkHasLayout reports whether the pass at passIndex has a backupLayout.
func (b backupStore) checkHasLayout(ctx context.Context, passIndex int) (bool, error) {
	resultCount, err := b.countResults(ctx, getLayoutPrefix(passIndex))
	return resultCount > 0, err
}

func (b backupStore) loadLayout(ctx context.Context, passIndex int) (backupLayout, error) {
	layout, err := b.getLayoutTask(passIndex).loadResult(ctx, 0)
	isValid := len(layout) > 0 && string(layout[0].Start) == allExportedKeys.Start
	for index, part := range layout {
		isValid = isValid && part.StartsPartition && head.IsValidSeparator(string(part.Start)) && (index == 0 || compareStarts(layout[index-1], part) < 0)
	}
	if err == nil && !isValid {
		err = fmt.Errorf("%w: the layout of pass %d of the backup is not a list of ascending start keys from the first key", ledger.ErrCorrupt, passIndex)
	}
	return layout, err
}

func (l backupLayout) hasStart(part backupPart) bool {
	_, isFound := slices.BinarySearchFunc(l, part, compareStarts)
	return isFound
}
