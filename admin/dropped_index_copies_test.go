package admin_test

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

func TestCopiesLoseValuesOfDroppedIndex(t *testing.T) {
	for _, hasHistory := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, primary, names := t.Context(), openDatabase(t, memstore.NewStore()), table.NewTable[int, string]("names")
			table.NewIndex(names, "upper", func(_ int, name string) string { return strings.ToUpper(name) })
			for _, name := range []string{"secret-first", "secret-second"} {
				mustSucceed(t, getError(primary.RunTransaction(ctx, func(tx *ledger.Tx) error {
					names.PutRecord(tx, 1, name)
					return nil
				})))
			}
			standbyStore, importedStore, restoredStore, backupStore := memstore.NewStore(), memstore.NewStore(), memstore.NewStore(), memstore.NewStore()
			var export strings.Builder
			report, err := admin.ExportRecords(ctx, primary, &export, admin.ExportOptions{History: hasHistory})
			mustSucceed(t, err)
			mustSucceed(t, getError(admin.BackUpDatabase(ctx, primary, backupStore, admin.BackupOptions{History: hasHistory})))
			copyOnce(t, standbyStore, primary)

			mustSucceed(t, names.DropIndex(ctx, primary, "upper", jobtest.WithNewID()))
			requireSameVersions(t, copyOnce(t, standbyStore, primary), primary, 0)
			increment := exportDatabase(t, primary, admin.ExportOptions{History: hasHistory, Since: report.Timestamp})
			mustSucceed(t, getError(admin.ImportRecords(ctx, importedStore, strings.NewReader(export.String()), admin.ImportOptions{JobID: "import", Increments: []io.ReadSeeker{strings.NewReader(increment)}})))
			mustSucceed(t, getError(admin.BackUpDatabase(ctx, primary, backupStore, admin.BackupOptions{History: hasHistory})))
			mustSucceed(t, getError(admin.RestoreDatabase(ctx, restoredStore, backupStore, admin.RestoreOptions{JobID: "restore"})))
			for _, store := range []*memstore.Store{standbyStore, importedStore, restoredStore} {
				requireNoRemnant(t, store, "SECRET")
				if record, err := names.LoadRecord(ctx, openDatabase(t, store), 1); err != nil || record.Value != "secret-second" {
					t.Errorf("record=%v err=%v, expected the second name", record, err)
				}
			}
		})
	}
}
