package scenario_test

import (
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// Each read advances the head's clock. The caller has no view of the head in the first round, and a complete one in the second.
func TestSnapshotReadsBesideLargeIntentShareGets(t *testing.T) {
	runWithLargeIntent(t, func(l *largeIntent) {
		for range 2 {
			time.Sleep(scenario.RoundTrip)
			asOf := ledger.AsOf(ledger.Timestamp(time.Now().UnixMicro()))
			l.caller.ClearRequests()
			l.requireSmallReplies("snapshot reads", func() {
				var reads sync.WaitGroup
				for range 30 {
					reads.Go(func() {
						if value, err := l.caller.GetValue(l.t.Context(), "a/250", asOf); err != nil || string(value) != "old" {
							l.t.Errorf("value=%.20q err=%v, expected \"old\"", value, err)
						}
					})
				}
				reads.Wait()
			})
			requireAtMost(l.t, "GETs of the head", len(l.caller.GetRequests(l.matchHead(scenario.MethodGet, "a"))), 6)
			requireEqual(l.t, "PUTs of the head", len(l.caller.GetRequests(l.matchHead(scenario.MethodPut, "a"))), 0)
		}
	})
}
