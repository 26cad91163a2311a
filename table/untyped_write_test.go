package table_test

import (
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func TestUntypedWriteKeepsSchemaVersion(t *testing.T) {
	db, ctx := ledgertest.OpenDatabase(t), t.Context()
	requireSuccess(t, putValue(t, db, table.NewTable[string, agent]("agents", table.WithSchemaVersion(3)), agent{}))
	agents := requireResult(table.OpenCollection(ctx, db, "agents", ""))(t)
	requireResult(db.RunTransaction(ctx, func(tx *ledger.Tx) error { return agents.ReplaceRecord(tx, tuple.Tuple{"key"}, []byte(`{"Name":"a"}`)) }))(t)
	stored := requireResult(engine.UnwrapHandle(db).GetReader().GetEntry(ctx, "t"+requireResult(agents.GetKeyPrefix(tuple.Tuple{"key"}))(t), read.Options{}))(t)
	if expected := `{"$ledger_schema":3,"value":{"Name":"a"}}`; stored.Value != expected {
		t.Errorf("value=%s, expected %s", stored.Value, expected)
	}
}

func TestOutdatedProgramIsNotAdvisedToDropUniqueIndex(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	requireSuccess(t, newSchema("name").putAgent(t, db, firstKey, agent{Name: "ada"}))
	otherVersion, otherFunction := newSchema(), newSchema()
	table.NewUniqueIndex(otherVersion.agents, "name", getName, table.WithoutZeroValue(), table.WithVersion(1))
	table.NewUniqueIndex(otherFunction.agents, "name", func(_ agentKey, a agent) string { return strings.ToUpper(a.Name) }, table.WithoutZeroValue())
	for _, outdated := range []schema{newSchema(), otherVersion, otherFunction} {
		err := outdated.putAgent(t, db, firstKey, agent{Name: "bob"})
		if requireError(t, err, table.ErrSchemaMismatch); strings.Contains(err.Error(), "drop") || !strings.Contains(err.Error(), "deploy") {
			t.Errorf("err=%v, expected the advice to deploy, and none to drop", err)
		}
	}
}

func TestUntypedWriteIsIndexedAsGoDecodesIt(t *testing.T) {
	type account struct {
		Email string `json:"email"`
		Seats int    `json:"seats"`
	}
	db, ctx, accounts := ledgertest.OpenDatabase(t), t.Context(), table.NewTable[string, account]("accounts")
	table.DeclareUniqueIndex[string](accounts, "email", table.OnField("Email"))
	seats := table.DeclareSum[struct{}](accounts, "seats", "Seats")
	requireSuccess(t, putValue(t, db, accounts, account{"alice@test", 1}))
	untyped := requireResult(table.OpenCollection(ctx, db, "accounts", ""))(t)
	putJSON := func(value string) error {
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error { return untyped.ReplaceRecord(tx, tuple.Tuple{"bob"}, []byte(value)) })
		return err
	}
	requireError(t, putJSON(`{"email":"bob@test","Email":"alice@test"}`), ledger.ErrKeyExists)
	requireError(t, putJSON(`{"email":"alice@test","email":null}`), table.ErrSchemaMismatch)
	requireError(t, putJSON(`{"email":"bob@test","seats":"5"}`), table.ErrSchemaMismatch)
	requireSuccess(t, putJSON(`{"email":"bob@test","seats":5,"Seats":7}`))
	if total := requireResult(seats.LoadTotal(ctx, db, struct{}{}))(t); total != 8 {
		t.Errorf("total=%d, expected 8", total)
	}
}
