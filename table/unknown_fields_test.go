package table_test

import (
	"cmp"
	"encoding/json"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// account is an older release's type of the records that the tests store as text.
type account struct {
	Name    string             `json:"name,omitempty"`
	Owner   *account           `json:"owner,omitempty"`
	Members []account          `json:"members,omitempty"`
	Teams   map[string]account `json:"teams,omitempty"`
	Plan    *renamedPlan       `json:"plan,omitempty"`
}

// renamedPlan also reads the former name of its field.
type renamedPlan struct{ Tier string }

func (p *renamedPlan) UnmarshalJSON(data []byte) error {
	var fields struct{ Level, Tier string }
	err := json.Unmarshal(data, &fields)
	p.Tier = cmp.Or(fields.Level, fields.Tier)
	return err
}

var (
	accounts     = table.NewTable[string, account]("accounts")
	accountTexts = table.NewTableWithCodec[string]("accounts", table.BytesCodec[string]{})
)

func TestPutKeepsUnknownFields(t *testing.T) {
	// An empty expected text means that the write is refused.
	for name, test := range map[string]struct{ stored, written, expected string }{
		"top level":         {`{"name":"a","suspended":true,"id":9007199254740993}`, `{"name":"b"}`, `{"id":9007199254740993,"name":"b","suspended":true}`},
		"cleared field":     {`{"name":"a","x":null}`, `{}`, `{"x":null}`},
		"nested":            {`{"owner":{"name":"a","x":1}}`, `{"owner":{"name":"b"}}`, `{"owner":{"name":"b","x":1}}`},
		"removed parent":    {`{"owner":{"x":1}}`, `{}`, `{}`},
		"map":               {`{"teams":{"a":{"x":1},"A":{"x":2}}}`, `{"teams":{"a":{},"c":{}}}`, `{"teams":{"a":{"x":1},"c":{}}}`},
		"letter case":       {`{"NAME":"a","Owner":{"x":1}}`, `{"name":"b","owner":{}}`, `{"name":"b","owner":{"x":1}}`},
		"moved element":     {`{"members":[{"name":"a","x":1}]}`, `{"members":[{"name":"b"},{"name":"a"}]}`, `{"members":[{"name":"b"},{"name":"a","x":1}]}`},
		"removed element":   {`{"members":[{"name":"a","x":1},{"name":"b","x":2}]}`, `{"members":[{"name":"b"}]}`, `{"members":[{"name":"b","x":2}]}`},
		"equal elements":    {`{"members":[{"x":1},{"x":2}]}`, `{"members":[{},{}]}`, `{"members":[{"x":1},{"x":2}]}`},
		"changed element":   {`{"members":[{"name":"a","x":1}]}`, `{"members":[{"name":"b"}]}`, ``},
		"ambiguous removal": {`{"members":[{"x":1},{"x":2}]}`, `{"members":[{}]}`, ``},
		"undecodable":       {`{"name":`, `{"name":"b"}`, `{"name":"b"}`},
	} {
		t.Run(name, func(t *testing.T) {
			db := ledgertest.OpenDatabase(t)
			requireSuccess(t, putValue(t, db, accountTexts, test.stored))
			err := putValue(t, db, accounts, requireResult(table.JSONCodec[account]{}.DecodeValue([]byte(test.written)))(t))
			if test.expected == "" {
				requireError(t, err, table.ErrSchemaMismatch)
			} else {
				requireSuccess(t, err)
			}
			if text, expected := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value, cmp.Or(test.expected, test.stored); text != expected {
				t.Errorf("text=%s, expected %s", text, expected)
			}
		})
	}
}

func TestPutDropsFormerNameOnlyWithVersion(t *testing.T) {
	checkPutNeedsVersion(t, "former name", `{"plan":{"Level":"free","x":1}}`, account{Plan: &renamedPlan{"paid"}}, `{"plan":{"Tier":"paid","x":1}}`, "Plan.Level")
}

func TestReplacementDiscardsUnknownFields(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	for name, write := range map[string]func(*ledger.Tx){
		"replace": func(tx *ledger.Tx) { accounts.ReplaceRecord(tx, "key", account{}) },
		"delete and put": func(tx *ledger.Tx) {
			accounts.DeleteRecord(tx, "key")
			accounts.PutRecord(tx, "key", account{})
		},
	} {
		requireSuccess(t, putValue(t, db, accountTexts, `{"suspended":true}`))
		requireResult(commitWrites(t, db, write))(t)
		if text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value; text != "{}" {
			t.Errorf("%s: text=%s, expected {}", name, text)
		}
	}
}

// A newer release may store a pointer, for which false is not nil.
func TestPutDropsNoExplicitZeroOfElement(t *testing.T) {
	type element struct {
		Name      string
		IsEnabled bool         `json:",omitempty"`
		Note      string       `json:",omitempty"`
		Tags      []string     `json:",omitempty"`
		Options   namedElement `json:",omitzero"`
	}
	for _, members := range []string{
		`"IsEnabled":false,"Name":"a"`, `"Name":"a","Note":""`, `"Name":"a","Tags":[]`, `"Name":"a","Tags":null`, `"Name":"a","Options":{}`,
		`"Name":"a","Options":{"Name":""}`, `"Name":"a","x":false`, `"Name":"a","Options":{"x":0}`, `"Name":"a","Note":"","x":1`,
	} {
		stored := "[{" + members + "}]"
		checkPutOver(t, "unchanged "+members, stored, []element{{Name: "a"}}, stored)
		expected := strings.Replace(stored, `"a"`, `"b"`, 1)
		if strings.Contains(members, `"x"`) {
			expected = ""
		}
		checkPutOver(t, "changed "+members, stored, []element{{Name: "b"}}, expected)
	}
}
