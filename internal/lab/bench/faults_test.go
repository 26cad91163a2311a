package bench

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

// A move of the head between the first answers of two instances makes both report that they own it, or neither.
func TestOwnerKillTakesOneInstanceWhileHeadMoves(t *testing.T) {
	for _, firstAnswer := range []bool{false, true} {
		t.Run(fmt.Sprint("firstAnswer=", firstAnswer), func(t *testing.T) {
			t.Parallel()
			options := newClusterOptions(t, "1s", "1s,kill-owner")
			options.UsesPeers = true
			var askedServers sync.Map
			result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) {
				c.wrapOperation = replaceOperation(func(ctx context.Context, s *server, response *Response, o ownerCheckOperation) error {
					if _, wasAsked := askedServers.LoadOrStore(s, true); wasAsked {
						return o.executeOperation(ctx, s, response)
					}
					response.IsOwner = firstAnswer
					return nil
				})
			})
			checkNoViolations(t, result)
			if count := result.Totals[report.SumKilledInstances]; count != 1 {
				t.Errorf("%v instances were killed, expected 1", count)
			}
		})
	}
}
