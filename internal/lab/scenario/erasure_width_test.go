package scenario_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// The instance that adds a purge runs its steps, each of which holds the leaves of that head in memory.
func TestErasureCompactsBoundedCountOfHeads(t *testing.T) {
	const headCount, maxPurgeCount = 40, 16
	runScenario(t, formatKeys("a/%02d", headCount), func(c *cluster) {
		c.operator.commitValues(formatKeys("a/%02d/key=secret", headCount)...)
		time.Sleep(time.Minute) // The directory gets all start keys.
		eraser, result, peakCount := c.openInstance(), make(chan error, 1), 0
		go func() { result <- eraser.EraseRange(c.t.Context(), ledger.KeyRange{Prefix: "a/"}, jobtest.WithNewID()) }()
		for len(result) == 0 {
			peakCount = max(peakCount, len(slices.DeleteFunc(c.loadAllHeads(), func(view *partition.View) bool { return len(view.Head.Purges) == 0 })))
		}
		if requireNoError(c.t, <-result); peakCount == 0 || peakCount > maxPurgeCount {
			c.t.Fatalf("peakCount=%d, expected 1 to %d heads with a purge", peakCount, maxPurgeCount)
		}
		c.requireNoSecret()
	})
}

// No step can finish, so the deleter holds every node that it has read.
func TestRangeDeletionCompactsBoundedCountOfLeaves(t *testing.T) {
	const headCount, stepLeafCount, maxNodeCount = 32, 64, 16 * 64
	runScenario(t, formatKeys("a/%02d", headCount), func(c *cluster) {
		for _, start := range formatKeys("a/%02d", headCount) {
			c.operator.commitValues(makePairs(formatKeys(start+"/%02d", stepLeafCount), strings.Repeat(".", 250))...)
			c.flushHead(start)
		}
		deleter := c.openInstance()
		nodePuts := deleter.SuspendRequests(matchObjectPut)
		deleter.commitTransaction(func(tx *ledger.Tx) error {
			tx.DeleteRange(ledger.KeyRange{Prefix: "a/"})
			return nil
		})
		time.Sleep(time.Second)
		names := map[string]bool{}
		for _, request := range deleter.GetRequests(func(request scenario.Request) bool {
			return matchGet(request) && strings.Contains(request.Name, "/objects/")
		}) {
			names[request.Name] = true
		}
		if len(names) == 0 || len(names) > maxNodeCount {
			c.t.Errorf("nodeCount=%d, expected 1 to %d", len(names), maxNodeCount)
		}
		nodePuts.ReleaseRequests()
		time.Sleep(time.Minute)
		requireEqual(c.t, "heads with a range deletion", len(slices.DeleteFunc(c.loadAllHeads(), func(view *partition.View) bool { return len(view.RangeDeletions) == 0 })), 0)
		requireEqual(c.t, "values", c.operator.scanDatabase(), "")
		c.requireIntact()
	}, func(settings *config.Config) { settings.LeafSize, settings.CompactionLeafCount = 256, stepLeafCount })
}
