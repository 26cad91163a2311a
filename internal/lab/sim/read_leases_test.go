package sim

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
)

// TestReadLeases is TestSimulation with read leases.
func TestReadLeases(t *testing.T) {
	runSeedBatch(t, readLeaseSeedFlag, 1, "library/read_lease:used", "library/read_lease:waited", "library/read_lease:invalidated", "library/read_lease:revoked")
}

// TestRemovalsWithReadLeases is TestRemovals with read leases. It runs half of the seeds.
func TestRemovalsWithReadLeases(t *testing.T) {
	runRemovalSeeds(t, readLeaseSeedFlag+baseRemovalSeed, 2, "library/read_lease:used", "removal/erase/ok")
}

// Each member in turn loses its peers, and then it or another one writes the key that all poll.
func TestScriptedWriteBesideIsolatedLeaseHolders(t *testing.T) {
	const leaseDuration, pollInterval = 3 * time.Second, 200 * time.Millisecond
	s := newScriptedSimulation(workload.WithEagerReadLeases(leaseDuration), func(c *config.Config) {
		c.ClockID, c.MinReplicaReadRate, c.SlicePlanInterval = 1, 0.01, time.Second
	})
	s.seed, s.fleet = s.seed|readLeaseSeedFlag, workload.FleetPeers
	ctx, r := context.Background(), workload.NewRandom(s.seed, streamPolls)
	putKey := func(p *process) {
		if _, err := p.db.RunTransaction(ctx, func(tx *ledger.Tx) error { tx.PutValue("polled", nil); return nil }); err != nil {
			t.Error(err)
		}
	}
	pollUntilLeased := func() {
		for startedAt := time.Now(); time.Since(startedAt) < 8*leaseDuration; time.Sleep(pollInterval) {
			s.getProcess(r.IntN(s.instanceCount)).pollKey(ctx, "polled")
		}
	}
	synctest.Test(t, func(*testing.T) {
		s.runPhases(func() {
			s.waitUntilJoined()
			putKey(s.getProcess(0))
			// An isolation moves the member's roles, so each member is isolated in several rounds, with each writer.
			for round := range s.instanceCount * s.instanceCount {
				pollUntilLeased()
				isolated := s.getProcess(round % s.instanceCount)
				isolated.node.SetCut(true, true)
				var writer sync.WaitGroup
				writer.Go(func() { putKey(s.getProcess((round + 1 + round/s.instanceCount) % s.instanceCount)) })
				// A stale read is possible from the PUT on, while the writer still waits.
				for startedAt := time.Now(); time.Since(startedAt) < leaseDuration; time.Sleep(pollInterval / 2) {
					isolated.pollKey(ctx, "polled")
				}
				writer.Wait()
				isolated.pollKey(ctx, "polled")
				isolated.node.SetCut(false, false)
			}
			// An isolation may revoke all leases, so only a write without one is certain to need an invalidation.
			for writerIndex := range s.instanceCount {
				pollUntilLeased()
				putKey(s.getProcess(writerIndex))
				for index := range s.instanceCount {
					s.getProcess(index).pollKey(ctx, "polled")
				}
			}
		}, func(*process) {})
	})
	requireNoViolation(t, s)
}
