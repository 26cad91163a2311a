package scenario_test

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// The eraser polls the schedule until the second sweep, which is due after a day. The reader runs each sweep first.
func TestEraserStopsPollingBesideClockThatIsAhead(t *testing.T) {
	const readInterval, readsPerDay = 10 * time.Minute, 144
	runScenario(t, nil, func(c *cluster) {
		eraser, reader := c.openInstance(), c.openInstance(withClockOffset(4*time.Hour))
		eraser.commitValues("a=secret")
		requireNoError(c.t, eraser.EraseKey(c.t.Context(), "a", jobtest.WithNewID()))
		for readIndex := range 5 * readsPerDay {
			if time.Sleep(readInterval); readIndex == 4*readsPerDay {
				eraser.ClearRequests()
			}
			reader.requireValues("a=" + absent)
		}
		polls := eraser.GetRequests(func(request scenario.Request) bool { return strings.HasSuffix(request.Name, "/sweep-schedule") })
		requireEqual(c.t, "requests for the schedule on the fifth day", len(polls), 0)
	})
}
