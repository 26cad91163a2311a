package sim

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// checkFeedBacklog repeats the feeds of the recovery on a cold instance with the batch size that users have.
// With small batches, those have a timeout only for each batch.
func (s *simulation) checkFeedBacklog() {
	requests := s.driver.ListBacklogFeedRequests()
	if len(requests) == 0 {
		return
	}
	withDefaultFeedBatches := func(c *config.Config) { c.MinFeedBatchSize = config.NewConfig().MinFeedBatchSize }
	s.mutex.Lock()
	consumer := s.startProcessLocked(s.instanceCount, ledger.WithoutCreate(), ledger.WithoutCombinerRole(), withDefaultFeedBatches)
	s.mutex.Unlock()
	for _, request := range requests {
		s.driver.RunRequiredRequest(s.instanceCount, request)
	}
	consumer.closeDatabase(context.Background())
	time.Sleep(replyTimeout)
}
