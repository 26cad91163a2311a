package admin_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

func loadEmployees(t *testing.T, db *ledger.DB) map[accountKey]employee {
	t.Helper()
	records, err := employees.LoadRange(t.Context(), db, table.Query{})
	mustSucceed(t, err)
	values := map[accountKey]employee{}
	for _, record := range records {
		values[record.Key] = record.Value
	}
	return values
}

// employeeConsumer keeps all changes, so that it can discard those that a restore has lost.
type employeeConsumer struct {
	cursor  string
	changes []table.Record[accountKey, employee]
}

// requireSameEmployees reads the feed up to the present, and compares the result with db.
func (c *employeeConsumer) requireSameEmployees(t *testing.T, db *ledger.DB) {
	t.Helper()
	snapshot, err := db.OpenSnapshot(t.Context())
	mustSucceed(t, err)
	for batch, err := range employees.FollowChanges(t.Context(), db, table.Query{}, ledger.FeedOptions{Cursor: c.cursor, Until: snapshot.GetTimestamp()}) {
		mustSucceed(t, err)
		c.changes, c.cursor = append(c.changes, batch.Changes...), batch.Cursor
	}
	values, timestamps := map[accountKey]employee{}, map[accountKey]ledger.Timestamp{}
	for _, change := range c.changes {
		if change.Timestamp <= timestamps[change.Key] {
			t.Fatalf("change=%+v, expected a timestamp above %d", change, timestamps[change.Key])
		}
		if values[change.Key], timestamps[change.Key] = change.Value, change.Timestamp; !change.Exists {
			delete(values, change.Key)
		}
	}
	if expected := loadEmployees(t, db); !maps.Equal(values, expected) {
		t.Fatalf("the feed gives %v, expected %v", values, expected)
	}
}

func TestTenantRestoresAndRewindsAfterSuccessiveRestores(t *testing.T) {
	const restoreCount, stepCount = 4, 8
	for seed := range *comparisonSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				ctx, random, db := t.Context(), rand.New(rand.NewPCG(seed, 0)), openDatabase(t, memstore.NewStore(), useSmallThresholds)
				consumer, states, writeCount := &employeeConsumer{}, map[ledger.Timestamp]map[accountKey]employee{}, 0
				changeTenant := func() {
					timestamps, name := slices.Sorted(maps.Keys(states)), employeeNames[random.IntN(len(employeeNames))]
					if len(timestamps) > 0 && random.IntN(2) == 0 {
						timestamp := timestamps[random.IntN(len(timestamps))]
						mustSucceed(t, getError(companies.RestoreParent(ctx, db, "acme", timestamp, table.RestoreOptions{})))
						if actual := loadEmployees(t, db); !maps.Equal(actual, states[timestamp]) {
							t.Fatalf("the tenant has %v, expected %v", actual, states[timestamp])
						}
					}
					writeCount++
					states[putEmployee(t, db, accountKey{"acme", name}, employee{fmt.Sprint(writeCount, "@test"), "admin"}).Timestamp] = loadEmployees(t, db)
				}
				for range restoreCount {
					backup, hasHistory := memstore.NewStore(), random.IntN(3) > 0
					for range stepCount {
						changeTenant()
					}
					consumer.requireSameEmployees(t, db)
					report, err := admin.BackUpDatabase(ctx, db, backup, admin.BackupOptions{History: hasHistory})
					mustSucceed(t, err)
					changeTenant()
					consumer.requireSameEmployees(t, db)

					killInstance(db)
					db = restoreBackup(t, memstore.NewStore(), backup, restoreOptions)
					maps.DeleteFunc(states, func(timestamp ledger.Timestamp, _ map[accountKey]employee) bool {
						return timestamp > report.Timestamp || !hasHistory && timestamp < report.Timestamp
					})
					if _, err := db.DivideFeed(ctx, 1, consumer.cursor); !errors.Is(err, ledger.ErrInvalidArgument) {
						t.Fatalf("err=%v, expected ErrInvalidArgument for the cursor that is ahead", err)
					}
					consumer.changes = slices.DeleteFunc(consumer.changes, func(change table.Record[accountKey, employee]) bool { return change.Timestamp > report.Timestamp })
					consumer.cursor, err = admin.RewindFeedCursor(ctx, db, consumer.cursor)
					mustSucceed(t, err)
					changeTenant()
					consumer.requireSameEmployees(t, db)
					if indexes, err := employees.VerifyIndexes(ctx, db); err != nil || indexes.FaultCount > 0 {
						t.Fatalf("report=%+v err=%v, expected no fault", indexes, err)
					}
				}
			})
		})
	}
}

func TestFeedCursorOutlastsTwoRestores(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "second-restore-refuses-feed-cursor")
	synctest.Test(t, func(t *testing.T) {
		ctx, db := t.Context(), openDatabase(t, memstore.NewStore())
		checkpoint := mustPutValue(t, db, "key", []byte("a")).Timestamp
		_, cursor, err := readFeed(ctx, db, "", checkpoint)
		mustSucceed(t, err)
		for _, value := range []string{"b", "c"} {
			mustPutValue(t, db, "key", []byte(value))
			db = databaseCopiers["backup"](t, db, admin.ExportOptions{History: true})
		}
		until := mustPutValue(t, db, "key", []byte("d")).Timestamp
		if changes, err := readChanges(ctx, db, ledger.FeedOptions{After: checkpoint, Until: until}); err != nil || len(changes) != 3 {
			t.Fatalf("changes=%v err=%v, expected 3 after the checkpoint", changes, err)
		}
		if values, _, err := readFeed(ctx, db, cursor, until); errors.Is(err, ledger.ErrInvalidArgument) {
			bug.Errorf("err=%v, expected the changes after the cursor", err)
		} else if err != nil || values != "bcd" {
			t.Errorf("values=%q err=%v, expected \"bcd\"", values, err)
		}
	})
}
