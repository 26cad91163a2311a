package scenario_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// Nobody can know the outcome of the first PUT that each instance sends in an outage.
func TestOnlyFirstPutsOfStoreOutageHaveUnknownOutcome(t *testing.T) {
	for _, hasPeers := range []bool{false, true} {
		runScenario(t, threePartitions, func(c *cluster) {
			caller := c.openInstance()
			// A store-only commit begins with a GET, so only its PUTs get no reply, for less than policy.RoundTimeout.
			instances, matchLost, callCount := []*instance{caller}, c.matchHead(scenario.MethodPut, "a"), 70
			if hasPeers {
				f := c.openFleet(3)
				_, member := f.selectRoles("a")
				caller, instances, matchLost, callCount = member.instance, nil, scenario.MatchAll, 150
				for _, m := range f.members {
					instances = append(instances, m.instance)
				}
			}
			caller.commitValues("a=1")
			var rules []*scenario.Rule
			for _, i := range instances {
				rules = append(rules, i.SuspendRequests(matchLost))
			}
			var callers sync.WaitGroup
			var unknownCount atomic.Int64
			for index := range callCount {
				callers.Go(func() {
					if err := caller.commitWithTimeout(2*time.Second, incrementValues("a")); errors.Is(err, ledger.ErrUnknownOutcome) {
						unknownCount.Add(1)
					} else if !errors.Is(err, ledger.ErrRetryable) {
						c.t.Errorf("hasPeers=%t index=%d: err=%v, expected ErrRetryable", hasPeers, index, err)
					}
				})
				time.Sleep(100 * time.Millisecond)
			}
			if callers.Wait(); unknownCount.Load() < 1 || unknownCount.Load() > int64(len(instances)) {
				c.t.Errorf("hasPeers=%t: unknownCount=%d, expected 1 to %d", hasPeers, unknownCount.Load(), len(instances))
			}
			for _, rule := range rules {
				rule.ReleaseRequests()
			}
			time.Sleep(time.Minute)
			c.operator.requireValues("a=2")
		})
	}
}
