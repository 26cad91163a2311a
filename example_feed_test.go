package ledger_test

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
)

// A consumer commits its cursor together with the effects of each batch, so each change has its effect once.
func ExampleDB_FollowChanges() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	consumeChanges := func(until ledger.Timestamp) {
		cursor, err := db.GetValue(ctx, "counter/cursor")
		if !errors.Is(err, ledger.ErrNotFound) {
			exitOnError(err)
		}
		// Without Until, the loop would wait for further changes.
		options := ledger.FeedOptions{Cursor: string(cursor), Until: until}
		for batch, err := range db.FollowChanges(ctx, ledger.Query{Prefix: "config/"}, options) {
			exitOnError(err)
			_, err = db.RunTransaction(ctx, func(tx *ledger.Tx) error {
				tx.AddValue("counter/changes", int64(len(batch.Changes)))
				tx.PutValue("counter/cursor", []byte(batch.Cursor))
				return nil
			})
			exitOnError(err)
			for _, change := range batch.Changes {
				fmt.Printf("%s=%s\n", change.Key, change.Value)
			}
		}
	}
	putExampleValue(ctx, db, "config/acme", "v1")
	consumeChanges(putExampleValue(ctx, db, "config/acme", "v2").Timestamp)
	fmt.Println("restart")
	consumeChanges(putExampleValue(ctx, db, "config/globex", "v1").Timestamp)
	// Output:
	// config/acme=v1
	// config/acme=v2
	// restart
	// config/globex=v1
}

// The first batch of a feed has its starting cursor. Each part of that can go to another instance.
func ExampleDB_DivideFeed() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	var cursors []string
	for first, err := range db.FollowChanges(ctx, ledger.Query{}, ledger.FeedOptions{StartsNow: true}) {
		exitOnError(err)
		cursors, err = db.DivideFeed(ctx, 4, first.Cursor)
		exitOnError(err)
		break
	}
	commit := putExampleValue(ctx, db, "config/acme", "v1")
	for _, cursor := range cursors {
		for batch, err := range db.FollowChanges(ctx, ledger.Query{}, ledger.FeedOptions{Cursor: cursor, Until: commit.Timestamp}) {
			exitOnError(err)
			for _, change := range batch.Changes {
				fmt.Println(change.Key)
			}
		}
	}
	// Output: config/acme
}
