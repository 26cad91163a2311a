package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// An abandoned append must not cost each later one an attempt, nor turn it into an intent that readers have to look up.
func TestAppendBesideAbandonedAppendTakesOnePut(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.openInstance(withLongExpiry).pauseBeforeFlip(joinClosures(appendValue("a/log", "abandoned"), putValues("c1=1", "c2=1")))
		writer := c.openInstance()
		earlierCount := writer.getCounter("store.requests:put")
		writer.commitTransaction(appendValue("a/log", "second"))
		requireEqual(c.t, "putCount", writer.getCounter("store.requests:put")-earlierCount, 1)
	})
}

// The first append is still an intent, with a timestamp above the second writer's wall clock.
func TestAppendSortsAfterAcknowledgedAppend(t *testing.T) {
	appendSecond := appendValue("a/log", "second")
	for name, second := range map[string]struct {
		run     closure
		options []ledger.Option
	}{
		"on the flip":            {run: appendSecond},
		"beside another primary": {run: joinClosures(appendSecond, putValues("b1=1", "b2=1"))},
		"with dedicated status":  {run: appendSecond, options: []ledger.Option{withDedicatedStatus}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				writer := c.openInstance(second.options...)
				writer.commitValues("a=cached")
				first := joinClosures(appendValue("a/log", "first"), putValues("c1=1", "c2=1"))
				c.commitWithoutResolving(first, withLongExpiry, withClockOffset(time.Minute))
				writer.commitTransaction(second.run)
				entries, err := c.openInstance().GetRange(c.t.Context(), ledger.Query{Prefix: "a/log"})
				requireNoError(c.t, err)
				requireEqual(c.t, "entryCount", len(entries), 2)
				requireEqual(c.t, "first value", string(entries[0].Value), "first")
			})
		})
	}
}
