package scenario_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

const readLeaseDuration = 4 * time.Second

// leasedFleet has a lease on the first partition, and a sub-lease on each of its slices.
type leasedFleet struct {
	*replicaFleet
	clocks []machineClock
	// wallOffset and slowdownPercent apply to all members.
	wallOffset, slowdownPercent atomic.Int64
}

// machineClock is the clock of one member. stoppedAt has nil while it runs.
type machineClock struct {
	machineID uint64
	stoppedAt *atomic.Pointer[time.Time]
}

// runWithReadLeases gives each member a machine of its own.
func runWithReadLeases(t *testing.T, script func(f *leasedFleet)) {
	runOnMachines(t, []uint64{1, 2, 3, 4, 5}, script)
}

// runOnMachines gives the members machineIDs, in their order.
func runOnMachines(t *testing.T, machineIDs []uint64, script func(f *leasedFleet)) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a1=old", "a2=old", "a7=old")
		f := &leasedFleet{}
		f.replicaFleet = c.openReplicaFleet(func(settings *config.Config) {
			f.configureMember(settings, machineIDs[len(f.clocks)])
		})
		f.readUntilLeased(f.caller, "a1", "a7")
		script(f)
	})
}

func (f *leasedFleet) configureMember(settings *config.Config, machineID uint64) {
	stoppedAt := new(atomic.Pointer[time.Time])
	f.clocks = append(f.clocks, machineClock{machineID, stoppedAt})
	settings.ClockID, settings.ReadLeaseDuration, settings.MinLeasedReadCount = machineID, readLeaseDuration, 1
	settings.GetElapsedTime = func(since time.Time) time.Duration {
		if end := stoppedAt.Load(); end != nil {
			return max(end.Sub(since), 0)
		}
		return time.Since(since) * time.Duration(100-f.slowdownPercent.Load()) / 100
	}
	settings.GetWallTime = func() time.Time { return time.Now().Add(time.Duration(f.wallOffset.Load())) }
}

// getOptions returns those of a further member on the machine machineID.
func (f *leasedFleet) getOptions(machineID uint64) []ledger.Option {
	return []ledger.Option{withFixedSlices, func(settings *config.Config) { f.configureMember(settings, machineID) }}
}

// suspendHolder keeps the owner from noticing a revocation.
func (f *leasedFleet) suspendHolder() {
	time.AfterFunc(2*readLeaseDuration, f.owner.SuspendRequests(f.matchHead(scenario.MethodGet, "a")).ReleaseRequests)
}

// stopClock stops the clock of all members on the machine of m.
func (f *leasedFleet) stopClock(m *member) {
	for _, clock := range f.clocks {
		if clock.machineID == m.getResolver().Settings.ClockID {
			clock.stoppedAt.Store(new(time.Now()))
		}
	}
}

// removeSlices makes the owner answer all reads.
func (f *leasedFleet) removeSlices() {
	start := f.loadHead("a").Keys.Start
	known := f.owner.getPeers().SliceMaps.GetSliceMap(start)
	known.Version, known.Slices = known.Version+1, nil
	for _, m := range f.members {
		m.getPeers().SliceMaps.StoreSliceMap(start, known)
	}
}

// readUntilLeased returns when reader has read all of keys in less time than one store request takes.
func (f *leasedFleet) readUntilLeased(reader *member, keys ...string) {
	f.t.Helper()
	for deadline := time.Now().Add(10 * readLeaseDuration); time.Now().Before(deadline); time.Sleep(scenario.RoundTrip) {
		startedAt := time.Now()
		for _, key := range keys {
			_, err := reader.GetEntry(f.t.Context(), key)
			requireNoError(f.t, err)
		}
		if time.Since(startedAt) < scenario.RoundTrip/4 {
			return
		}
	}
	f.t.Fatalf("keys=%q are not read from memory", keys)
}

func (f *leasedFleet) cutLink(first, second *member) {
	f.network.SetLinkCut(first.Node, second.Node, true)
	f.network.SetLinkCut(second.Node, first.Node, true)
}

func (f *leasedFleet) getLease() head.ReadLease { return f.loadHead("a").Head.Lease }

