package scenario_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// suspendStore leaves the store requests of zone unanswered until resume is called.
func suspendStore(zone []*member) (resume func()) {
	var rules []*scenario.Rule
	for _, m := range zone {
		rules = append(rules, m.SuspendRequests(scenario.MatchAll))
	}
	return func() {
		for _, rule := range rules {
			rule.StopMatching()
			rule.ReleaseRequests()
		}
	}
}

// The first zone has recovered, and is still resigned. Only its members can show those of the second zone that the store works.
func TestReadsResumeAfterTwoZonesLoseStoreInTurn(t *testing.T) {
	const outageDuration, expectedLimit = 5 * time.Second, 3 * time.Second
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(8)
		first, second := f.members[:4], f.members[4:]
		first[0].commitValues("a=1", "b=1", "c=1")
		ctx, cancel := context.WithCancel(c.t.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		for _, m := range f.members {
			for _, key := range []string{"a", "b", "c"} {
				readers.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(4 * scenario.RoundTrip) {
						_, _ = m.GetValue(ctx, key) // It makes the owners use the store.
					}
				})
			}
		}
		time.Sleep(time.Second)
		resume := suspendStore(first)
		time.Sleep(outageDuration)
		resume()
		defer suspendStore(second)()
		startedAt := time.Now()
		first[0].requireValues("a=1", "b=1", "c=1")
		if duration := time.Since(startedAt); duration > expectedLimit {
			c.t.Errorf("the read took %v, expected at most %v", duration, expectedLimit)
		}
	})
}
