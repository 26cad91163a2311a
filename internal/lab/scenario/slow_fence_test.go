package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// A slow reader cannot win a race for a head. It ends its snapshot once any later revision has its timestamp.
func TestOracleFenceAdvancesClock(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		reader := c.openInstance()
		ceiling := uint64(time.Now().Add(time.Minute).UnixMicro()) // As the timestamp of another reader's round raises it.
		_, err := c.operator.getResolver().Partitions.Oracle.LoadBounds(c.t.Context(), ceiling, ceiling)
		requireNoError(c.t, err)
		defer c.startOracleRound(reader)()
		// The last commit, and the reader's advance to it, are older than the PUT that begins the round.
		clock, last, now := c.loadHead("a").Clock, c.loadHead("c").MaxCommitTimestamp, uint64(time.Now().UnixMicro())
		if clock <= last || clock > now {
			c.t.Errorf("clock=%d in a fenced head, expected more than the last commit at %d, and at most the wall time %d", clock, last, now)
		}
	})
}

// One fence takes 9 s, and the round expires meanwhile. The next round has the usual speed.
func TestOneSlowFenceDoesNotDelayNextRound(t *testing.T) {
	const fenceDuration, maxRetryDuration = 9 * time.Second, 6 * time.Second
	runScenario(t, threePartitions, func(c *cluster) {
		_, err := c.operator.getResolver().Partitions.Oracle.BeginRound(c.t.Context(), uint64(time.Now().UnixMicro()), time.Second)
		requireNoError(c.t, err)
		reader := c.openInstance()
		c.operator.commitValues("c=3")
		advance := reader.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		fence := reader.SuspendReplies(scenario.MatchAfter(matchOracle, c.matchHead(scenario.MethodGet, "b")))
		timestamps := make(chan ledger.Timestamp, 1)
		go func() { timestamps <- reader.openSnapshot().GetTimestamp() }()
		<-advance.GetMatched()
		c.operator.commitValues("c=4")
		advance.ReleaseRequests()
		<-fence.GetMatched()
		time.Sleep(fenceDuration)
		c.operator.commitValues("c=4") // Its ceiling ends the round.
		fence.ReleaseRequests()
		releasedAt := time.Now()
		timestamp := <-timestamps
		if elapsed := time.Since(releasedAt); elapsed > maxRetryDuration {
			c.t.Errorf("the next round took %v, expected at most %v", elapsed, maxRetryDuration)
		}
		c.operator.requireSnapshotAt(timestamp, "c=4")
		requireEqual(c.t, "fence version", c.loadHead("b").GetOracleVersion(), 2)
	})
}
