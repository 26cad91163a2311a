package scenario_test

import (
	"math"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func (i *instance) openSnapshot() *ledger.Snapshot {
	i.t.Helper()
	snapshot, err := i.OpenSnapshot(i.t.Context())
	requireNoError(i.t, err)
	return snapshot
}

func (i *instance) requireSnapshotAt(timestamp ledger.Timestamp, expected string) {
	i.t.Helper()
	snapshot, err := i.OpenSnapshotAt(i.t.Context(), timestamp)
	requireNoError(i.t, err)
	entries, err := snapshot.GetRange(ledger.Query{})
	requireNoError(i.t, err)
	requireEqual(i.t, "entries", formatEntries(entries), expected)
}

func TestSnapshotHandleHasAcknowledgedCommitsAtAnyClockOffset(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 0, time.Second, time.Hour} {
		runInBothPlacements(t, threePartitions, func(c *cluster) {
			reader := c.openInstance()
			reader.commitValues("a=1")
			c.splitAt("d") // The reader's directory lacks this head.
			c.commitWithoutResolving(putValues("c=1", "d=1"), withClockOffset(offset))
			timestamp := reader.openSnapshot().GetTimestamp()
			reader.commitValues("b=later")
			c.openInstance().requireSnapshotAt(timestamp, "a=1 c=1 d=1")
			c.operator.commitValues("a=later", "d="+absent)
			c.compactDatabase()
			reader.requireSnapshotAt(timestamp, "a=1 c=1 d=1")
		})
	}
}

func TestCurrentTimestampSeparatesCommitsWithoutRequest(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		reader := c.openInstance()
		c.operator.commitValues("a=1")
		reader.ClearRequests()
		timestamp := reader.GetTimestamp()
		requireEqual(c.t, "requests", len(reader.GetRequests(scenario.MatchAll)), 0)
		c.operator.commitValues("b=1")
		reader.requireSnapshotAt(timestamp, "a=1")

		c.openInstance(withFastClock).commitValues("a=2")
		reader.commitValues("a=3")
		timestamp = reader.GetTimestamp()
		reader.commitValues("c=1")
		reader.requireSnapshotAt(timestamp, "a=3 b=1")
	})
}

func TestSnapshotHandleOutlastsFailedRead(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		reader := c.openInstance()
		reader.commitValues("a=1", "b=1")
		snapshot := reader.openSnapshot()
		c.operator.commitValues("a=2", "b=2")
		c.compactDatabase()
		outage := reader.SuspendRequests(scenario.MatchAll)
		_, err := snapshot.GetValue("a")
		requireErrorIs(c.t, err, ledger.ErrRetryable)
		_, err = reader.OpenSnapshot(c.t.Context())
		requireErrorIs(c.t, err, ledger.ErrRetryable)
		outage.ReleaseRequests()
		entries, err := snapshot.GetEntries("a", "b")
		requireNoError(c.t, err)
		requireEqual(c.t, "entries", formatEntries(entries), "a=1 b=1")
	})
}

func TestSnapshotHandleOfEmptyDatabaseStaysEmpty(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		timestamp := c.operator.openSnapshot().GetTimestamp()
		c.operator.commitValues("a=1")
		c.operator.requireSnapshotAt(timestamp, "")
		for _, invalid := range []ledger.Timestamp{0, math.MaxUint64} {
			_, err := c.operator.OpenSnapshotAt(c.t.Context(), invalid)
			requireErrorIs(c.t, err, ledger.ErrInvalidArgument)
		}
	})
}
