package table_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Each sequence of writes must store in one transaction what it stores in one transaction for each write.
func TestWritesOfOneTransactionEqualSeparateOnes(t *testing.T) {
	type profile struct{ City string }
	type olderUser struct {
		Name    string
		Profile *profile
	}
	type newerUser struct {
		Name, Plan string
		Profile    *struct{ City, Street string }
	}
	const stored = `{"Name":"ada","Plan":"free","Profile":{"City":"rome","Street":"corso"},"Unknown":1}`
	db, texts := ledgertest.OpenDatabase(t), table.NewTableWithCodec[string]("users", table.BytesCodec[string]{})
	older, newer := table.NewTable[string, olderUser]("users"), table.NewTable[string, newerUser]("users", table.WithSchemaVersion(1))
	requireSuccess(t, putValue(t, db, texts, stored))
	untyped := requireResult(table.OpenCollection(t.Context(), db, "users", table.KindTable))(t)
	writes := []func(tx *ledger.Tx, key string){
		func(tx *ledger.Tx, key string) { older.PutRecord(tx, key, olderUser{"bob", &profile{"oslo"}}) },
		func(tx *ledger.Tx, key string) { older.PutRecord(tx, key, olderUser{Name: "cy"}) },
		func(tx *ledger.Tx, key string) { newer.PutRecord(tx, key, newerUser{Name: "dan", Plan: "paid"}) },
		func(tx *ledger.Tx, key string) { newer.ReplaceRecord(tx, key, newerUser{Name: "eve", Plan: "trial"}) },
		func(tx *ledger.Tx, key string) { older.DeleteRecord(tx, key) },
		func(tx *ledger.Tx, key string) {
			record := requireResult(newer.GetRecords(tx, key))(t)[0]
			record.Value.Plan += "+"
			newer.PutRecord(tx, key, record.Value)
		},
		func(tx *ledger.Tx, key string) {
			requireSuccess(t, untyped.ReplaceRecord(tx, tuple.Tuple{key}, []byte(`{"Name":"fay","Other":2}`)))
		},
	}
	getValue := func(key string) string {
		var members map[string]any
		for _, record := range requireResult(texts.LoadRange(t.Context(), db, table.Query{Prefix: tuple.Tuple{key}}))(t) {
			requireSuccess(t, json.Unmarshal([]byte(record.Value), &members))
		}
		return fmt.Sprint(members)
	}
	for number := range len(writes) * len(writes) * len(writes) {
		sequence := []int{number % len(writes), number / len(writes) % len(writes), number / len(writes) / len(writes)}
		together, separate := fmt.Sprint("together", sequence), fmt.Sprint("separate", sequence)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			texts.InsertRecord(tx, together, stored)
			texts.InsertRecord(tx, separate, stored)
		}))(t)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			for _, index := range sequence {
				writes[index](tx, together)
			}
		}))(t)
		for _, index := range sequence {
			requireResult(commitWrites(t, db, func(tx *ledger.Tx) { writes[index](tx, separate) }))(t)
		}
		if value, expected := getValue(together), getValue(separate); value != expected {
			t.Fatalf("writes=%v value=%s, expected %s", sequence, value, expected)
		}
	}
}

func TestPutKeepsMembersOfOwnInsert(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		accountTexts.InsertRecord(tx, "key", `{"name":"a","x":1}`)
		accounts.PutRecord(tx, "key", account{Name: "b"})
	}))(t)
	if text, expected := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value, `{"name":"b","x":1}`; text != expected {
		t.Errorf("text=%s, expected %s", text, expected)
	}
}

// checkPutAtEachDepth requires that an unchanged put treats stored alike as the whole value and as a member.
func checkPutAtEachDepth[V any](t *testing.T, stored string, isRefused bool) {
	t.Helper()
	expected, expectedMember := stored, `{"Member":`+stored+`}`
	if isRefused {
		expected, expectedMember = "", ""
	}
	checkUnchangedPut[V](t, stored, expected)
	checkUnchangedPut[struct{ Member V }](t, `{"Member":`+stored+`}`, expectedMember)
}

func TestPutKeepsTopLevelValue(t *testing.T) {
	checkPutAtEachDepth[emailTarget](t, `{"Kind":"pager"}`, false)
	checkPutAtEachDepth[shortName](t, `{"Name":"n","x":1}`, false)
	checkPutAtEachDepth[float32](t, `0.123456789012`, false)
	checkPutAtEachDepth[float64](t, `9007199254740993`, false)
	checkPutAtEachDepth[textDuration](t, `"90s"`, false)
	checkPutAtEachDepth[any](t, `9007199254740993`, false)
	checkPutAtEachDepth[permissionMask](t, `15`, true)
	checkPutAtEachDepth[role](t, `"owner"`, true)
	checkPutAtEachDepth[utcSecond](t, `"2027-01-01T01:00:00.5Z"`, true)
	checkPutOver(t, "changed string", `{"Name":"n","x":1}`, shortName("m"), ``)
	checkPutOver(t, "changed enum", `"owner"`, role("editor"), `"editor"`)
	checkPutOver(t, "removed pointer", `{"Name":"n","x":1}`, (*namedElement)(nil), `null`)
}

func TestPutIdentifiesElementByGoName(t *testing.T) {
	type server struct {
		ID   int `json:"server_id"`
		Name string
	}
	checkPutOver(t, "ID", `[{"Name":"a","server_id":1,"x":1},{"Name":"b","server_id":2,"x":2}]`, []server{{1, "b"}, {2, "a"}},
		`[{"Name":"b","server_id":1,"x":1},{"Name":"a","server_id":2,"x":2}]`)
	type label struct {
		Name string `json:"title"`
		Rank int
	}
	checkPutOver(t, "Name", `[{"Rank":1,"title":"a","x":1}]`, []label{{"a", 2}}, `[{"Rank":2,"title":"a","x":1}]`)
}
