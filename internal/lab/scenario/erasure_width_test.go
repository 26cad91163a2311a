package scenario_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// The instance that adds a purge runs its steps, each of which holds the leaves of that head in memory.
func TestErasureCompactsBoundedCountOfHeads(t *testing.T) {
	const headCount, maxPurgeCount = 40, 16
	runScenario(t, formatKeys("a/%02d", headCount), func(c *cluster) {
		c.operator.commitValues(formatKeys("a/%02d/key=secret", headCount)...)
		time.Sleep(time.Minute) // The directory gets all start keys.
		eraser, result, peakCount := c.openInstance(), make(chan error, 1), 0
		go func() { result <- eraser.EraseRange(c.t.Context(), ledger.KeyRange{Prefix: "a/"}) }()
		for len(result) == 0 {
			peakCount = max(peakCount, len(slices.DeleteFunc(c.loadAllHeads(), func(view *partition.View) bool { return len(view.Head.Purges) == 0 })))
		}
		if requireNoError(c.t, <-result); peakCount == 0 || peakCount > maxPurgeCount {
			c.t.Fatalf("peakCount=%d, expected 1 to %d heads with a purge", peakCount, maxPurgeCount)
		}
		c.requireNoSecret()
	})
}
