package main

import (
	"context"
	"errors"
	"log"
	"math"
	"os"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
	"github.com/nuvola-fleet/ledger/table"
)

// writeTables is the program "write-tables", which fills the database at $LEDGER_STORE.
func writeTables() {
	type memberKey struct {
		Org    string
		Number int
	}
	type member struct{ Email, Role string }
	type mixedKey struct {
		Text   string
		Digest [2]byte
		Number uint64
		Ratio  float64
		IsSet  bool
		Time   time.Time
	}
	orgs := table.NewGroup[string]("orgs")
	members := table.NewTable[memberKey, member]("members", table.InGroup(orgs))
	table.NewUniqueIndex(members, "email", func(_ memberKey, m member) string { return m.Email })
	table.NewIndex(members, "role", func(_ memberKey, m member) string { return m.Role })
	mixed := table.NewTableWithCodec[mixedKey]("mixed", table.BytesCodec[string]{})
	audit := table.NewLog[string, int]("audit", table.InGroup(orgs))

	ctx := context.Background()
	store, err := storeurl.OpenStore(ctx, os.Getenv(storeVariableName))
	if err != nil {
		log.Fatal(err)
	}
	db, err := ledger.OpenDatabase(ctx, store)
	if err != nil {
		log.Fatal(err)
	}
	_, firstErr := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		members.InsertRecord(tx, memberKey{"acme", -1}, member{"old@acme.test", "owner"})
		members.InsertRecord(tx, memberKey{"acme", 2}, member{"bob@acme.test", "viewer"})
		members.InsertRecord(tx, memberKey{"big corp", 3}, member{"cy@corp.test", "owner"})
		mixed.InsertRecord(tx, mixedKey{"\xff\x1b", [2]byte{0xab, 0}, math.MaxUint64, math.Inf(1), true, time.Unix(0, 1)}, "\x1b[2J")
		audit.AppendRecord(tx, "acme", 1)
		return nil
	}, ledger.WithIdempotencyKey("request"), orgs.WithIdempotencyParent("acme"))
	_, err = db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		members.PutRecord(tx, memberKey{"acme", -1}, member{"ada@acme.test", "owner"})
		members.DeleteRecord(tx, memberKey{"acme", 2})
		audit.AppendRecord(tx, "big corp", 2)
		table.NewCounter[struct{}]("total").AddValue(tx, struct{}{}, 7)
		return nil
	})
	if err = errors.Join(firstErr, err, db.Close(ctx)); err != nil {
		log.Fatal(err)
	}
}