func TestLeasedReadWaitsForNoStoreRequestAtAnyMember(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		requireEqual(f.t, "stored duration", f.getLease().Duration, readLeaseDuration)
		for _, hasReplicas := range []bool{true, false} {
			for index, m := range f.members {
				f.readUntilLeased(m, "a1", "a7")
				pair := fmt.Sprint("a1=", hasReplicas, index)
				f.caller.commitValues(pair)
				m.requireValues(pair)
			}
			f.removeSlices()
		}
	})
}

// A store-only reader would otherwise see the new value before a replica returns the old one.
func TestPutIsNotSentBeforeInvalidationIsAcknowledged(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		invalidation := f.owner.suspendCalls("a1")
		f.owner.ClearRequests()
		f.owner.startTransaction(putValues("a1=new"))
		waitForChannel(f.t, "invalidation", invalidation.matched)
		time.Sleep(2 * scenario.RoundTrip)
		requireEqual(f.t, "PUTs", len(f.owner.GetRequests(f.matchHead(scenario.MethodPut, "a"))), 0)
		invalidation.releaseCalls()
		time.Sleep(2 * scenario.RoundTrip)
		f.caller.requireValues("a1=new")
	})
}

func TestLeasedViewServesNoOtherKeyThatHasChanged(t *testing.T) {
	for _, key := range []string{"a2", "a7"} {
		runWithReadLeases(t, func(f *leasedFleet) {
			f.owner.commitValues(key + "=new")
			requireEqual(f.t, "values", f.caller.readInOrder("a1", key, func() {}), [2]string{"old", "new"})
		})
	}
}

func TestLeasedReadSeesFlipOfIntent(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		ledger.WithStatusPlacement(ledger.DedicatedStatus)(f.upper.getResolver().Settings) // Each write is then an intent first.
		for index, keys := range [][2]string{{"a1", "b"}, {"c", "a1"}, {"a7", "a1"}} {
			pairs := []string{fmt.Sprint(keys[0], "=", index), fmt.Sprint(keys[1], "=", index)}
			f.upper.commitValues(pairs...)
			f.caller.requireValues(pairs...)
		}
	})
}

// Each fault leaves a member that could answer from its memory, and is followed by a commit.
func TestNoLeasedReadIsStaleAfterFault(t *testing.T) {
	const pair = "a1=new"
	for name, commitAfterFault := range map[string]func(f *leasedFleet){
		"store-only writer": func(f *leasedFleet) { f.operator.commitValues(pair) },
		"replica is cut off": func(f *leasedFleet) {
			f.cutLink(f.owner, f.lower)
			f.owner.commitValues(pair)
		},
		"holder misses its revocation": func(f *leasedFleet) {
			f.suspendHolder()
			f.operator.commitValues(pair)
		},
		"holder without replicas misses its revocation": func(f *leasedFleet) {
			f.removeSlices()
			f.readUntilLeased(f.caller, "a1")
			f.suspendHolder()
			f.operator.commitValues(pair)
		},
		"successor has a shorter duration": func(f *leasedFleet) {
			f.suspendHolder()
			f.openInstance(ledger.WithReadLeases(config.MinReadLeaseDuration)).commitValues(pair)
		},
		"holder is killed": func(f *leasedFleet) {
			f.owner.killMember()
			f.upper.commitValues(pair)
		},
		"holder closes": func(f *leasedFleet) {
			requireNoError(f.t, f.owner.Close(f.t.Context()))
			f.upper.commitValues(pair)
		},
		"holder resigns": func(f *leasedFleet) {
			f.cutLink(f.owner, f.lower)
			f.owner.getMesh().Resign()
			f.upper.commitValues(pair)
		},
		"successor is cut off from the holder": func(f *leasedFleet) {
			f.upper.SetCut(true, true)
			f.upper.commitValues(pair)
		},
		"split": func(f *leasedFleet) {
			f.splitAt("a05")
			f.operator.commitValues(pair)
		},
		"merge": func(f *leasedFleet) {
			f.operator.commitValues("a0=old")
			f.splitAt("a05")
			f.readUntilLeased(f.caller, "a0", "a1")
			f.mergeBusyHead("a0", "a1")
			f.upper.commitValues(pair)
		},
		"replica's clock stops": func(f *leasedFleet) {
			f.stopClock(f.lower)
			f.cutLink(f.owner, f.lower)
			f.owner.commitValues(pair)
		},
		"holder's clock stops": func(f *leasedFleet) {
			f.stopClock(f.owner)
			f.suspendHolder()
			f.operator.commitValues(pair)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithReadLeases(t, func(f *leasedFleet) {
				f.readUntilLeased(f.lower, "a1")
				commitAfterFault(f)
				f.caller.requireValues(pair)
				f.lower.requireValues(pair)
			})
		})
	}
}

