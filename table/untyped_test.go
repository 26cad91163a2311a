package table_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func ExampleOpenCollection() {
	ctx := context.Background()
	db := openExampleDatabase(ctx)
	defer db.Close(ctx)

	members := checkResult(table.OpenCollection(ctx, db, "orgs/members", table.KindTable))
	byEmail := checkResult(members.GetIndex("email"))
	for _, record := range checkResult(byEmail.LoadRange(ctx, db, table.Query{Prefix: tuple.Tuple{"bob@acme.test"}})) {
		fmt.Println(record.Key, string(record.Value))
	}
	// Output: ("acme", "bob") {"Email":"bob@acme.test","Role":"viewer","Teams":["web"]}
}

func TestInventoryFindsLogOfLastParent(t *testing.T) {
	const orgCount = 100
	db := ledgertest.OpenDatabase(t)
	if requireResult(table.HasCollections(t.Context(), db))(t) {
		t.Error("an empty database has collections")
	}
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		for org := range orgCount {
			Usage.AddValue(tx, getOrg(org), 1)
		}
		Audit.AppendRecord(tx, getOrg(orgCount-1), AuditEvent{})
	}))(t)
	for expectedCount, searchesAll := range map[int]bool{1: false, 2: true} {
		inventory := requireResult(table.ListCollections(t.Context(), db, table.InventoryOptions{AllParents: searchesAll}))(t)
		if len(inventory.Collections) != expectedCount || inventory.IsPartial == searchesAll {
			t.Errorf("searchesAll=%t: inventory=%+v, expected %d collections", searchesAll, inventory, expectedCount)
		}
	}
	audit := requireResult(table.OpenCollection(t.Context(), db, "orgs/audit", ""))(t)
	if events := requireResult(audit.LoadRange(t.Context(), db, table.Query{}))(t); len(events) != 1 || events[0].Key[0] != getOrg(orgCount-1) {
		t.Errorf("events=%+v, expected the one of the last org", events)
	}
	for _, name := range []string{"", "/", "orgs/", "orgs/audit/", "audit", "no such\x00name"} {
		requireError(t, getError(table.OpenCollection(t.Context(), db, name, "")), ledger.ErrNotFound)
	}
}

func TestKindSelectsAmongCollectionsOfOneName(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		table.NewTable[string, int]("usage").PutRecord(tx, "key", 1)
		table.NewCounter[string]("usage").AddValue(tx, "key", 2)
	}))(t)
	for kind, expected := range map[table.Kind]string{"": "1", table.KindCounter: "2"} {
		usage := requireResult(table.OpenCollection(t.Context(), db, "usage", kind))(t)
		if value := requireResult(usage.LoadRecord(t.Context(), db, tuple.Tuple{"key"}))(t).Value; string(value) != expected {
			t.Errorf("kind=%q: value=%s, expected %s", kind, value, expected)
		}
		for _, key := range []tuple.Tuple{{}, {1}, {nil}, {"key", "more"}, {tuple.TextPrefix("key")}} {
			requireError(t, getError(usage.LoadRecord(t.Context(), db, key)), ledger.ErrInvalidArgument)
		}
	}
}

func TestLogQueryByTimeMatchesFilteredScan(t *testing.T) {
	type event = table.Record[agentKey, int]
	for _, options := range [][]table.Option{nil, {table.InGroup(Orgs)}} {
		runDeployment(t, 2, func(t *testing.T, d deployment) {
			events, db := table.NewLog[agentKey, int]("events", options...), d.openDatabase()
			bounds := []time.Time{{}, time.Unix(-1, 0), time.Unix(1<<50, 0)}
			for round := range 3 {
				committedAt := requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
					for number := round; number < 6; number++ {
						events.AppendRecord(tx, agentKey{getOrg(number % 2), number / 4}, 10*round+number)
					}
				}))(t).Timestamp.GetTime()
				bounds = append(bounds, committedAt, committedAt.Add(time.Nanosecond))
			}
			for _, base := range []table.Query{{}, {Reverse: true}, {Prefix: tuple.Tuple{getOrg(1)}}, {Prefix: tuple.Tuple{getOrg(1), 0}, Reverse: true}} {
				all := requireResult(events.LoadRange(t.Context(), db, base))(t)
				for pair := range len(bounds) * len(bounds) {
					query := base
					query.Since, query.Until = bounds[pair/len(bounds)], bounds[pair%len(bounds)]
					expected := slices.DeleteFunc(slices.Clone(all), func(e event) bool {
						return e.Timestamp.GetTime().Before(query.Since) || !query.Until.IsZero() && !e.Timestamp.GetTime().Before(query.Until)
					})
					scanned := requireResult(collectRecords(events.ScanRecords(t.Context(), db, query)))(t)
					query.Limit = 4
					var paged, followed []event
					for cursor, next, hasMore := "", query, true; hasMore; hasMore = cursor != "" {
						page := requireResult(events.ListPage(t.Context(), db, query, cursor))(t)
						paged, cursor = append(paged, page.Records...), page.Cursor
						for _, e := range requireResult(events.LoadRange(t.Context(), db, next))(t) {
							followed, next.After = append(followed, e), e.Position
						}
					}
					if !slices.Equal(scanned, expected) || !slices.Equal(paged, expected) || !slices.Equal(followed, expected) {
						t.Fatalf("query=%+v: scanned=%v paged=%v followed=%v, expected %v", query, scanned, paged, followed, expected)
					}
				}
			}
			s := newSchema("name")
			for _, source := range []lister{s.agents, s.byName} {
				query := table.Query{Since: time.Now()}
				requireError(t, getError(source.LoadRange(t.Context(), db, query)), ledger.ErrInvalidArgument)
				requireError(t, getError(collectRecords(source.ScanRecords(t.Context(), db, query))), ledger.ErrInvalidArgument)
			}
		})
	}
}
