package scenario_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// Each test here has a kind of fault that the leases of other systems have had. journal/read-leases.md lists the kinds.

// requireValuesEverywhere reads at the caller, the replicas and the owner.
func (f *leasedFleet) requireValuesEverywhere(pairs ...string) {
	f.t.Helper()
	for _, m := range []*member{f.caller, f.lower, f.upper, f.owner} {
		m.requireValues(pairs...)
	}
}

func TestLeasedTransactionIsAtomicWhenLeaseEndsBetweenItsReads(t *testing.T) {
	for name, endLease := range map[string]func(f *leasedFleet){
		"expiry": (*leasedFleet).suspendHolder,
		"split":  func(f *leasedFleet) { f.splitAt("a15") },
	} {
		for _, secondKey := range []string{"a2", "a7"} {
			t.Run(name+","+secondKey, func(t *testing.T) {
				runWithReadLeases(t, func(f *leasedFleet) {
					values := f.caller.readInOrder("a1", secondKey, func() {
						endLease(f)
						f.operator.commitValues("a1=new", secondKey+"=new")
					})
					requireEqual(f.t, "value of "+secondKey, values[1], values[0])
				})
			})
		}
	}
}

// The holder of the upper head sees neither the Freeze nor the Absorb.
func TestMergeWaitsForLeaseOfUpperHead(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		f.operator.commitValues("b=old")
		holder := f.findOwner(f.caller, "b")
		for _, m := range f.members {
			f.readUntilLeased(m, "b")
		}
		time.AfterFunc(3*readLeaseDuration, holder.SuspendRequests(f.matchHead(scenario.MethodGet, "b")).ReleaseRequests)
		f.removeLeaseOfFirstHead()
		f.mergeBusyHead("a", "b")
		f.operator.commitValues("b=new")
		f.requireValuesEverywhere("b=new")
	})
}

// removeLeaseOfFirstHead keeps a later write of that head from waiting.
func (f *leasedFleet) removeLeaseOfFirstHead() {
	f.operator.commitValues("a2=new")
	requireEqual(f.t, "lease of the first head", f.getLease(), head.ReadLease{})
}

func TestFrozenHeadGetsNoLease(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		f.operator.commitValues("b=old")
		start := f.loadHead("b").Keys.Start
		absorption := f.pauseMerge("b", 1)
		for startedAt := time.Now(); time.Since(startedAt) < 2*readLeaseDuration; time.Sleep(scenario.RoundTrip) {
			f.caller.requireValues("b=old")
		}
		frozen, err := f.operator.getResolver().Partitions.LoadHeadByStart(f.t.Context(), start)
		requireNoError(f.t, err)
		requireEqual(f.t, "lease of the frozen head", frozen.Head.Lease, head.ReadLease{})
		absorption.ReleaseRequests()
		f.operator.commitValues("b=new")
		f.requireValuesEverywhere("b=new")
	})
}

// The successor has timed out its request for a release, which arrives after its commit. The holder then acquires another lease.
func TestLateReleaseRevivesNoLease(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		first := f.getLease()
		release := f.upper.suspendCalls(string(binary.AppendUvarint(nil, first.ID)))
		f.suspendHolder()
		f.upper.getResolver().Partitions.Writers.RemoveOtherLease(f.t.Context(), f.loadHead("a"))
		waitForChannel(f.t, "request for a release", release.matched)
		f.operator.commitValues("a1=new")
		release.releaseCalls()
		f.requireValuesEverywhere("a1=new")
		f.readUntilLeased(f.caller, "a1")
		requireEqual(f.t, "has the first ID", f.getLease().ID == first.ID, false)
		f.requireValuesEverywhere("a1=new")
	})
}

// The replica still has a sub-lease of the killed process, of which the restarted one knows nothing.
func TestRestartedHolderWaitsForItsEarlierSubLeases(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		f.readUntilLeased(f.lower, "a1")
		f.owner.killMember()
		restarted := f.openMember(f.getOptions(f.owner.getResolver().Settings.ClockID)...)
		restarted.commitValues("a1=new")
		f.lower.requireValues("a1=new")
		f.caller.requireValues("a1=new")
	})
}

// The next holder and the replica have cached a revision from before the commit.
func TestNewLeaseServesNoEarlierRevision(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		for _, m := range f.members {
			m.loadView(makeInternalKey("a1"))
		}
		f.owner.killMember()
		f.operator.commitValues("a1=new")
		for range 2 {
			f.caller.requireValues("a1=new")
			f.readUntilLeased(f.caller, "a1")
		}
		f.lower.requireValues("a1=new")
	})
}

func TestStepOfWallClockExtendsNoLease(t *testing.T) {
	runOnMachines(t, []uint64{1, 1, 1, 1, 1}, func(f *leasedFleet) {
		f.wallOffset.Store(int64(-time.Second - readLeaseDuration))
		f.suspendHolder()
		f.operator.commitValues("a1=new")
		f.requireValuesEverywhere("a1=new")
	})
}

// All members share a clock that is 9% slow, so only the writer's margin protects the reads.
func TestWriterWaitsForLeaseOnSlowClock(t *testing.T) {
	runOnMachines(t, []uint64{1, 1, 1, 1, 1}, func(f *leasedFleet) {
		f.removeSlices()
		f.slowdownPercent.Store(9)
		start := f.loadHead("a").Keys.Start
		f.readUntilLeased(f.owner, "a1")
		revocation := f.operator.SuspendRequests(f.matchHead(scenario.MethodPut, "a"))
		commit := f.operator.startTransaction(putValues("a1=new"))
		f.waitForMatch(revocation)
		_, err := f.owner.getResolver().Partitions.LoadHeadByStart(f.t.Context(), start) // It renews the lease.
		requireNoError(f.t, err)
		f.suspendHolder()
		revocation.ReleaseRequests()
		commit.requireCommit()
		f.owner.requireValues("a1=new")
	})
}

func TestClosedReplicaDelaysNoPut(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		requireNoError(f.t, f.lower.Close(f.t.Context()))
		f.owner.commitValues("a1=new")
		requireEqual(f.t, "unacknowledged invalidations", f.owner.getCounter("read_lease:unacknowledged"), 0)
	})
}
