package txn

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/partitiontest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const roundTrip = partitiontest.RoundTrip

func openRunners(t *testing.T, store objectstore.Store, count int, options ...func(*config.Config)) (runners []*Runner) {
	t.Helper()
	for range count {
		runners = append(runners, NewRunner(conflict.NewResolver(partitiontest.OpenManager(t, store, options...))))
	}
	return runners
}

// commitWithin commits run in at most roundTripCount round trips.
func commitWithin(t *testing.T, runner *Runner, roundTripCount int, run func(context.Context, *Transaction) error) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(roundTripCount)*roundTrip)
	defer cancel()
	_, err := runner.RunTransaction(ctx, nil, func(transaction *Transaction) error { return run(ctx, transaction) })
	return err
}

// rewriteKeys returns a closure that reads readKeys, and writes those and blindKeys.
func rewriteKeys(readKeys []string, blindKeys ...string) func(context.Context, *Transaction) error {
	return func(ctx context.Context, t *Transaction) error {
		var keys []string
		for _, key := range readKeys {
			keys = append(keys, keyrange.UserNamespace+key)
		}
		if _, err := t.GetEntries(ctx, keys...); err != nil {
			return err
		}
		return writeKeys(slices.Concat(readKeys, blindKeys)...)(t)
	}
}

// runAtInterval starts count calls, one per interval, and returns how many have failed.
func runAtInterval(count int, interval time.Duration, call func(index int) error) int {
	var group sync.WaitGroup
	var failureCount atomic.Int64
	for index := range count {
		group.Go(func() {
			if call(index) != nil {
				failureCount.Add(1)
			}
		})
		time.Sleep(interval)
	}
	group.Wait()
	return int(failureCount.Load())
}

func TestOneOfManyWritersOfTheSameKeysCommitsSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runners := openRunners(t, partitiontest.CreateStore(t, "b", "c", "d", "e"), 10)
		startedAt, durations := time.Now(), make([]time.Duration, len(runners))
		failureCount := runAtInterval(len(runners), time.Millisecond, func(index int) error {
			defer func() { durations[index] = time.Since(startedAt) }()
			return commitWithin(t, runners[index], 600, rewriteKeys(nil, "a", "b", "c", "d", "e"))
		})
		if first := slices.Min(durations) / roundTrip; failureCount > 0 || first > 60 {
			t.Errorf("failureCount=%d, first commit after %d round trips; expected 0 and at most 60", failureCount, first)
		}
	})
}

func TestKeysStayProductiveAtTenTimesTheirCapacity(t *testing.T) {
	const callCount, interval = 600, roundTrip
	synctest.Test(t, func(t *testing.T) {
		store := partitiontest.CreateStore(t, "b", "c")
		runners, before := openRunners(t, store, 8), store.GetCounts()
		commitCount := callCount - runAtInterval(callCount, interval, func(index int) error {
			return commitWithin(t, runners[index%len(runners)], 100, rewriteKeys([]string{"a", "b", "c"}))
		})
		getCount := (store.GetCounts().GetCount - before.GetCount) / callCount
		if t.Logf("commitCount=%d, getCount=%d per call", commitCount, getCount); commitCount < 25 || getCount > 50 {
			t.Error("expected at least 25 commits, and at most 50 GETs per call")
		}
	})
}

func TestLargeRewriteCommitsBesideSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runners := openRunners(t, partitiontest.CreateStore(t, "k30", "k60", "log"), 6)
		keys := make([]string, 90)
		for index := range keys {
			keys[index] = fmt.Sprintf("k%02d", index)
		}
		failureCount := runAtInterval(200, 2*roundTrip, func(index int) error {
			if logKey := fmt.Sprint("log", index); index%50 != 25 {
				return commitWithin(t, runners[index%5], 400, rewriteKeys([]string{keys[index*37%90]}, logKey, logKey+"/2"))
			}
			return commitWithin(t, runners[5], 70, rewriteKeys(keys))
		})
		if failureCount > 0 {
			t.Errorf("failureCount=%d, expected 0", failureCount)
		}
	})
}

