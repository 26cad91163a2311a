package scenario_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// startWaiting runs a wait for each key until its value is "done". The channel receives their results.
func (i *instance) startWaiting(keys ...string) <-chan error {
	results := make(chan error, len(keys))
	for _, key := range keys {
		go func() {
			results <- i.WaitUntil(i.t.Context(), func(tx *ledger.ReadTx) (bool, error) {
				entries, err := tx.GetEntries(key)
				return err == nil && string(entries[0].Value) == "done", err
			})
		}()
	}
	time.Sleep(time.Second)
	return results
}

func (c *cluster) requireWakeUps(results <-chan error, count int, timeout time.Duration) {
	c.t.Helper()
	time.Sleep(timeout)
	requireEqual(c.t, "finished waits", len(results), count)
	for range count {
		requireNoError(c.t, <-results)
	}
}

func TestWaitsCostInProportionToChanges(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3)
		owner, caller := f.selectRoles("a")
		var keys []string
		for index := range 700 {
			keys = append(keys, "a-shared", fmt.Sprintf("a%03d", index))
		}
		results := caller.startWaiting(keys...)
		callCount, getCount := f.sumCounters("peer.calls:succeeded"), f.sumCounters("store.requests:get")
		for index := range 20 {
			owner.commitValues(fmt.Sprintf("a%03d-unwatched=1", 30*index))
		}
		owner.commitValues("a007=done", "a699=done")
		c.requireWakeUps(results, 2, 200*time.Millisecond)
		if count := f.sumCounters("peer.calls:succeeded") - callCount; count > 20 {
			c.t.Errorf("two wake-ups took %d calls, expected at most 20", count)
		}
		owner.commitValues("a-shared=done")
		c.requireWakeUps(results, 700, 250*time.Millisecond)
		if count := f.sumCounters("store.requests:get") - getCount; count > 30 {
			c.t.Errorf("702 wake-ups took %d GETs, expected at most 30", count)
		}
	})
}

func TestSubscribedWaitEndsAfterBoundedDelay(t *testing.T) {
	for name, change := range map[string]func(c *cluster, owner, caller *member){
		"store-only writer": func(c *cluster, _, _ *member) { c.operator.commitValues("a5=done") },
		"lost notification": func(_ *cluster, owner, _ *member) {
			owner.suspendCalls("")
			owner.commitValues("a5=done")
		},
		"dead owner": func(c *cluster, owner, _ *member) {
			owner.killMember()
			c.operator.commitValues("a5=done")
		},
		"flush": func(c *cluster, owner, _ *member) {
			defer owner.SuspendRequests(matchGet).ReleaseRequests()
			c.operator.commitValues("a5=done")
			c.flushHead("a5")
		},
		"split": func(c *cluster, _, caller *member) {
			c.splitAt("a3")
			time.Sleep(time.Second)
			caller.commitValues("a5=done")
		},
		"unresolved intent": func(c *cluster, _, _ *member) {
			writer := c.openInstance(withLongExpiry)
			writer.beforeFlip <- func() {
				writer.SuspendRequests(c.matchHead(scenario.MethodPut, "a5"))
				time.Sleep(3 * time.Second)
			}
			writer.commitValues("a5=done", "b=1", "b2=1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				owner, caller := c.openFleet(3).selectRoles("a")
				results := caller.startWaiting("a1", "a5", "a9")
				change(c, owner, caller)
				c.requireWakeUps(results, 1, policy.SubscriptionRenewal+time.Second)
			})
		})
	}
}

func TestOwnerStopsReadingWithoutSubscriptions(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		caller.startWaiting("a")
		caller.killMember()
		time.Sleep(policy.GetSubscriptionExpiry(policy.SubscriptionRenewal) + 2*policy.SubscriptionRenewal)
		owner.ClearRequests()
		time.Sleep(5 * time.Second)
		requireEqual(c.t, "GETs of the head", len(owner.GetRequests(c.matchHead(scenario.MethodGet, "a"))), 0)
	})
}

// The first owner and its substitute have each received one update when the first returns.
func TestReturningOwnerLearnsSubscriptionsOfItsSubstitute(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		caller.startWaiting("a1")
		owner.SetCut(true, true)
		results := caller.startWaiting("a2")
		owner.SetCut(false, false)
		time.Sleep(policy.GetSubscriptionExpiry(policy.SubscriptionRenewal) * 2)
		caller.commitValues("a2=done")
		c.requireWakeUps(results, 1, time.Second)
	})
}
