package sim

import (
	"context"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// mergeStandbyHeads removes random boundaries of standby, whatever its heads hold, so that its replicators split them again.
func (s *copyRun) mergeStandbyHeads(r workload.Random, standby *location) {
	for !background.IsClosed(s.finished) {
		_ = background.SleepUnless(context.Background(), r.DrawDuration(time.Second, 10*time.Second)+time.Since(s.startTime)/8, s.finished) // That context never ends.
		if s.loadStatus(standby).Checkpoint == 0 {
			continue
		}
		_ = s.tryCall(r, "merge_in_standby", func(ctx context.Context, p *process) error { // It has reported the error.
			db, err := ledger.OpenDatabase(ctx, standby.connect(p), s.getCopyOptions(p)...)
			if err != nil {
				return err
			}
			defer db.Close(ctx) // Other processes finish its background work.
			instance := engine.UnwrapHandle(db)
			return instance.RunOperation(ctx, "merge", func(ctx context.Context) error {
				partitions := instance.GetResolver().Partitions
				starts, err := partitions.Directory.ListStarts(ctx, keyrange.Range{Start: keyrange.UserNamespace})
				if err != nil {
					return err
				}
				if start := workload.DrawElement(r, starts...); len(start) > len(keyrange.UserNamespace) {
					return partitions.Maintenance.RemoveBoundary(ctx, start)
				}
				return nil
			})
		})
	}
}

// countLayoutChanges counts the heads of standby that a split has created, that a merge has removed, and whose start keys are erased.
func (s *copyRun) countLayoutChanges(standby *location) {
	for _, info := range listObjects(standby.store) {
		if !strings.Contains(info.Name, "/heads/") || info.Size == 0 {
			continue
		}
		object, _ := standby.store.GetObject(context.Background(), info.Name, objectstore.NoETag) // It has no faults.
		stored, err := head.DecodeAnyHead(object.Body)
		switch s.reportError("head of "+standby.name, err); {
		case err != nil:
		case stored.Retirement != nil:
			s.countEvent("erased_start_in_standby")
		case stored.Parent != stored.Keys.Start:
			s.countEvent("split_in_standby")
		}
		if err == nil && !stored.IsActive() {
			s.countEvent("merged_head_in_standby")
		}
	}
}
