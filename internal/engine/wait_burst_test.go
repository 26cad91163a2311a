package engine_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

const burstWaitCount, maxBurstDelay = 2000, 2 * time.Second

// keyWait returns once key has been written.
type keyWait func(ctx context.Context, db *ledger.DB, key string) error

func newConditionWait(hasValue func(tx *ledger.ReadTx, key string) (bool, error)) keyWait {
	return func(ctx context.Context, db *ledger.DB, key string) error {
		return db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) { return hasValue(tx, key) })
	}
}

func hasKey(tx *ledger.ReadTx, key string) (bool, error) {
	entries, err := tx.GetEntries(key)
	return err == nil && entries[0].Exists, err
}

func hasPrefix(tx *ledger.ReadTx, prefix string) (bool, error) {
	entries, err := tx.GetRange(ledger.Query{Prefix: prefix, Limit: 2})
	return len(entries) > 0, err
}

// measureWakeUpBurst returns the time from a commit of burstWaitCount keys until a wait on each has ended, in an otherwise idle fleet.
func measureWakeUpBurst(t *testing.T, waitForKey keyWait) (delay time.Duration) {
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
					if err := waitForKey(t.Context(), peer.DB, keys[index]); err != nil {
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

func TestBurstOfWaitsEndsWithinTwoSeconds(t *testing.T) {
	for name, waitForKey := range map[string]keyWait{
		"key":   newConditionWait(hasKey),
		"range": newConditionWait(hasPrefix),
		"two keys": newConditionWait(func(tx *ledger.ReadTx, key string) (bool, error) {
			if _, err := hasKey(tx, key+"/absent"); err != nil {
				return false, err
			}
			return hasKey(tx, key)
		}),
		"change in range": func(ctx context.Context, db *ledger.DB, key string) error {
			return db.WaitForChange(ctx, ledger.Query{Prefix: key})
		},
		"change of key": func(ctx context.Context, db *ledger.DB, key string) error {
			return db.WaitForChange(ctx, ledger.Query{Start: key, End: key + "\x00"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if delay := measureWakeUpBurst(t, waitForKey); delay > maxBurstDelay {
				t.Errorf("the last wait ended %v after the commit, expected at most %v", delay, maxBurstDelay)
			}
		})
	}
}
