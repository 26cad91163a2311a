package scenario_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// countFlushRoundTrips returns the consecutive node GETs for which a new instance's flushes of a deep tree have waited.
func countFlushRoundTrips(t *testing.T, isOwned bool) (roundTripCount int) {
	const keyCount, flushCount, writeCount = 4000, 60, 8
	// getDelay distinguishes a node's GET from the other round trips in the duration of a flush.
	const getDelay = time.Millisecond
	setSmallNodes := func(settings *config.Config) {
		settings.LeafSize, settings.NodeBufferSize, settings.MaxFanout, settings.FlushSize = 256, 256, 64, 1<<20
	}
	runCoarseScenario(t, func(c *cluster) {
		formatPair := func(index int) string { return fmt.Sprintf("a%06d=%s", index, strings.Repeat("v", 40)) }
		var pairs []string
		for index := range keyCount {
			pairs = append(pairs, formatPair(2*index))
		}
		c.openInstance(setSmallNodes).commitAndFlush(pairs...)
		flusher := c.openInstance(setSmallNodes)
		flusher.DelayReplies(matchObjectGet, getDelay)
		for flushIndex := range flushCount {
			pairs = pairs[:0]
			for index := range writeCount {
				pairs = append(pairs, formatPair(2*((flushIndex*writeCount+index)*1117%keyCount)+1))
			}
			flusher.commitValues(pairs...)
			stored := flusher.loadView(makeInternalKey("a"))
			h := *stored.Head
			if isOwned {
				h.Load.OwnerScore = 1
			}
			startedAt := time.Now()
			requireNoError(c.t, flusher.flushLiveBuffer(delivery.NewView(&h, stored.ETag, stored.MemorySize)))
			roundTripCount += int(time.Since(startedAt) % scenario.RoundTrip / getDelay)
			time.Sleep(10 * scenario.RoundTrip)
		}
		c.requireIntact()
	})
	return roundTripCount
}

func TestOwnerLoadsNodesOfNextFlushInAdvance(t *testing.T) {
	unownedCount, ownedCount := countFlushRoundTrips(t, false), countFlushRoundTrips(t, true)
	t.Logf("unownedCount=%d ownedCount=%d", unownedCount, ownedCount)
	if 2*ownedCount >= unownedCount {
		t.Errorf("the flushes of an owned head waited for %d round trips, expected less than half of the %d without an owner", ownedCount, unownedCount)
	}
}
