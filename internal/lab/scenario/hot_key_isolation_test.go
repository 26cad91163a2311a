package scenario_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func (i *instance) commitWithTimeout(timeout time.Duration, run closure) error {
	ctx, cancel := context.WithTimeout(i.t.Context(), timeout)
	defer cancel()
	_, err := i.RunTransaction(ctx, run)
	return err
}

func TestWaitersForOneKeyLeaveTurnsForOtherKeys(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		members, start := c.openFleet(4).members, c.loadHead("a").Keys.Start
		acquireTurn := func(m *member, key string, turnTimeout time.Duration) (isGranted bool) {
			request := turn.Request{RewrittenKeys: []string{makeInternalKey(key)}, WaitTimeout: policy.MaxTurnWait, TurnTimeout: turnTimeout}
			m.getResolver().Settings.FillRandom(request.Transaction[:])
			grant, err := m.getResolver().Partitions.Peers.AcquireTurn(c.t.Context(), start, request)
			return err == nil && grant.View != nil
		}
		var group sync.WaitGroup
		for index := range 2 * overload.MaxTurnWaiterCount {
			group.Go(func() { acquireTurn(members[index%len(members)], "a/hot", time.Second) })
		}
		time.Sleep(4 * scenario.RoundTrip)
		for index, m := range members {
			group.Go(func() {
				if !acquireTurn(m, "a/other", scenario.RoundTrip) {
					c.t.Errorf("member %d got no turn on a key with %d waiters", index, len(members))
				}
			})
		}
		group.Wait()
	})
}

// The owner keeps 50 Commits of one key in its queue, and has no PUT in flight.
func TestCommitsThatWaitForOneKeyAreNoBacklog(t *testing.T) {
	const key, addCount = "a/read/1", 50
	for name, blockKey := range map[string]func(*cluster, *member) (unblock func()){
		"intent": func(c *cluster, _ *member) func() {
			paused := c.openInstance(withDedicatedStatus).pauseBeforeFlip(putValues(key+"=0", "b=1"))
			return func() { paused.resumeFlip().requireCommit() }
		},
		"barrier": func(c *cluster, caller *member) func() {
			view := c.loadHead(key)
			_, err := caller.getResolver().Partitions.Peers.PlaceBarrier(c.t.Context(), view.Keys.Start, delivery.Barrier{ID: 1, Keys: barrierKeys, Timeout: time.Second})
			requireNoError(c.t, err)
			return func() { caller.releaseOwnerBarrier(view, 1) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				owner, caller := c.openFleet(3).selectRoles("a")
				owner.DelayReplies(matchPut, scenario.RoundTrip) // The wait of a blocked Commit follows the PUTs, and the age of a backlog the GETs.
				for range 2 * policy.EstimateInterval {
					caller.commitValues("a=1")
				}
				unblock := blockKey(c, caller)
				var adds []*call
				for range addCount {
					adds = append(adds, caller.startTransaction(incrementValues(key)))
				}
				time.Sleep(5 * scenario.RoundTrip)
				requireNoError(c.t, caller.commitWithTimeout(time.Second, putValues("a/other=1")))
				requireEqual(c.t, "refusedCount", caller.getCounter("peer.calls:overloaded"), 0)
				unblock()
				for _, add := range adds {
					add.requireCommit()
				}
				c.requireValues(fmt.Sprint(key, "=", addCount))
			})
		})
	}
}
