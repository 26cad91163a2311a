package ledger_test

import (
	"errors"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// Each closure stores the timestamp that it read. A read of a queued commit of
// the same instance would store 0.
func TestConcurrentClosuresReadCommittedTimestamps(t *testing.T) {
	const key, writerCount = "key", 20
	synctest.Test(t, func(t *testing.T) {
		store := faultstore.NewStore(memstore.NewStore(), faultstore.GetStandardProfile(), 1)
		defer store.Close()
		db := openInstance(t, store, ledger.WithStatusPlacement(ledger.ColocatedStatus))
		defer closeInstance(t, db)
		var writers sync.WaitGroup
		for range writerCount {
			writers.Go(func() {
				_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
					entry, err := tx.GetEntry(key)
					if err != nil && !errors.Is(err, ledger.ErrNotFound) {
						return err
					}
					tx.PutValue(key, strconv.AppendUint(nil, uint64(entry.Timestamp), 10))
					return nil
				})
				if err != nil && !errors.Is(err, ledger.ErrRetryable) {
					t.Error(err)
				}
			})
		}
		writers.Wait()
		var previous ledger.Timestamp
		versionCount := 0
		for entry, err := range db.ScanHistory(t.Context(), key, ledger.HistoryQuery{}) {
			if expected := strconv.FormatUint(uint64(previous), 10); err != nil || string(entry.Value) != expected {
				t.Errorf("version %d: value=%q err=%v, expected %q", versionCount, entry.Value, err, expected)
			}
			previous, versionCount = entry.Timestamp, versionCount+1
		}
		if versionCount < writerCount/2 {
			t.Errorf("versionCount=%d, expected at least %d", versionCount, writerCount/2)
		}
	})
}
