package scenario_test

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
)

// The writer dies after it has uploaded its value under a hold. Nothing else writes the head.
func TestGarbageCollectionAbortsOldHoldInIdleHead(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance()
		writer.pauseBeforeFlip(putValues("a=" + strings.Repeat("v", policy.MinHeldCallSize)))
		writer.killProcess()
		requireEqual(c.t, "deferredCount", c.collectGarbage().DeferredCount, 1)
		time.Sleep(policy.AbandonedHoldAge)
		requireEqual(c.t, "reclaimedCount", c.collectGarbage().ReclaimedCount, 1)
	})
}
