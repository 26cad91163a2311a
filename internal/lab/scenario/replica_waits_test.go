package scenario_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func (f *fleet) countReads() uint64 {
	return f.sumCounters("replica:read") + f.sumCounters("owner:read")
}

// followKey waits for each new value of key, as an agent does.
func (i *instance) followKey(key string) <-chan string {
	values := make(chan string, 100)
	go func() {
		for last, value := absent, ""; i.WaitUntil(i.t.Context(), func(tx *ledger.ReadTx) (_ bool, err error) {
			value, err = readValue(tx, key)
			return value != last, err
		}) == nil; last = value {
			values <- value
		}
	}()
	return values
}

func TestReplicaWakesWaitsWithOneMessageAndNoRead(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const changeCount = 5
		f := c.openReplicaFleet()
		var agents []<-chan string
		for _, key := range slices.Repeat([]string{"a1", "a2"}, 20) {
			agents = append(agents, f.caller.followKey(key))
		}
		time.Sleep(time.Second)
		readCount := f.countReads()
		for index := range changeCount {
			c.operator.commitValues(fmt.Sprint("a1=", index), fmt.Sprint("a2=", index))
			time.Sleep(500 * time.Millisecond)
			for _, values := range agents {
				requireEqual(c.t, "wake-ups", len(values), 1)
				requireEqual(c.t, "value", <-values, fmt.Sprint(index))
			}
		}
		requireEqual(c.t, "reads", f.countReads(), readCount)
		requireEqual(c.t, "notifications", f.lower.getCounter("replica:notified"), changeCount)
	})
}

// The notification is sent before the wait begins, and arrives after its first run.
func TestLateNotificationEndsNoWaitWithReplacedValue(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		values := f.caller.followKey("a1")
		time.Sleep(time.Second)
		c.operator.commitValues("a1=first")
		waitForChannel(c.t, "wake-up", values)
		late := f.lower.suspendCalls("done")
		c.operator.commitValues("a1=done")
		waitForChannel(c.t, "notification", late.matched)
		c.operator.commitValues("a1=replaced")
		results := make(chan error, 1)
		go func() { results <- <-f.caller.startWaiting("a1") }()
		time.Sleep(scenario.RoundTrip / 10)
		late.releaseCalls()
		c.requireWakeUps(results, 0, 2*time.Second)
	})
}

// The replica's view of the first value precedes the wait, but arrives after its subscription.
func TestLateViewOfReplicaEndsNoWaitWithReplacedValue(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		values := f.caller.followKey("a1")
		time.Sleep(time.Second)
		c.operator.commitValues("a1=first")
		waitForChannel(c.t, "wake-up", values)
		defer f.lower.SuspendRequests(c.matchHead(scenario.MethodGet, "a")).ReleaseRequests()
		bounds := makeInternalKey("a5")
		request, reply := f.lower.suspendCalls(bounds), f.lower.suspendCallReplies(bounds)
		waitForChannel(c.t, "call to the owner", request.matched)
		c.operator.commitValues("a1=done")
		request.releaseCalls()
		waitForChannel(c.t, "reply of the owner", reply.matched)
		c.operator.commitValues("a1=replaced")
		results := make(chan error, 1)
		go func() { results <- <-f.caller.startWaiting("a1") }()
		time.Sleep(policy.SubscriptionRenewal + 2*policy.NotificationTimeout)
		reply.releaseCalls()
		c.requireWakeUps(results, 0, time.Second)
	})
}

func TestWaitAtReplicaEndsAfterBoundedDelay(t *testing.T) {
	for name, fault := range map[string]func(f *replicaFleet){
		"dead replica":      func(f *replicaFleet) { f.lower.killMember() },
		"dead owner":        func(f *replicaFleet) { f.owner.killMember() },
		"lost notification": func(f *replicaFleet) { f.lower.suspendCalls("done") },
		"split":             func(f *replicaFleet) { f.splitAt("a2") },
		"moved slice": func(f *replicaFleet) {
			f.assignSlices(f.upper, f.lower)
			time.Sleep(2 * policy.GetSubscriptionExpiry(policy.SubscriptionRenewal))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				f := c.openReplicaFleet()
				results := f.caller.startWaiting("a1", "a3", "a7")
				fault(f)
				c.operator.commitValues("a3=done")
				c.requireWakeUps(results, 1, policy.SubscriptionRenewal+time.Second)
			})
		})
	}
}

