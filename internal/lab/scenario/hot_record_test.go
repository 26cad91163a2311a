package scenario_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// Each closure reads a value that its predecessor is still uploading.
func TestContendedClosuresLoseNoUpdateOfLargeValue(t *testing.T) {
	const callCount, valueSize = 300, 20_000
	runScenario(t, threePartitions, func(c *cluster) {
		members := c.openFleet(4).members
		members[0].commitValues(fmt.Sprintf("a=%*d", valueSize, 0))
		incrementCount := func(ctx context.Context, m *member, _ int) error {
			_, err := m.RunTransaction(ctx, func(tx *ledger.Tx) error {
				value, err := readValue(tx, "a")
				if err != nil {
					return err
				}
				count, err := strconv.Atoi(strings.TrimSpace(value))
				tx.PutValue("a", fmt.Appendf(nil, "%*d", valueSize, count+1))
				return err
			})
			return err
		}
		requireEqual(c.t, "refusedCount", c.countRefusedCalls(members, callCount, 5*time.Millisecond, incrementCount), 0)
		value, err := members[0].GetValue(c.t.Context(), "a")
		requireEqual(c.t, "err", err, nil)
		requireEqual(c.t, "count", strings.TrimSpace(string(value)), strconv.Itoa(callCount))
	}, withFixedLayout)
}
