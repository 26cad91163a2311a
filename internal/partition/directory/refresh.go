package directory

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// AddStarts records that the heads with the ascending keys starts exist. A key that
// is new suggests more, so its page is reloaded in the background.
func (d *Directory) AddStarts(starts ...string) {
	index := slices.IndexFunc(starts, d.isUnknown)
	if index < 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addStartsLocked(starts)
	start := starts[index]
	if owner := d.findPageLocked(Position{Key: start}); !owner.isRefreshing {
		owner.isRefreshing = true
		delay := time.Until(owner.loadedAt.Add(d.client.Settings.AddJitter(policy.DirectoryRefreshInterval)))
		d.client.Tasks.StartTask(policy.MaintenanceTimeout, func(ctx context.Context) { d.logFailure(ctx, d.refreshPage(ctx, owner, start, delay)) })
	}
}

func (d *Directory) isUnknown(start string) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	_, found := slices.BinarySearch(d.findPageLocked(Position{Key: start}).starts, start)
	return !found && !d.removed.Contains(start)
}

// refreshPage reloads the page of start after delay. If that lacks start, it publishes
// start after policy.DirectoryRepairDelay, unless another instance has. Close ends both waits.
func (d *Directory) refreshPage(ctx context.Context, owner *page, start string, delay time.Duration) error {
	var stored listing
	err := background.SleepUnless(ctx, delay, d.client.Tasks.GetDraining())
	if err == nil {
		stored, err = d.loadPage(ctx, d.getPageRange(start).Start)
	}
	_, isStored := slices.BinarySearch(stored.starts, start)
	var needsRepair bool
	d.updateState(func() {
		needsRepair = err == nil && !isStored && !owner.isRepairing
		owner.isRefreshing, owner.isRepairing = false, owner.isRepairing || needsRepair
	})
	if !needsRepair {
		return err
	}
	defer d.updateState(func() { owner.isRepairing = false })
	if err := background.SleepUnless(ctx, d.client.Settings.AddJitter(policy.DirectoryRepairDelay), d.client.Tasks.GetDraining()); err != nil {
		return err
	}
	return d.publishGroup(ctx, []string{start})
}

// logFailure reports an error that costs only hops along split links. err may be nil.
func (d *Directory) logFailure(ctx context.Context, err error) {
	d.client.Telemetry.ReportFailure(ctx, "update directory", err)
}
