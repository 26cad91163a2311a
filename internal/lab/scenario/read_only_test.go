package scenario_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

func TestStalledSetReadOnlyDoesNotUndoLaterOne(t *testing.T) {
	for _, isReadOnly := range []bool{true, false} {
		runScenario(t, threePartitions, func(c *cluster) {
			requireNoError(c.t, admin.SetReadOnly(c.t.Context(), c.operator.DB, isReadOnly))
			ctx, views := c.t.Context(), c.loadAllHeads()
			stalled, result := c.openInstance(), make(chan error, 1)
			puts := stalled.SuspendRequests(func(request scenario.Request) bool {
				return slices.ContainsFunc(views, func(view *partition.View) bool {
					next, _, err := head.DecodeHead(view.Keys.Start, request.Body)
					return err == nil && next.IsReadOnly() != isReadOnly
				})
			})
			go func() { result <- admin.SetReadOnly(ctx, stalled.DB, !isReadOnly) }()
			c.waitForMatch(puts)
			requireNoError(c.t, admin.SetReadOnly(ctx, c.operator.DB, isReadOnly))
			puts.ReleaseRequests()
			requireNoError(c.t, <-result)
			time.Sleep(time.Second)
			state, err := admin.GetReadOnlyState(ctx, c.operator.DB)
			requireNoError(c.t, err)
			requireEqual(c.t, "has read-only and writable partitions", [2]bool{state.ReadOnlyPartitionCount > 0, state.WritablePartitionCount > 0}, [2]bool{isReadOnly, !isReadOnly})
		})
	}
}
