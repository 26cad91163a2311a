package table_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func newBulkLoad(t *testing.T, maxDuplicateCount int, tables ...table.Declaration) *table.BulkLoad {
	load := table.NewBulkLoad(table.BulkLoadOptions{JobID: "load", TemporaryDirectory: t.TempDir(), MaxDuplicateCount: maxDuplicateCount}, tables...)
	t.Cleanup(load.Close)
	return load
}

// Each day has more events with one time than one transaction can append.
func TestBulkLoadKeepsTimesAndOrderOfEvents(t *testing.T) {
	const dayCount, eventsPerDay, day = 3, 5000, 24 * time.Hour
	for name, options := range map[string][]table.Option{"grouped": {table.InGroup(Orgs)}, "ungrouped": nil} {
		t.Run(name, func(t *testing.T) {
			logins, seats := table.NewLog[string, int]("logins", options...), table.NewCounter[string]("seats", options...)
			synctest.Test(t, func(t *testing.T) {
				ctx, database, firstDay := t.Context(), ledgertest.NewDatabase(t), time.Now().Add(-dayCount*day)
				database.EnableStoreTime()
				createDatabase := func(orgs ...string) error {
					load := newBulkLoad(t, 0, titles)
					for _, org := range orgs {
						for _, dayIndex := range []int{2, 0, 1} {
							for number := dayIndex * eventsPerDay; number < (dayIndex+1)*eventsPerDay; number++ {
								requireSuccess(t, logins.StageEvent(load, org, firstDay.Add(time.Duration(dayIndex)*day), number))
							}
						}
						requireSuccess(t, errors.Join(seats.StageValue(load, org, -40), titles.StageRecord(load, agentKey{org, 1}, "title")))
					}
					return load.CreateDatabase(ctx, database.GetStore())
				}
				requireSuccess(t, createDatabase("acme", "globex"))
				requireSuccess(t, createDatabase("globex", "acme")) // It is a replay only if the IDs are the same.
				if report := requireResult(admin.VerifyDatabase(ctx, database.GetStore(), admin.VerifyOptions{}))(t); len(report.Faults) > 0 {
					t.Fatalf("faults=%v", report.Faults)
				}
				db := database.OpenInstance().DB
				requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
					logins.AppendRecord(tx, "acme", dayCount*eventsPerDay)
					seats.AddValue(tx, "acme", 42)
				}))(t)
				if sum := requireResult(seats.LoadRecord(ctx, db, "acme"))(t).Value; sum != 2 {
					t.Errorf("sum=%d, expected 2", sum)
				}
				requireEvents := func(query table.Query, first, end int) []table.Record[string, int] {
					t.Helper()
					query.Prefix = tuple.Tuple{"acme"}
					events := requireResult(collectRecords(logins.ScanRecords(ctx, db, query)))(t)
					for index, event := range events {
						if age := event.Timestamp.GetTime().Sub(firstDay); event.Value != first+index || int(age/day) != event.Value/eventsPerDay {
							t.Fatalf("event=%+v, expected the value %d at the time of its day", event, first+index)
						}
					}
					if len(events) != end-first {
						t.Fatalf("query=%+v eventCount=%d, expected %d", query, len(events), end-first)
					}
					return events
				}
				events := requireEvents(table.Query{}, 0, dayCount*eventsPerDay+1)
				requireEvents(table.Query{After: events[6].Position}, 7, len(events))
				requireEvents(table.Query{Since: firstDay.Add(day), Until: firstDay.Add(2 * day)}, eventsPerDay, 2*eventsPerDay)

				requireSuccess(t, errors.Join(logins.DeclareRetention(db, ledger.Retention{MaxAge: 60 * time.Hour}), db.ApplyRetention(ctx)))
				requireEvents(table.Query{}, eventsPerDay, len(events))
				requireError(t, getError(logins.LoadRange(ctx, db, table.Query{Prefix: tuple.Tuple{"acme"}, After: events[6].Position})), ledger.ErrHistoryUnavailable)
			})
		})
	}
}

func TestBulkLoadRefusesInvalidEvent(t *testing.T) {
	logins := table.NewLog[string, string]("logins")
	for _, test := range []struct {
		commitTime time.Time
		value      string
		expected   error
	}{
		{time.Time{}, "", ledger.ErrInvalidArgument},
		{time.Now().Add(time.Hour), "", ledger.ErrInvalidArgument},
		{time.Unix(1<<60, 0), "", ledger.ErrInvalidArgument},
		{time.Unix(1, 0), strings.Repeat(".", ledger.MaxValueSize), ledger.ErrTooLarge},
	} {
		load, store := newBulkLoad(t, 0), memstore.NewStore()
		requireError(t, logins.StageEvent(load, "ada", test.commitTime, test.value), test.expected)
		requireError(t, load.CreateDatabase(t.Context(), store), test.expected)
	}
}

func TestBulkLoadReportsAllDuplicatesUpToItsLimit(t *testing.T) {
	users, seats := table.NewTable[agentKey, string]("users", table.InGroup(Orgs)), table.NewCounter[string]("seats")
	table.NewUniqueIndex(users, "email", func(_ agentKey, email string) string { return email })
	table.NewIndex(users, "length", func(_ agentKey, email string) int { return len(email) })
	all := []string{"seats  [acme] []", "orgs/users  [acme 5] []", "orgs/users email [ada] [[acme 0] [acme 2] [acme 3]]", "orgs/users email [bob] [[acme 1] [acme 4]]"}
	for maxCount, expected := range map[int][]string{0: all, 3: all[:3]} {
		load := newBulkLoad(t, maxCount, users)
		for number, email := range []string{"ada", "bob", "ada", "ada", "bob", "cy", "dan"} {
			requireSuccess(t, users.StageRecord(load, agentKey{"acme", number}, email))
		}
		requireSuccess(t, errors.Join(users.StageRecord(load, agentKey{"acme", 5}, "cy"), seats.StageValue(load, "acme", 1), seats.StageValue(load, "acme", 2)))
		err := load.CreateDatabase(t.Context(), memstore.NewStore())
		report, isReport := errors.AsType[*table.BulkDuplicatesError](err)
		if !isReport || !errors.Is(err, ledger.ErrKeyExists) || !errors.As(err, new(*table.UniquenessError)) {
			t.Fatalf("err=%v, expected a *BulkDuplicatesError that is a *UniquenessError", err)
		}
		var actual []string
		for _, duplicate := range report.Duplicates {
			var keys [][]any
			for _, key := range duplicate.RecordKeys {
				keys = append(keys, key)
			}
			actual = append(actual, fmt.Sprintf("%s %s %v %v", duplicate.Table, duplicate.Index, []any(duplicate.Value), keys))
		}
		if !slices.Equal(actual, expected) || report.Count != int64(len(all)) {
			t.Errorf("count=%d duplicates=%q, expected %d and %q", report.Count, actual, len(all), expected)
		}
	}
}
