package table_test

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// sealedText has another encoding each time, as a value that is encrypted with a nonce does.
type sealedText string

func (s sealedText) MarshalText() ([]byte, error) { return []byte(rand.Text() + ":" + string(s)), nil }

func (s *sealedText) UnmarshalText(encoded []byte) error {
	_, text, _ := strings.Cut(string(encoded), ":")
	*s = sealedText(text)
	return nil
}

func TestPutAcceptsRandomizedEncoding(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	type secrets struct{ Tokens map[string]sealedText }
	accounts := table.NewTable[string, secrets]("accounts")
	for _, stored := range []string{`{"Tokens":{"a":"n:first"}}`, `{"Tokens":{"a":"n:first"},"x":1}`} {
		requireSuccess(t, putValue(t, db, accountTexts, stored))
		requireSuccess(t, putValue(t, db, accounts, secrets{map[string]sealedText{"a": "second"}}))
		text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value
		if !strings.Contains(text, `:second"`) || strings.Contains(text, `"x":1`) != strings.Contains(stored, `"x":1`) {
			t.Errorf("text=%s, expected the new token and the unknown fields of %s", text, stored)
		}
	}
}

func TestRandomizedEncodingKeepsUnknownFieldOfOmittedStruct(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	type account struct {
		Token  struct{ Text sealedText }
		Limits struct{ Agents int }  `json:",omitzero"`
		Trial  *struct{ Agents int } `json:",omitzero"`
	}
	requireSuccess(t, putValue(t, db, accountTexts, `{"Token":{"Text":"n:"},"Limits":{"Agents":5,"Seats":7},"Trial":{"Agents":1,"Seats":2}}`))
	requireSuccess(t, putValue(t, db, table.NewTable[string, account]("accounts"), account{}))
	text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value
	if !strings.Contains(text, `"Limits":{"Seats":7}`) || strings.Contains(text, `"Trial"`) {
		t.Errorf("text=%s, expected only Seats in Limits, and no Trial", text)
	}
}

func TestRandomizedEncodingKeepsUnknownFieldBesideFormerName(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	type account struct {
		Token sealedText
		Plan  renamedPlan
	}
	requireSuccess(t, putValue(t, db, accountTexts, `{"Token":"n:","Plan":{"Level":"free","x":1},"y":2}`))
	requireError(t, putValue(t, db, table.NewTable[string, account]("accounts"), account{Plan: renamedPlan{"paid"}}), table.ErrSchemaMismatch)
	requireSuccess(t, putValue(t, db, table.NewTable[string, account]("accounts", table.WithSchemaVersion(1, "Plan.Level")), account{Plan: renamedPlan{"paid"}}))
	text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value
	if !strings.Contains(text, `"Plan":{"Tier":"paid","x":1}`) || !strings.Contains(text, `"y":2`) {
		t.Errorf("text=%s, expected x and y, and no Level", text)
	}
}
