package scenario_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// The merger allows no buffers, so its join moves buffered entries down, where they meet the versions that they replace.
func TestMergeKeepsVersionsThatJoinDisplaces(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		keys := formatKeys("k%02d", 60)
		merger := c.openInstance(func(settings *config.Config) { settings.NodeBufferSize = 0 })
		var pairs []string
		for _, key := range keys {
			pairs = append(pairs, key+"=first")
		}
		c.operator.commitValues(pairs...)
		c.flushHead("k")
		for index := 1; index < len(keys); index += 4 {
			c.operator.commitValues(keys[index] + "=second")
			c.flushHead("k")
			c.splitAt(keys[index])
			c.operator.commitValues("buffered=" + keys[index])
			requireNoError(c.t, merger.mergeHead(keys[index]))
			c.requireHistory(keys[index], "first", "second")
		}
		c.requireIntact()
	}, withSmallNodes)
}
