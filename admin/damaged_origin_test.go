package admin_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

func TestTenantOperationsFinishBesideDamagedOrigin(t *testing.T) {
	owners := table.NewTable[string, string]("owners", table.InGroup(companies))
	table.NewIndex(owners, "role", func(_, role string) string { return role }, table.WithoutZeroValue())
	synctest.Test(t, func(t *testing.T) {
		ctx, original, options := t.Context(), openDatabase(t, memstore.NewStore()), admin.ExportOptions{History: true}
		commitWrites(t, original, func(tx *ledger.Tx) { owners.PutRecord(tx, "acme", "admin") })
		timestamp := deleteManifests(t, original).Timestamp
		commitWrites(t, original, func(tx *ledger.Tx) { owners.PutRecord(tx, "acme", "editor") })
		_, db := importIntoNewStore(t, exportDatabase(t, original, options))
		corruptChecksum(t, db, "origin")

		if _, err := companies.RestoreParent(ctx, db, "acme", timestamp, table.RestoreOptions{JobID: jobtest.NewID()}); err != nil {
			t.Errorf("RestoreParent: %v", err)
		}
		if report, err := owners.VerifyIndexes(ctx, db); err != nil || report.FaultCount > 0 {
			t.Errorf("report=%+v err=%v, expected no fault", report, err)
		}
		for _, role := range []string{"viewer", "auditor"} { // Only an erasure that follows another one reads the origin.
			commitWrites(t, db, func(tx *ledger.Tx) { owners.PutRecord(tx, "acme", role) })
			if err := owners.EraseRecord(ctx, db, "acme", jobtest.WithNewID()); err != nil {
				t.Errorf("EraseRecord of role %q: %v", role, err)
			}
			if strings.Contains(exportDatabase(t, db, options), role) {
				t.Errorf("the export has the erased role %q", role)
			}
		}
	})
}
