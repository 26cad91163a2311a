package mesh

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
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

// A third member joins 25 s after the others, so its predecessor checks it 25 s after that one has given its own proof.
func TestRevocationBeforeThatOfPredecessorEndsInTime(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "revoked-members-keep-access")
	runFleet(t, 2, func(_ *testing.T, f *testFleet) {
		time.Sleep(25 * time.Second)
		revoked := f.startInstances(1)[0]
		f.waitForRoster(f.instances, 20*time.Second)
		time.Sleep(5 * time.Second)
		writer, _ := f.separateMember(revoked.membership.listSuccessors(1)[0].ID)
		predecessor, _ := f.separateMember(writer.membership.listSuccessors(1)[0].ID)
		revoked.isReadOnly.Store(true)
		const interval = 45 * time.Second
		time.Sleep(interval)
		predecessor.isReadOnly.Store(true)
		duration := interval + f.waitUntil("the first revoked member is removed", 75*time.Second, func() bool {
			return !slices.Contains(writer.view.Load().ids, revoked.GetSelf())
		})
		if duration > 75*time.Second {
			expectation.Errorf("duration=%v, expected at most 75 s", duration)
		}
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
