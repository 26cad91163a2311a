package ledger_test

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger"
)

// A consumer lists a snapshot, and then follows exactly the changes that it lacks.
func ExampleDB_OpenSnapshot() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	putExampleValue(ctx, db, "plan/acme", "silver")
	snapshot, err := db.OpenSnapshot(ctx)
	exitOnError(err)
	last := putExampleValue(ctx, db, "plan/acme", "gold")

	query := ledger.Query{Prefix: "plan/"}
	entries, err := snapshot.GetRange(query)
	exitOnError(err)
	for _, entry := range entries {
		fmt.Printf("listed %s=%s\n", entry.Key, entry.Value)
	}
	for batch, err := range db.FollowChanges(ctx, query, ledger.FeedOptions{After: snapshot.GetTimestamp(), Until: last.Timestamp}) {
		exitOnError(err)
		for _, change := range batch.Changes {
			fmt.Printf("changed %s=%s\n", change.Key, change.Value)
		}
	}
	// Output:
	// listed plan/acme=silver
	// changed plan/acme=gold
}

// An interactive transaction reads a snapshot outside any closure. Its commit requires what it has read to be unchanged.
func ExampleDB_OpenSnapshotAt() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)
	putExampleValue(ctx, db, "plan/acme", "silver")

	snapshot, err := db.OpenSnapshotAt(ctx, db.GetTimestamp())
	exitOnError(err)
	plan, err := snapshot.GetEntry("plan/acme")
	exitOnError(err)

	commitPlan := func(value string) error {
		_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			current, err := tx.GetEntries(plan.Key)
			if err == nil && current[0].Timestamp != plan.Timestamp {
				return fmt.Errorf("%s is no longer %s", plan.Key, plan.Value)
			}
			tx.PutValue(plan.Key, []byte(value))
			return err
		})
		return err
	}
	fmt.Println(commitPlan("gold"))
	fmt.Println(commitPlan("bronze"))
	// Output:
	// <nil>
	// plan/acme is no longer silver
}
