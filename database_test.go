package ledger_test

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func useSmallThresholds(c *config.Config) {
	c.FlushSize, c.ResidentSize, c.LeafSize, c.NodeBufferSize, c.MaxFanout, c.MaxRootFanout = 512, 128, 256, 256, 3, 3
	c.SplitRequestCount, c.SplitEntryCount, c.DirectoryPageSize = 12, 8, 4
}

func openInstance(t *testing.T, store objectstore.Store, options ...ledger.Option) *ledger.DB {
	t.Helper()
	db, err := ledger.OpenDatabase(t.Context(), store, options...)
	if err != nil {
		t.Fatal(err)
	}
	return db
}

// Each publish touches several partitions while those flush and split.
func TestConcurrentPublishesAreCompleteInBothPlacements(t *testing.T) {
	const instanceCount, publishCount = 8, 40
	for name, placement := range map[string]ledger.StatusPlacement{"colocated": ledger.ColocatedStatus, "dedicated": ledger.DedicatedStatus} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := faultstore.NewStore(memstore.NewStore(), faultstore.GetStandardProfile(), 1)
				defer store.Close()
				var writers sync.WaitGroup
				for instance := range instanceCount {
					writers.Go(func() {
						db := openInstance(t, store, useSmallThresholds, ledger.WithStatusPlacement(placement))
						defer closeInstance(t, db)
						for index := range publishCount {
							if _, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error { return addPublishWrites(tx, instance, index) }); err != nil {
								t.Errorf("instance=%d index=%d: %v", instance, index, err)
							}
						}
					})
				}
				writers.Wait()
				db := openInstance(t, store)
				defer closeInstance(t, db)
				for org := range 4 {
					checkOrg(t, db, fmt.Sprintf("org/%d/", org), instanceCount*publishCount/4)
				}
				if slugCount := countEntries(t, db.ScanEntries(t.Context(), ledger.Query{Prefix: "slug/", Reverse: true})); slugCount != instanceCount*publishCount {
					t.Errorf("slugCount=%d, expected %d", slugCount, instanceCount*publishCount)
				}
			})
		})
	}
}

func closeInstance(t *testing.T, db *ledger.DB) {
	t.Helper()
	if err := db.Close(t.Context()); err != nil {
		t.Error(err)
	}
}

func addPublishWrites(tx *ledger.Tx, instance, index int) error {
	org := fmt.Sprintf("org/%d/", (instance+index)%4)
	value, err := tx.GetValue(org + "version")
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return err
	}
	version, _ := strconv.Atoi(string(value))
	tx.PutValue(org+"version", []byte(strconv.Itoa(version+1)))
	tx.InsertValue(fmt.Sprintf("slug/%02d-%d", index*37%100, instance), []byte(org))
	tx.AppendValue(org+"audit/", []byte("published"))
	return nil
}

func checkOrg(t *testing.T, db *ledger.DB, org string, expectedCount int) {
	t.Helper()
	version := 0
	for entry, err := range db.ScanHistory(t.Context(), org+"version", ledger.HistoryQuery{}) {
		if version++; err != nil || string(entry.Value) != strconv.Itoa(version) {
			t.Fatalf("org=%s: history has %q, %v, expected %d", org, entry.Value, err, version)
		}
	}
	eventCount := countEntries(t, db.ScanEntries(t.Context(), ledger.Query{Prefix: org + "audit/"}))
	if version != expectedCount || eventCount != expectedCount {
		t.Errorf("org=%s: version=%d eventCount=%d, expected %d", org, version, eventCount, expectedCount)
	}
}

func countEntries(t *testing.T, entries func(func(ledger.Entry, error) bool)) (count int) {
	t.Helper()
	for _, err := range entries {
		if count++; err != nil {
			t.Fatal(err)
		}
	}
	return count
}
