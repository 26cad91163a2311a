package admin_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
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
						mustSucceed(t, getError(companies.RestoreParent(ctx, db, "acme", timestamp, table.RestoreOptions{JobID: jobtest.NewID()})))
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
	for name, copyDatabase := range databaseCopiers {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, original, options := t.Context(), openDatabase(t, memstore.NewStore()), admin.ExportOptions{History: true}
				checkpoint := mustPutValue(t, original, "key", []byte("a")).Timestamp
				_, cursor, err := readFeed(ctx, original, "", checkpoint)
				mustSucceed(t, err)
				mustPutValue(t, original, "key", []byte("b"))
				db := copyDatabase(t, original, options)
				// Both are below the timestamps of all later restores.
				aheadCursor, siblingCursor := putAndReadCursor(t, original, "lost"), putAndReadCursor(t, copyDatabase(t, original, options), "sibling")
				time.Sleep(time.Minute)
				for _, value := range []string{"c", "d"} {
					mustPutValue(t, db, "key", []byte(value))
					db = copyDatabase(t, db, options)
				}
				until := mustPutValue(t, db, "key", []byte("e")).Timestamp
				if changes, err := readChanges(ctx, db, ledger.FeedOptions{After: checkpoint, Until: until}); err != nil || len(changes) != 4 {
					t.Fatalf("changes=%v err=%v, expected 4 after the checkpoint", changes, err)
				}
				if values, _, err := readFeed(ctx, db, cursor, until); err != nil || values != "bcde" {
					t.Errorf("values=%q err=%v, expected \"bcde\"", values, err)
				}
				if _, _, err := readFeed(ctx, db, aheadCursor, until); !errors.Is(err, ledger.ErrInvalidArgument) {
					t.Errorf("err=%v, expected ErrInvalidArgument for a cursor beyond the first restore", err)
				}
				if _, err := admin.RewindFeedCursor(ctx, db, siblingCursor); !errors.Is(err, ledger.ErrInvalidArgument) {
					t.Errorf("err=%v, expected ErrInvalidArgument for a cursor of another copy", err)
				}
				rewound, err := admin.RewindFeedCursor(ctx, db, aheadCursor)
				mustSucceed(t, err)
				if values, _, err := readFeed(ctx, db, rewound, until); err != nil || values != "cde" {
					t.Errorf("values=%q err=%v after the rewind, expected \"cde\"", values, err)
				}
			})
		})
	}
}

func putAndReadCursor(t *testing.T, db *ledger.DB, value string) string {
	t.Helper()
	_, cursor, err := readFeed(t.Context(), db, "", mustPutValue(t, db, "key", []byte(value)).Timestamp)
	mustSucceed(t, err)
	return cursor
}

func TestSecondRestoreRefusesCursorWhoseChangesItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db, copyDatabase := t.Context(), openDatabase(t, memstore.NewStore()), databaseCopiers["export"]
		firstTimestamp := mustPutValue(t, db, "key", []byte("a")).Timestamp
		cursor := putAndReadCursor(t, db, "b")
		db = copyDatabase(t, db, admin.ExportOptions{History: true})
		chain := &exportChain{}
		chain.addExport(t, db)
		mustPutValue(t, db, "key", []byte("c"))
		chain.addExport(t, db)

		_, withoutHistory := importIntoNewStore(t, chain.files...)
		if _, _, err := readFeed(ctx, withoutHistory, cursor, mustPutValue(t, withoutHistory, "key", []byte("d")).Timestamp); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			t.Errorf("err=%v in a copy without history, expected ErrHistoryUnavailable", err)
		}

		earlier := copyDatabase(t, db, admin.ExportOptions{History: true, AsOf: firstTimestamp})
		until := mustPutValue(t, earlier, "key", []byte("d")).Timestamp
		if _, _, err := readFeed(ctx, earlier, cursor, until); !errors.Is(err, ledger.ErrInvalidArgument) {
			t.Errorf("err=%v, expected ErrInvalidArgument for a cursor beyond the second restore", err)
		}
		rewound, err := admin.RewindFeedCursor(ctx, earlier, cursor)
		mustSucceed(t, err)
		if values, _, err := readFeed(ctx, earlier, rewound, until); err != nil || values != "d" {
			t.Errorf("values=%q err=%v after the rewind, expected \"d\"", values, err)
		}
	})
}
