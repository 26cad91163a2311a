package scenario_test

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
)

// Version 0.1 can commit below any timestamp that its heads have not stored.
func TestPendingUpgradeRefusesReadsAtUnstoredTimestamp(t *testing.T) {
	runAsCanaryInBothModes(t, func(c *cluster, canary *instance) {
		ctx := c.t.Context()
		c.requireRollbackPossible(func() {
			errs := map[string]error{}
			_, errs["AsOf"] = canary.GetValue(ctx, "b/plan", ledger.AsOf(canary.GetTimestamp()))
			_, errs["ListPage"] = canary.ListPage(ctx, ledger.Query{Limit: 1}, "")
			_, errs["increment"] = admin.ExportRecords(ctx, canary.DB, io.Discard, admin.ExportOptions{Since: 1})
			for name, err := range errs {
				if !errors.Is(err, ledger.ErrUpgradePending) {
					c.t.Errorf("%s: err=%v, expected ErrUpgradePending", name, err)
				}
			}
		})
	})
}

// Commit fa7faaa recorded its exports and backups of format 1 as predecessors.
func TestFinalizationRevokesRecordedExports(t *testing.T) {
	runOnLegacyDatabase(t, func(c *cluster, _ string) {
		timestamp := c.operator.GetTimestamp()
		c.overwriteObject(fmt.Sprintf("%s%020d", c.operator.getResolver().Partitions.Directory.Names.GetExportPrefix(), uint64(timestamp)), nil)
		requireNoError(c.t, admin.FinalizeUpgrade(c.t.Context(), c.operator.DB))
		c.operator.commitValues("b/plan=silver")
		report, err := admin.ExportRecords(c.t.Context(), c.operator.DB, io.Discard, admin.ExportOptions{Since: timestamp})
		requireNoError(c.t, err)
		requireEqual(c.t, "LacksPredecessor", report.LacksPredecessor, true)
	})
}