// The renewal arrives while the notification is outstanding, and then the slice moves.
func TestNextReplicaFindsChangeThatItsPredecessorHasNotDelivered(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		results := f.caller.startWaiting("a1")
		renewal, lost := f.caller.suspendCalls(makeInternalKey("a5")), f.lower.suspendCalls("done")
		waitForChannel(c.t, "renewal", renewal.matched)
		c.operator.commitValues("a1=done")
		waitForChannel(c.t, "notification", lost.matched)
		renewal.releaseCalls()
		time.Sleep(scenario.RoundTrip / 10)
		f.lower.killMember()
		c.requireWakeUps(results, 1, policy.SubscriptionRenewal+time.Second)
	})
}

func TestSplitAndMergeRunNoClosureOfWaitAgain(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		var runCount atomic.Int64
		results := make(chan error, 1)
		go func() {
			results <- f.caller.WaitUntil(c.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
				runCount.Add(1)
				value, err := readValue(tx, "a7")
				return value == "done", err
			})
		}()
		time.Sleep(time.Second)
		c.splitAt("a3")
		time.Sleep(3 * time.Second)
		requireNoError(c.t, c.operator.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), c.loadHead("a3")))
		time.Sleep(3 * time.Second)
		requireEqual(c.t, "runCount", runCount.Load(), 1)
		c.operator.commitValues("a7=done")
		c.requireWakeUps(results, 1, time.Second)
	})
}

func TestWaitsOnKeyThatKeepsChangingTakeNoReads(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		values := f.caller.followKey("a1")
		time.Sleep(time.Second / 2)
		readCount := f.sumCounters("replica:read")
		for index := range 20 {
			f.owner.commitValues(fmt.Sprint("a1=", index))
		}
		if requireEqual(c.t, "reads", f.sumCounters("replica:read"), readCount); len(values) < 3 {
			c.t.Errorf("%d wake-ups in one second, expected at least 3", len(values))
		}
	})
}

// Each agent's first wait ends at once, and its second one lasts.
func TestAgentsThatConnectAtOnceShareTheirCalls(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		keys := formatKeys("a%04d", 2400)
		c.operator.commitValues(makePairs(keys, "1")...)
		f := c.openReplicaFleet()
		var agents []<-chan string
		for _, key := range keys {
			agents = append(agents, f.caller.followKey(key))
		}
		time.Sleep(3 * time.Second)
		for _, values := range agents {
			requireEqual(c.t, "wake-ups", len(values), 1)
		}
		if callCount := f.caller.getCounter("peer.calls:succeeded"); callCount > uint64(len(keys)/8) {
			c.t.Errorf("callCount=%d, expected about %d", callCount, len(keys)/policy.MaxWaitRunCount)
		}
		c.operator.commitValues(makePairs(keys, "2")...)
		time.Sleep(3 * time.Second)
		for _, values := range agents {
			requireEqual(c.t, "wake-ups", len(values), 2)
		}
	})
}

