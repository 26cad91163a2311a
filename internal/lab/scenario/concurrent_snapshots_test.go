package scenario_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// runSnapshotLoops calls OpenSnapshot callCount times in callerCount goroutines of each instance, beside
// writers whose clocks differ. It requires at most one claim in each snapshot, and returns the errors of snapshots and commits.
func (c *cluster) runSnapshotLoops(instanceCount, callerCount, callCount int) (errs []error) {
	var readers []*instance
	for range instanceCount {
		reader := c.openInstance(withCombining)
		// A commit arrives during this delay, so a call needs a round of the oracle.
		reader.DelayReplies(c.matchHead(scenario.MethodGet, "b"), 4*scenario.RoundTrip)
		readers = append(readers, reader)
	}
	var mutex sync.Mutex
	recordError := func(err error) {
		mutex.Lock()
		defer mutex.Unlock()
		errs = append(errs, err)
	}
	stopPassing := startPassingClaimWithHandler(recordError, c.openInstance(withClockOffset(300*time.Millisecond), withCombining), c.openInstance(withCombining))
	var callers sync.WaitGroup
	time.Sleep(2 * time.Second)
	for _, reader := range slices.Repeat(readers, callerCount) {
		time.Sleep(100 * time.Microsecond)
		callers.Go(func() {
			for range callCount {
				snapshot, err := reader.OpenSnapshot(c.t.Context())
				if err != nil {
					recordError(err)
					continue
				}
				if claims := reader.listClaimsAt(snapshot.GetTimestamp()); len(claims) > 1 {
					c.t.Errorf("a snapshot has %s, expected at most one claim", formatEntries(claims))
				}
			}
		})
	}
	callers.Wait()
	stopPassing()
	return errs
}

func TestConcurrentSnapshotsOfFewInstancesSucceed(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		if errs := c.runSnapshotLoops(2, 250, 3); len(errs) > 0 {
			c.t.Errorf("%d calls failed, the first with: %v", len(errs), errs[0])
		}
	})
}

func TestConcurrentSnapshotsOfManyInstancesSucceed(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		bug := knownbug.ExpectFailure(c.t, "concurrent-snapshots-time-out")
		errs := c.runSnapshotLoops(500, 1, 1)
		for _, err := range errs {
			requireEqual(c.t, "isRetryable", errors.Is(err, ledger.ErrRetryable), true)
		}
		if len(errs) > 0 {
			bug.Errorf("%d calls failed, the first with: %v", len(errs), errs[0])
		}
	})
}
