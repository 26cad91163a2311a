package table_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func TestWaitForChangeEndsOnlyWithWriteInItsQuery(t *testing.T) {
	type write = func(*ledger.Tx)
	s := newSchema("name")
	events, counters := table.NewLog[string, int]("events", table.InGroup(Orgs)), table.NewCounter[string]("totals")
	key, acme := agentKey{"acme", 1}, table.Query{Prefix: tuple.Tuple{"acme"}}
	putOwn := func(tx *ledger.Tx) { s.agents.PutRecord(tx, key, agent{Name: "renamed"}) }
	putOther := func(tx *ledger.Tx) { s.agents.PutRecord(tx, agentKey{"globex", 1}, agent{Name: "other"}) }
	deleteOwn := func(tx *ledger.Tx) { s.agents.DeleteRecord(tx, key) }
	appendEvent := func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", 1) }
	addTotal := func(tx *ledger.Tx) { counters.AddValue(tx, "acme", 1) }
	for name, test := range map[string]struct {
		waitForChange    func(context.Context, *ledger.DB, table.Query) error
		query            table.Query
		ignored, awaited write
	}{
		"parent":      {s.agents.WaitForChange, acme, putOther, putOwn},
		"all parents": {s.agents.WaitForChange, table.Query{}, appendEvent, putOther},
		"deletion":    {s.agents.WaitForChange, table.Query{}, appendEvent, deleteOwn},
		"index":       {s.byName.WaitForChange, table.Query{Prefix: tuple.Tuple{"first"}}, putOther, putOwn},
		"kept entry":  {s.byName.WaitForChange, table.Query{Prefix: tuple.Tuple{"first"}}, putOther, func(tx *ledger.Tx) { s.agents.PutRecord(tx, key, agent{Name: "first", Revision: 1}) }},
		"log":         {events.WaitForChange, table.Query{}, deleteOwn, appendEvent},
		"counter":     {counters.WaitForChange, acme, putOwn, addTotal},
	} {
		for mode, hasPeers := range map[string]bool{"store-only": false, "peers": true} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					database := ledgertest.NewDatabase(t)
					writer, waiter := database.OpenInstance(useSmallThresholds).DB, database.OpenInstance().DB
					if hasPeers {
						waiter = database.OpenPeers(2)[0].DB
					}
					requireSuccess(t, s.putAgent(t, writer, key, agent{Name: "first"}))
					results := make(chan error, 1)
					go func() { results <- test.waitForChange(t.Context(), waiter, test.query) }()
					time.Sleep(time.Second)
					for expectedCount, write := range []write{test.ignored, test.awaited} {
						requireResult(commitWrites(t, writer, write))(t)
						if time.Sleep(time.Second); len(results) != expectedCount {
							t.Fatalf("%d waits have ended, expected %d", len(results), expectedCount)
						}
					}
					requireSuccess(t, <-results)
				})
			})
		}
	}
}

func TestWaitForChangeIgnoresIndexBuildAndReportsDrop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := ledgertest.NewDatabase(t).OpenPeers(2)
		db, s := peers[0].DB, newSchema("name")
		newSchema().insertAgents(t, db, 4, 2)
		results := make(chan error, 2)
		go func() { results <- s.agents.WaitForChange(t.Context(), db, table.Query{}) }()
		time.Sleep(time.Second)
		requireSuccess(t, s.byName.BuildIndex(t.Context(), db, table.BuildOptions{}))
		go func() { results <- s.byName.WaitForChange(t.Context(), db, table.Query{}) }()
		if time.Sleep(time.Second); len(results) > 0 {
			t.Fatalf("a wait has ended with err=%v, although no record has changed", <-results)
		}
		requireSuccess(t, s.agents.DropIndex(t.Context(), peers[1].DB, "name", jobtest.WithNewID()))
		requireError(t, <-results, table.ErrIndexNotReady)
	})
}

