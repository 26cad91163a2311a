package table_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestParentImportRefusesUnboundedMetadata(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := ledgertest.OpenDatabase(t)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { Members.PutRecord(tx, MemberKey{Org: "acme", ID: "1"}, Member{}) }))(t)
		var export strings.Builder
		requireResult(Orgs.ExportParent(t.Context(), db, "acme", &export, table.ExportOptions{}))(t)
		header, _, _ := strings.Cut(export.String(), "\n")
		formatLog := func(keyTypeCount int) string {
			return fmt.Sprintf("\n"+`{"ledger_collection":{"name":"orgs/events","kind":"log","key_types":[%s"string"]}}`, strings.Repeat(`"string",`, keyTypeCount-1))
		}
		for _, lines := range []string{formatLog(4097), strings.Repeat(formatLog(4096), 300)} {
			_, err := Orgs.ImportParent(t.Context(), db, "acme", strings.NewReader(header+lines), table.ImportOptions{JobID: "import", Overwrite: true})
			requireError(t, err, ledger.ErrTooLarge)
		}
	})
}
