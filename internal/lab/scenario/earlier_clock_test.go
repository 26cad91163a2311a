package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// Each third source can select the earlier clock although that is the wrong one.
func TestWrongVerdictForEarlierClockExpiresNothingEarly(t *testing.T) {
	const maxAge, offset = 5 * time.Minute, -10 * time.Minute
	for name, openWriter := range map[string]func(c *cluster) *clockedInstance{
		"reader at the earlier time": func(c *cluster) *clockedInstance {
			reader := c.openClockedInstance(1, clockOffsets{store: offset})
			ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
			go func() {
				defer cancel()
				for ctx.Err() == nil {
					_, _ = reader.GetValue(ctx, "c", ledger.AsOf(reader.GetTimestamp())) // Only its PUT of the head's clock matters.
				}
			}()
			time.Sleep(time.Second)
			return c.openClockedInstance(1, clockOffsets{store: offset})
		},
		"two slow machines": func(c *cluster) *clockedInstance {
			first, second := c.openClockedInstance(1, clockOffsets{wall: offset}), c.openClockedInstance(2, clockOffsets{wall: offset})
			first.commitValues("b=1")
			second.commitValues("b=2")
			time.Sleep(time.Hour) // The report of the undecided instance ends.
			return second
		},
		"one of two slow clocks is corrected": func(c *cluster) *clockedInstance {
			writer := c.openClockedInstance(1, clockOffsets{wall: offset, store: offset})
			writer.offsets.Store(&clockOffsets{store: offset})
			return writer
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				requireNoError(c.t, c.operator.Close(c.t.Context()))
				time.Sleep(2 * offset.Abs())
				writer := openWriter(c)
				lag := time.Since(writer.commitValues("a=1").Timestamp.GetTime())
				requireEqual(c.t, "lag of the timestamp", lag.Round(time.Minute), -offset)
				requireNoError(c.t, writer.Close(c.t.Context()))
				time.Sleep(maxAge - 5*time.Second)
				expirer := c.openClockedInstance(3, clockOffsets{})
				requireNoError(c.t, expirer.DeclareRetention("a", ledger.Retention{MaxAge: maxAge}))
				for _, expected := range []string{"a=1", "a=" + absent} {
					requireNoError(c.t, expirer.ApplyRetention(c.t.Context()))
					expirer.requireValues(expected)
					time.Sleep(20 * time.Second)
				}
			})
		})
	}
}
