package admin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

const (
	hotTenant, hotKeyText = "CONFIDENTIAL", `tenants/quotas ("CONFIDENTIAL")`
	usualStoreLatency     = 50 * time.Millisecond
)

var tenantQuotas = table.NewTable[string, int]("quotas", table.InGroup(table.NewGroup[string]("tenants")))

// observedFleet is three instances, of which each rewrites its own record twice per second.
type observedFleet struct {
	t         *testing.T
	database  *ledgertest.Database
	instances []*ledgertest.Instance
}

// startObservedFleet opens the first instance with firstOptions.
func startObservedFleet(t *testing.T, usesPeers bool, firstOptions ...ledger.Option) *observedFleet {
	f := &observedFleet{t: t, database: ledgertest.NewDatabase(t)}
	for index, options := range [][]ledger.Option{firstOptions, nil, nil} {
		if usesPeers {
			f.instances = append(f.instances, f.database.OpenPeers(1, options...)[0].Instance)
		} else {
			f.instances = append(f.instances, f.database.OpenInstance(options...))
		}
		f.setLatency(index, usualStoreLatency)
		f.startWriter(index, fmt.Sprint("tenant-", index), 500*time.Millisecond)
	}
	return f
}

func (f *observedFleet) setLatency(index int, latency time.Duration) {
	f.instances[index].SetProfile(faultstore.Profile{MinLatency: latency, MaxLatency: latency})
}

func (f *observedFleet) startWriter(index int, tenant string, closureDuration time.Duration) {
	var writer sync.WaitGroup
	db := f.instances[index].DB
	f.t.Cleanup(writer.Wait)
	writer.Go(func() {
		for ctx := f.t.Context(); ctx.Err() == nil; {
			_, _ = db.RunTransaction(ctx, func(tx *ledger.Tx) error { // The injected faults may make it fail.
				quota, err := tenantQuotas.GetRecord(tx, tenant)
				if err != nil && !errors.Is(err, ledger.ErrNotFound) {
					return err
				}
				tenantQuotas.PutRecord(tx, tenant, quota.Value+1)
				return background.SleepFor(ctx, closureDuration)
			})
		}
	})
}

func (f *observedFleet) startHotWriters() {
	for index := range 2 * len(f.instances) {
		f.startWriter(index/2, hotTenant, 100*time.Millisecond)
	}
}

func (f *observedFleet) getAddress(index int) string {
	return engine.UnwrapHandle(f.instances[index].DB).GetResolver().Settings.Peers.GetEndpoint().Address
}

func (f *observedFleet) loadActivity() (first admin.Activity) {
	if err := admin.WatchActivity(f.t.Context(), f.database.OpenInstance().DB, func(a admin.Activity) bool { first = a; return false }); err != nil {
		f.t.Error(err)
	}
	return first
}

// requireFinding fails unless the activity has all instances and exactly one finding, which has expectedCause.
func (f *observedFleet) requireFinding(expectedCause ledger.DelayCause) admin.Activity {
	f.t.Helper()
	time.Sleep(5 * time.Second) // The writers have registered the table.
	a := f.loadActivity()
	if len(a.Instances) != len(f.instances) || len(a.Findings) != 1 || a.Findings[0].Cause != expectedCause {
		f.t.Fatalf("activity=%+v, expected %d instances and one finding with cause %s", a, len(f.instances), expectedCause)
	}
	return a
}

func runInBothModes(t *testing.T, run func(t *testing.T, usesPeers bool)) {
	for name, usesPeers := range map[string]bool{"store-only": false, "peers": true} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { run(t, usesPeers) }) })
	}
}

func isNear(value, expected float64) bool { return value > 0.75*expected && value < 1.25*expected }

func TestActivityOfHealthyFleetHasRatesAndNoFinding(t *testing.T) {
	runInBothModes(t, func(t *testing.T, usesPeers bool) {
		f := startObservedFleet(t, usesPeers)
		time.Sleep(5 * time.Second)
		var viewers sync.WaitGroup
		for range 2 {
			viewers.Go(func() {
				a := f.loadActivity()
				if len(a.Findings) != 0 || len(a.Instances) != 3 || len(a.Operations) != 1 || len(a.Partitions) != 1 {
					t.Errorf("activity=%+v, expected no finding, 3 instances, 1 operation and 1 partition", a)
				} else if calls := a.Operations[0].Calls; !isNear(calls.Concurrency, 3) || !isNear(calls.Rate*calls.P50Milliseconds, 3000) ||
					!isNear(a.Partitions[0].Writes.Rate, calls.Rate) || !isNear(a.Instances[0].Store.P50Milliseconds, 50) {
					t.Errorf("activity=%+v, expected 3 calls in progress, one write per call and a store latency of 50 ms", a)
				}
			})
		}
		viewers.Wait()
	})
}

func TestActivityFindsHotRecord(t *testing.T) {
	runInBothModes(t, func(t *testing.T, usesPeers bool) {
		f := startObservedFleet(t, usesPeers)
		f.startHotWriters()
		if a := f.requireFinding(ledger.CauseContention); a.Findings[0].Subject != hotKeyText || a.Conflicts[0].PartitionID != a.Partitions[0].ID {
			t.Errorf("activity=%+v, expected conflicts on %s in the first partition", a, hotKeyText)
		}
	})
}

