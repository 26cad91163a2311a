package table_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

func ExampleLeaseTable_RunWithLease() {
	ctx, hostName := context.Background(), "api-1"
	db, err := ledger.OpenDatabase(ctx, memstore.NewStore())
	if err != nil {
		log.Panic(err)
	}
	defer db.Close(ctx)
	invoices := table.NewLog[string, string]("invoices")

	leaders := table.NewLeaseTable[string]("leaders")

	err = leaders.RunWithLease(ctx, db, "billing", hostName, 15*time.Second, func(ctx context.Context, lease table.Lease[string]) error {
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			invoices.AppendRecord(tx, "acme", "January")
			return leaders.CheckLease(tx, lease)
		})
		return err
	})
	fmt.Println(err)
	// Output: <nil>
}
