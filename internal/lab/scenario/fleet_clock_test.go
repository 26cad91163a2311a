package scenario_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// The store's time shows only the last two of these offsets.
var memberClockOffsets = []time.Duration{-150 * time.Millisecond, 150 * time.Millisecond, -1800 * time.Millisecond, 1800 * time.Millisecond, -time.Hour, 9000 * time.Hour}

// clockedFleet is members whose store reports its time with an uncertainty of 2 s.
type clockedFleet struct {
	*cluster
	network *memnet.Network
	members []*clockedInstance
	// lastCommit is the last of commitCount commits of requireOrderedCommit.
	lastCommit  ledger.Commit
	commitCount int
}

// runWithClockedFleet runs script for each of memberClockOffsets, with a partition for each commit.
func runWithClockedFleet(t *testing.T, script func(f *clockedFleet, offset time.Duration)) {
	var boundaries []string
	for index := range 100 {
		boundaries = append(boundaries, fmt.Sprintf("k%02d", index))
	}
	for _, offset := range memberClockOffsets {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runScenario(t, boundaries, func(c *cluster) {
				script(&clockedFleet{cluster: c, network: memnet.NewNetwork(1, memnet.Conditions{Delay: 300 * time.Microsecond, Jitter: 300 * time.Microsecond})}, offset)
			})
		})
	}
}

// addMember is openMember that waits until the member has measured the other clocks.
func (f *clockedFleet) addMember(clockID uint64, offsets clockOffsets) *clockedInstance {
	m := f.openMember(clockID, offsets)
	m.GetTimestamp()
	return m
}

// openMember opens a member on the machine whose wall clock is clockID.
func (f *clockedFleet) openMember(clockID uint64, offsets clockOffsets) *clockedInstance {
	return f.openMemberAt(f.network.AddNode(), clockID, offsets)
}

func (f *clockedFleet) openMemberAt(node *memnet.Node, clockID uint64, offsets clockOffsets, options ...ledger.Option) *clockedInstance {
	offsets.store, offsets.uncertainty = offsets.store+time.Second, 2*time.Second
	m := f.openClockedInstance(clockID, offsets, append(options, func(settings *config.Config) { settings.Peers = node })...)
	f.members = append(f.members, m)
	return m
}

// addMachines opens a member on a new machine for each of wallOffsets, and returns the last one.
func (f *clockedFleet) addMachines(wallOffsets ...time.Duration) (last *clockedInstance) {
	for _, offset := range wallOffsets {
		last = f.addMember(uint64(len(f.members)+1), clockOffsets{wall: offset})
	}
	return last
}

func (i *clockedInstance) stepWallClock(offset time.Duration) {
	offsets := *i.offsets.Load()
	offsets.wall = offset
	i.offsets.Store(&offsets)
}

// requireOrderedCommit commits to the next partition, so that only the clocks order the commit after the last one.
func (f *clockedFleet) requireOrderedCommit(writer *clockedInstance) {
	f.t.Helper()
	commit, err := writer.RunTransaction(f.t.Context(), putValues(fmt.Sprintf("k%02d=1", f.commitCount%100)))
	requireNoError(f.t, err)
	if commit.Timestamp <= f.lastCommit.Timestamp {
		f.t.Fatalf("offsets=%+v memberCount=%d: a commit sorts %d µs before the acknowledged one", *writer.offsets.Load(), len(f.members), f.lastCommit.Timestamp-commit.Timestamp)
	}
	f.lastCommit, f.commitCount = commit, f.commitCount+1
}

// requireExactCommit checks that a commit has the usual latency, and a timestamp within its call.
func (f *clockedFleet) requireExactCommit(writer *clockedInstance) {
	f.t.Helper()
	startedAt := time.Now()
	f.requireOrderedCommit(writer)
	if delay, latency := f.lastCommit.Timestamp.GetTime().Sub(startedAt), time.Since(startedAt); delay < -5*time.Millisecond || delay > latency || latency > 4*scenario.RoundTrip {
		f.t.Fatalf("offsets=%+v: the timestamp is %v after the start of a call of %v", *writer.offsets.Load(), delay, latency)
	}
}

func (f *clockedFleet) requireOrderFor(duration time.Duration) {
	f.t.Helper()
	for startedAt := time.Now(); time.Since(startedAt) < duration; {
		for _, m := range f.members {
			f.requireOrderedCommit(m)
		}
	}
}

func TestNewMemberUsesFleetTimeForItsFirstCommit(t *testing.T) {
	runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
		f.requireExactCommit(f.addMachines(0, 0))
		joiner := f.addMachines(offset)
		if lead := time.Until(joiner.GetTimestamp().GetTime()); lead.Abs() > 5*time.Millisecond {
			f.t.Fatalf("GetTimestamp is %v ahead of the real time, expected 0", lead)
		}
		f.requireExactCommit(joiner)
		f.requireExactCommit(f.members[0])
	})
}

