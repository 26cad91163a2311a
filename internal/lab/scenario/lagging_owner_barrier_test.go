package scenario_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// With this lag, an owner refuses the calls that have under 1.5 s left. A read that needs barriers has a minute.
func TestReadWithDistantDeadlineIsNotShedByLaggingOwners(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(4, ledger.WithOperationTimeout(time.Minute), func(settings *config.Config) {
			settings.MeasureLag = func(ctx context.Context, interval time.Duration) time.Duration {
				return background.MeasureSchedulingDelay(ctx, interval) + 100*time.Millisecond
			}
		})
		_, reader := f.selectRoles("a", "b", "c")
		reader.commitValues("a=1", "b=1", "c=1")
		var group sync.WaitGroup
		for index := range 100 {
			suffix, prefix := strconv.Itoa(1000+index)+"=1", []string{"b", "c"}[index%2]
			group.Go(func() { reader.commitValues("a"+suffix, prefix+"1"+suffix, prefix+"2"+suffix) })
			if time.Sleep(scenario.RoundTrip / 2); index%20 == 10 {
				group.Go(func() {
					err := reader.RunReadTransaction(c.t.Context(), func(tx *ledger.ReadTx) error { return getError(tx.GetRange(ledger.Query{})) })
					if err != nil {
						c.t.Errorf("index=%d: %v", index, err)
					}
				})
			}
		}
		group.Wait()
		var barrierCount uint64
		for _, m := range f.members {
			barrierCount += m.getCounter("owner:barrier")
		}
		requireEqual(c.t, "an owner has placed a barrier", barrierCount > 0, true)
	})
}
