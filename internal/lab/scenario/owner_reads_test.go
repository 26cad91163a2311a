package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// The owner has sent many more store requests than the caller, so its Sequence is far ahead.
func TestOwnerConfirmsEachStrongReadWithTheStore(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		caller.commitValues("a=1")
		for range 50 {
			owner.requireValues("a=1")
		}
		c.operator.commitValues("a=2")
		caller.requireValues("a=2")
		requireEqual(c.t, "GETs by the caller", len(caller.GetRequests(c.matchHead(scenario.MethodGet, "a"))), 0)
	})
}

func TestOwnerAnswersNoReadFromEarlierStoreRequest(t *testing.T) {
	for _, method := range []scenario.Method{scenario.MethodGet, scenario.MethodPut} {
		t.Run(string(method), func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				owner, caller := c.openFleet(3).selectRoles("a")
				caller.commitValues("a=1")
				name := c.getHeadName("a")
				owner.DelayReplies(func(request scenario.Request) bool { return request.Name == name }, 4*scenario.RoundTrip)
				if method == scenario.MethodGet {
					caller.startReading("a")
				} else {
					caller.startTransaction(putValues("a2=1"))
				}
				time.Sleep(scenario.RoundTrip * 3 / 4)
				c.operator.startTransaction(putValues("a=2")).requireCommit()
				caller.requireValues("a=2")
				requireEqual(c.t, "unanswered calls", caller.getCounter("peer.calls:unavailable"), 0)
			})
		})
	}
}

func TestOwnerSharesOneGetAmongWaitingReads(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const readCount, maxGetCount = 60, 2
		f := c.openFleet(3)
		c.operator.commitValues("a=1")
		var results []<-chan string
		for index := range readCount {
			results = append(results, f.members[index%len(f.members)].startReading("a"))
		}
		for _, result := range results {
			requireEqual(c.t, "result", <-result, "a=1")
		}
		getCount := 0
		for _, m := range f.members {
			getCount += len(m.GetRequests(c.matchHead(scenario.MethodGet, "a")))
		}
		if getCount > maxGetCount {
			c.t.Fatalf("readCount=%d: getCount=%d, expected at most %d", readCount, getCount, maxGetCount)
		}
	})
}

func TestOwnerBoundsStaleness(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(3).selectRoles("a")
		caller.commitValues("a=1")
		c.operator.commitValues("a=2")
		for _, expected := range []string{"1", "2"} {
			value, err := formatValue(caller.GetValue(c.t.Context(), "a", ledger.WithMaxStaleness(time.Second)))
			requireNoError(c.t, err)
			requireEqual(c.t, "a", value, expected)
			time.Sleep(time.Second)
		}
	})
}

// The reply that arrives last has the older revision.
func TestLatePartialViewDoesNotCountAsLaterRead(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(3).selectRoles("a-key", "b-key")
		c.operator.commitValues("a-key=1", "b-key=1")
		first, second := caller.suspendCallReplies("a-key"), caller.suspendCalls("b-key")
		result := caller.startReading("a-key", "b-key")
		waitForChannel(c.t, "reply", first.matched)
		c.operator.commitValues("a-key=2", "b-key=2")
		second.releaseCalls()
		time.Sleep(2 * scenario.RoundTrip)
		first.releaseCalls()
		requireEqual(c.t, "result", <-result, "a-key=2 b-key=2")
	})
}

// readInOrder reads two keys in one transaction, and calls between after the first read of its first run.
func (i *instance) readInOrder(firstKey, secondKey string, between func()) (values [2]string) {
	i.t.Helper()
	between = runOnFirstRun(between)
	requireNoError(i.t, i.RunReadTransaction(i.t.Context(), func(tx *ledger.ReadTx) (err error) {
		if values[0], err = readValue(tx, firstKey); err == nil {
			between()
			values[1], err = readValue(tx, secondKey)
		}
		return err
	}))
	return values
}

func TestReadSeesIntentThatItsFirstPartialViewOmits(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(3).selectRoles("a")
		c.commitWithoutResolving(putValues("a2=1", "b=1"), withDedicatedStatus, withLongExpiry)
		for _, firstKey := range []string{"a1", "a3"} {
			requireEqual(c.t, "values", caller.readInOrder(firstKey, "a2", func() {}), [2]string{absent, "1"})
		}
	})
}

func TestPartialViewFindsCommitRecordInHeadBuffer(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(3).selectRoles("a", "b")
		c.commitWithoutResolving(putValues("a=1", "b=1"), withLongExpiry)
		c.advanceWatermarks()
		caller.requireValues("a=1", "b=1")
	})
}

func TestPartialViewContinuesInItsOwnRevision(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		caller.commitValues("a1=1", "a2=1")
		requireEqual(c.t, "values", caller.readInOrder("a1", "a2", func() { owner.commitValues("a1=2", "a2=2") }), [2]string{"1", "1"})
	})
}

func TestReadRestartsIfOwnerOfItsPartialViewDies(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		caller.commitValues("a1=1", "a2=1")
		values := caller.readInOrder("a1", "a2", func() {
			owner.killMember()
			c.operator.commitValues("a1=2", "a2=2")
		})
		requireEqual(c.t, "values", values, [2]string{"2", "2"})
		caller.requireEvent("owner:partial_view_expired")
	})
}
