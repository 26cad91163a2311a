package scenario_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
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
				if writer.offsets.Load().wall == 0 {
					requireEqual(c.t, "computed lifetime", time.Until(table.ComputeExpiryTime(writer.DB, maxAge)), maxAge)
				}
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

// These writers' clocks agree with the store's, or the writer uses the lower bound of the store's time.
func TestSlightlySlowClockExpiresNothingEarly(t *testing.T) {
	const maxAge = time.Minute
	for _, offsets := range []clockOffsets{
		{wall: -100 * time.Millisecond}, {wall: -2 * time.Second},
		{wall: -time.Second, uncertainty: time.Second}, {wall: -3 * time.Second, uncertainty: time.Second},
		{wall: -8 * time.Second, uncertainty: 7 * time.Second}, {wall: time.Hour, uncertainty: 5 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", offsets), func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				requireNoError(c.t, c.operator.Close(c.t.Context()))
				time.Sleep(time.Hour)
				writer := c.openClockedInstance(1, offsets)
				startedAt := time.Now()
				writer.commitValues("a=1")
				requireNoError(c.t, writer.Close(c.t.Context()))
				expirer := c.openClockedInstance(2, clockOffsets{uncertainty: min(offsets.uncertainty, time.Millisecond)})
				time.Sleep(time.Until(startedAt.Add(maxAge - time.Millisecond)))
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
