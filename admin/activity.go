package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/activity"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	_ "github.com/nuvola-fleet/ledger/table" // It sets engine.TableKeyDecoder.
)

const (
	// A healthy instance has stored a report after minActivityDelay. One that is slow gets until maxActivityDelay.
	minActivityDelay = activity.PollInterval + activity.ReportInterval + 2*time.Second
	maxActivityDelay = 2 * minActivityDelay
	// viewerCloseTimeout bounds the removal of a subscription, which otherwise expires.
	viewerCloseTimeout = 2 * time.Second
)

// WatchActivity asks all instances to measure themselves, and passes the result to receive every 3 s. It returns when
// receive returns false, or ctx ends. The first result takes 10 s if all instances are members and have reported, and otherwise about 22 s.
//
// It contacts no instance, and needs write access to the store. An idle instance does not report. A store-only
// instance notices the request only while it has a call in progress, so one with few calls appears later.
func WatchActivity(ctx context.Context, db *ledger.DB, receive func(Activity) bool) error {
	instance := engine.UnwrapHandle(db)
	manager := instance.GetResolver().Partitions
	if !manager.Directory.Format.IsWritable() {
		return fmt.Errorf("%w: instances report their activity only in a database that they can write", ledger.ErrUpgradePending)
	}
	return instance.RunUnboundedOperation(ctx, "watch_activity", func(ctx context.Context) error {
		var viewer *activity.Viewer
		err := instance.RunOperation(ctx, "inspect", func(ctx context.Context) (err error) {
			viewer, err = activity.OpenViewer(ctx, manager.Store, manager.Directory.Names)
			return err
		})
		if err != nil {
			return err
		}
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), viewerCloseTimeout)
			defer cancel()
			manager.Telemetry.ReportFailure(ctx, "end activity reports", viewer.Close(ctx))
		}()
		firstDeadline := time.Now().Add(maxActivityDelay)
		for delay := minActivityDelay; ; delay = activity.ReportInterval {
			if err := background.SleepFor(ctx, delay); err != nil {
				return err
			}
			sources, err := loadActivitySources(ctx, instance, viewer)
			if err != nil {
				return err
			}
			current := sources.summarizeActivity()
			if sources.mayLackInstances(current) && time.Now().Before(firstDeadline) {
				continue
			}
			if firstDeadline = (time.Time{}); !receive(current) {
				return nil
			}
		}
	})
}

func loadActivitySources(ctx context.Context, instance *engine.Engine, viewer *activity.Viewer) (*activitySources, error) {
	sources := &activitySources{engine: instance}
	return sources, instance.RunOperation(ctx, "inspect", func(ctx context.Context) error {
		return background.RunParallel(ctx, 3, func(ctx context.Context, index int) (err error) {
			switch index {
			case 0:
				sources.reports, err = viewer.LoadReports(ctx)
			case 1:
				sources.owners, err = loadOwners(ctx, instance.GetResolver().Partitions)
			default:
				err = engine.TableKeyDecoder.CacheSchema(ctx, instance)
			}
			return err
		})
	})
}

// mayLackInstances is always true in store-only mode, which has no list of the instances.
func (s *activitySources) mayLackInstances(a Activity) bool {
	return len(s.reports) == 0 || slices.ContainsFunc(s.reports, func(report *activity.Report) bool { return report.MemberID == 0 }) ||
		slices.ContainsFunc(a.Instances, func(row InstanceActivity) bool { return row.State == StateSilent })
}
