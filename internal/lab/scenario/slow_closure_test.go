package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// The closure outlasts the default lease, and writes another partition than that of the key which gets one add per second.
func TestLeaseGrowsToDurationOfClosure(t *testing.T) {
	for _, duration := range []time.Duration{2 * time.Second, 3 * time.Second, 12 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			runInBothPlacements(t, threePartitions, func(c *cluster) {
				const maxRunCount = 6
				slow, adder, done := c.openInstance(), c.openInstance(), make(chan struct{})
				go func() {
					defer close(done)
					ctx, cancel := context.WithTimeout(c.t.Context(), maxRunCount*(duration+time.Second))
					defer cancel()
					_, err := slow.RunTransaction(ctx, joinClosures(copyValue("b", "a"), func(*ledger.Tx) error {
						time.Sleep(duration)
						return nil
					}))
					if err != nil {
						c.t.Errorf("err=%v, expected a commit within the time of %d runs", err, maxRunCount)
					}
				}()
				for ; !background.IsClosed(done); time.Sleep(time.Second) {
					adder.commitTransaction(incrementValues("b"))
				}
			})
		})
	}
}
