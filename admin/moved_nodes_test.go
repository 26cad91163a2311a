package admin_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func loadView(t *testing.T, db *ledger.DB, key string) (*partition.Manager, *partition.View) {
	t.Helper()
	manager := engine.UnwrapHandle(db).GetResolver().Partitions
	view, err := manager.LoadHead(t.Context(), keyrange.UserNamespace+key, manager.RequireFresh())
	mustSucceed(t, err)
	return manager, view
}

// A split moves the nodes to the middle partition. Their escaped history keys
// sort above the last separator.
func TestCollectGarbageKeepsNodesThatMovedInSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := loadPartition(t, generateRecords(40, func(index int) admin.Record {
			return admin.Record{Key: fmt.Sprintf("a\x00\x01%02d", index), Versions: []admin.Version{{}, {Value: largeValue[:100]}, {}}}
		}), useSmallThresholds)
		db := openDatabase(t, store, useSmallThresholds)
		manager, view := loadView(t, db, "")
		mustSucceed(t, manager.Maintenance.SplitHead(t.Context(), view, []string{keyrange.UserNamespace + "a", keyrange.UserNamespace + "a\x00\x02"}))
		time.Sleep(time.Minute)
		if report := collectGarbage(t, db, true); report.ReclaimedCount != 0 || report.CheckedCount < 40 {
			t.Errorf("report=%+v, expected every object to be kept", report)
		}
		verifyDatabase(t, store)
	})
}

// A request that was planned from a head after its split applies in the new head,
// whose clock may be lower. The sweep must still find the value's version there.
func TestValueIgnoresClockOfHeadThatDoesNotOwnItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := loadRecords(t, 1)
		manager, view := loadView(t, openDatabase(t, store), "")
		for key, expected := range map[string]uint64{keyrange.UserNamespace + "owned": view.Clock, view.Keys.End: 0} {
			id := manager.Objects.NewID(view, view.Revision)
			_, err := manager.Objects.PutValue(t.Context(), id, view, &head.Write{Key: key})
			mustSucceed(t, err)
			object, err := manager.Store.GetRequiredObject(t.Context(), manager.Directory.Names.GetObjectName(id))
			mustSucceed(t, err)
			if value, err := head.DecodeExternalValue(object.Body); err != nil || value.MinTimestamp != expected {
				t.Errorf("key=%q: value=%+v err=%v, expected MinTimestamp=%d", key, value, err, expected)
			}
		}
	})
}

// The first leaf's truncated lower bound lies in the preceding partition. The
// sweep's view is so old that it cannot reach that leaf through its own roots.
func TestSweepOfOldViewKeepsLeafWithBoundOutsidePartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const boundary = "a long boundary"
		store := memstore.NewStore()
		plan, err := admin.NewLoadPlan([]string{boundary}, 1)
		mustSucceed(t, err)
		records := append([]admin.Record{{Key: boundary, Versions: []admin.Version{{}}}}, slices.Collect(generateRecords(60, newRecord))...)
		mustSucceed(t, plan.LoadPartition(t.Context(), store, 0, slices.Values(records[:0])))
		mustSucceed(t, plan.LoadPartition(t.Context(), store, 1, slices.Values(records), useSmallThresholds))
		mustSucceed(t, plan.CreateDatabase(t.Context(), store))
		manager, view := loadView(t, openDatabase(t, store, useSmallThresholds), boundary)
		if view.LiveRoot[0].Keys.Start >= view.Keys.Start {
			t.Fatalf("the bound %q is inside the partition", view.LiveRoot[0].Keys.Start)
		}
		writeRecords(t, openDatabase(t, store, useSmallThresholds), "key/0010/", 20)
		time.Sleep(time.Minute)
		if report, err := sweep.NewSweeper(manager, 1).SweepHead(t.Context(), view, true); err != nil || report.ReclaimedCount != 0 {
			t.Errorf("report=%+v err=%v, expected every object to be kept", report, err)
		}
		verifyDatabase(t, store)
	})
}

// The tree is larger than the read-ahead window, so the scan reaches reclaimed nodes.
func TestVersionScanResumesAfterReclaimedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 8000
		store := loadRecords(t, recordCount, useSmallThresholds)
		db := openDatabase(t, store, useSmallThresholds)
		_, view := loadView(t, db, "")
		count := 0
		_, err := engine.UnwrapHandle(db).GetReader().ScanVersions(t.Context(), view.Keys, view.Clock, func(entry tree.Entry) bool {
			if count == 0 {
				writeRecords(t, openDatabase(t, store, useSmallThresholds), "key/7900/", 100)
				time.Sleep(time.Minute)
			}
			count++
			return entry.Key == keyrange.UserNamespace+newRecord(count-1).Key
		})
		if err != nil || count != recordCount {
			t.Fatalf("the scan ended after %d of %d versions, err=%v", count, recordCount, err)
		}
	})
}