// The reader's first reading of the replica's clock follows the stop, and so shows none of it.
func TestLeaseIsNotUsedWithClockReadingAfterItsRenewal(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		f.cutLink(f.owner, f.lower)
		time.Sleep(scenario.RoundTrip)
		f.stopClock(f.lower)
		f.owner.commitValues("a1=new")
		f.upper.getPeers().Leases.MakeClockCheck(f.t.Context(), f.lower.findUnit())
		time.Sleep(scenario.RoundTrip / 10)
		f.upper.requireValues("a1=new")
	})
}

func TestLeasedReadSeesPutThatAppliesWithoutReply(t *testing.T) {
	for _, hasReplicas := range []bool{true, false} {
		runWithReadLeases(t, func(f *leasedFleet) {
			if !hasReplicas {
				f.removeSlices()
				f.readUntilLeased(f.caller, "a1")
			}
			time.AfterFunc(readLeaseDuration, f.owner.SuspendReplies(f.matchHead(scenario.MethodGet, "a")).ReleaseRequests)
			put := f.owner.SuspendReplies(f.matchHead(scenario.MethodPut, "a"))
			defer put.ReleaseRequests()
			f.owner.startTransaction(putValues("a1=new"))
			f.waitForMatch(put)
			time.Sleep(scenario.RoundTrip)
			f.requireValues("a1=new")
			f.caller.requireValues("a1=new")
		})
	}
}

func TestLeasedHistoryHasLastCommit(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		f.owner.commitValues("a1=new")
		var values []string
		startedAt := time.Now()
		for entry, err := range f.caller.ScanHistory(f.t.Context(), "a1", ledger.HistoryQuery{Reverse: true, Limit: 5}) {
			requireNoError(f.t, err)
			values = append(values, string(entry.Value))
		}
		requireEqual(f.t, "values", fmt.Sprint(values), "[new old]")
		requireEqual(f.t, "has waited for the store", time.Since(startedAt) >= scenario.RoundTrip, false)
	})
}

func TestOnlyApplicationReadsOfThePresentUseLease(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		useCount := f.sumCounters("read_lease:used")
		commit := f.caller.commitTransaction(func(tx *ledger.Tx) error {
			value, err := tx.GetValue("a1")
			tx.PutValue("b", value)
			return err
		})
		_, err := f.caller.GetEntry(f.t.Context(), "a1", ledger.AsOf(commit.Timestamp))
		requireNoError(f.t, err)
		f.caller.openSnapshot()
		requireEqual(f.t, "leased reads", f.sumCounters("read_lease:used"), useCount)
	})
}

func TestLeaseIsRemovedWhenIdleAndAtClose(t *testing.T) {
	runWithReadLeases(t, func(f *leasedFleet) {
		time.Sleep(2 * readLeaseDuration)
		requireEqual(f.t, "lease of an idle head", f.getLease(), head.ReadLease{})
		f.readUntilLeased(f.caller, "a1")
		requireNoError(f.t, f.owner.Close(f.t.Context()))
		requireEqual(f.t, "lease after Close", f.getLease(), head.ReadLease{})
	})
}

func TestDatabaseOfFormat2GetsNoLease(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		f := c.openFleet(3, ledger.WithReadLeases(time.Second))
		for range 100 {
			f.members[0].requireValues("a=" + absent)
		}
		requireEqual(c.t, "format", c.loadHead("a").FormatVersion, 2)
		requireEqual(c.t, "queries that accept a lease", f.sumCounters("read_lease:missed")+f.sumCounters("read_lease:used"), 0)
	}, func(settings *config.Config) { settings.CreationFormatVersion = 2 })
}
