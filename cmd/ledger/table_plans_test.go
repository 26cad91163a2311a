package main

import (
	"context"
	"errors"
	"log"
	"os"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
	"github.com/nuvola-fleet/ledger/table"
)

// writePlans is the program "write-plans", which stores float keys, declared indexes, a log and a counter at $LEDGER_STORE.
func writePlans() {
	type planKey struct {
		Rate  float32
		Price float64
	}
	plans := table.NewTable[planKey, string]("plans")
	table.NewIndex(plans, "rate", func(key planKey, _ string) float32 { return key.Rate })
	table.DeclareUniqueIndex[string](plans, "name", table.OnField("", table.LowerCase))
	type user struct {
		Email string
		Seats int
	}
	users := table.NewTable[int, user]("users")
	table.DeclareUniqueIndex[string](users, "email", table.OnField("Email", table.LowerCase))
	table.DeclareSum[struct{}](users, "seats", "Seats")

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
		plans.InsertRecord(tx, planKey{0.1, 0.2}, "Basic")
		plans.InsertRecord(tx, planKey{0.3, 0.2}, "Retired")
		table.NewTable[float64, string]("samples").InsertRecord(tx, 1234567.125, "first")
		table.NewCounter[float64]("buckets").AddValue(tx, 1800000128, 1)
		users.InsertRecord(tx, 0, user{"root@acme.test", 1})
		table.NewLog[string, string]("events").AppendRecord(tx, "acme", "created")
		table.NewCounter[string]("credits").AddValue(tx, "acme", 1)
		return nil
	})
	_, err = db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		plans.DeleteRecord(tx, planKey{0.3, 0.2})
		return nil
	})
	if err = errors.Join(firstErr, err, db.Close(ctx)); err != nil {
		log.Fatal(err)
	}
}
