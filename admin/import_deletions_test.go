package admin_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// requireValueAfterImport imports files into a database that has key, and checks whether the key is kept.
func requireValueAfterImport(t *testing.T, key string, isKept bool, options admin.ImportOptions, files ...string) {
	t.Helper()
	store := memstore.NewStore()
	mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, fmt.Sprintf(`{"key":%q,"value":"live"}`, key)))
	err := importFiles(t.Context(), store, options, files...)
	entries, readErr := openDatabase(t, store).GetRange(t.Context(), ledger.Query{Prefix: key})
	if err = errors.Join(err, readErr); err != nil || (len(entries) == 1 && string(entries[0].Value) == "live") != isKept {
		t.Errorf("Overwrite=%t fileCount=%d: entries=%v err=%v, expected isKept=%t", options.Overwrite, len(files), entries, err, isKept)
	}
}

func TestExpiryInFullExportDeletesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, chain, overwrite := ledgertest.NewDatabase(t), &exportChain{}, admin.ImportOptions{Overwrite: true}
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		mustSucceed(t, db.DeclareRetention("log/", ledger.Retention{MaxAge: 4 * time.Hour}))
		overwritten, expired := appendEvent(t, db), appendEvent(t, db)
		time.Sleep(3 * time.Hour)
		mustPutValue(t, db, overwritten, []byte("processed"))
		earlier := &exportChain{}
		earlier.addExport(t, db)
		time.Sleep(3 * time.Hour)
		earlier.addExport(t, db)
		requireValueAfterImport(t, expired, false, overwrite, earlier.files...)

		chain.addExport(t, db)
		if strings.Contains(chain.files[0], `"deleted"`) {
			t.Errorf("the export has a line that earlier releases import as a deletion:\n%s", chain.files[0])
		}
		requireValueAfterImport(t, expired, true, admin.ImportOptions{}, chain.files...)
		requireValueAfterImport(t, expired, true, overwrite, chain.files...)
		requireValueAfterImport(t, expired, true, overwrite, chain.files[0]+chain.files[0])
		chain.addExport(t, db)
		requireValueAfterImport(t, expired, true, overwrite, chain.files...)
		mustSucceed(t, db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "log/"}, jobtest.WithNewID()))
		chain.addExport(t, db)
		requireValueAfterImport(t, expired, true, overwrite, chain.files...)
		requireValueAfterImport(t, overwritten, false, overwrite, chain.files...)
	})
}

func TestContinuationOfFullExportDeletesOnlyWithHistory(t *testing.T) {
	runWithAndWithoutHistory(t, func(t *testing.T, chain *exportChain) {
		ctx, db, overwrite := t.Context(), openDatabase(t, memstore.NewStore()), admin.ImportOptions{Overwrite: true}
		for _, key := range []string{"deleted", "erased", "kept", "later"} {
			mustPutValue(t, db, key, []byte("old"))
		}
		output := &interruptedOutput{trigger: "ledger_export", interrupt: func() {
			commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue("deleted") })
			mustSucceed(t, db.EraseKey(ctx, "erased", jobtest.WithNewID()))
		}}
		report, err := admin.ExportRecords(ctx, db, output, chain.options)
		chain.files, chain.options.Since = []string{output.content.String()}, report.Timestamp
		if err != nil || !strings.Contains(chain.files[0], `"continues":true`) {
			t.Fatalf("err=%v, expected a continuation in:\n%s", err, chain.files[0])
		}
		requireValueAfterImport(t, "deleted", !chain.options.History, overwrite, chain.files...)
		if !chain.options.History {
			requireValueAfterImport(t, "erased", true, overwrite, chain.files...)
		}
		commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue("later") })
		chain.addExport(t, db)
		requireValueAfterImport(t, "deleted", !chain.options.History, overwrite, chain.files...)
		requireValueAfterImport(t, "later", false, overwrite, chain.files...)
		chain.requireSameExport(t, db, chain.files...)
	})
}
