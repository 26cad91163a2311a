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

// An export has one such line for each stream with an expiry. These have the weight of 600,000 lines with a short key.
func TestParentImportAcceptsAnyCountOfExpiries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyTypeCount, lineCount = 400, 3000
		db := ledgertest.OpenDatabase(t)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { Members.PutRecord(tx, MemberKey{Org: "acme", ID: "1"}, Member{}) }))(t)
		var export strings.Builder
		requireResult(Orgs.ExportParent(t.Context(), db, "acme", &export, table.ExportOptions{}))(t)
		expiry := fmt.Sprintf(`{"ledger_collection":{"name":"orgs/events","kind":"log","key_types":[%s"integer"]},"indexes":{"expired":[[%s"2000-01-01T00:00:00Z",%q]]}}`+"\n",
			strings.Repeat(`"integer",`, keyTypeCount-1), strings.Repeat("0,", keyTypeCount), strings.Repeat("0", 27))
		const trailer = `{"ledger_parent_export_end"`
		input := strings.Replace(export.String(), trailer, strings.Repeat(expiry, lineCount)+trailer, 1)
		requireResult(Orgs.ImportParent(t.Context(), ledgertest.OpenDatabase(t), "acme", strings.NewReader(input), table.ImportOptions{JobID: "import"}))(t)
	})
}
