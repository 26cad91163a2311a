package table_test

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// alertLevel reads an unknown text as its zero value, "none".
type alertLevel bool

func (l alertLevel) MarshalText() ([]byte, error) {
	return []byte(map[alertLevel]string{false: "none", true: "high"}[l]), nil
}

func (l *alertLevel) UnmarshalText(text []byte) error {
	*l = string(text) == "high"
	return nil
}

func TestPutKeepsOmittedZeroOfTypeThatEncodesItself(t *testing.T) {
	type rule struct {
		Level alertLevel `json:",omitzero"`
	}
	type alert struct {
		Level  alertLevel    `json:",omitempty"`
		Levels [2]alertLevel `json:",omitzero"`
		Note   string
		Rule   rule `json:",omitzero"`
		Rules  []rule
	}
	alerts := table.NewTable[string, alert]("accounts")
	for _, format := range []string{
		`{"Level":%q,"Note":%q,"Rules":[]}`, `{"Levels":["none",%q],"Note":%q,"Rules":[]}`,
		`{"Note":%[2]q,"Rule":{"Level":%[1]q},"Rules":[]}`, `{"Note":%[2]q,"Rules":[{"Level":%[1]q}]}`,
	} {
		for _, level := range []string{"none", "unknown"} {
			db := ledgertest.OpenDatabase(t)
			requireSuccess(t, putValue(t, db, accountTexts, fmt.Sprintf(format, level, "old")))
			value := requireResult(alerts.LoadRecord(t.Context(), db, "key"))(t).Value
			value.Note = "new"
			err, expected := putValue(t, db, alerts, value), fmt.Sprintf(format, level, "new")
			if level != "none" && err != nil {
				requireError(t, err, table.ErrSchemaMismatch)
			} else if text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value; err != nil || text != expected {
				t.Errorf("text=%s err=%v, expected %s", text, err, expected)
			}
		}
	}
}
