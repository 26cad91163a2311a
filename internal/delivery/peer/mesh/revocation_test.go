package mesh

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
)

// The revocation follows a round of proofs, which is the worst time. -mesh.members sets the size of the fleet.
func TestRevocationOfMostMembersEndsInTime(t *testing.T) {
	runFleet(t, max(*memberCount, 70), func(t *testing.T, f *testFleet) {
		time.Sleep(2 * time.Second)
		// The writers are neighbors, so that one of them precedes all revoked members.
		slices.SortFunc(f.instances, func(first, second *testInstance) int { return cmp.Compare(first.GetSelf(), second.GetSelf()) })
		writers, revoked := f.instances[:2], f.instances[2:]
		for _, member := range revoked {
			member.isReadOnly.Store(true)
		}
		t.Logf("%d revoked members are removed after %v", len(revoked), f.waitForRoster(writers, 75*time.Second))
	})
}

func TestStoreOutageStartsNoBatchOfProofs(t *testing.T) {
	const instanceCount = 20
	runFleet(t, instanceCount, func(t *testing.T, f *testFleet) {
		time.Sleep(2 * time.Second)
		for _, member := range f.instances {
			member.isReadOnly.Store(true)
		}
		time.Sleep(policy.ProofInterval + 2*policy.RosterPollInterval)
		const pollCount = 5
		f.proofPutCount.Store(0)
		time.Sleep(pollCount * policy.RosterPollInterval)
		// Each member tries one successor per interval, which the jitter can halve.
		if count, maxCount := f.proofPutCount.Load(), int64(instanceCount*policy.ProofAttemptCount*(2*pollCount+1)); count == 0 || count > maxCount {
			t.Errorf("proofPutCount=%d, expected 1 to %d", count, maxCount)
		}
	})
}
