package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func TestFrequentReadsWithMaxStalenessNeverWaitForStore(t *testing.T) {
	for server, key := range map[string]string{"replica": "a1", "owner": "b"} {
		t.Run(server, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				f := c.openReplicaFleet()
				readKey := func() string {
					value, err := formatValue(f.caller.GetValue(c.t.Context(), key, ledger.WithMaxStaleness(time.Second)))
					requireNoError(c.t, err)
					return value
				}
				c.operator.commitValues(key + "=1")
				readKey()
				for _, expected := range []string{"2", "3", "4"} {
					c.operator.commitValues(key + "=" + expected)
					for range 10 {
						time.Sleep(100 * time.Millisecond)
						startedAt := time.Now()
						readKey()
						requireAtMost(c.t, "latency", time.Since(startedAt), scenario.RoundTrip/2)
					}
					requireEqual(c.t, "value after 1 s", readKey(), expected)
				}
			})
		})
	}
}

func TestReplicaLoadsOnlySuccessorsOfLeavesThatItHasRead(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		flushValues := func(format string) {
			f.owner.commitValues(formatKeys(format, 200)...)
			time.Sleep(time.Second)
			requireNoError(c.t, f.owner.flushView(c.loadHead("a")))
			time.Sleep(time.Second)
		}
		countNodeGets := func(pair string) int {
			f.lower.ClearRequests()
			f.caller.requireValues(pair)
			return len(f.lower.GetRequests(matchHeadOrNode))
		}
		flushValues("a%03d=first")
		countNodeGets("a010=first")
		flushValues("a%03d=other")
		requireEqual(c.t, "GETs for a key that was read before", countNodeGets("a010=other"), 0)
		requireEqual(c.t, "GETs for another key", countNodeGets("a150=other"), 1)
	}, withSmallNodes)
}
