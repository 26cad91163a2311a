package table_test

import (
	"encoding/json"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// defaultingMember decodes every Role but "editor" as "viewer".
type defaultingMember struct{ Role string }

func (m *defaultingMember) UnmarshalJSON(data []byte) error {
	var fields struct{ Role role }
	err := json.Unmarshal(data, &fields)
	m.Role = string(fields.Role)
	return err
}

func TestPutKeepsEnumValueThatItsStructOverwrites(t *testing.T) {
	const stored = `{"Role":"owner"}`
	bug, db := knownbug.ExpectFailure(t, "put-stores-overwritten-field"), ledgertest.OpenDatabase(t)
	requireSuccess(t, putValue(t, db, accountTexts, stored))
	members := table.NewTable[string, defaultingMember]("accounts")
	if err := putValue(t, db, members, requireResult(members.LoadRecord(t.Context(), db, "key"))(t).Value); err != nil {
		requireError(t, err, table.ErrSchemaMismatch)
	}
	if text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value; text != stored {
		bug.Errorf("text=%s, expected %s", text, stored)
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
