package admin_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

func chargeOnce(ctx context.Context, db *ledger.DB, key string) (ledger.Commit, error) {
	return db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.AddValue("charges", 1)
		employees.PutRecord(tx, accountKey{"acme", key}, employee{key + "@test", string(largeValue[:100])})
		return nil
	}, ledger.WithIdempotencyKey(key))
}

func TestStandbyRefusesAllButReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, primary, store := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
		mustPutValue(t, primary, "key", []byte("copied"))
		standby := copyOnce(t, store, primary)
		later := mustPutValue(t, primary, "key", []byte("later"))
		for name, err := range map[string]error{
			"write":      getError(putValue(ctx, standby, "key", nil)),
			"idempotent": getError(chargeOnce(ctx, standby, "first")),
			"erasure":    standby.EraseKey(ctx, "key", jobtest.WithNewID()),
			"feed":       getError(readChanges(ctx, standby, ledger.FeedOptions{})),
			"wait":       standby.WaitUntil(ctx, func(*ledger.ReadTx) (bool, error) { return true, nil }),
			"read-only":  admin.SetReadOnly(ctx, standby, false),
		} {
			requireError(t, name, err, ledger.ErrReadOnly)
		}
		requireError(t, "a read after the checkpoint", getError(standby.GetValue(ctx, "key", ledger.AsOf(later.Timestamp))), ledger.ErrRetryable)
		other := openDatabase(t, memstore.NewStore())
		requireError(t, "another primary", admin.ReplicateDatabase(ctx, store, other, admin.ReplicateOptions{}), ledger.ErrInvalidArgument)
		requireError(t, "promotion with another primary", getError(admin.PromoteStandby(ctx, standby, admin.PromoteOptions{Primary: other})), ledger.ErrInvalidArgument)
		mustPutValue(t, other, "key", nil)
		requireError(t, "promotion of an ordinary database", getError(admin.PromoteStandby(ctx, other, admin.PromoteOptions{Force: true})), ledger.ErrInvalidArgument)

		promoteStandby(t, store, admin.PromoteOptions{Force: true})
		requireError(t, "a read of an instance from before the promotion", getError(standby.GetValue(ctx, "key")), ledger.ErrClosed)
		requireError(t, "replication after the promotion", admin.ReplicateDatabase(ctx, store, primary, admin.ReplicateOptions{}), ledger.ErrInvalidArgument)
	})
}

// The replicator pauses at each PUT of one pass in turn, and resumes after a forced promotion and an erasure.
func TestPausedReplicatorWritesNothingAfterPromotion(t *testing.T) {
	keptCounts := map[bool]int{}
	for pausedIndex, isPaused := int64(1), true; isPaused; pausedIndex++ {
		synctest.Test(t, func(t *testing.T) {
			ctx, primary, store := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
			mustSucceed(t, getError(chargeOnce(ctx, primary, "first")))
			standby := copyOnce(t, store, primary)
			mustSucceed(t, getError(chargeOnce(ctx, primary, "second")))
			var putCount atomic.Int64
			resumed := make(chan struct{})
			resume := sync.OnceFunc(func() { close(resumed) })
			defer resume()
			paused := startReplicator(t, &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
				if strings.Contains(name, "/") && putCount.Add(1) >= pausedIndex {
					<-resumed
				}
				return nil
			}}, primary)
			time.Sleep(500 * time.Millisecond)
			isPaused = putCount.Load() >= pausedIndex
			requireCharges := func(db *ledger.DB) (count int) {
				t.Helper()
				mustSucceed(t, db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error {
					charges, chargeErr := tx.GetValue("charges")
					records, recordErr := employeesByEmail.GetRange(tx, table.Query{})
					if count = len(records); string(charges) != fmt.Sprint(count) {
						t.Errorf("pausedIndex=%d: charges=%s recordCount=%d, expected whole transactions", pausedIndex, charges, count)
					}
					return errors.Join(chargeErr, recordErr)
				}))
				return count
			}
			servedCount := requireCharges(standby)
			status, promoted := promoteStandby(t, store, admin.PromoteOptions{Force: true})
			requireSameVersions(t, promoted, primary, status.Checkpoint)
			keptCount := requireCharges(promoted)
			if commit, err := chargeOnce(ctx, promoted, "second"); err != nil || commit.IsReplay != (keptCount == 2) || keptCount < servedCount {
				t.Errorf("pausedIndex=%d: commit=%+v err=%v keptCount=%d servedCount=%d, expected one charge in all", pausedIndex, commit, err, keptCount, servedCount)
			}
			keptCounts[keptCount == 2]++
			mustSucceed(t, employees.EraseRecord(ctx, promoted, accountKey{"acme", "second"}, jobtest.WithNewID()))
			expected := listVersionLines(t, promoted, 0)

			resume()
			if <-paused.done; paused.err != nil || listVersionLines(t, promoted, 0) != expected {
				t.Errorf("pausedIndex=%d: err=%v, expected that the replicator ends and changes no version", pausedIndex, paused.err)
			}
			mustSucceed(t, getError(admin.CollectGarbage(ctx, promoted, admin.GCOptions{})))
			verifyDatabase(t, store)
		})
	}
	if keptCounts[false] == 0 || keptCounts[true] < 3 {
		t.Errorf("keptCounts=%v, expected pauses before and during the application of the pass", keptCounts)
	}
}

