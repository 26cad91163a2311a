package scenario_test

import (
	"strings"
	"testing"
)

// The third release refuses a line with an unknown field. It would import these as deletions otherwise.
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
