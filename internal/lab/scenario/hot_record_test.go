package scenario_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// Each closure reads a value that its predecessor is still uploading.
func TestContendedClosuresLoseNoUpdateOfLargeValue(t *testing.T) {
	const callCount, valueSize = 300, 20_000
	runScenario(t, threePartitions, func(c *cluster) {
		members := c.openFleet(4).members
		members[0].commitValues(fmt.Sprintf("a=%*d", valueSize, 0))
		incrementCount := func(ctx context.Context, m *member, _ int) error {
			_, err := m.RunTransaction(ctx, func(tx *ledger.Tx) error {
				value, err := readValue(tx, "a")
				if err != nil {
					return err
				}
				count, err := strconv.Atoi(strings.TrimSpace(value))
				tx.PutValue("a", fmt.Appendf(nil, "%*d", valueSize, count+1))
				return err
			})
			return err
		}
		requireEqual(c.t, "refusedCount", c.countRefusedCalls(members, callCount, 5*time.Millisecond, incrementCount), 0)
		value, err := members[0].GetValue(c.t.Context(), "a")
		requireEqual(c.t, "err", err, nil)
		requireEqual(c.t, "count", strings.TrimSpace(string(value)), strconv.Itoa(callCount))
	}, withFixedLayout)
}

func TestContendedClosuresOfBothModesCommitVeryLargeValue(t *testing.T) {
	const callCount, valueSize = 300, 70_000
	runClosuresInBothModes(t, callCount, func(c *cluster) { c.operator.commitValues("a=0") }, func(int) closure {
		return func(tx *ledger.Tx) error {
			value, err := readValue(tx, "a")
			count, _ := strconv.Atoi(strings.TrimSpace(value))
			tx.PutValue("a", fmt.Appendf(nil, "%*d", valueSize, count+1))
			return err
		}
	}, func(c *cluster) {
		value, err := c.operator.GetValue(c.t.Context(), "a")
		requireEqual(c.t, "err", err, nil)
		requireEqual(c.t, "count", strings.TrimSpace(string(value)), strconv.Itoa(callCount))
	})
}

func TestContendedClosuresCommitWithManyOtherReads(t *testing.T) {
	const callCount, readCount = 300, 40
	runClosuresInBothModes(t, callCount, func(*cluster) {}, func(int) closure {
		return func(tx *ledger.Tx) error {
			for index := range readCount {
				if _, err := readValue(tx, fmt.Sprint("a/", index)); err != nil {
					return err
				}
			}
			return rewriteCounters("a")(tx)
		}
	}, func(c *cluster) { c.requireCounter("a", callCount, 0) })
}

// A closure loses to three adds. With locks, it would end the shared PUTs of its instance, whose closures would then commit five times per second.
func TestClosureThatLosesToAddsTakesLocksOnlyWithoutLocalRivals(t *testing.T) {
	for hasRival, expectedLockedCount := range map[bool]uint64{false: 1, true: 0} {
		runScenario(t, nil, func(c *cluster) {
			writer, runCount, expectedCount := c.openInstance(), 0, 1
			var rival *call
			writer.commitTransaction(joinClosures(rewriteCounters("a"), func(*ledger.Tx) error {
				if runCount++; runCount == 2 && hasRival {
					rival, expectedCount = writer.startTransaction(rewriteCounters("a")), expectedCount+1
					time.Sleep(2 * scenario.RoundTrip)
				}
				if runCount <= 3 && writer.getCounter("attempts:locked") == 0 {
					c.operator.commitTransaction(incrementValues("a"))
					expectedCount++
				}
				return nil
			}))
			if hasRival {
				rival.requireCommit()
			}
			requireEqual(c.t, "attempts:locked", writer.getCounter("attempts:locked"), expectedLockedCount)
			c.requireCounter("a", expectedCount, 0)
		})
	}
}

func TestStoreOnlyClosuresCommitBesideBusyOwner(t *testing.T) {
	for name, test := range map[string]struct {
		peerKey                  string
		instanceCount, callCount int
	}{
		// The closures wait for each other, and none can win a race against the turns of the owner. They need locks.
		"same key": {"a", 1, 24},
		// They lose only to each other. With locks, a third of them would time out.
		"other key": {"a/other", 3, 300},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *cluster) {
				f, writers := c.openFleet(2), c.openInstances(test.instanceCount)
				stopLoops := c.startClosedLoops(f.members, 2, func(tx *ledger.Tx) error {
					defer time.Sleep(5 * time.Millisecond)
					return rewriteCounters(test.peerKey)(tx)
				})
				time.Sleep(2 * time.Second)
				var calls sync.WaitGroup
				startedAt := time.Now()
				for index := range test.callCount {
					calls.Go(func() {
						if _, err := writers[index%len(writers)].RunTransaction(c.t.Context(), rewriteCounters("a")); err != nil {
							c.t.Errorf("call %d: %v", index, err)
						}
					})
				}
				calls.Wait()
				duration := time.Since(startedAt)
				commitCount, maxLatency := stopLoops()
				c.t.Logf("duration=%v maxLatency=%v", duration, maxLatency)
				expectedCounts := map[string]int{test.peerKey: commitCount}
				expectedCounts["a"] += test.callCount
				for key, expectedCount := range expectedCounts {
					c.requireCounter(key, expectedCount, 0)
				}
			}, withCombining, withFixedLayout)
		})
	}
}
