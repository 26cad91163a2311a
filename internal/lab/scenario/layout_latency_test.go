package scenario_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// runOpenLoop starts one transaction per interval on the members in turn, and returns their sorted latencies.
func runOpenLoop(members []*member, interval, duration time.Duration, getClosure func(index int) closure) []time.Duration {
	latencies := make([]time.Duration, duration/interval)
	var group sync.WaitGroup
	for index := range latencies {
		group.Go(func() {
			m, startedAt := members[index%len(members)], time.Now()
			if _, err := m.RunTransaction(m.t.Context(), getClosure(index)); err != nil {
				m.t.Error(err)
			}
			latencies[index] = time.Since(startedAt)
		})
		time.Sleep(interval)
	}
	group.Wait()
	return slices.Sorted(slices.Values(latencies))
}

func putKeysBelow(prefixes ...string) func(index int) closure {
	return func(index int) closure {
		return putValues(fmt.Sprintf("%s-%02d=1", prefixes[index%len(prefixes)], index*37%97))
	}
}

func withOwnerLayout(targetDemand float64) func(*config.Config) {
	return func(settings *config.Config) {
		settings.TargetDemand, settings.LayoutWindow, settings.MergeDelay = targetDemand, 2*time.Second, time.Hour
	}
}

func requireRoundTrips(t *testing.T, latencies []time.Duration, maxCount int) {
	t.Helper()
	// The half is for the messages between peers.
	if latency, limit := slices.Max(latencies), time.Duration(maxCount)*scenario.RoundTrip+scenario.RoundTrip/2; latency > limit {
		t.Errorf("the highest latency is %v, expected at most %v", latency, limit)
	}
}

// A request to a busy head takes up to two round trips. The upper head is 200 revisions behind, and always has intents.
func TestMergeOfBusyHeadsDelaysWritesByThreeRoundTripsAtMost(t *testing.T) {
	runScenario(t, []string{"b"}, func(c *cluster) {
		f := c.openFleet(3, withOwnerLayout(250), withDedicatedStatus)
		runOpenLoop(f.members, scenario.RoundTrip, 10*time.Second, putKeysBelow("a"))
		latencies := runOpenLoop(f.members, 20*time.Millisecond, 14*time.Second, putKeysBelow("a", "b"))
		requireEqual(c.t, "partition count", c.countUserPartitions(), 1)
		requireEqual(c.t, "aborted attempts", f.sumCounters("retries:aborted"), 0)
		requireRoundTrips(c.t, latencies, 2+2+3)
	}, withSmallNodes)
}

func TestSplitOfBusyHeadDelaysWritesByOneRoundTripAndCreatesEachHeadOnce(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		f := c.openFleet(5)
		owner, _ := f.selectRoles("a")
		runOpenLoop(f.members, 10*time.Millisecond, time.Second, putKeysBelow("a", "b"))
		result := make(chan error, 1)
		time.AfterFunc(time.Second, func() {
			result <- owner.getResolver().Partitions.Maintenance.SplitHead(c.t.Context(), c.loadHead("a"), []string{makeInternalKey("b")})
		})
		latencies := runOpenLoop(f.members, 10*time.Millisecond, 2*time.Second, putKeysBelow("a", "b"))
		requireNoError(c.t, <-result)
		requireRoundTrips(c.t, latencies, 2+2)
		creationCount := 0
		for _, m := range f.members {
			for _, request := range m.GetRequests(c.matchHead(scenario.MethodPut, "b")) {
				if request.ETag == "" {
					creationCount++
				}
			}
		}
		requireEqual(c.t, "creation count", creationCount, 1)
	})
}

func TestBacklogAfterRestartSplitsNothing(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		for range 60 {
			c.operator.commitValues("a=1")
		}
		f := c.openFleet(3, withOwnerLayout(40))
		// The requests of 3 s arrive in 0.3 s.
		runOpenLoop(f.members, 2500*time.Microsecond, 300*time.Millisecond, putKeysBelow("a", "b"))
		runOpenLoop(f.members, 25*time.Millisecond, 3*time.Second, putKeysBelow("a", "b"))
		requireEqual(c.t, "partition count", c.countUserPartitions(), 1)
	})
}

func TestDemandThatFallsBrieflyMergesNothingEvenUnderNewOwners(t *testing.T) {
	runScenario(t, []string{"b"}, func(c *cluster) {
		f := c.openFleet(3, withOwnerLayout(40))
		runOpenLoop(f.members, 15*time.Millisecond, 8*time.Second, putKeysBelow("a", "b"))
		for _, m := range f.members {
			requireNoError(c.t, m.Close(c.t.Context()))
		}
		f = c.openFleet(3, withOwnerLayout(40))
		runOpenLoop(f.members, 50*time.Millisecond, 15*time.Second, putKeysBelow("a", "b"))
		requireEqual(c.t, "partition count after 15 s", c.countUserPartitions(), 2)
		runOpenLoop(f.members, 50*time.Millisecond, 30*time.Second, putKeysBelow("a", "b"))
		requireEqual(c.t, "partition count after 45 s", c.countUserPartitions(), 1)
	})
}

func TestSlowPutOfLargeNodeIsNotHedged(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		flusher := c.openInstance(func(settings *config.Config) { settings.NodeBufferSize = 1 })
		flusher.commitValues("a=1")
		flusher.DelayReplies(matchObjectPut, 3*scenario.RoundTrip)
		requireNoError(c.t, flusher.flushView(flusher.loadView(makeInternalKey("a"))))
		requireEqual(c.t, "node PUT count", len(flusher.GetRequests(matchReservedPut)), 1)
	})
}

// Each call that waits for a suspended GET occupies a handler. None of them counts as demand.
func TestOwnerThatRefusesCallsSplitsHeadBelowTargetDemand(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		f := c.openFleet(2, withOwnerLayout(60))
		owner, caller := f.selectRoles("a")
		var e codec.Encoder
		e.PutString(keyrange.TableNamespace)
		suspendedName := owner.getResolver().Partitions.GetHeadName(keyrange.TableNamespace)
		owner.SuspendRequests(func(request scenario.Request) bool { return request.Name == suspendedName })
		startCall := func() {
			go func() { // It is refused, or ends with the test.
				_, _ = caller.getMesh().CallMember(c.t.Context(), owner.getMesh().GetSelf(), peer.MethodFinishMerge, e.Bytes)
			}()
		}
		runOpenLoop([]*member{owner}, 20*time.Millisecond, 3*time.Second, putKeysBelow("a", "b"))
		requireEqual(c.t, "partition count without overload", c.countUserPartitions(), 1)
		for range 2048 {
			startCall()
		}
		runOpenLoop([]*member{owner}, 20*time.Millisecond, 5*time.Second, func(index int) closure { // It must outlast the 3 s of credit.
			startCall()
			return putKeysBelow("a", "b")(index)
		})
		requireEqual(c.t, "isSplit", c.countUserPartitions() > 1, true)
	})
}
