package table_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestPutAddsNoDefaultMapKey(t *testing.T) {
	const stored = `{"owner":9}`
	bug, db := knownbug.ExpectFailure(t, "put-adds-map-key"), ledgertest.OpenDatabase(t)
	requireSuccess(t, putValue(t, db, accountTexts, stored))
	if err := putValue(t, db, table.NewTable[string, map[role]int]("accounts"), map[role]int{"viewer": 9}); err != nil {
		requireError(t, err, table.ErrSchemaMismatch)
	}
	if text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value; text != stored {
		bug.Errorf("text=%s, expected %s or a refusal", text, stored)
	}
}

func TestPutChangesElementWithOmittedZeroField(t *testing.T) {
	type element struct {
		Name string
		Note string `json:",omitempty"`
	}
	bug, db := knownbug.ExpectFailure(t, "put-refuses-omitted-zero"), ledgertest.OpenDatabase(t)
	requireSuccess(t, putValue(t, db, accountTexts, `[{"Name":"a","Note":""}]`))
	if err := putValue(t, db, table.NewTable[string, []element]("accounts"), []element{{Name: "b"}}); err != nil {
		requireError(t, err, table.ErrSchemaMismatch)
		bug.Errorf("err=%v, expected nil because the type has every stored field", err)
	}
}
