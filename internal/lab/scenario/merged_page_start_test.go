package scenario_test

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// The first key of a directory page stays after its head has been merged. The pending intents are on both sides of such a key.
func TestSecondPassReadsHeadWithSeveralDirectoryEntries(t *testing.T) {
	t.Run("dense", func(t *testing.T) { readHeadWithSeveralEntries(t, 100) })
	t.Run("sparse", func(t *testing.T) { readHeadWithSeveralEntries(t, 1) })
}

func readHeadWithSeveralEntries(t *testing.T, maxDenseCutHeadCount int) {
	t.Helper()
	runScenario(t, []string{"b", "c", "d", "e", "f"}, func(c *cluster) {
		for _, key := range []string{"b", "c", "d", "e"} {
			c.mergeHead(key)
		}
		for _, pair := range []string{"a=1", "e=1"} {
			paused := c.openInstance(withDedicatedStatus, withLongExpiry).pauseBeforeFlip(putValues(pair))
			defer func() { paused.resumeFlip().requireCommit() }()
		}
		_, reader := c.openFleet(2).selectRoles("a")
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		runCount := 0
		requireNoError(c.t, reader.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error {
			_, err := tx.GetRange(ledger.Query{Start: "a", End: "f", Limit: 10})
			if runCount++; runCount == 1 {
				c.operator.commitValues("c=1", "g=1")
			}
			if err == nil {
				_, err = readValue(tx, "g")
			}
			return err
		}))
		requireEqual(c.t, "runCount", runCount, 2)
	}, withFixedLayout, func(settings *config.Config) {
		settings.DirectoryPageSize, settings.StoresBarriersAtOnce, settings.MaxDenseCutHeadCount = 2, true, maxDenseCutHeadCount
	})
}
