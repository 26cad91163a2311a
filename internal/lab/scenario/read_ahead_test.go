package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

func TestLimitedRangeReadsAheadAsFarAsItsLimit(t *testing.T) {
	const partitionCount = 32
	keys := formatKeys("k%02d", partitionCount)
	runScenario(t, keys[1:], func(c *cluster) {
		c.openInstance().commitValues(makePairs(keys, string(make([]byte, 300)))...)
		time.Sleep(5 * time.Second)
		for _, key := range keys {
			c.flushHead(key)
		}
		// A partition has a head and a leaf. Without read-ahead, each leaf is a round trip.
		for _, test := range []struct{ limit, maxRoundTripCount, maxObjectCount int }{{partitionCount, 16, 2*partitionCount + 2}, {4, 9, 14}} {
			reader := c.openInstance()
			reader.ClearRequests()
			roundTripCount := measureRoundTrips(func() {
				entries, err := reader.GetRange(c.t.Context(), ledger.Query{Limit: test.limit})
				requireNoError(c.t, err)
				requireEqual(c.t, "entryCount", len(entries), test.limit)
			})
			isRead := map[string]bool{}
			for _, request := range reader.GetRequests(matchGet) {
				isRead[request.Name] = true
			}
			if roundTripCount > test.maxRoundTripCount || len(isRead) > test.maxObjectCount {
				c.t.Errorf("roundTripCount=%d objectCount=%d, expected %+v", roundTripCount, len(isRead), test)
			}
		}
	})
}
