package admin_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

func TestBackupPassesOnUnloggedErasureWhoseStubWasTrimmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bug := knownbug.ExpectFailure(t, "second-release-trimmed-erasure")
		database, chain := ledgertest.NewDatabase(t), &exportChain{options: admin.ExportOptions{History: true}}
		database.EnableStoreTime()
		db := database.OpenInstance().DB
		mustSucceed(t, db.DeclareRetention("password", ledger.Retention{HistoryAge: time.Hour}))
		mustPutValue(t, db, "password", []byte("leaked"))
		mustPutValue(t, db, "password", []byte("rotated"))
		purge := removal.NewStubPurge(uint64(chain.addExport(t, db).Timestamp), keyrange.UserNamespace+"password")
		mustSucceed(t, removal.NewRemover(engine.UnwrapHandle(db)).TrimVersions(t.Context(), purge)) // The second release erases in this way.
		time.Sleep(2 * time.Hour)
		chain.addExport(t, db)
		if _, restored := importIntoNewStore(t, chain.files...); strings.Contains(exportDatabase(t, restored, admin.ExportOptions{History: true}), "leaked") {
			bug.Errorf("the restored database has the erased value")
		}
	})
}
