package scenario_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// The owner's PUT loses a race, so the add keeps its transaction ID and gets another sum than the one that the last closure has read.
func TestWrongPredictionOfSumCausesOnlyRetry(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const offset = 1000
		f := c.openFleet(3)
		owner, caller := f.selectRoles("a")
		stopLoops := c.startClosedLoops(f.members, 2, rewriteCounters("a"))
		time.Sleep(time.Second)
		count, _ := stopLoops()
		put := owner.SuspendRequests(matchPut)
		startQueued := func(run closure) *call {
			defer time.Sleep(20 * time.Millisecond)
			return caller.startTransaction(run)
		}
		first, add := startQueued(rewriteCounters("a")), startQueued(incrementValues("a"))
		var readValues []string
		last := startQueued(func(tx *ledger.Tx) error {
			value, err := readValue(tx, "a")
			if err != nil {
				return err
			}
			readValues = append(readValues, value)
			return rewriteCounters("a")(tx)
		})
		c.operator.commitValues("a=" + strconv.Itoa(count+offset))
		put.ReleaseRequests()
		for _, started := range []*call{first, add, last} {
			started.requireCommit()
		}
		if predictedSum := strconv.Itoa(count + 2); !slices.Contains(readValues, predictedSum) {
			c.t.Errorf("readValues=%q, expected the predicted sum %s among them", readValues, predictedSum)
		}
		c.requireCounter("a", count+offset+3, 0)
	})
}
