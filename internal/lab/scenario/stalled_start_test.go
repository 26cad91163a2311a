package scenario_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/table"
)

// The stalled instance opens just after a whole second, so the bounds of the store's time contain its wrong clock.
func TestStalledDeletionOnClockWithinStoreBoundsKeepsLaterCommit(t *testing.T) {
	group := table.NewGroup[string]("accounts")
	plans := table.NewTable[string, string]("plans", table.InGroup(group))
	runScenario(t, threePartitions, func(c *cluster) {
		ctx, other := c.t.Context(), c.openClockedInstance(1, clockOffsets{}).DB
		putPlan := func(plan string) {
			_, err := other.RunTransaction(ctx, func(tx *ledger.Tx) error {
				plans.PutRecord(tx, "acme", plan)
				return nil
			})
			requireNoError(c.t, err)
		}
		putPlan("earlier")
		time.Sleep(time.Second - time.Duration(time.Now().Nanosecond()))
		connection, resumeTime := &dateHeaderConnection{Connection: scenario.NewConnection(c.store)}, time.Now().Add(2*time.Second)
		stalled, err := ledger.OpenDatabase(ctx, connection, withClockOffset(time.Second), ledger.WithLogger(slog.New(slog.DiscardHandler)))
		requireNoError(c.t, err)
		defer func() { requireNoError(c.t, stalled.Close(ctx)) }()

		withJobID := jobtest.WithNewID()
		requireNoError(c.t, group.DeleteParent(ctx, other, "acme", withJobID))
		putPlan("later")
		time.Sleep(time.Until(resumeTime))
		deletionErr := group.DeleteParent(ctx, stalled, "acme", withJobID)
		if record, err := plans.LoadRecord(ctx, other, "acme"); record.Value != "later" || deletionErr != nil {
			c.t.Errorf("plan=%q err=%v deletionErr=%v, expected the later plan and a replay", record.Value, err, deletionErr)
		}
	})
}
