package table_test

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// A migration loads a new database, and then pages through a table with one record for each org.
func ExampleBulkLoad() {
	ctx, store := context.Background(), memstore.NewStore()
	plans := table.NewTable[string, string]("plans", table.InGroup(Orgs))
	logins := table.NewLog[string, string]("logins", table.InGroup(Orgs))
	seats := table.NewCounter[string]("seats", table.InGroup(Orgs))

	load := table.NewBulkLoad(table.BulkLoadOptions{JobID: "migration-1"}, plans, Members)
	defer load.Close()
	for _, org := range []string{"initech", "acme", "globex"} {
		checkError(plans.StageRecord(load, org, "gold"))
		checkError(Members.StageRecord(load, MemberKey{org, "ada"}, Member{Email: "ada@" + org + ".test"}))
		checkError(logins.StageEvent(load, org, time.Date(2019, 5, 1, 9, 0, 0, 0, time.UTC), "ada"))
		checkError(seats.StageValue(load, org, 1))
	}
	checkError(load.CreateDatabase(ctx, store))

	db := checkResult(ledger.OpenDatabase(ctx, store, ledger.WithoutCreate()))
	defer db.Close(ctx)
	fmt.Println(checkResult(MembersByEmail.LoadRecord(ctx, db, "ada@globex.test")).Key)
	for query, hasMore := (table.Query{Limit: 1000}), true; hasMore; {
		page := checkResult(plans.LoadRange(ctx, db, query))
		for _, plan := range page {
			fmt.Println(plan.Key, plan.Value)
			query.After = plan.Position
		}
		hasMore = len(page) == query.Limit
	}
	// Output:
	// {globex ada}
	// acme gold
	// globex gold
	// initech gold
}

func checkError(err error) { checkResult(0, err) }
