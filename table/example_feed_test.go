package table_test

import (
	"context"
	"fmt"
	"log"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// One feed has all collections of an org, in whole transactions.
func ExampleGroup_FollowParent() {
	type ChannelKey struct{ Org, Name string }
	orgs := table.NewGroup[string]("orgs")
	channels := table.NewTable[ChannelKey, int]("channels", table.InGroup(orgs))
	audit := table.NewLog[string, string]("audit", table.InGroup(orgs))

	ctx := context.Background()
	db, err := ledger.OpenDatabase(ctx, memstore.NewStore())
	if err != nil {
		log.Panic(err)
	}
	defer db.Close(ctx)
	commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		channels.PutRecord(tx, ChannelKey{"acme", "stable"}, 7)
		channels.PutRecord(tx, ChannelKey{"globex", "stable"}, 3)
		audit.AppendRecord(tx, "acme", "published")
		return nil
	})
	if err != nil {
		log.Panic(err)
	}

	for batch, err := range orgs.FollowParent(ctx, db, "acme", ledger.FeedOptions{IsOrdered: true, Until: commit.Timestamp}) {
		if err != nil {
			log.Panic(err)
		}
		for _, change := range batch.Changes {
			switch channel, isChannel, err := channels.DecodeChange(change); {
			case err != nil:
				log.Panic(err)
			case isChannel:
				fmt.Println(channel.Key.Name, "has version", channel.Value)
			default:
				fmt.Printf("%s: %s\n", change.Collection, change.Record.Value)
			}
		}
	}
	// Output:
	// orgs/audit: "published"
	// stable has version 7
}
