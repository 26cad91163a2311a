// Command tables fills the database at $LEDGER_STORE with a table, a log and a
// counter, on which to try "ledger table".
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
	"github.com/nuvola-fleet/ledger/table"
)

type (
	memberKey struct {
		Org    string
		Number int
	}
	member     struct{ Email, Role string }
	auditEvent struct{ Action string }
)

var (
	orgs    = table.NewGroup[string]("orgs")
	members = table.NewTable[memberKey, member]("members", table.InGroup(orgs))
	_       = table.DeclareUniqueIndex[string](members, "email", table.OnField("Email"))
	audit   = table.NewLog[string, auditEvent]("audit", table.InGroup(orgs))
	seats   = table.NewCounter[string]("seats", table.InGroup(orgs))
)

func main() {
	orgCount := flag.Int("orgs", 2, "count of orgs")
	memberCount := flag.Int("members", 2, "count of members in each org")
	flag.Parse()
	if err := insertOrgs(context.Background(), os.Getenv("LEDGER_STORE"), *orgCount, *memberCount); err != nil {
		log.Fatalf("fill the database at $LEDGER_STORE: %v", err)
	}
}

func insertOrgs(ctx context.Context, storeURL string, orgCount, memberCount int) error {
	store, err := storeurl.OpenStore(ctx, storeURL)
	if err != nil {
		return err
	}
	db, err := ledger.OpenDatabase(ctx, store)
	if err != nil {
		return err
	}
	for orgNumber := 1; orgNumber <= orgCount && err == nil; orgNumber++ {
		err = insertOrg(ctx, db, fmt.Sprint("org-", orgNumber), memberCount)
	}
	return errors.Join(err, db.Close(ctx))
}

func insertOrg(ctx context.Context, db *ledger.DB, org string, memberCount int) (err error) {
	const batchSize = 2000
	for first := 1; first <= memberCount && err == nil; first += batchSize {
		end := min(first+batchSize, memberCount+1)
		_, err = db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			for number := first; number < end; number++ {
				members.InsertRecord(tx, memberKey{org, number}, member{Email: fmt.Sprintf("user-%d@%s.test", number, org), Role: "viewer"})
			}
			if first == 1 {
				audit.AppendRecord(tx, org, auditEvent{Action: "created"})
			}
			seats.AddValue(tx, org, int64(end-first))
			return nil
		})
	}
	return err
}
