package scenario_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// replicaFleet has a member for each role. lower answers the reads below "a5" of the first partition, and upper the others.
type replicaFleet struct {
	*fleet
	owner, lower, upper, caller *member
	// validator may be nil.
	validator *member
}

func withFixedSlices(settings *config.Config) { settings.SlicePlanInterval = time.Hour }

func (c *cluster) openReplicaFleet(options ...ledger.Option) *replicaFleet {
	c.t.Helper()
	f := &replicaFleet{fleet: c.openFleet(5, append(options, withFixedSlices)...)}
	f.owner, f.caller = f.selectRoles("a", "b")
	others := slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m == f.owner || m == f.caller })
	f.lower, f.upper = others[0], others[1]
	f.assignSlices(f.lower, f.upper)
	return f
}

func (m *member) getPeers() *peer.Service { return m.getResolver().Partitions.Peers }

// findUnit returns a unit that is placed on m.
func (m *member) findUnit() uint64 {
	for unit := uint64(1); ; unit++ {
		if id, _ := m.getMesh().FindOwner(unit); id == m.getMesh().GetSelf() {
			return unit
		}
	}
}

func (f *replicaFleet) addValidator() {
	index := slices.IndexFunc(f.members, func(m *member) bool { return !slices.Contains([]*member{f.owner, f.lower, f.upper, f.caller}, m) })
	f.validator = f.members[index]
	f.assignSlices(f.lower, f.upper)
}

// assignSlices gives every member a slice map whose units are placed on lower and upper.
func (f *replicaFleet) assignSlices(lower, upper *member) {
	keys, cut := f.loadHead("a").Keys, makeInternalKey("a5")
	assigned := f.owner.getPeers().SliceMaps.GetSliceMap(keys.Start).ReplaceSlices([]slicing.Slice{
		{Keys: keyrange.Range{Start: keys.Start, End: cut}, Units: []uint64{lower.findUnit()}}, {Keys: keyrange.Range{Start: cut, End: keys.End}, Units: []uint64{upper.findUnit()}},
	}, 0, nil)
	if f.validator != nil {
		assigned.Version, assigned.Validator = assigned.Version+1, f.validator.findUnit()
	}
	for _, m := range f.members {
		m.getPeers().SliceMaps.StoreSliceMap(keys.Start, assigned)
	}
}

func TestReplicaConfirmsEachStrongReadThroughTheOwner(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		for _, pair := range []string{"a1=1", "a1=2", "a1=3"} {
			c.operator.commitValues(pair)
			f.caller.requireValues(pair)
		}
		requireEqual(c.t, "reads at the replica", f.lower.getCounter("replica:read"), 3)
		requireEqual(c.t, "GETs by the replica", len(f.lower.GetRequests(c.matchHead(scenario.MethodGet, "a"))), 0)
	})
}

func TestValidatorConfirmsStrongReadsInPlaceOfOwner(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		f.addValidator()
		for _, pair := range []string{"a1=1", "a1=2", "a1=3"} {
			c.operator.commitValues(pair)
			f.caller.requireValues(pair)
		}
		requireEqual(c.t, "calls of the validator", f.validator.getCounter("replica:validated"), 3)
		requireEqual(c.t, "GETs by the owner", len(f.owner.GetRequests(c.matchHead(scenario.MethodGet, "a"))), 0)
		f.validator.killMember()
		c.operator.commitValues("a1=4")
		f.caller.requireValues("a1=4")
	})
}

func TestReplicaLoadsNodesThatOwnerAnnounces(t *testing.T) {
	for _, hasValidator := range []bool{false, true} {
		runScenario(t, threePartitions, func(c *cluster) {
			f := c.openReplicaFleet()
			if hasValidator {
				f.addValidator()
			}
			f.caller.startWaiting("a0") // The replica then follows the head.
			f.owner.commitValues(formatKeys("a%03d=value", 200)...)
			time.Sleep(time.Second)
			requireNoError(c.t, f.owner.flushView(c.loadHead("a")))
			time.Sleep(time.Second)
			f.lower.requireEvent("replica:node_prefetched")
		}, withSmallNodes)
	}
}

func TestReplicaAnswersNoReadFromEarlierCallToOwner(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		f.owner.commitValues("a1=1")
		f.caller.requireValues("a1=1")
		defer f.lower.SuspendRequests(c.matchHead(scenario.MethodGet, "a")).ReleaseRequests()
		earlier := f.lower.suspendCallReplies("a2-first")
		f.caller.startReading("a2-first")
		waitForChannel(c.t, "reply of the owner", earlier.matched)
		f.owner.commitValues("a1=2")
		result := f.caller.startReading("a1")
		time.Sleep(scenario.RoundTrip / 10)
		earlier.releaseCalls()
		requireEqual(c.t, "result", <-result, "a1=2")
	})
}

func TestReplicaReadsStoreIfOwnerIsLate(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		f.caller.requireValues("a1=" + absent)
		defer f.lower.suspendCalls(makeInternalKey("a5")).releaseCalls()
		for _, pair := range []string{"a1=1", "a1=2"} {
			c.operator.commitValues(pair)
			f.caller.requireValues(pair)
		}
		requireEqual(c.t, "bypasses", f.lower.getCounter("replica:owner_bypassed"), 2)
		requireEqual(c.t, "hedges", f.caller.getCounter("replica:hedged"), 0)
	})
}

