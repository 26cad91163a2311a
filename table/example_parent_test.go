package table_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

var (
	customers      = table.NewGroup[string]("customers")
	billing        = table.NewTable[string, string]("billing", table.InGroup(customers))
	billingByEmail = table.DeclareUniqueIndex[string](billing, "email", table.OnField(""))
)

func openEmptyDatabase(ctx context.Context) *ledger.DB {
	db, err := ledger.OpenDatabase(ctx, memstore.NewStore())
	if err != nil {
		log.Fatal(err)
	}
	return db
}

func setBillingEmail(ctx context.Context, db *ledger.DB, email string) ledger.Timestamp {
	commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		billing.PutRecord(tx, "acme", email)
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
	return commit.Timestamp
}

// Move a tenant to another database.
func ExampleGroup_ImportParent() {
	ctx := context.Background()
	source, target := openEmptyDatabase(ctx), openEmptyDatabase(ctx)
	defer source.Close(ctx)
	defer target.Close(ctx)
	setBillingEmail(ctx, source, "ada@acme.test")

	var export bytes.Buffer
	_, err := customers.ExportParent(ctx, source, "acme", &export, table.ExportOptions{})
	if err == nil {
		_, err = customers.ImportParent(ctx, target, "acme", bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: "move-acme"})
	}
	if err == nil {
		err = customers.DeleteParent(ctx, source, "acme", ledger.WithJobID("ticket-4711"))
	}
	record, lookupErr := billingByEmail.LoadRecord(ctx, target, "ada@acme.test")
	fmt.Println(record.Key, err, lookupErr)
	// Output: acme <nil> <nil>
}

// Undo a faulty job for one tenant.
func ExampleGroup_RestoreParent() {
	ctx := context.Background()
	db := openEmptyDatabase(ctx)
	defer db.Close(ctx)
	beforeJob := setBillingEmail(ctx, db, "ada@acme.test")
	setBillingEmail(ctx, db, "")

	report, err := customers.RestoreParent(ctx, db, "acme", beforeJob, table.RestoreOptions{JobID: "ticket-4711"})
	record, lookupErr := billingByEmail.LoadRecord(ctx, db, "ada@acme.test")
	fmt.Println(report.WrittenCount, record.Key, err, lookupErr)
	// Output: 1 acme <nil> <nil>
}

// Erase a person, with every index entry that their record has had.
func ExampleTable_EraseRecord() {
	ctx := context.Background()
	db := openEmptyDatabase(ctx)
	defer db.Close(ctx)
	earlier := setBillingEmail(ctx, db, "ada@acme.test")

	fmt.Println(billing.EraseRecord(ctx, db, "acme", ledger.WithJobID("ticket-4712")))
	_, err := billingByEmail.LoadRecord(ctx, db, "ada@acme.test", ledger.AsOf(earlier))
	fmt.Println(errors.Is(err, ledger.ErrHistoryUnavailable))
	// Output:
	// <nil>
	// true
}

func ExampleTable_DropTable() {
	ctx := context.Background()
	db := openEmptyDatabase(ctx)
	defer db.Close(ctx)
	setBillingEmail(ctx, db, "ada@acme.test")

	fmt.Println(billing.DropTable(ctx, db, ledger.WithJobID("ticket-4713")))
	inventory, err := table.ListCollections(ctx, db, table.InventoryOptions{})
	fmt.Println(len(inventory.Collections), err)
	// Output:
	// <nil>
	// 0 <nil>
}
