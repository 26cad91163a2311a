package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// A client's repetition fails. Its first request arrives a minute later, when the slug is free.
func TestFinalFailureRefusesDelayedFirstRequest(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		claimSlug := func(key, request string) error {
			_, err := c.openInstance().RunTransaction(c.t.Context(), insertValue("a", key),
				ledger.WithIdempotencyKey(key), ledger.WithRequestDigest([]byte(request)))
			return err
		}
		c.operator.commitValues("a=taken")
		requireErrorIs(c.t, claimSlug("first", "claim"), ledger.ErrKeyExists)
		c.operator.commitTransaction(func(tx *ledger.Tx) error { tx.DeleteValue("a"); return nil })
		time.Sleep(time.Minute)
		for range 3 {
			requireErrorIs(c.t, claimSlug("first", "claim"), ledger.ErrEarlierCallFailed)
		}
		requireErrorIs(c.t, claimSlug("first", "other"), ledger.ErrEarlierCallFailed)
		requireNoError(c.t, claimSlug("second", "claim"))
		c.requireValues("a=second")
	})
}
