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
					f.stopClock(f.owner)
					f.suspendHolder()
					if !isWitnessReachable {
						remote.SetCut(true, true)
						for range 3 { // The reads repeat the search for a witness.
							for _, m := range local {
								m.startReading("a1")
							}
							time.Sleep(time.Second)
						}
					}
					f.operator.commitValues("a1=new")
					for _, m := range local {
						m.requireValues("a1=new")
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
