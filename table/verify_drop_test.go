package table_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

func TestVerifyIndexesSurvivesConcurrentDropIndex(t *testing.T) {
	const slowRoundTrip = time.Second
	for roundTripCount := range 8 {
		runDeployment(t, 2, func(t *testing.T, d deployment) {
			s, db := newSchema("name", "tag"), d.openDatabase()
			s.insertAgents(t, db, 10, 2)
			verifier := d.openInstance(faultstore.Profile{MinLatency: slowRoundTrip, MaxLatency: slowRoundTrip}, func(c *config.Config) { c.CacheSize = 1 })
			var drop sync.WaitGroup
			defer drop.Wait()
			drop.Go(func() {
				time.Sleep(time.Duration(roundTripCount) * slowRoundTrip)
				if err := s.agents.DropIndex(t.Context(), db, "tag", jobtest.WithNewID()); err != nil {
					t.Error(err)
				}
			})
			if report, err := s.agents.VerifyIndexes(t.Context(), verifier.DB); err != nil || report.FaultCount > 0 || report.RecordCount != 10 || !slices.Contains(report.Indexes, "name") {
				t.Errorf("drop after %d round trips: report=%+v err=%v, expected 10 records and no fault", roundTripCount, report, err)
			}
		})
	}
}
