package scenario_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// addRemoteWorker returns a new member on machine 2 that does not own the first partition.
func (f *leasedFleet) addRemoteWorker() *member {
	for {
		remote := f.openMember(f.getOptions(2)...)
		time.Sleep(joinTime)
		if owner, _ := remote.getMesh().FindOwner(peer.HashHead(f.loadHead("a").Keys.Start)); owner == f.owner.getMesh().GetSelf() {
			return remote
		}
		requireNoError(f.t, remote.Close(f.t.Context()))
	}
}

// runOnSharedMachine puts the holder, the replicas and the callers on one machine, and remote on another.
func runOnSharedMachine(t *testing.T, hasReplicas bool, script func(f *leasedFleet, remote *member, local []*member)) {
	runOnMachines(t, []uint64{1, 1, 1, 1, 1}, func(f *leasedFleet) {
		remote, local := f.addRemoteWorker(), f.members
		if f.assignSlices(f.lower, f.upper); !hasReplicas {
			f.removeSlices()
		}
		for range 3 { // The first reads only start the search for a witness.
			for _, m := range local {
				f.readUntilLeased(m, "a1")
			}
			time.Sleep(scenario.RoundTrip)
		}
		script(f, remote, local)
	})
}

// A pause of a virtual machine stops the clocks of the caller, the replica and the holder together.
func TestStoppedClockOfSharedMachineGivesNoStaleRead(t *testing.T) {
	for _, hasReplicas := range []bool{true, false} {
		for _, isWitnessReachable := range []bool{true, false} {
			t.Run(fmt.Sprint("hasReplicas=", hasReplicas, ",isWitnessReachable=", isWitnessReachable), func(t *testing.T) {
				runOnSharedMachine(t, hasReplicas, func(f *leasedFleet, remote *member, local []*member) {
					_, err := f.owner.getResolver().Partitions.LoadHeadByStart(f.t.Context(), f.loadHead("a").Keys.Start) // The renewal follows all readings.
					requireNoError(f.t, err)
					f.stopClock(f.owner)
					f.suspendHolder()
					remote.SetCut(!isWitnessReachable, !isWitnessReachable)
					f.operator.commitValues("a1=new")
					for range 20 { // Each check repeats the search for a witness if that is due.
						for _, m := range local {
							go m.getPeers().Leases.MakeClockCheck(f.t.Context(), f.owner.findUnit())
						}
						time.Sleep(2 * scenario.RoundTrip)
					}
					var results []<-chan string // A read that waits for the store would end the pause for all later ones.
					for _, m := range local {
						results = append(results, m.startReading("a1"))
					}
					for _, result := range results {
						requireEqual(f.t, "entries", waitForChannel(f.t, "read", result), "a1=new")
					}
				})
			})
		}
	}
}

func TestFleetOnOneMachineUsesLeasesUntilAnotherMachineJoins(t *testing.T) {
	for _, isWorker := range []bool{true, false} {
		runOnMachines(t, []uint64{1, 1, 1, 1, 1}, func(f *leasedFleet) {
			f.removeSlices()
			f.readUntilLeased(f.owner, "a1")
			startedAt := time.Now()
			f.owner.requireValues("a1=old")
			requireEqual(f.t, "duration of a read at the holder", time.Since(startedAt), 0)

			if isWorker {
				f.addRemoteWorker()
			} else {
				f.openMember(append(f.getOptions(2), ledger.WithoutPeerWork())...)
				time.Sleep(joinTime)
			}
			f.readUntilLeased(f.owner, "a1")
			time.Sleep(scenario.RoundTrip)
			f.readUntilLeased(f.owner, "a1")
			f.stopClock(f.owner)
			f.suspendHolder()
			f.operator.commitValues("a1=new")
			f.owner.requireValues("a1=new")
		})
	}
}

// The holder makes no read of its own between the arrival of the other machine and the pause.
func TestFirstReadAfterAnotherMachineHasJoinedNeedsWitness(t *testing.T) {
	runOnMachines(t, []uint64{1, 1, 1, 1, 1}, func(f *leasedFleet) {
		f.removeSlices()
		f.readUntilLeased(f.owner, "a1")
		f.addRemoteWorker()
		for range 2 {
			f.readUntilLeased(f.caller, "a1")
			time.Sleep(scenario.RoundTrip)
		}
		f.stopClock(f.owner)
		f.suspendHolder()
		f.operator.commitValues("a1=new")
		f.owner.requireValues("a1=new")
	})
}
