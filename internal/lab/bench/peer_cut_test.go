package bench

import (
	"testing"
	"time"
)

// As in a large fleet, each head has a high rate, and an instance meets it too rarely to share requests or to keep its nodes.
// Callers that read the heads themselves need 4 downloads of a head and 3 of a node per publish, with 400 KB.
func TestPublishInPeerCutCostsFewSmallRequests(t *testing.T) {
	t.Parallel()
	options := *NewOptions()
	options.Workload, options.API, options.Scale, options.RecordCount, options.InstanceCount = "fleet", apiTable, 0.01, 20000, 24
	options.UsesPeers, options.ReadFactor, options.WarmUp = true, 0, 3*time.Second
	options.Phases = parsePhases(t, "4s,peer-cut", "3s,peer-cut", "2s,peer-cut")
	result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) { c.profiled.tick = 2 * time.Millisecond })
	checkNoViolations(t, result)
	cut := result.Phases[1]
	requireAllAnswered(t, cut.Operations)
	for name, cost := range map[string]struct{ total, limit float64 }{
		"requests":       {cut.Totals["store_gets"] + cut.Totals["store_puts"], 30},
		"PUTs":           {cut.Totals["store_puts"], 6},
		"bytes":          {cut.Totals["store_bytes_out"], 120e3},
		"head downloads": {float64(cut.Counters["cache.lookups:head_miss"]), 0.5},
		"node downloads": {float64(cut.Counters["cache.lookups:node_miss"]), 1},
	} {
		mean := cost.total / cut.Totals["commits"]
		if t.Logf("%s per publish: %.2f", name, mean); mean > cost.limit {
			t.Errorf("%s per publish: %.2f, expected at most %g", name, mean, cost.limit)
		}
	}
}
