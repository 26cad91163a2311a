package directory

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxRemovedCount is how many removed start keys an instance keeps from learning again.
const maxRemovedCount = 4096

// RemoveStarts records that one head owns keys, so that those that started inside it have
// been merged. It removes them from the stored pages in the background. If the caller's
// revision was stale, that costs a hop along a split link, and then ConfirmStart.
func (d *Directory) RemoveStarts(keys keyrange.Range) {
	if !d.hasSeveralStarts(keys) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, owner := range d.selectPagesLocked(keys) {
		// The first key of a page names it, and so stays.
		merged := selectStarts(owner.starts, keys)[1:]
		if len(merged) == 0 {
			continue
		}
		if d.forgetStartsLocked(owner, merged); !owner.isPruning {
			owner.isPruning = true
			d.client.Tasks.StartTask(policy.MaintenanceTimeout, func(ctx context.Context) { d.logFailure(ctx, d.prunePage(ctx, owner)) })
		}
	}
}

// hasSeveralStarts reports whether more than one known head overlaps keys. Each reply of a merged head asks that, so it allocates nothing.
func (d *Directory) hasSeveralStarts(keys keyrange.Range) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	pages := d.selectPagesLocked(keys)
	return len(pages) > 1 || len(selectStarts(pages[0].starts, keys)) > 1
}

// ConfirmStart is AddStarts for a head that the caller has read and found active.
func (d *Directory) ConfirmStart(start string) {
	d.updateState(func() { d.removed.Remove(start) })
	d.AddStarts(start)
}

// prunePage rewrites a page without the removed start keys after policy.DirectoryRepairDelay, unless another instance has.
func (d *Directory) prunePage(ctx context.Context, owner *page) error {
	err := background.SleepUnless(ctx, d.client.Settings.AddJitter(policy.DirectoryRepairDelay), d.client.Tasks.GetDraining())
	var start string
	d.updateState(func() { start, owner.isPruning = owner.starts[0], false })
	if err != nil {
		return err
	}
	stored, err := d.loadPage(ctx, start)
	if err != nil {
		return err
	}
	var kept []string
	d.updateState(func() {
		kept = slices.Concat(stored.starts[:1], slices.DeleteFunc(slices.Clone(stored.starts[1:]), d.removed.Contains))
	})
	if len(kept) < len(stored.starts) && !d.isOverfull(stored) {
		stored.starts = kept
		_, _, err = d.writePage(ctx, stored)
	}
	return err
}
