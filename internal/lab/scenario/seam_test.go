package scenario_test

import (
	"testing"
)

// The join moves buffered entries down, where they meet the versions that they replace.
func TestMergeKeepsVersionsThatJoinDisplaces(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		keys := formatKeys("k%02d", 60)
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
			c.mergeHead(keys[index])
			c.requireHistory(keys[index], "first", "second")
		}
		c.requireIntact()
	}, withSmallNodes)
}