func TestFeedCursorsAfterPromotion(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, primary, store := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
			behind := putAndReadCursor(t, primary, "a")
			copyOnce(t, store, primary)
			mustPutValue(t, primary, "key", []byte("b"))
			copyOnce(t, store, primary)
			mustPutValue(t, primary, "key", []byte("c"))
			time.Sleep(time.Minute)
			_, ahead, err := readFeed(ctx, primary, behind, ledger.Timestamp(time.Now().UnixMicro()))
			mustSucceed(t, err)
			options, expected := admin.PromoteOptions{Primary: primary}, "bcd"
			if isForced {
				options, expected = admin.PromoteOptions{Force: true}, "bd"
			}
			_, promoted := promoteStandby(t, store, options)
			until := mustPutValue(t, promoted, "key", []byte("d")).Timestamp
			if values, _, err := readFeed(ctx, promoted, behind, until); err != nil || values != expected {
				t.Errorf("isForced=%t: values=%q err=%v, expected %q", isForced, values, err, expected)
			}
			values, _, err := readFeed(ctx, promoted, ahead, until)
			if isForced && !errors.Is(err, ledger.ErrInvalidArgument) || !isForced && (err != nil || values != "d") {
				t.Errorf("isForced=%t: values=%q err=%v for the cursor beyond the checkpoint", isForced, values, err)
			}
			failbackStore := memstore.NewStore()
			copyOnce(t, failbackStore, promoted)
			_, failedBack := promoteStandby(t, failbackStore, admin.PromoteOptions{Primary: promoted})
			if later, _, laterErr := readFeed(ctx, failedBack, ahead, until); later != values || (laterErr == nil) != (err == nil) {
				t.Errorf("isForced=%t: values=%q err=%v after a failback, expected %q and %v", isForced, later, laterErr, values, err)
			}
		})
	}
}

func TestInterruptedPromotionResumes(t *testing.T) {
	for putCount, isInterrupted := int64(0), true; isInterrupted; putCount++ {
		synctest.Test(t, func(t *testing.T) {
			ctx, primary, store := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
			copyOnce(t, store, primary)
			mustSucceed(t, getError(chargeOnce(ctx, primary, "first")))
			_, err := admin.PromoteStandby(ctx, openDatabase(t, newFailingConnection(store, putCount)), admin.PromoteOptions{Primary: primary})
			if isInterrupted = err != nil; isInterrupted && !errors.Is(err, objectstore.ErrRejected) {
				t.Fatalf("putCount=%d: %v", putCount, err)
			}
			_, promoted := promoteStandby(t, store, admin.PromoteOptions{Primary: primary})
			requireSameVersions(t, promoted, primary, 0)
			mustPutValue(t, promoted, "key", nil)
		})
	}
}

