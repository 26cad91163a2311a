package scenario_test

import (
	"context"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// The closure loses its key to another one. The watermark then passes its next two Commits.
func TestRacerBelowWatermarkTakesNoLock(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		extend := func(tx *ledger.Tx) error {
			value, err := readValue(tx, "a")
			tx.PutValue("a", []byte(value+"1"))
			return err
		}
		c.operator.commitValues("a=1")
		flipCount := 0
		writer := c.openInstance(func(settings *config.Config) {
			settings.BeforeFlip = func(context.Context) error {
				if flipCount++; flipCount == 1 {
					c.operator.commitTransaction(extend)
				} else if flipCount <= 3 {
					c.advanceWatermark(c.loadHead("a"))
				}
				return nil
			}
		})
		writer.commitTransaction(extend)
		requireEqual(c.t, "retries:aborted", writer.getCounter("retries:aborted"), 2)
		requireEqual(c.t, "attempts:locked", writer.getCounter("attempts:locked"), 0)
		c.requireValues("a=111")
	})
}
