package tenant_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/table"
)

func TestCancellationAfterBuildOfFunctionIndexNeedsItsTable(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		f.interruptRestoreOfOldNames()
		f.buildFunctionIndex()
		f.requireError(getError(admin.CancelJob(f.t.Context(), f.db, "restore")), table.ErrSchemaMismatch)
		f.requireState("restore", admin.JobRunning)
		f.requireError(getError(admin.CancelJob(table.WithJobTables(f.t.Context(), f.members), f.db, "restore")), nil)
		f.requireNames(map[string]int{"current": memberCount})
	})
}

func TestResumptionAfterBuildOfFunctionIndexNeedsItsTable(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		f.interruptRestoreOfOldNames()
		f.buildFunctionIndex()
		f.requireError(getError(admin.ResumeJob(f.t.Context(), f.db, "restore")), table.ErrSchemaMismatch)
		f.requireError(getError(admin.ResumeJob(table.WithJobTables(f.t.Context(), f.members), f.db, "restore")), nil)
		f.requireNames(map[string]int{"old": memberCount})
	})
}
