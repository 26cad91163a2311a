package bench

import (
	"fmt"
	"testing"
	"time"
)

// The first head gets four times its capacity. The instances must still split it,
// and then divide the empty index, whose lookups alone exceed the capacity of a head.
func TestEmptyDatabaseSplitsUnderLoadBeyondCapacity(t *testing.T) {
	for _, exemptsPuts := range []bool{false, true} {
		t.Run(fmt.Sprintf("exemptsPuts=%t", exemptsPuts), func(t *testing.T) {
			t.Parallel()
			options := *NewOptions()
			options.Workload, options.Scale, options.IsEmpty = "fleet", 0.01, true
			options.Phases, options.WarmUp = parsePhases(t, "9s", "3s"), time.Second
			result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
				c.tick, c.getCapacity = time.Millisecond, newCapacityModel(4, options.Scale, exemptsPuts)
			})
			checkNoViolations(t, result)
			for name, operation := range result.Phases[1].Operations {
				if operation.SuccessRatio < 1 || operation.P50 > 500 {
					t.Errorf("%s after 10 s: successRatio=%g p50=%g ms, expected 1 and at most 500 ms", name, operation.SuccessRatio, operation.P50)
				}
			}
		})
	}
}
