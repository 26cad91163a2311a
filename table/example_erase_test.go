package table_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// Offboarding a tenant destroys its records and frees their unique values.
func ExampleGroup_EraseParent() {
	tenants := table.NewGroup[string]("tenants")
	contacts := table.NewTable[string, string]("contacts", table.InGroup(tenants))
	byEmail := table.DeclareUniqueIndex[string](contacts, "email", table.OnField(""))
	ctx := context.Background()
	db, err := ledger.OpenDatabase(ctx, memstore.NewStore())
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close(ctx)
	_, err = db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		contacts.InsertRecord(tx, "acme", "ada@acme.test")
		return nil
	})

	fmt.Println(err, tenants.EraseParent(ctx, db, "acme", ledger.WithJobID("ticket-4711")))
	_, err = byEmail.LoadRecord(ctx, db, "ada@acme.test")
	fmt.Println(errors.Is(err, ledger.ErrNotFound))
	// Output:
	// <nil> <nil>
	// true
}
