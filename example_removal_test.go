package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
)

func ExampleTx_DeleteRange() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)
	putExampleValue(ctx, db, "org/acme/draft/1", "first")
	putExampleValue(ctx, db, "org/acme/draft/2", "second")

	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.DeleteRange(ledger.KeyRange{Prefix: "org/acme/draft/"})
		tx.PutValue("org/acme/published", []byte("second"))
		return nil
	})
	exitOnError(err)
	for entry, err := range db.ScanEntries(ctx, ledger.Query{}) {
		exitOnError(err)
		fmt.Println(entry.Key)
	}
	// Output: org/acme/published
}

// A leaked secret is rotated, and then its earlier values are destroyed.
func ExampleDB_EraseHistory() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)
	leak := putExampleValue(ctx, db, "token", "leaked")
	putExampleValue(ctx, db, "token", "rotated")

	exitOnError(db.EraseHistory(ctx, "token", ledger.WithJobID("ticket-4711")))
	for version, err := range db.ScanHistory(ctx, "token", ledger.HistoryQuery{}) {
		exitOnError(err)
		fmt.Printf("%q %q\n", version.Value, version.Removal)
	}
	_, err := db.GetValue(ctx, "token", ledger.AsOf(leak.Timestamp))
	fmt.Println(errors.Is(err, ledger.ErrHistoryUnavailable))
	// Output:
	// "" "erased"
	// "rotated" ""
	// true
}

func ExampleDB_DeclareRetention() {
	ctx := context.Background()
	directory, err := os.MkdirTemp("", "ledger")
	exitOnError(err)
	defer os.RemoveAll(directory)
	store, err := storeurl.OpenStore(ctx, "file://"+directory)
	exitOnError(err)
	db, err := ledger.OpenDatabase(ctx, store)
	exitOnError(err)
	defer db.Close(ctx)

	exitOnError(db.DeclareRetention("session/", ledger.Retention{MaxAge: time.Second, HistoryAge: 30 * 24 * time.Hour}))
	putExampleValue(ctx, db, "session/ada", "active")
	for err == nil {
		time.Sleep(100 * time.Millisecond)
		_, err = db.GetValue(ctx, "session/ada")
	}
	for version, err := range db.ScanHistory(ctx, "session/ada", ledger.HistoryQuery{}) {
		exitOnError(err)
		fmt.Printf("%q %q\n", version.Value, version.Removal)
	}
	// Output:
	// "active" ""
	// "" "expired"
}
