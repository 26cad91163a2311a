package scenario_test

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// getBlockingCalls returns every call of the API that waits for the store.
func getBlockingCalls(db *ledger.DB, token string) map[string]func(context.Context) error {
	readKey := func(tx *ledger.ReadTx) error { return getError(readValue(tx, "a")) }
	return map[string]func(context.Context) error{
		"GetValue":           func(ctx context.Context) error { return getError(db.GetValue(ctx, "a")) },
		"GetEntry":           func(ctx context.Context) error { return getError(db.GetEntry(ctx, "a")) },
		"GetRange":           func(ctx context.Context) error { return getError(db.GetRange(ctx, ledger.Query{})) },
		"ListPage":           func(ctx context.Context) error { return getError(db.ListPage(ctx, ledger.Query{}, "")) },
		"ScanEntries":        func(ctx context.Context) error { return getError(collectEntries(db.ScanEntries(ctx, ledger.Query{}))) },
		"RunReadTransaction": func(ctx context.Context) error { return db.RunReadTransaction(ctx, readKey) },
		"RunTransaction":     func(ctx context.Context) error { return getError(db.RunTransaction(ctx, copyValue("a", "b"))) },
		"WaitForChange":      func(ctx context.Context) error { return db.WaitForChange(ctx, ledger.Query{}) },
		"ScanHistory": func(ctx context.Context) error {
			return getError(collectEntries(db.ScanHistory(ctx, "a", ledger.HistoryQuery{})))
		},
		"WaitUntil": func(ctx context.Context) error {
			return db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) { return false, readKey(tx) })
		},
		"ResolveToken": func(ctx context.Context) error {
			_, _, err := db.ResolveToken(ctx, token)
			return err
		},
	}
}

func getError[T any](_ T, err error) error { return err }

func TestEveryCallEndsWithItsContext(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		token, _ := c.leaveInDoubt(false, putValues("c=1"))
		cutOff := c.openInstance()
		cutOff.requireValues("a=" + absent)
		cutOff.killProcess()
		calls := getBlockingCalls(cutOff.DB, token)
		calls["OpenDatabase"] = func(ctx context.Context) error { return getError(ledger.OpenDatabase(ctx, cutOff.Connection)) }
		for name, call := range calls {
			for _, timeout := range []time.Duration{0, time.Second} {
				ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
				startedAt := time.Now()
				if err := call(ctx); !errors.Is(err, context.DeadlineExceeded) || time.Since(startedAt) != timeout {
					c.t.Errorf("%s: err=%v after %v, expected context.DeadlineExceeded after %v", name, err, time.Since(startedAt), timeout)
				}
				cancel()
			}
		}
	})
}

func TestWriterThatWaitsForIntentEndsWithItsContext(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues("a=1"))
		writer := c.openInstance(ledger.WithOperationTimeout(time.Second))
		for _, run := range []closure{putValues("a=2"), appendSuffix("a", "2")} {
			startedAt := time.Now()
			requireErrorIs(c.t, getError(writer.RunTransaction(c.t.Context(), run)), ledger.ErrRetryable)
			requireEqual(c.t, "duration", time.Since(startedAt), time.Second)
		}
	})
}

// requireNoLibraryGoroutine fails if any goroutine that the library started is alive.
func requireNoLibraryGoroutine(t *testing.T) {
	t.Helper()
	synctest.Wait()
	stacks := make([]byte, 16<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, "nuvola-fleet/ledger/") && !strings.Contains(stack, "testing.tRunner") {
			t.Fatalf("a goroutine is alive after Close:\n%s", stack)
		}
	}
}

