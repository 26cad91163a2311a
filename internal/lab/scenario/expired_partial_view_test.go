package scenario_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// No cache retains the head, so each partial view serves only the key for which it was requested.
func TestReadOfManyKeysIsParallelIfOwnerRetainsNoRevision(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const keyCount, maxRoundTripCount = 100, 12
		var keys, pairs []string
		for index := range keyCount {
			keys, pairs = append(keys, fmt.Sprintf("a%02d", index)), append(pairs, fmt.Sprintf("a%02d=1", index))
		}
		c.operator.commitValues(pairs...)
		_, caller := c.openFleet(2, func(settings *config.Config) { settings.CacheSize = 64 }).selectRoles("a")
		startedAt := time.Now()
		requireEqual(c.t, "result", <-caller.startReading(keys...), strings.Join(pairs, " "))
		if count := time.Since(startedAt) / scenario.RoundTrip; count > maxRoundTripCount {
			c.t.Fatalf("keyCount=%d: roundTripCount=%d, expected at most %d", keyCount, count, maxRoundTripCount)
		}
	})
}