func TestLateReadIsHedgedToAnotherMember(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		c.operator.commitValues("a1=1")
		defer f.lower.suspendCalls(makeInternalKey("a5")).releaseCalls()
		defer f.lower.SuspendRequests(c.matchHead(scenario.MethodGet, "a")).ReleaseRequests()
		f.caller.requireValues("a7=" + absent) // It loads the directory.
		startedAt := time.Now()
		f.caller.requireValues("a1=1")
		if elapsed, limit := time.Since(startedAt), time.Duration(2*policy.OwnerReplyTimeout)+2*scenario.RoundTrip; elapsed > limit {
			c.t.Errorf("the read took %v, expected at most %v", elapsed, limit)
		}
		f.caller.requireEvent("replica:hedged")
	})
}

func TestReadContinuesInItsRevisionAtReplicaOfNextKey(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		f.caller.commitValues("a1=1", "a7=1")
		values := f.caller.readInOrder("a1", "a7", func() {
			f.owner.commitValues("a1=2", "a7=2")
			f.owner.requireValues("a7=2") // The upper replica now has only a later revision.
		})
		requireEqual(c.t, "values", values, [2]string{"1", "1"})
		requireEqual(c.t, "further reads at the first replica", f.lower.getCounter("replica:revision_read"), 0)
	})
}

func TestReplicaHidesNoIntentOfAnotherSlice(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		c.commitWithoutResolving(putValues("a7=1", "b=1"), withDedicatedStatus, withLongExpiry)
		requireEqual(c.t, "values", f.caller.readInOrder("a1", "a7", func() {}), [2]string{absent, "1"})
		requireEqual(c.t, "listing", formatEntries(f.caller.listPage(ledger.Query{Start: "a", End: "a9", Limit: 10}, "").Entries), "a7=1")
	})
}

func TestListingAcrossSlicesSurvivesMovesAndDeathsOfReplicas(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		pairs := formatKeys("a%02d=value", 90)
		c.operator.commitValues(pairs...)
		c.flushHead("a")
		f := c.openReplicaFleet()
		for index, change := range []func(){func() {}, func() { f.assignSlices(f.upper, f.lower) }, f.lower.killMember, f.upper.killMember, f.owner.killMember} {
			change()
			pairs[40+index], pairs[51+index] = fmt.Sprintf("a%d=new", 40+index), fmt.Sprintf("a%d=new", 51+index)
			c.operator.commitValues(pairs[40+index], pairs[51+index])
			query := ledger.Query{Start: "a", End: "a9", Limit: 35}
			requireEqual(c.t, "listing", f.caller.listRemainder(query, f.caller.listPage(query, "")), joinPairs(pairs))
			if index == 0 {
				requireEqual(c.t, "nodes loaded by the owner and the caller", f.owner.getCounter("cache.lookups:node_miss")+f.caller.getCounter("cache.lookups:node_miss"), 0)
			}
		}
	}, withSmallNodes)
}

func TestSnapshotReadsOlderVersionThroughReplica(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		first := c.operator.commitValues("a1=1")
		c.flushHead("a")
		c.operator.commitValues("a1=2")
		f := c.openReplicaFleet()
		value, err := formatValue(f.caller.GetValue(c.t.Context(), "a1", ledger.AsOf(first.Timestamp)))
		requireNoError(c.t, err)
		requireEqual(c.t, "value", value, "1")
		requireEqual(c.t, "nodes loaded by the caller", f.caller.getCounter("cache.lookups:node_miss"), 0)
	})
}

func TestSlicesFollowReadsAndSplits(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(6, func(settings *config.Config) { settings.MinReplicaReadRate = 2 })
		readFor := func(duration, interval time.Duration) {
			for index := range int(duration / interval) {
				f.members[index%len(f.members)].startReading(fmt.Sprintf("a%02d", index*37%97))
				time.Sleep(interval)
			}
		}
		getSlices := func(key string) []slicing.Slice {
			return f.members[0].getPeers().SliceMaps.GetSliceMap(c.loadHead(key).Keys.Start).Slices
		}
		readFor(5*time.Second, 200*time.Millisecond)
		requireEqual(c.t, "slices under light load", len(getSlices("a")), 0)
		readFor(7*time.Second, 10*time.Millisecond)
		before := getSlices("a")
		if len(before) < 3 || len(before) > 2*len(f.members) {
			c.t.Fatalf("slices=%v, expected about one per member", before)
		}
		ownerReadCount := f.sumCounters("owner:read")
		readFor(time.Second, 10*time.Millisecond)
		requireEqual(c.t, "reads at the owner", f.sumCounters("owner:read"), ownerReadCount)
		c.splitAt("a05")
		readFor(time.Second, 10*time.Millisecond)
		if after := getSlices("a99"); len(after) == 0 || !reflect.DeepEqual(after[len(after)-1], before[len(before)-1]) {
			c.t.Errorf("slices=%v after the split, expected the last of %v", after, before)
		}
	})
}

// The replica searches its last revision while it waits for the owner. After a flush, the key is in the buffer of neither revision.
func TestReplicaSearchesAgainAfterChange(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		runScenario(t, threePartitions, func(c *cluster) {
			f := c.openReplicaFleet()
			f.caller.requireValues("a1=" + absent)
			f.owner.commitTransaction(joinClosures(putValues("a0=0"), insertValue("a1", "1"))) // The commit record is in the history of a0.
			if isFlushed {
				c.flushHead("a1")
			}
			f.caller.requireValues("a1=1")
		})
	}
}