// Slow closures take all slots while the reads of the first waits are deferred. Those waits then queue for longer than FindWaitView retains a view.
func TestDeferredWaitsRepeatNoReadAfterLongQueue(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const queueDelay = 3 * policy.SubscriptionRenewal
		keys := formatKeys("a%04d", 10*policy.MaxWaitRunCount)
		c.operator.commitValues(makePairs(keys, "1")...)
		f := c.openReplicaFleet()
		reply := f.caller.suspendCallReplies(makeInternalKey("a0"))
		results := make(chan error, len(keys))
		for _, key := range keys {
			go func() {
				results <- f.caller.WaitUntil(c.t.Context(), func(tx *ledger.ReadTx) (bool, error) { return true, getError(readValue(tx, key)) })
			}()
		}
		time.Sleep(policy.NotificationInterval)
		for range policy.MaxWaitRunCount {
			go func() {
				_ = f.caller.WaitUntil(c.t.Context(), func(*ledger.ReadTx) (bool, error) {
					time.Sleep(queueDelay)
					return true, nil
				})
			}()
		}
		time.Sleep(time.Millisecond)
		reply.releaseCalls()
		c.requireWakeUps(results, policy.MaxWaitReadCount, queueDelay/2)
		readCount := f.countReads()
		c.requireWakeUps(results, len(keys)-policy.MaxWaitReadCount, 2*queueDelay)
		requireEqual(c.t, "reads", f.countReads(), readCount)
	})
}

// The view in the notification of a1 can answer for a2 too, but the change of a2 does not replace it.
func TestWaitOnTwoKeysSeesChangeOfSecond(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const maxRunCount = 10
		f, results, runCount := c.openReplicaFleet(), make(chan error, 1), 0
		go func() {
			results <- f.caller.WaitUntil(c.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
				if _, err := readValue(tx, "a1"); err != nil {
					return false, err
				}
				if runCount++; runCount > maxRunCount {
					return false, fmt.Errorf("runCount=%d, expected at most %d", runCount, maxRunCount)
				}
				value, err := readValue(tx, "a2")
				return value == "done", err
			})
		}()
		for _, pair := range []string{"a1=first", "a2=done"} {
			time.Sleep(time.Second)
			c.operator.commitValues(pair)
		}
		requireNoError(c.t, waitForChannel(c.t, "wake-up", results))
	})
}

// The replica has read the first value for an earlier wait when the second wait begins.
func TestWaitUsesNoBatchThatWasSentBeforeIt(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		c.operator.commitValues("a1=done")
		reply := f.caller.suspendCallReplies(makeInternalKey("a1"))
		f.caller.followKey("a1")
		waitForChannel(c.t, "reply of the replica", reply.matched)
		c.operator.commitValues("a1=replaced")
		values := f.caller.followKey("a1")
		time.Sleep(time.Millisecond)
		reply.releaseCalls()
		requireEqual(c.t, "value", waitForChannel(c.t, "wake-up", values), "replaced")
	})
}

func TestInstanceThatOnlyWaitsMovesToNewReplica(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openReplicaFleet()
		values := f.caller.followKey("a1")
		time.Sleep(time.Second)
		start := c.loadHead("a").Keys.Start
		known := f.owner.getPeers().SliceMaps.GetSliceMap(start)
		moved := slices.Clone(known.Slices)
		moved[0].Units = moved[1].Units
		f.owner.getPeers().SliceMaps.StoreSliceMap(start, known.ReplaceSlices(moved, 0, nil))
		for index := range 2 {
			time.Sleep(2 * time.Second)
			c.operator.commitValues(fmt.Sprint("a1=", index))
			requireEqual(c.t, "value", waitForChannel(c.t, "wake-up", values), fmt.Sprint(index))
		}
		requireEqual(c.t, "notifications of the new replica", f.upper.getCounter("replica:notified"), 1)
	})
}

// Each further slice would send its own notifications to every instance.
func TestReadsOfWaitsAddReplicasWithoutCuttingSlice(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(6, func(settings *config.Config) { settings.MinReplicaReadRate = 2 })
		for index := range 700 {
			f.members[index%len(f.members)].followKey(fmt.Sprintf("a%03d", index*37%701))
			time.Sleep(10 * time.Millisecond)
		}
		planned := f.members[0].getPeers().SliceMaps.GetSliceMap(c.loadHead("a").Keys.Start).Slices
		if len(planned) != 1 || len(planned[0].Units) < 2 {
			c.t.Errorf("slices=%v, expected one with several replicas", planned)
		}
	})
}
