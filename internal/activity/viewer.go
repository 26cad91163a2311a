package activity

import (
	"context"
	"crypto/hpke"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// maxReportAge is for how long a Viewer keeps the last report of an instance.
const maxReportAge = 5 * ReportInterval

// Viewer receives the reports of all instances. It is not safe for concurrent use.
type Viewer struct {
	objects
	privateKey hpke.PrivateKey
	renewedAt  time.Time
	// eTags has the slots that need no GET, by name.
	eTags map[string]objectstore.ETag
	// reports is by instance ID.
	reports map[string]receivedReport
}

type receivedReport struct {
	*Report
	receivedAt time.Time
}

// OpenViewer asks the instances for reports. The caller must call Close.
func OpenViewer(ctx context.Context, client *storeio.Client, names storeio.Names) (_ *Viewer, err error) {
	v := &Viewer{objects: objects{client, names}, eTags: map[string]objectstore.ETag{}, reports: map[string]receivedReport{}}
	if v.privateKey, err = kem.GenerateKey(); err != nil {
		return nil, err
	}
	if err := v.VisitObjects(ctx, v.getSlotPrefix(), func(object objectstore.ObjectInfo) { v.eTags[object.Name] = object.ETag }); err != nil {
		return nil, err
	}
	return v, v.storeSubscription(ctx, true)
}

// Close ends the reports. After an error, they end within a minute.
func (v *Viewer) Close(ctx context.Context) error { return v.storeSubscription(ctx, false) }

func (v *Viewer) storeSubscription(ctx context.Context, isActive bool) error {
	own := subscription{string(v.privateKey.PublicKey().Bytes()), v.Settings.GetWallTime()}
	isOwn := func(s subscription) bool { return s.publicKey == own.publicKey }
	stored, err := v.getSubscriptions().UpdateItems(ctx, func(subscriptions []subscription) []subscription {
		if subscriptions = slices.DeleteFunc(v.deleteExpired(subscriptions), isOwn); isActive && len(subscriptions) < maxViewerCount {
			return append(subscriptions, own)
		}
		return subscriptions
	})
	if v.renewedAt = time.Now(); err == nil && isActive && !slices.ContainsFunc(stored, isOwn) {
		return fmt.Errorf("%w: the activity of the database already has %d viewers", failure.ErrTooLarge, maxViewerCount)
	}
	return err
}

// LoadReports returns the latest report of each instance. The subscription expires unless it is called every few seconds.
func (v *Viewer) LoadReports(ctx context.Context) (reports []*Report, err error) {
	if time.Since(v.renewedAt) > lifetime/4 {
		if err := v.storeSubscription(ctx, true); err != nil {
			return nil, err
		}
	}
	listed, err := v.ListObjects(ctx, v.getSlotPrefix())
	if err != nil {
		return nil, err
	}
	changed := slices.DeleteFunc(listed, func(object objectstore.ObjectInfo) bool { return v.eTags[object.Name] == object.ETag })
	var mutex sync.Mutex
	err = background.RunParallel(ctx, len(changed), func(ctx context.Context, index int) error {
		name := changed[index].Name
		stored, eTag, err := v.readSlot(ctx, name)
		if err != nil {
			return err
		}
		report, err := stored.openReport(v.privateKey)
		if err != nil {
			return failure.NewCorruptionError(name, err.Error())
		}
		mutex.Lock()
		defer mutex.Unlock()
		if v.eTags[name] = eTag; report != nil {
			v.reports[stored.instanceID] = receivedReport{report, time.Now()}
		}
		return nil
	})
	maps.DeleteFunc(v.reports, func(_ string, report receivedReport) bool { return time.Since(report.receivedAt) > maxReportAge })
	for _, received := range v.reports {
		reports = append(reports, received.Report)
	}
	return reports, err
}