func TestNewMemberReadsBeforeItHasJoined(t *testing.T) {
	runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
		f.requireExactCommit(f.addMachines(0, 0))
		startedAt := time.Now()
		f.openMember(3, clockOffsets{wall: offset}).requireValues("k00=1")
		// The descriptor, the directory page and the head each take one round trip.
		if elapsed, limit := time.Since(startedAt), 3*scenario.RoundTrip; elapsed > limit {
			f.t.Errorf("OpenDatabase and the first read took %v, expected at most %v", elapsed, limit)
		}
	})
}

func TestNewMemberTakesNoTimeBeforeMeasuring(t *testing.T) {
	for name, getTimestamp := range map[string]func(*clockedFleet, *clockedInstance) ledger.Timestamp{
		"GetTimestamp": func(_ *clockedFleet, joiner *clockedInstance) ledger.Timestamp { return joiner.GetTimestamp() },
		"commit": func(_ *clockedFleet, joiner *clockedInstance) ledger.Timestamp {
			return joiner.commitValues("k50=1").Timestamp
		},
		"read that advances a clock": func(f *clockedFleet, joiner *clockedInstance) ledger.Timestamp {
			_, err := joiner.GetRange(f.t.Context(), ledger.Query{Prefix: "k50"}, ledger.AsOf(f.lastCommit.Timestamp))
			requireNoError(f.t, err)
			return ledger.Timestamp(f.loadHead("k50").Clock)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
				f.requireExactCommit(f.addMachines(0, 0))
				startedAt := time.Now()
				taken := getTimestamp(f, f.openMember(3, clockOffsets{wall: offset})).GetTime()
				if taken.Sub(startedAt) < -5*time.Millisecond || time.Until(taken) > 5*time.Millisecond {
					f.t.Errorf("the timestamp is %v after the start of a call of %v", taken.Sub(startedAt), time.Since(startedAt))
				}
			})
		})
	}
}

func TestStepOfOneMemberClockShiftsNoTimestamp(t *testing.T) {
	for _, memberCount := range []int{2, 3, 8} {
		runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
			f.addMachines(make([]time.Duration, memberCount)...)
			time.Sleep(joinTime)
			for _, stepped := range f.members {
				for _, wallOffset := range []time.Duration{offset, 0} {
					stepped.stepWallClock(wallOffset)
					f.requireExactCommit(stepped)
					time.Sleep(15 * time.Second)
					for _, m := range f.members {
						f.requireExactCommit(m)
					}
				}
			}
		})
	}
}

// The fleet's time changes with each of the first members, since no two clocks agree.
func TestMembersKeepOrderWhileTheirMedianChanges(t *testing.T) {
	runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
		offset = min(max(offset, -900*time.Millisecond), 900*time.Millisecond)
		for _, fraction := range []float64{1, -1, 0, -0.9, -0.8, 0.7, 0.9, 0.4} {
			f.requireOrderedCommit(f.addMachines(time.Duration(fraction * float64(offset))))
			f.requireOrderFor(8 * time.Second)
		}
		for len(f.members) > 2 {
			requireNoError(f.t, f.members[0].Close(f.t.Context()))
			f.members = f.members[1:]
			f.requireOrderFor(8 * time.Second)
		}
	})
}

func TestTwoMembersOutvoteTheFirst(t *testing.T) {
	runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
		f.addMachines(offset, 0, 0)
		time.Sleep(10 * time.Second)
		for _, m := range f.members {
			f.requireExactCommit(m)
		}
	})
}

func TestMembersOfOneMachineHaveOneVote(t *testing.T) {
	runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
		f.addMachines(0, 0)
		for range 3 {
			f.requireExactCommit(f.addMember(3, clockOffsets{wall: offset}))
		}
	})
}

func TestMembersOutvoteStoreClockBeforeTheirFirstCommit(t *testing.T) {
	runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
		f.addMember(1, clockOffsets{store: offset})
		f.addMember(2, clockOffsets{store: offset}).requireRealTimestamp("a=1")
	})
}

// Alone, an instance whose clock is as slow as the store's cannot tell.
func TestMemberAsSlowAsStoreClockExpiresNothingEarly(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const maxAge, offset = 5 * time.Minute, -10 * time.Minute
		f := &clockedFleet{cluster: c, network: memnet.NewNetwork(1, memnet.Conditions{})}
		for clockID := range uint64(3) {
			f.addMember(1+clockID, clockOffsets{store: offset})
		}
		f.addMember(4, clockOffsets{wall: offset, store: offset}).requireRealTimestamp("a=1")
		expirer := c.openClockedInstance(5, clockOffsets{})
		requireNoError(c.t, expirer.DeclareRetention("a", ledger.Retention{MaxAge: maxAge}))
		requireNoError(c.t, expirer.ApplyRetention(c.t.Context()))
		expirer.requireValues("a=1")
	})
}

func TestMemberWithoutPeersKeepsFleetTime(t *testing.T) {
	runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
		survivor := f.addMachines(0, 0, offset)
		for _, m := range f.members[:2] {
			requireNoError(f.t, m.Close(f.t.Context()))
			time.Sleep(time.Minute)
			f.requireExactCommit(survivor)
		}
	})
}

