package engine_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

const burstWaitCount, maxBurstDelay = 2000, 2 * time.Second

// measureWakeUpBurst returns the time from a commit of burstWaitCount keys until a wait on each has ended, in an otherwise idle fleet.
func measureWakeUpBurst(t *testing.T, hasValue func(tx *ledger.ReadTx, key string) (bool, error)) (delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		peers := ledgertest.NewDatabase(t).OpenPeers(2)
		for _, peer := range peers {
			peer.SetProfile(faultFreeProfile)
		}
		var waits sync.WaitGroup
		keys := make([]string, burstWaitCount)
		for index := range keys {
			keys[index] = fmt.Sprintf("%04d", index)
			for _, peer := range peers { // One of them is not the owner.
				waits.Go(func() {
					if err := peer.WaitUntil(t.Context(), func(tx *ledger.ReadTx) (bool, error) { return hasValue(tx, keys[index]) }); err != nil {
						t.Error(err)
					}
				})
			}
		}
		time.Sleep(15 * time.Second)
		if _, err := peers[0].RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			for _, key := range keys {
				tx.PutValue(key, nil)
			}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		committedAt := time.Now()
		waits.Wait()
		delay = time.Since(committedAt)
	})
	return delay
}

func TestBurstOfKeyWaitsEndsWithinTwoSeconds(t *testing.T) {
	if delay := measureWakeUpBurst(t, func(tx *ledger.ReadTx, key string) (bool, error) {
		entries, err := tx.GetEntries(key)
		return err == nil && entries[0].Exists, err
	}); delay > maxBurstDelay {
		t.Errorf("the last wait ended %v after the commit, expected at most %v", delay, maxBurstDelay)
	}
}

func TestBurstOfRangeWaitsEndsWithinTwoSeconds(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "stale-waits")
	if delay := measureWakeUpBurst(t, func(tx *ledger.ReadTx, key string) (bool, error) {
		entries, err := tx.GetRange(ledger.Query{Prefix: key, Limit: 2})
		return len(entries) > 0, err
	}); delay > maxBurstDelay {
		bug.Errorf("the last wait ended %v after the commit, expected at most %v", delay, maxBurstDelay)
	}
}