// The small writers take their keys of the last partition without a read, and so does the large one.
func TestLargeRewriteLocksAtItsFirstSmallWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var keys, copies, separators []string
		for index := range 90 {
			if keys, copies = append(keys, fmt.Sprintf("k%02d", index)), append(copies, fmt.Sprintf("z%02d", index)); index%9 == 8 {
				separators = append(separators, keys[index])
			}
		}
		runners := openRunners(t, partitiontest.CreateStore(t, append(separators, "log", "z")...), 6)
		failureCount := runAtInterval(200, 2*roundTrip, func(index int) error {
			if logKey, key := fmt.Sprint("log", index), index*37%90; index%50 != 25 {
				return commitWithin(t, runners[index%5], 400, rewriteKeys(keys[key:key+1], copies[key], logKey, logKey+"/2"))
			}
			return commitWithin(t, runners[5], 70, rewriteKeys(keys, copies...))
		})
		if lockedCount := runners[5].Telemetry.GetCounters()["attempts:locked"]; failureCount > 0 || lockedCount < 4 {
			t.Errorf("failureCount=%d lockedCount=%d, expected 0 and at least 4", failureCount, lockedCount)
		}
	})
}

func TestAddsDoNotQueueBehindWritesInAnotherPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runners := openRunners(t, partitiontest.CreateStore(t, "b"), 8)
		failureCount := runAtInterval(300, roundTrip, func(index int) error {
			err := commitWithin(t, runners[index%8], 100, rewriteKeys(nil, "a+", fmt.Sprint("b", index), fmt.Sprint("c", index)))
			if err != nil {
				t.Logf("index=%d: %v", index, err)
			}
			return err
		})
		if failureCount > 0 {
			t.Errorf("failureCount=%d, expected 0", failureCount)
		}
	})
}

func TestAppendsCommitBesideConsumersOfTheirRange(t *testing.T) {
	const prefix = keyrange.UserNamespace + "jobs/"
	consume := func(ctx context.Context, t *Transaction) error {
		entries, err := t.GetRange(ctx, read.Scan{Keys: keyrange.ForPrefix(prefix), Limit: 16})
		for _, entry := range entries {
			t.AddWrite(head.Write{Operation: head.OperationDelete, Key: entry.Key})
		}
		return err
	}
	synctest.Test(t, func(t *testing.T) {
		runners := openRunners(t, partitiontest.CreateStore(t), 9)
		var consumers sync.WaitGroup
		var isStopped atomic.Bool
		for _, runner := range runners[1:] {
			consumers.Go(func() {
				for !isStopped.Load() {
					_ = commitWithin(t, runner, 600, consume)
				}
			})
		}
		failureCount := runAtInterval(1200, roundTrip/2, func(int) error {
			return commitWithin(t, runners[0], 60, func(_ context.Context, t *Transaction) error {
				t.AddWrite(head.Write{Operation: head.OperationAppend, Key: prefix})
				return nil
			})
		})
		isStopped.Store(true)
		if consumers.Wait(); failureCount > 0 {
			t.Errorf("failureCount=%d, expected 0", failureCount)
		}
	})
}

// putLargeValues returns a closure that puts count values of size under each of prefixes.
func putLargeValues(count, size int, prefixes ...string) func(context.Context, *Transaction) error {
	return func(_ context.Context, t *Transaction) error {
		for _, prefix := range prefixes {
			for index := range count {
				t.AddWrite(head.Write{Key: fmt.Sprint(keyrange.UserNamespace, prefix, index), Value: strings.Repeat("v", size)})
			}
		}
		return nil
	}
}

func TestDisjointTransactionsTakeTurnsForTheSpaceInHeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runners := openRunners(t, partitiontest.CreateStore(t, "b", "c"), 3)
		failureCount := runAtInterval(len(runners), 0, func(index int) error {
			suffix := fmt.Sprint(index, "/")
			return commitWithin(t, runners[index], 400, putLargeValues(280, 4000, "a"+suffix, "b"+suffix, "c"+suffix))
		})
		if failureCount > 0 {
			t.Errorf("failureCount=%d, expected 0", failureCount)
		}
	})
}

// In order, each of the writers would commit once in about 60 round trips.
func TestRacersWithoutOwnerCommitOldestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runners := openRunners(t, partitiontest.CreateStore(t), 60)
		failureCount := runAtInterval(len(runners), roundTrip/7, func(index int) (err error) {
			for round := 0; round < 6 && err == nil; round++ {
				err = commitWithin(t, runners[index], 400, rewriteKeys([]string{"a"}))
			}
			return err
		})
		var waitCount uint64
		for _, runner := range runners {
			waitCount += runner.Telemetry.GetCounters()["attempts:waiting"]
		}
		if failureCount > 0 || waitCount < 60 {
			t.Errorf("failureCount=%d waitCount=%d, expected 0 and at least 60", failureCount, waitCount)
		}
	})
}