// Each of two members has no estimate of the other's clock, because its calls to the other have timed out.
func TestClockStepOfIsolatedMemberShiftsNoTimestamp(t *testing.T) {
	for name, steppedIndex := range map[string]int{"first member": 0, "second member": 1} {
		t.Run(name, func(t *testing.T) {
			runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
				nodes := []*memnet.Node{f.network.AddNode(), f.network.AddNode()}
				nodes[steppedIndex].SetCut(false, true)
				for index, node := range nodes {
					f.openMemberAt(node, uint64(1+index), clockOffsets{}).GetTimestamp()
				}
				time.Sleep(joinTime)
				f.members[steppedIndex].stepWallClock(offset)
				for _, m := range f.members {
					if lead := time.Until(m.GetTimestamp().GetTime()); lead.Abs() > 5*time.Millisecond {
						f.t.Errorf("offsets=%+v: GetTimestamp is %v ahead of the real time, expected 0", *m.offsets.Load(), lead)
					}
				}
				f.requireOrderFor(time.Second)
			})
		})
	}
}

func TestNewMemberUsesFleetTimeAfterInterruption(t *testing.T) {
	suspendStore := func(joiner *clockedInstance) *scenario.Rule {
		return joiner.SuspendRequests(func(scenario.Request) bool { return true })
	}
	for name, interrupt := range map[string]func(*clockedInstance, *memnet.Node){
		"peer outage beyond the first ping timeout": func(_ *clockedInstance, node *memnet.Node) {
			node.SetPaused(true)
			time.Sleep(1900 * time.Millisecond)
			node.SetPaused(false)
		},
		"store outage": func(joiner *clockedInstance, _ *memnet.Node) {
			defer suspendStore(joiner).ReleaseRequests()
			time.Sleep(20 * time.Second)
		},
		"pause before joining": func(joiner *clockedInstance, node *memnet.Node) {
			node.SetPaused(true)
			defer node.SetPaused(false)
			defer suspendStore(joiner).ReleaseRequests()
			time.Sleep(3 * time.Minute)
		},
		"pause after joining": func(joiner *clockedInstance, node *memnet.Node) {
			node.SetPaused(true)
			defer node.SetPaused(false)
			time.Sleep(900 * time.Millisecond)
			defer suspendStore(joiner).ReleaseRequests()
			time.Sleep(20 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
				f.requireExactCommit(f.addMachines(0, 0))
				node := f.network.AddNode()
				joiner := f.openMemberAt(node, 3, clockOffsets{wall: offset}, ledger.WithOperationTimeout(4*time.Minute)) // A paused node's timers keep running.
				leads := make(chan time.Duration)
				go func() { leads <- time.Until(joiner.GetTimestamp().GetTime()) }()
				interrupt(joiner, node)
				if lead := <-leads; lead.Abs() > 5*time.Millisecond {
					f.t.Fatalf("GetTimestamp is %v ahead of the real time, expected 0", lead)
				}
				f.requireOrderFor(time.Second)
			})
		})
	}
}

func TestNewMemberWaitsOnlyForMembersThatMayBeRunning(t *testing.T) {
	for name, c := range map[string]struct {
		fail    func(*memnet.Node)
		maxWait time.Duration
	}{
		"connection refused": {(*memnet.Node).KillNode, time.Second},
		"no reply":           {func(node *memnet.Node) { node.SetCut(true, true) }, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(cluster *cluster) {
				f := &clockedFleet{cluster: cluster, network: memnet.NewNetwork(1, memnet.Conditions{})}
				node := f.network.AddNode()
				f.openMemberAt(node, 1, clockOffsets{}).GetTimestamp()
				c.fail(node)
				startedAt := time.Now()
				f.addMember(2, clockOffsets{})
				if elapsed := time.Since(startedAt); elapsed > c.maxWait {
					t.Errorf("OpenDatabase and GetTimestamp took %v, expected at most %v", elapsed, c.maxWait)
				}
			})
		})
	}
}

// Only the last member of the roster returns to its wall clock.
func TestMemberKeepsFleetTimeWhileOthersAreUnreachable(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const offset = 1500 * time.Millisecond // The store's time does not show it.
		f := &clockedFleet{cluster: c, network: memnet.NewNetwork(1, memnet.Conditions{})}
		first, node := f.addMachines(0), f.network.AddNode()
		second := f.openMemberAt(node, 2, clockOffsets{})
		requireLead := func(expected time.Duration) {
			c.t.Helper()
			if lead := time.Until(second.GetTimestamp().GetTime()); (lead - expected).Abs() > 5*time.Millisecond {
				c.t.Fatalf("GetTimestamp is %v ahead of the real time, expected %v", lead, expected)
			}
		}
		requireLead(0)
		node.SetCut(true, true)
		second.stepWallClock(offset)
		for range 12 {
			time.Sleep(time.Minute)
			requireLead(0)
		}
		node.SetCut(false, false)
		requireNoError(c.t, first.Close(c.t.Context()))
		time.Sleep(12 * time.Minute)
		requireLead(offset)
	})
}
