package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
)

func TestSaturatedOwnerDecidesSplitDuringItsFlush(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		owner, caller := c.openFleet(2, withOwnerLayout(20), func(settings *config.Config) { settings.FlushSize, settings.ResidentSize = 64, 0 }).selectRoles("a")
		flush, getClosure := owner.SuspendRequests(matchObjectPut), putKeysBelow("a", "b")
		runOpenLoop([]*member{caller}, 5*time.Millisecond, 4*time.Second, getClosure)
		view := c.loadHead("a")
		requireEqual(c.t, "TreeVersion", view.TreeVersion, 0)
		requireEqual(c.t, "isSplitDue", len(view.GetDueSeparators()) > 0, true)
		flush.ReleaseRequests()
		runOpenLoop([]*member{caller}, 5*time.Millisecond, time.Second, getClosure)
		requireEqual(c.t, "isSplit", c.countUserPartitions() > 1, true)
	})
}