func TestRetentionWaitsForReplicatorOrLeavesFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, database, store := t.Context(), ledgertest.NewDatabase(t), memstore.NewStore()
		database.EnableStoreTime()
		primary := database.OpenInstance().DB
		mustSucceed(t, primary.DeclareRetention("key", ledger.Retention{HistoryAge: time.Hour}))
		copyOnce(t, store, primary)
		replaceAndTrim := func() ledger.ReadOption {
			timestamp := mustPutValue(t, primary, "key", []byte("replaced")).Timestamp
			mustPutValue(t, primary, "key", []byte("current"))
			time.Sleep(2 * time.Hour)
			mustSucceed(t, primary.ApplyRetention(ctx))
			return ledger.AsOf(timestamp)
		}
		overtaken := replaceAndTrim()
		requireError(t, "a read of the trimmed state", getError(copyOnce(t, store, primary).GetValue(ctx, "key", overtaken)), ledger.ErrHistoryUnavailable)

		var isStalled atomic.Bool
		resumed := make(chan struct{})
		startReplicator(t, &interceptedStore{Store: store, beforePut: func(string, []byte) error {
			if isStalled.Load() {
				<-resumed
			}
			return nil
		}}, primary)
		defer close(resumed)
		waitUntilCurrent(t, store)
		isStalled.Store(true)
		mustSucceed(t, getError(primary.GetValue(ctx, "key", replaceAndTrim())))
	})
}

// The increment has 20 MiB. Its blocks are stored while the scan of another partition continues.
func TestLargePassLeavesNoErasedValueInItsBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, primary, store := t.Context(), openDatabase(t, newSlowStore(t, 1)), memstore.NewStore()
		copyOnce(t, store, primary)
		for index := range 40 {
			putEmployee(t, primary, accountKey{"acme", fmt.Sprint(index)}, employee{fmt.Sprint(index), string(largeValue[:500])})
			mustPutValue(t, primary, fmt.Sprintf("tenant/secret-name-%d", index%8), []byte(strings.Repeat("secret-value", 1<<19/12)))
		}
		requireSameVersions(t, copyOnce(t, newSlowConnection(t, store, 2), primary), primary, 0)
		if countObjectsMatching(t, store, "/blocks/") < 2 {
			t.Error("the pass has fewer than 2 blocks")
		}
		mustSucceed(t, primary.EraseRange(ctx, ledger.KeyRange{Prefix: "tenant/"}, jobtest.WithNewID()))
		copyOnce(t, store, primary)
		requireNoRemnant(t, store, "secret-value|secret-name")
	})
}

func countObjectsMatching(t *testing.T, store objectstore.Store, infix string) (count int) {
	for _, object := range listObjects(t, store) {
		if strings.Contains(object.Name, infix) {
			count++
		}
	}
	return count
}

func TestPassiveReplicatorDelaysNoRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, database, store := t.Context(), ledgertest.NewDatabase(t), newSlowStore(t, 1)
		database.EnableStoreTime()
		primary := database.OpenInstance().DB
		mustSucceed(t, primary.DeclareRetention("key", ledger.Retention{HistoryAge: time.Hour}))
		copyOnce(t, store, primary)
		startReplicator(t, store, primary)
		startReplicator(t, store, primary)
		var replaced ledger.Timestamp
		for range 20 {
			replaced = mustPutValue(t, primary, "key", []byte("replaced")).Timestamp
			time.Sleep(time.Second)
		}
		mustPutValue(t, primary, "key", []byte("current"))
		time.Sleep(70 * time.Minute)
		mustSucceed(t, primary.ApplyRetention(ctx))
		for _, db := range []*ledger.DB{primary, waitUntilCurrent(t, store)} {
			requireError(t, "a read of the trimmed state", getError(db.GetValue(ctx, "key", ledger.AsOf(replaced))), ledger.ErrHistoryUnavailable)
		}
	})
}

func TestStandbyThatReportsItsPromotionOpensAsOrdinaryDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary, store := openDatabase(t, memstore.NewStore()), memstore.NewStore()
		mustPutValue(t, primary, "key", nil)
		standby := copyOnce(t, store, primary)
		promoter := openDatabase(t, &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
			if name == "descriptor-created" {
				return objectstore.ErrRejected
			}
			return nil
		}})
		_, promotionErr := admin.PromoteStandby(t.Context(), promoter, admin.PromoteOptions{Force: true})
		if status, err := admin.GetStandbyStatus(t.Context(), standby); promotionErr == nil || err != nil || !status.IsPromoted {
			t.Fatalf("promotionErr=%v status=%+v err=%v, expected a failure after the promoted checkpoint", promotionErr, status, err)
		}
		mustPutValue(t, openDatabase(t, store), "key", []byte("later"))
	})
}
