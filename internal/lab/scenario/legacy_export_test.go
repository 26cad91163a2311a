package scenario_test

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// Version 0.3 refuses a line with an unknown field. It would import these as deletions otherwise.
func TestExportMarksDeletedLegacyRecordForEarlierReleases(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, _ string) {
		c.operator.commitTransaction(deleteRange("b", "c"))
		export := c.exportRecords(false)
		requireEqual(c.t, "the export has a deleted key", strings.Contains(export, `"deleted":true`), true)
		for line := range strings.Lines(export) {
			requireEqual(c.t, "the marker in "+line, strings.Contains(line, `"requires_newer_release":true`), strings.Contains(line, `"deleted":true`))
		}
	})
}

func TestIncrementThatReplacesDeletedLegacyRecordDeletesNothing(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, _ string) {
		c.operator.commitTransaction(deleteRange("b", "c"))
		var base, increment bytes.Buffer
		report, err := admin.ExportRecords(c.t.Context(), c.operator.DB, &base, admin.ExportOptions{})
		requireNoError(c.t, err)
		c.operator.commitValues("b/new=1")
		requireNoError(c.t, c.operator.EraseRange(c.t.Context(), ledger.KeyRange{Prefix: "b/"}, jobtest.WithNewID()))
		_, err = admin.ExportRecords(c.t.Context(), c.operator.DB, &increment, admin.ExportOptions{Since: report.Timestamp})
		requireNoError(c.t, err)
		live := newCluster(c.t, memstore.NewStore())
		live.operator.commitValues("b/imported=later")
		options := admin.ImportOptions{JobID: jobtest.NewID(), SkipTables: true, Overwrite: true, Increments: []io.ReadSeeker{bytes.NewReader(increment.Bytes())}}
		_, err = admin.ImportRecords(c.t.Context(), live.store, bytes.NewReader(base.Bytes()), options)
		requireNoError(c.t, err)
		live.requireValues("b/imported=later")
	})
}
