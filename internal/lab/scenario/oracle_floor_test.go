package scenario_test

import (
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// An earlier release ignores the oracle. After it has read a commit above a floor
// in the future, it would commit at its wall time, and so within the snapshot.
func TestCommitAboveSnapshotIsInvisibleBeforeItsWallTime(t *testing.T) {
	for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += scenario.RoundTrip / 2 {
		runScenario(t, threePartitions, func(c *cluster) {
			writer, finishRound := c.openInstance(), c.startOracleRound(c.openInstance())
			writer.commitValues("a=1") // It raises the ceiling.
			var group sync.WaitGroup
			defer group.Wait()
			group.Go(func() { finishRound() })
			time.Sleep(delay)
			group.Go(func() { writer.commitValues("a=2") })
			for range 40 {
				entry, err := c.operator.GetEntry(c.t.Context(), "a")
				requireNoError(c.t, err)
				if lead := time.Until(time.UnixMicro(int64(entry.Timestamp))); lead > 0 {
					c.t.Fatalf("delay=%v: a commit is visible %v before its timestamp", delay, lead)
				}
			}
		})
	}
}

func TestConcurrentSnapshotsStarveNoWriter(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer, deadline := c.openInstance(), time.Now().Add(30*time.Second)
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 4 {
			reader := c.openInstance()
			readers.Go(func() {
				for time.Now().Before(deadline) {
					reader.openSnapshot()
				}
			})
		}
		var maxLatency time.Duration
		for startedAt := time.Now(); startedAt.Before(deadline); startedAt = time.Now() {
			writer.commitValues("a=1")
			maxLatency = max(maxLatency, time.Since(startedAt))
		}
		const limit = 5 * time.Second
		if t.Logf("maxLatency=%v", maxLatency); maxLatency > limit {
			t.Errorf("a commit took %v, expected at most %v", maxLatency, limit)
		}
	})
}
