package scenario_test

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// openWarmInstance returns an instance that has the directory and no current head.
func (c *cluster) openWarmInstance(options ...ledger.Option) *instance {
	c.t.Helper()
	i := c.openInstance(options...)
	i.requireValues("z=" + absent)
	i.ClearRequests()
	return i
}

// The slug's partition has a tree, whose filter shows that the slug is absent.
func TestPublishTakesThreeRoundTrips(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("b/alpha=taken", "b/zeta=taken")
		c.flushHead("b")
		writer := c.openWarmInstance(withCombining)
		publish := joinClosures(insertValue("b/production", "a"), putValues("a/version/1=config", "a/active=1"), appendValue("a/audit", "event"))
		requireEqual(c.t, "roundTripCount", measureRoundTrips(func() { writer.startTransaction(publish).requireCommit() }), 3)
		time.Sleep(time.Second)
		if nodeGets := writer.GetRequests(func(r scenario.Request) bool { return matchGet(r) && strings.Contains(r.Name, "/objects/") }); len(nodeGets) > 0 {
			c.t.Errorf("nodeGetCount=%d, expected 0", len(nodeGets))
		}
		expectedPutCount := 3 // Prewrite, flip and resolve.
		if writer.getResolver().Settings.DedicatedStatus {
			expectedPutCount = 5
		}
		if putCount := len(writer.GetRequests(matchPut)); putCount > expectedPutCount {
			c.t.Errorf("putCount=%d, expected at most %d", putCount, expectedPutCount)
		}
	})
}

func TestCommitInOnePartitionTakesOnePut(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openWarmInstance()
		requireEqual(c.t, "roundTripCount", measureRoundTrips(func() { writer.startTransaction(copyValue("a1", "a2")).requireCommit() }), 2)
		time.Sleep(time.Second)
		requireEqual(c.t, "putCount", len(writer.GetRequests(matchPut)), 1)
	})
}

// Two rivals write the head in turn, each just before the writer's PUT arrives.
func TestSecondLostRaceCostsOneRoundTrip(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer, rivals := c.openWarmInstance(), []*instance{c.openWarmInstance(), c.openWarmInstance()}
		for index, delay := range []time.Duration{0, 2 * scenario.RoundTrip} {
			time.AfterFunc(delay, func() { rivals[index].startTransaction(putValues("a1=rival")) })
		}
		time.Sleep(scenario.RoundTrip / 5)
		startedAt := time.Now()
		writer.startTransaction(putValues("a2=own")).requireCommit()
		requireEqual(c.t, "putCount", len(writer.GetRequests(matchPut)), 3)
		// A GET, a lost PUT, a GET, a lost PUT beside its probe and the last PUT take 5.1 round trips.
		if elapsed, expected := time.Since(startedAt), scenario.RoundTrip*21/4; elapsed > expected {
			c.t.Errorf("the commit took %v, expected at most %v", elapsed, expected)
		}
	})
}

func TestPollTakesOneGet(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a/active=1", "a/version/1=config")
		reader := c.openWarmInstance()
		requireEqual(c.t, "roundTripCount", measureRoundTrips(func() { reader.requireValues("a/active=1") }), 1)
		requireEqual(c.t, "roundTripCount with the version", measureRoundTrips(func() {
			requireEqual(c.t, "result", reader.readInTurn([]string{"a/active", "a/version/1"}, func(int) {}), "a/active=1 a/version/1=config")
		}), 1)
		requireEqual(c.t, "requestCount", len(reader.GetRequests(scenario.MatchAll)), 2)
	})
}

// The old value is in a node, which is fetched beside the status lookup.
func TestReadOfAbandonedKeyTakesOneMoreRoundTripAtMost(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("b1=old")
		c.flushHead("b")
		c.operator.commitValues("b2=old")
		writer := c.openInstance()
		writer.pauseBeforeFlip(putValues("a1=x", "a2=x", "a3=x", "b1=new", "b2=new"))
		writer.killProcess()
		for _, age := range []time.Duration{0, time.Minute} {
			time.Sleep(age)
			readers := map[string]*instance{"b1=old": c.openWarmInstance(), "b2=old": c.openWarmInstance()}
			for pair, reader := range readers {
				requireEqual(c.t, "roundTripCount", measureRoundTrips(func() { reader.requireValues(pair) }), 2)
				reader.requireEvent("intents:looked_up")
			}
		}
	})
}

func TestColdInstanceServesFirstReadInThreeRoundTrips(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("b=1")
		if roundTripCount := measureRoundTrips(func() { c.requireValues("b=1") }); roundTripCount > 3 {
			c.t.Errorf("roundTripCount=%d, expected at most 3", roundTripCount)
		}
	})
}

func TestWaitersShareOnePollerPerPartition(t *testing.T) {
	const waiterCount, partitionCount, pollCount = 50, 2, 40
	runScenario(t, threePartitions, func(c *cluster) {
		reader := c.openWarmInstance()
		keys := append(formatKeys("a%d", waiterCount/2), formatKeys("b%d", waiterCount/2)...)
		results := make(chan error, len(keys))
		for _, key := range keys {
			time.Sleep(7 * time.Millisecond)
			go func() {
				results <- reader.WaitUntil(c.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
					value, err := readValue(tx, key)
					return value == "changed", err
				})
			}()
		}
		time.Sleep(time.Second)
		reader.ClearRequests()
		interval := reader.getResolver().Settings.PollInterval
		time.Sleep(pollCount * interval)
		if requestCount := len(reader.GetRequests(scenario.MatchAll)); requestCount > partitionCount*(pollCount+1) {
			c.t.Errorf("requestCount=%d in %d intervals, expected one per interval and partition", requestCount, pollCount)
		}
		requireEqual(c.t, "resultCount", len(results), 0)
		c.operator.commitValues(makePairs(keys, "changed")...)
		time.Sleep(2 * interval)
		requireEqual(c.t, "resultCount", len(results), waiterCount)
		for range keys {
			requireNoError(c.t, <-results)
		}
	})
}