func TestCloseDrainsRunningCallAndBackgroundWork(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		paused := writer.pauseBeforeFlip(putValues("a=1", "b=1", "c=1"))
		closed := make(chan error, 1)
		go func() { closed <- writer.Close(c.t.Context()) }()
		time.Sleep(time.Second / 2)
		for name, call := range getBlockingCalls(writer.DB, "") {
			if err := call(c.t.Context()); !errors.Is(err, ledger.ErrClosed) {
				c.t.Errorf("%s: err=%v, expected ErrClosed", name, err)
			}
		}
		paused.resumeFlip().requireCommit()
		requireNoError(c.t, waitForChannel(c.t, "result of Close", closed))
		requireEqual(c.t, "intentCount", c.countIntents(), 0)
		requireNoError(c.t, writer.Close(c.t.Context()))
		requireNoError(c.t, c.operator.Close(c.t.Context()))
		requireNoLibraryGoroutine(c.t)
	})
}

// The instances are combining, flushing and polling when the store stops answering.
func TestCloseWithoutStoreEndsEveryCallAndGoroutine(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writers := c.openInstances(6, withCombining)
		runWriters(c, writers, 3*time.Second, func(int, int) closure { return appendValue("a", strings.Repeat("v", 1000)) })
		results := make(chan error, 100)
		callCount := 0
		for _, writer := range writers {
			writer.killProcess()
			calls := getBlockingCalls(writer.DB, "")
			delete(calls, "ResolveToken")
			for _, call := range calls {
				callCount++
				go func() { results <- call(c.t.Context()) }()
			}
		}
		for _, writer := range append(writers, c.operator) {
			ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
			startedAt := time.Now()
			if err := writer.Close(ctx); time.Since(startedAt) > time.Second {
				c.t.Errorf("Close returned %v after %v, expected at most 1s", err, time.Since(startedAt))
			}
			cancel()
		}
		for range callCount {
			requireErrorIs(c.t, waitForChannel(c.t, "call result", results), ledger.ErrClosed)
		}
		requireNoLibraryGoroutine(c.t)
	})
}

// The third run holds locks, a hold and the instance's turn for the key.
func TestPanicInClosureLeavesNothingLocked(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=0")
		writer := c.openInstance(withLongExpiry)
		func() {
			defer func() { requireEqual(c.t, "panic", recover(), "application bug") }()
			_, _ = writer.RunTransaction(c.t.Context(), joinClosures(appendSuffix("a", "x"), putValues("b=1"), func(*ledger.Tx) error {
				if writer.getCounter("attempts:locked") > 0 {
					requireEqual(c.t, "intentCount", len(c.loadHead("a").Intents), 1)
					panic("application bug")
				}
				c.operator.commitValues("a=0")
				return nil
			}))
		}()
		time.Sleep(4 * scenario.RoundTrip)
		requireEqual(c.t, "intentCount", c.countIntents(), 0)
		if roundTripCount := measureRoundTrips(func() { writer.startTransaction(appendSuffix("a", "y")).requireCommit() }); roundTripCount > 4 {
			c.t.Errorf("the next transaction took %d round trips, expected at most 4", roundTripCount)
		}
		c.requireValues("a=0y", "b="+absent)
		requireNoError(c.t, writer.Close(c.t.Context()))
	})
}

func TestCacheKeepsItsBudget(t *testing.T) {
	runScenario(t, formatKeys("%02d", 10), func(c *cluster) {
		pairs := makePairs(formatKeys("%04d", 1000), strings.Repeat("v", 1000))
		c.operator.commitValues(pairs...)
		c.compactDatabase()
		for _, budget := range []int{0, 256 << 10} {
			i := c.openInstance(ledger.WithCacheSize(budget))
			largestSize := 0
			for entry, err := range i.ScanEntries(c.t.Context(), ledger.Query{}) {
				requireNoError(c.t, err)
				requireEqual(c.t, "value size", len(entry.Value), 1000)
				largestSize = max(largestSize, i.GetStats().CacheSize)
			}
			requireErrorIs(c.t, getError(i.RunTransaction(c.t.Context(), insertValue("0500", "rival"))), ledger.ErrKeyExists)
			i.commitTransaction(copyValue("0001", "0999"))
			if largestSize = max(largestSize, i.GetStats().CacheSize); largestSize > budget || largestSize < budget/4 {
				c.t.Errorf("budget=%d: the cache reached %d bytes, expected at least a quarter and at most all of it", budget, largestSize)
			}
		}
	})
}
