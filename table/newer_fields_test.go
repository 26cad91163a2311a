package table_test

import (
	"cmp"
	"testing"

	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// checkPutOver puts written over the JSON text stored. An empty expected text means that the put is refused.
func checkPutOver[V any](t *testing.T, name, stored string, written V, expected string, options ...table.Option) {
	t.Helper()
	t.Run(name, func(t *testing.T) {
		db := ledgertest.OpenDatabase(t)
		requireSuccess(t, putValue(t, db, accountTexts, stored))
		if err := putValue(t, db, table.NewTable[string, V]("accounts", options...), written); expected == "" {
			requireError(t, err, table.ErrSchemaMismatch)
		} else {
			requireSuccess(t, err)
		}
		if text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value; text != cmp.Or(expected, stored) {
			t.Errorf("text=%s, expected %s", text, cmp.Or(expected, stored))
		}
	})
}

// checkPutNeedsVersion requires that the put is refused, unless a schema version names changedPaths.
func checkPutNeedsVersion[V any](t *testing.T, name, stored string, written V, expected string, changedPaths ...string) {
	t.Helper()
	checkPutOver(t, name, stored, written, "")
	checkPutOver(t, name+" with a version for another field", stored, written, "", table.WithSchemaVersion(1, "Other"))
	checkPutOver(t, name+" with a version", stored, written, expected, table.WithSchemaVersion(1, changedPaths...))
}

func TestPutKeepsUnknownFieldsOfOmittedStruct(t *testing.T) {
	type limit struct{ Count int }
	type settings struct {
		IsMuted  bool
		Limit    limit
		Optional *limit
		Named    map[string]limit `json:",omitempty"`
	}
	type member struct {
		Settings settings `json:",omitzero"`
		Limits   [1]limit `json:",omitzero"`
		List     []limit  `json:",omitzero"`
	}
	checkPutOver(t, "cleared", `{"Settings":{"IsMuted":true,"x":1}}`, member{}, `{"Settings":{"x":1}}`)
	checkPutOver(t, "no unknown field", `{"Settings":{"IsMuted":true}}`, member{}, `{}`)
	checkPutOver(t, "removals inside", `{"Settings":{"Limit":{"Count":1,"x":1},"Optional":{"x":2},"Named":{"a":{"x":3}}}}`, member{}, `{"Settings":{"Limit":{"x":1}}}`)
	checkPutOver(t, "in a map", `{"a":{"Settings":{"IsMuted":true,"x":1}},"b":{"x":2}}`, map[string]member{"a": {}}, `{"a":{"Settings":{"x":1}}}`)
	checkPutOver(t, "set in another letter case", `{"settings":{"IsMuted":false,"x":1}}`, member{Settings: settings{IsMuted: true}},
		`{"Settings":{"IsMuted":true,"Limit":{"Count":0},"Optional":null,"x":1}}`)
	checkPutOver(t, "removed slice", `{"List":[{"x":1}]}`, member{}, `{}`)
	checkPutOver(t, "cleared array", `{"Limits":[{"Count":1,"x":1}]}`, member{}, ``)
	type twinNames struct {
		Lower limit `json:"limit,omitzero"`
		Upper int   `json:"LIMIT"`
	}
	checkPutOver(t, "names that differ in letter case", `{"limit":{"Count":1,"x":1},"LIMIT":2}`, twinNames{}, `{"LIMIT":0,"limit":{"x":1}}`)
	checkPutOver(t, "set array", `{"Limits":[{"x":1}]}`, member{Limits: [1]limit{{1}}}, ``)
}

func TestPutOverUndecodableRecordDropsNoField(t *testing.T) {
	written := account{Name: "b", Owner: &account{Name: "c"}, Members: []account{{Name: "d"}}}
	checkPutOver(t, "top level", `{"name":7,"x":1}`, written, ``)
	checkPutOver(t, "nested", `{"name":7,"owner":{"x":1}}`, written, ``)
	checkPutOver(t, "array element", `{"name":7,"members":[{"x":1}]}`, written, ``)
	checkPutOver(t, "object for a string", `{"name":{"first":"a"}}`, written, ``)
	checkPutOver(t, "all fields are written", `{"Name":7,"members":[{"name":"a"}]}`, written, `{"name":"b","owner":{"name":"c"},"members":[{"name":"d"}]}`)
}

func TestPutSelectsUnknownFieldsByPath(t *testing.T) {
	type member struct {
		Name string `json:",omitempty"`
		Team struct{ ID string }
	}
	checkPutOver(t, "omitted field", `{"name":"","Team":{"ID":"","name":"a"}}`, member{Name: "b"}, `{"Name":"b","Team":{"ID":"","name":"a"}}`)
	checkPutNeedsVersion(t, "former name", `{"Level":1,"plan":{"Level":"free"}}`, account{Plan: &renamedPlan{"paid"}}, `{"Level":1,"plan":{"Tier":"paid"}}`, "Plan.Level")
}

func TestPutKeepsDetailInContainersWithoutStruct(t *testing.T) {
	checkPutOver(t, "map", `{"a":9007199254740993,"b":1}`, map[string]float64{"a": 9007199254740992, "b": 2}, `{"a":9007199254740993,"b":2}`)
	checkPutOver(t, "slice", `[9007199254740993]`, []float64{9007199254740992, 2}, `[9007199254740993,2]`)
	checkPutOver(t, "null", `{"a":null}`, map[string]int{"a": 0, "b": 2}, `{"a":null,"b":2}`)
	checkPutOver(t, "longer array", `[1,2,3]`, [2]int{4, 2}, `[4,2,3]`)
}
