package engine_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

var faultFreeProfile = faultstore.Profile{MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond}

// closeWithin closes db, and requires that this takes at most timeout.
func closeWithin(t *testing.T, db *ledger.DB, timeout time.Duration) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	startedAt := time.Now()
	err := db.Close(ctx)
	if duration := time.Since(startedAt); duration > timeout {
		t.Errorf("Close took %v with a timeout of %v", duration, timeout)
	}
	return err
}

func TestCloseOfMemberFinishesRunningCallsWithinTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := ledgertest.NewDatabase(t).OpenPeers(3)
		for _, peer := range peers {
			peer.SetProfile(faultFreeProfile)
		}
		var calls sync.WaitGroup
		for index := range 100 {
			calls.Go(func() {
				var delay sync.Once
				_, err := peers[0].RunTransaction(t.Context(), func(tx *ledger.Tx) error {
					delay.Do(func() { time.Sleep(time.Second) })
					tx.PutValue(fmt.Sprint("key", index), nil)
					return nil
				})
				if err != nil {
					t.Errorf("call %d: %v", index, err)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		if err := closeWithin(t, peers[0].DB, 2*time.Second); err != nil {
			t.Errorf("Close: %v", err)
		}
		calls.Wait()
	})
}

func TestCloseCancelsGoroutinesOfRunningCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := ledgertest.OpenDatabase(t)
		instance, result := engine.UnwrapHandle(db), make(chan error)
		go func() {
			result <- instance.RunOperation(t.Context(), "get", func(ctx context.Context) error {
				instance.GetResolver().Tasks.StartRequest(func() { <-ctx.Done() })
				<-ctx.Done()
				return ctx.Err()
			})
		}()
		synctest.Wait()
		if err := closeWithin(t, db, time.Second); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Close returned %v, expected DeadlineExceeded", err)
		}
		if err := <-result; !errors.Is(err, ledger.ErrClosed) {
			t.Errorf("the call returned %v, expected ErrClosed", err)
		}
	})
}

// createPartitions returns an empty database with one partition for each of keys.
func createPartitions(t *testing.T, keys []string) *ledgertest.Database {
	t.Helper()
	database := ledgertest.NewDatabase(t)
	plan, err := admin.NewLoadPlan(keys[1:], 0)
	for index := 0; index < len(keys) && err == nil; index++ {
		err = plan.LoadPartition(t.Context(), database.GetStore(), index, slices.Values([]admin.Record{}))
	}
	if err == nil {
		err = plan.CreateDatabase(t.Context(), database.GetStore())
	}
	if err != nil {
		t.Fatal(err)
	}
	return database
}

func TestCommitThatReturnsErrClosedIsNotApplied(t *testing.T) {
	closedTotal, unknownTotal := 0, 0
	for callCount := 20; callCount <= 200; callCount += 10 {
		closedCount, unknownCount := interruptCommits(t, callCount)
		closedTotal, unknownTotal = closedTotal+closedCount, unknownTotal+unknownCount
	}
	if closedTotal == 0 || unknownTotal == 0 {
		t.Errorf("closedTotal=%d and unknownTotal=%d, expected at least 1 of each", closedTotal, unknownTotal)
	}
}

// interruptCommits starts a commit every 2 ms, closes the instance, and compares each result with the database.
func interruptCommits(t *testing.T, callCount int) (closedCount, unknownCount int) {
	synctest.Test(t, func(t *testing.T) {
		database := createPartitions(t, []string{"a", "b"})
		writer := database.OpenInstance()
		writer.SetProfile(faultFreeProfile)
		var calls sync.WaitGroup
		results := make([]error, callCount)
		for index := range results {
			calls.Go(func() {
				_, results[index] = writer.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
					tx.PutValue(fmt.Sprint("a", index), nil)
					tx.PutValue(fmt.Sprint("b", index), nil)
					return nil
				})
			})
			time.Sleep(2 * time.Millisecond)
		}
		_ = closeWithin(t, writer.DB, 0) // The results show the interruption.
		calls.Wait()
		time.Sleep(time.Minute)
		reader := database.OpenInstance()
		for index, result := range results {
			switch _, err := reader.GetValue(t.Context(), fmt.Sprint("a", index)); {
			case errors.Is(result, ledger.ErrUnknownOutcome):
				unknownCount++
			case errors.Is(result, ledger.ErrClosed) && errors.Is(err, ledger.ErrNotFound):
				closedCount++
			case result != nil || err != nil:
				t.Errorf("commit %d returned %v, and the read of its key %v", index, result, err)
			}
		}
	})
	return closedCount, unknownCount
}

// Commits of another instance make the reads search for a cut. Some of their closures are still running when Close has returned.
func TestCloseInterruptsReadsOfSeveralPartitions(t *testing.T) {
	keys := []string{"a", "b", "c", "d", "e", "f"}
	synctest.Test(t, func(t *testing.T) {
		database := createPartitions(t, keys)
		reader, writer := database.OpenInstance(), database.OpenInstance()
		reader.SetProfile(faultFreeProfile)
		writer.SetProfile(faultFreeProfile)
		writing, stopWriting := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		for _, key := range keys[:3] {
			calls.Go(func() {
				for writing.Err() == nil {
					if _, err := writer.RunTransaction(t.Context(), func(tx *ledger.Tx) error { tx.PutValue(key, nil); return nil }); err != nil {
						t.Errorf("commit of %q: %v", key, err)
					}
				}
			})
		}
		for index := range 40 {
			calls.Go(func() {
				time.Sleep(time.Duration(index) * 25 * time.Millisecond)
				var err error
				for err == nil {
					err = reader.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error {
						_, err := tx.GetRange(ledger.Query{})
						time.Sleep(time.Duration(index%2) * time.Second)
						return err
					})
				}
				if !errors.Is(err, ledger.ErrClosed) {
					t.Errorf("read %d returned %v, expected ErrClosed", index, err)
				}
			})
		}
		time.Sleep(3 * time.Second)
		if err := closeWithin(t, reader.DB, time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Close returned %v, expected DeadlineExceeded", err)
		}
		stopWriting()
		calls.Wait()
	})
}
