package table_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/filestore"
	"github.com/nuvola-fleet/ledger/table"
)

type Invitation struct {
	Email     string
	ExpiresAt time.Time
}

var (
	Invitations         = table.NewTable[string, Invitation]("invitations")
	InvitationsByExpiry = table.DeclareIndex[time.Time](Invitations, "expiry", table.OnField("ExpiresAt"), table.WithoutZeroValue())
)

func ExampleDeclareExpiry() {
	ctx, directory := context.Background(), checkResult(os.MkdirTemp("", "ledger"))
	defer os.RemoveAll(directory)
	db := checkResult(ledger.OpenDatabase(ctx, checkResult(filestore.OpenStore(directory))))
	defer db.Close(ctx)

	err := table.DeclareExpiry(db, InvitationsByExpiry) // In every instance, after OpenDatabase.
	if err != nil {
		log.Panic(err)
	}
	checkResult(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		Invitations.InsertRecord(tx, "k7f3", Invitation{"ada@example.com", table.ComputeExpiryTime(db, 100*time.Millisecond)})
		return nil
	}))

	err = db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
		_, err := Invitations.GetRecord(tx, "k7f3")
		return false, err
	})
	fmt.Println(errors.Is(err, ledger.ErrNotFound))
	// Output: true
}
