package expiry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// runElection passes a function that returns a candidate that was declared age ago. All candidates share one object.
func runElection(t *testing.T, test func(t *testing.T, newCandidate func(age time.Duration) *candidate)) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		resolver := engine.UnwrapHandle(database.OpenInstance().DB).GetResolver()
		var lastID uint64
		test(t, func(age time.Duration) *candidate {
			lastID++
			name := resolver.Partitions.Directory.Names.GetScheduleName([8]byte{})
			return &candidate{store: resolver.Store, name: name, id: lastID, probeInterval: fleetProbeInterval, countedAt: time.Now(), declaredAt: time.Now().Add(-age)}
		})
	})
}

func requireProbeResult(t *testing.T, c *candidate, isLeaderExpected bool) {
	t.Helper()
	if isLeader, err := c.probeLeader(t.Context()); err != nil || isLeader != isLeaderExpected {
		t.Fatalf("candidate %d: isLeader=%t err=%v, expected isLeader=%t", c.id, isLeader, err, isLeaderExpected)
	}
}

func TestFirstProbeTakesOverOncePerLeaderTimeout(t *testing.T) {
	runElection(t, func(t *testing.T, newCandidate func(time.Duration) *candidate) {
		first, second := newCandidate(0), newCandidate(0)
		requireProbeResult(t, first, true)
		first.resignLeadership(t.Context())
		requireProbeResult(t, second, false)
		requireProbeResult(t, second, true)
		second.resignLeadership(t.Context())
		time.Sleep(leaderTimeout + time.Second)
		requireProbeResult(t, newCandidate(0), true)
	})
}

func TestLeaderWhosePassHasFailedIsProvisional(t *testing.T) {
	runElection(t, func(t *testing.T, newCandidate func(time.Duration) *candidate) {
		failed, healthy := newCandidate(time.Hour), newCandidate(time.Hour)
		failed.hasFailed = true
		requireProbeResult(t, failed, true)
		requireProbeResult(t, healthy, true)
		requireProbeResult(t, failed, false)
		if failed.hasFailed {
			t.Error("hasFailed=true beside a working leader, expected false")
		}
	})
}

func TestLostProbeLengthensIntervalOnlyAtHighRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for probeCount, expected := range map[uint64]time.Duration{0: fleetProbeInterval, 1: fleetProbeInterval, 20: 2 * fleetProbeInterval} {
			c := &candidate{probeInterval: fleetProbeInterval, probedAt: time.Now().Add(-fleetProbeInterval)}
			if c.adaptProbeInterval(electionState{probeCount: probeCount}, false); c.probeInterval != expected {
				t.Errorf("probeCount=%d: probeInterval=%v, expected %v", probeCount, c.probeInterval, expected)
			}
		}
	})
}
