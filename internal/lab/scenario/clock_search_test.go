package scenario_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore"
)

type timeReportingStore struct{ objectstore.Store }

func (timeReportingStore) GetTimeBounds() (bounds objectstore.TimeBounds, isKnown bool) {
	return objectstore.TimeBounds{Earliest: time.Now(), Latest: time.Now()}, true
}

// The writer ignores the store's time, as version 0.1 does.
func TestReadAcceptsFutureTimestampOfCommitInLastOfManyPartitions(t *testing.T) {
	var separators []string
	for index := range 300 {
		separators = append(separators, fmt.Sprintf("b%03d", index))
	}
	runScenario(t, separators, func(c *cluster) {
		c.operator.commitValues("a=1")
		commit := c.openInstance(withFastClock).commitValues("c=1")
		reader, err := ledger.OpenDatabase(c.t.Context(), timeReportingStore{c.store})
		requireNoError(c.t, err)
		defer func() { requireNoError(c.t, reader.Close(c.t.Context())) }()
		value, err := reader.GetValue(c.t.Context(), "a", ledger.AsOf(commit.Timestamp))
		requireNoError(c.t, err)
		requireEqual(c.t, "value", string(value), "1")
	})
}

func TestReadAcceptsFutureTimestampOfCommitInUnlistedPartition(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		reader := c.openInstance()
		reader.commitValues("a=1")
		c.splitAt("b5")
		commit := c.openInstance(withFastClock).commitValues("b7=1")
		_, err := reader.GetValue(c.t.Context(), "a", ledger.AsOf(commit.Timestamp))
		requireNoError(c.t, err)
	})
}
