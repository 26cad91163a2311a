package scenario_test

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger"
)

func TestReadAcceptsFutureTimestampOfCommitInLastOfManyPartitions(t *testing.T) {
	var separators []string
	for index := range 150 {
		separators = append(separators, fmt.Sprintf("b%03d", index))
	}
	runScenario(t, separators, func(c *cluster) {
		c.operator.commitValues("a=1")
		commit := c.openInstance(withFastClock).commitValues("c=1")
		value, err := c.openInstance().GetValue(c.t.Context(), "a", ledger.AsOf(commit.Timestamp))
		requireNoError(c.t, err)
		requireEqual(c.t, "value", string(value), "1")
	})
}
