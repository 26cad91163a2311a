package scenario_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// The writer rewrites keys that a closure has just rewritten, and loses lossCount races. Its posts never reach
// the combiner in time, so each request that it does not also PUT itself waits for the bypass timeout.
func TestContendedRewriteDoesNotWaitForCombiner(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount, lossCount int
		expectedLockedCount uint64
		expectsBypass       bool
	}{
		"first Commit that could take a turn": {1, 0, 0, true},
		"first Commit with many reads":        {policy.MaxRequestedKeyCount + 1, 0, 0, false},
		"advisory locks":                      {policy.MaxRequestedKeyCount + 1, 2, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *cluster) {
				var keys []string
				for index := range test.keyCount {
					keys = append(keys, fmt.Sprint("a", index))
				}
				flipCount := 0
				writer := c.openInstance(withCombining, ledger.WithoutCombinerRole(), func(settings *config.Config) {
					settings.BeforeFlip = func(context.Context) error {
						if flipCount++; flipCount <= test.lossCount {
							c.operator.commitValues("a0=1")
							c.markHot("a")
						}
						return nil
					}
				})
				c.operator.commitTransaction(rewriteCounters(keys...))
				c.electCombiner()
				posts := writer.SuspendRequests(matchOutboxPut)
				writer.commitTransaction(rewriteCounters(keys...))
				requireEqual(c.t, "hasBypassed", writer.getCounter("combining:bypassed") > 0, test.expectsBypass)
				requireEqual(c.t, "attempts:locked", writer.getCounter("attempts:locked"), test.expectedLockedCount)

				posts.ReleaseRequests()
				time.Sleep(time.Second)
				requireEqual(c.t, "intentCount", c.countIntents(), 0)
				c.requireValues("a0=2")
			})
		})
	}
}
