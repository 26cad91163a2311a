package scenario_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
)

func TestCallCommitsOverRefusalIfOwnerRetainsNoRevision(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1")
		caller, key := c.openFleet(2, func(settings *config.Config) { settings.CacheSize = 1024 }).members[0], ledger.WithIdempotencyKey("key")
		_, err := caller.RunTransaction(c.t.Context(), insertValue("a", "2"), key, ledger.WithReusableKey())
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
		caller.commitTransaction(insertValue("b", "2"), key)
	})
}
