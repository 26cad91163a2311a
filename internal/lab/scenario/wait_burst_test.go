package scenario_test

import (
	"context"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/read"
)

func TestBurstOfWaitsOnTwoPartitionsEndsWithinTwoSeconds(t *testing.T) {
	const waitCount, maxDelay = 2000, 2 * time.Second
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a", "b")
		keys, results := formatKeys("a%04d", waitCount), make(chan error, waitCount)
		for _, key := range keys {
			go func() {
				results <- caller.WaitUntil(c.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
					entries, err := tx.GetEntries(key, "b"+key)
					return err == nil && entries[0].Exists, err
				})
			}()
		}
		time.Sleep(30 * time.Second)
		owner.commitValues(makePairs(keys, "done")...)
		committedAt := time.Now()
		for range keys {
			requireNoError(c.t, <-results)
		}
		if delay := time.Since(committedAt); delay > maxDelay {
			c.t.Errorf("the last wait ended %v after the commit, expected at most %v", delay, maxDelay)
		}
	}, withFixedLayout)
}

// requireTimelyBurst wakes 2,000 waits with one commit. Each reads its key in partition a, and calls readSecond with a key of partition b.
func requireTimelyBurst(t *testing.T, readSecond func(tx *ledger.ReadTx, key string) error) {
	const waitCount, maxDelay = 2000, 2 * time.Second
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a", "b")
		keys, results := formatKeys("a%04d", waitCount), make(chan error, waitCount)
		for _, key := range keys {
			go func() {
				results <- caller.WaitUntil(c.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
					time.Sleep(5 * time.Millisecond) // The burst outlasts many revisions of the heads, as it does with real CPU time.
					entries, err := tx.GetEntries(key)
					if err != nil {
						return false, err
					}
					return entries[0].Exists, readSecond(tx, "b"+key)
				})
			}()
		}
		time.Sleep(30 * time.Second)
		defer owner.startRewriting("az", "bz")()
		time.Sleep(time.Second)
		owner.commitValues(makePairs(keys, "done")...)
		committedAt := time.Now()
		for range keys {
			requireNoError(c.t, <-results)
		}
		delay := time.Since(committedAt)
		if c.t.Logf("delay=%v", delay); delay > maxDelay {
			c.t.Errorf("the last wait ended %v after the commit, expected at most %v", delay, maxDelay)
		}
	}, withFixedLayout)
}

// startRewriting commits to each of keys in a loop of its own.
func (m *member) startRewriting(keys ...string) (stopWriters func()) {
	running, cancel := context.WithCancel(m.t.Context())
	var writers sync.WaitGroup
	for _, key := range keys {
		writers.Go(func() {
			for running.Err() == nil {
				m.commitValues(key + "=1")
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

func readAbsentKey(tx *ledger.ReadTx, key string) error { return getError(tx.GetEntries(key)) }

func TestBurstOfWaitsOnBusyPartitionsEndsWithinTwoSeconds(t *testing.T) {
	t.Run("absent key", func(t *testing.T) { requireTimelyBurst(t, readAbsentKey) })
	t.Run("range", func(t *testing.T) {
		requireTimelyBurst(t, func(tx *ledger.ReadTx, key string) error { return getError(tx.GetRange(ledger.Query{Prefix: key})) })
	})
}

// The first run reads a before two commits, and b after them.
func TestWaitEndsOnNoStateThatNeverExisted(t *testing.T) {
	for name, pair := range map[string]string{"insert": "b2=2", "deletion": "b=" + absent} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				_, caller := c.openObservingCaller()
				runCount, lastValue := 0, ""
				requireNoError(c.t, caller.WaitUntil(c.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
					entries, err := tx.GetEntries("a")
					if err != nil {
						return false, err
					}
					if runCount++; runCount == 1 {
						c.operator.commitValues("a=2")
						c.operator.commitValues(pair)
						c.flushHead("b")
					}
					lastValue = string(entries[0].Value)
					return true, getError(tx.GetRange(ledger.Query{Prefix: "b"}))
				}))
				requireEqual(c.t, "a", lastValue, "2")
			})
		})
	}
}

// One read covers hundreds of heads, as it does after splits of the head that a wait has read.
func TestValidationOfSplitRangeReadsHeadsInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLoadedCluster(t, widePartitionCount)
		waiter := c.openInstance()
		reads := []head.Read{{Keys: keyrange.ForPrefix(keyrange.UserNamespace), Revision: math.MaxInt64}}
		startedAt := time.Now()
		isCurrent, err := read.NewReader(waiter.getResolver()).AreReadsCurrent(t.Context(), reads, nil)
		requireNoError(t, err)
		requireEqual(t, "isCurrent", isCurrent, true)
		requireAtMost(t, "round trips", int(time.Since(startedAt)/scenario.RoundTrip), 20)
		requireEqual(t, "the last head is read", len(waiter.GetRequests(c.matchHead(scenario.MethodGet, formatOrgKey(widePartitionCount-1)))), 1)
	})
}