func TestWaitForChangeSeesFlushedDeletion(t *testing.T) {
	const pollInterval, eventCount = time.Minute, 30
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		writer, waiter := d.openDatabase(useSmallThresholds), d.openDatabase(ledger.WithPollInterval(pollInterval))
		s, events, key := newSchema(), table.NewLog[string, string]("events", table.InGroup(Orgs)), agentKey{getOrg(0), 1}
		requireSuccess(t, s.putAgent(t, writer, key, agent{}))
		ctx, cancel := context.WithTimeout(t.Context(), 2*pollInterval)
		defer cancel()
		results := make(chan error, 1)
		go func() { results <- s.agents.WaitForChange(ctx, waiter, table.Query{}) }()
		time.Sleep(time.Second)
		requireResult(commitWrites(t, writer, func(tx *ledger.Tx) { s.agents.DeleteRecord(tx, key) }))(t)
		for range eventCount {
			requireResult(commitWrites(t, writer, func(tx *ledger.Tx) { events.AppendRecord(tx, key.Org, strings.Repeat("x", 500)) }))(t)
		}
		requireSuccess(t, <-results)
	})
}

// The waiter meets the new fence and the change in one read.
func TestIndexWaitSeesChangeBesideNewCatalog(t *testing.T) {
	// Only the wait on an index with WithPagination continues its read.Wait after ErrFenced.
	for _, indexName := range []string{"name", "paginated name"} {
		t.Run(indexName, func(t *testing.T) { checkIndexWaitAfterCatalogChange(t, newSchema(indexName)) })
	}
}

func checkIndexWaitAfterCatalogChange(t *testing.T, s schema) {
	key := agentKey{"acme", 1}
	for name, change := range map[string]func(*testing.T, *ledger.DB){
		"table dropped": func(t *testing.T, db *ledger.DB) {
			requireSuccess(t, s.agents.DropTable(t.Context(), db, jobtest.WithNewID()))
		},
		"index rebuilt": func(t *testing.T, db *ledger.DB) {
			requireSuccess(t, s.agents.DropIndex(t.Context(), db, "name", jobtest.WithNewID()))
			requireSuccess(t, s.byName.BuildIndex(t.Context(), db, table.BuildOptions{RebuildDropped: true}))
			requireSuccess(t, s.putAgent(t, db, key, agent{Name: "second"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const pollInterval = 10 * time.Minute
				database := ledgertest.NewDatabase(t)
				writer, waiter := database.OpenInstance().DB, database.OpenInstance(ledger.WithPollInterval(pollInterval)).DB
				requireSuccess(t, s.putAgent(t, writer, key, agent{Name: "first"}))
				ctx, cancel := context.WithTimeout(t.Context(), 3*pollInterval)
				defer cancel()
				results := make(chan error, 1)
				go func() { results <- s.byName.WaitForChange(ctx, waiter, table.Query{}) }()
				time.Sleep(time.Minute)
				change(t, writer)
				requireSuccess(t, <-results)
			})
		})
	}
}

// Most first runs fail, because their reads are deferred.
func TestBurstOfWaitsOnRecordsReturnsEachRecord(t *testing.T) {
	const waitCount = 200
	synctest.Test(t, func(t *testing.T) {
		s, member := newSchema("name"), ledgertest.NewDatabase(t).OpenPeers(1)[0]
		for index := range waitCount {
			requireSuccess(t, s.putAgent(t, member.DB, agentKey{fmt.Sprint(index), 1}, agent{Name: fmt.Sprint(index)}))
		}
		member.SetProfile(faultstore.Profile{MinLatency: 50 * time.Millisecond, MaxLatency: 50 * time.Millisecond})
		var waits sync.WaitGroup
		for index := range waitCount {
			waits.Go(func() {
				var record table.Record[agentKey, agent]
				err := member.WaitUntil(t.Context(), func(tx *ledger.ReadTx) (bool, error) {
					record, _ = s.agents.GetRecord(tx, agentKey{fmt.Sprint(index), 1}) // A run that ignores the error must not count either.
					return true, nil
				})
				if err != nil || record.Value.Name != fmt.Sprint(index) {
					t.Errorf("wait %d: record=%+v err=%v", index, record, err)
				}
			})
		}
		waits.Wait()
	})
}
