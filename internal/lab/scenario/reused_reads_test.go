package scenario_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
)

// A rerun reuses each range with all the reads that overlap it. Their count must not multiply from run to run.
func TestRerunsWithOverlappingReadsStayWithinReadLimit(t *testing.T) {
	const rangeCount, lossCount = 6, 7
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a=0")
		runCount := 0
		c.openInstance().commitTransaction(joinClosures(appendSuffix("a", "1"), func(tx *ledger.Tx) error {
			for index := range rangeCount {
				if _, err := tx.GetRange(ledger.Query{Prefix: "b", Limit: index + 1}); err != nil {
					return err
				}
			}
			if runCount++; runCount <= lossCount {
				c.operator.commitTransaction(appendSuffix("a", "x"))
			}
			return nil
		}))
		c.requireValues("a=0xxxxxxx1")
	})
}