func TestActivityFindsSlowStoreLink(t *testing.T) {
	runInBothModes(t, func(t *testing.T, usesPeers bool) {
		f := startObservedFleet(t, usesPeers)
		f.setLatency(0, 600*time.Millisecond)
		a := f.requireFinding(ledger.CauseSlowStore)
		if !isNear(a.Instances[0].Store.P50Milliseconds, 600) || usesPeers && a.Findings[0].Subject != f.getAddress(0) {
			t.Errorf("activity=%+v, expected first the instance with a store latency of 600 ms", a)
		}
	})
}

func TestActivityFindsThrottledInstance(t *testing.T) {
	const lag = 300 * time.Millisecond
	runInBothModes(t, func(t *testing.T, usesPeers bool) {
		f := startObservedFleet(t, usesPeers, func(settings *config.Config) {
			settings.MeasureLag = func(ctx context.Context, interval time.Duration) time.Duration {
				return lag + background.MeasureSchedulingDelay(ctx, interval+lag)
			}
		})
		f.setLatency(0, usualStoreLatency+lag) // A throttled process receives its replies late.
		a := f.requireFinding(ledger.CauseOverloadedInstance)
		if a.Instances[0].CPUWaitMilliseconds != 300 || usesPeers && a.Findings[0].Subject != f.getAddress(0) {
			t.Errorf("activity=%+v, expected first the instance with a CPU wait of 300 ms", a)
		}
	})
}

// storeWithoutViewers makes its instance miss every viewer, as a wrong clock does.
type storeWithoutViewers struct{ objectstore.Store }

func (s storeWithoutViewers) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if strings.Contains(name, "/activity/") {
		return objectstore.Object{}, objectstore.ErrNotFound
	}
	return s.Store.GetObject(ctx, name, cachedETag)
}

func TestActivityListsOwnerWithoutReportAsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, network := &observedFleet{t: t, database: ledgertest.NewDatabase(t)}, memnet.NewNetwork(1, memnet.Conditions{Delay: time.Millisecond})
		withNode := func(settings *config.Config) { settings.Peers = network.AddNode() }
		store := faultstore.NewStore(f.database.GetStore(), faultstore.Profile{MinLatency: usualStoreLatency, MaxLatency: usualStoreLatency}, 1)
		t.Cleanup(store.Close)
		silent, err := ledger.OpenDatabase(t.Context(), storeWithoutViewers{store}, withNode)
		mustSucceed(t, err)
		t.Cleanup(func() { mustSucceed(t, silent.Close(context.Background())) })
		f.instances = []*ledgertest.Instance{{DB: silent}, f.database.OpenInstance(withNode), f.database.OpenInstance(withNode)}
		f.setLatency(1, usualStoreLatency)
		f.setLatency(2, usualStoreLatency)
		time.Sleep(10 * time.Second) // The instances have joined.
		for index := range f.instances {
			f.startWriter(index, fmt.Sprint("tenant-", index), 500*time.Millisecond)
		}
		for _, index := range []int{1, 2} {
			if err := admin.DrainMember(t.Context(), f.instances[index].DB, f.getAddress(index)); err != nil {
				t.Fatal(err)
			}
		}
		if a := f.requireFinding(ledger.CauseSlowMember); a.Instances[0].State != admin.StateSilent || a.Instances[0].Name != f.getAddress(0) {
			t.Errorf("instances=%+v, expected %s first, as silent", a.Instances, f.getAddress(0))
		}
	})
}

func TestActivityReportsEndWithTheViewerAndRevealNoKey(t *testing.T) {
	runInBothModes(t, func(t *testing.T, usesPeers bool) {
		f := startObservedFleet(t, usesPeers)
		f.startHotWriters()
		f.requireFinding(ledger.CauseContention)
		manager := engine.UnwrapHandle(f.instances[0].DB).GetResolver().Partitions
		listReports := func() []objectstore.ObjectInfo {
			time.Sleep(10 * time.Second)
			reports, err := manager.Store.ListObjects(t.Context(), manager.Directory.Names.GetDatabasePrefix()+"activity/reports/")
			if err != nil || len(reports) != len(f.instances) {
				t.Fatalf("reports=%v err=%v, expected one per instance", reports, err)
			}
			return reports
		}
		reports := listReports()
		if later := listReports(); !slices.Equal(later, reports) {
			t.Errorf("reports=%v, expected %v without a viewer", later, reports)
		}
		for _, report := range reports {
			object, err := f.database.GetStore().GetObject(t.Context(), report.Name, objectstore.NoETag)
			if _, envelopeErr := codec.OpenEnvelope(codec.KindActivity, object.Body); err != nil || envelopeErr != nil {
				t.Fatal(err, envelopeErr)
			}
			// S2 compression keeps the first occurrence of a text as it is.
			if bytes.Contains(object.Body, []byte(hotTenant)) {
				t.Errorf("%s has plaintext: %q", report.Name, object.Body)
			}
		}
	})
}
