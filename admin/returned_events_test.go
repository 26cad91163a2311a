package admin_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// A consumer starts after each step. While it gets no error, it must have read every event that the stream has.
func TestConsumerMissesNoEventThatImportReturns(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runConsumersBesideImports(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runConsumersBesideImports(t *testing.T, random *rand.Rand) {
	ctx, database := t.Context(), ledgertest.NewDatabase(t)
	database.EnableStoreTime()
	db := database.OpenInstance().DB
	mustSucceed(t, db.DeclareRetention("log/", ledger.Retention{HistoryAge: time.Hour}))
	keys := []string{appendEvent(t, db), appendEvent(t, db), appendEvent(t, db)}
	exports := []string{exportDatabase(t, db, admin.ExportOptions{})}
	type consumer struct {
		position string
		readKeys map[string]bool
	}
	var consumers []*consumer
	for step := range 16 {
		key, hasReturnedEvents := keys[random.IntN(len(keys))], false
		switch random.IntN(10) {
		case 0:
			keys = append(keys, appendEvent(t, db))
			exports = append(exports, exportDatabase(t, db, admin.ExportOptions{}))
		case 1:
			if _, err := db.GetValue(ctx, key); err == nil {
				mustPutValue(t, db, key, nil)
			}
		case 2:
			time.Sleep(2 * time.Hour)
			mustSucceed(t, db.ApplyRetention(ctx))
		case 3, 4, 5:
			options := admin.ImportOptions{JobID: fmt.Sprint("import", step), Overwrite: true}
			mustSucceed(t, importFiles(ctx, database.GetStore(), options, exports[random.IntN(len(exports))]))
			hasReturnedEvents = true
		default:
			commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(key) })
		}
		stored, err := db.GetRange(ctx, ledger.Query{Prefix: "log/"})
		mustSucceed(t, err)
		consumers = append(consumers, &consumer{readKeys: map[string]bool{}})
		for index, c := range consumers {
			if len(c.readKeys) > 0 && !hasReturnedEvents && random.IntN(2) == 0 {
				continue
			}
			events, err := db.GetRange(ctx, ledger.Query{Prefix: "log/", After: c.position})
			if errors.Is(err, ledger.ErrHistoryUnavailable) {
				continue
			}
			mustSucceed(t, err)
			for _, event := range events {
				c.position, c.readKeys[event.Key] = event.Key, true
			}
			for _, event := range stored {
				if !c.readKeys[event.Key] {
					t.Fatalf("step=%d: consumer %d at %q has missed %q, expected ErrHistoryUnavailable", step, index, c.position, event.Key)
				}
			}
		}
	}
}

// No consumer can have passed an event that was deleted with all later ones, or after them.
func TestImportOfEventsThatNoConsumerHasPassedRefusesNoPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		db := database.OpenInstance().DB
		keys := []string{appendEvent(t, db), appendEvent(t, db), appendEvent(t, db), appendEvent(t, db)}
		export := exportDatabase(t, db, admin.ExportOptions{})
		commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(keys[3]) })
		commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteRange(ledger.KeyRange{Start: keys[1], End: keys[3]}) })
		mustSucceed(t, importFiles(t.Context(), database.GetStore(), admin.ImportOptions{}, export))
		for index, key := range keys {
			if events, err := db.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: key}); err != nil || len(events) != len(keys)-index-1 {
				t.Errorf("index=%d: eventCount=%d err=%v, expected %d", index, len(events), err, len(keys)-index-1)
			}
		}
	})
}

func TestConsumerIsRefusedAfterImportReturnsEventBelowErasedRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		db := database.OpenInstance().DB
		keys := []string{appendEvent(t, db), appendEvent(t, db), appendEvent(t, db)}
		mustSucceed(t, db.EraseRange(t.Context(), ledger.KeyRange{Start: keys[1], End: keys[2]}, jobtest.WithNewID()))
		export := exportDatabase(t, db, admin.ExportOptions{})
		commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(keys[0]) })
		position := appendEvent(t, db)
		mustSucceed(t, importFiles(t.Context(), database.GetStore(), admin.ImportOptions{Overwrite: true}, export))
		if _, err := db.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: position}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			t.Errorf("err=%v, expected ErrHistoryUnavailable", err)
		}
	})
}

func TestImportReturnsEventAgainAfterErasureOfLaterEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		db := database.OpenInstance().DB
		first, second := appendEvent(t, db), appendEvent(t, db)
		returnFirstEvent := func(jobID string) {
			export := exportDatabase(t, db, admin.ExportOptions{})
			commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(first) })
			mustSucceed(t, importFiles(t.Context(), database.GetStore(), admin.ImportOptions{JobID: jobID}, export))
			mustSucceed(t, getError(db.GetValue(t.Context(), first)))
		}
		returnFirstEvent("before")
		mustSucceed(t, db.EraseKey(t.Context(), second, jobtest.WithNewID()))
		returnFirstEvent("after")
	})
}

func TestConsumerIsRefusedAfterImportReturnsErasedRangeWithEventThatItHasPassed(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "consumer-misses-returned-events")
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		db := database.OpenInstance().DB
		first, position := appendEvent(t, db), appendEvent(t, db)
		export := exportDatabase(t, db, admin.ExportOptions{})
		commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(first) })
		mustSucceed(t, db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "log/"}, jobtest.WithNewID()))
		mustSucceed(t, importFiles(t.Context(), database.GetStore(), admin.ImportOptions{}, export))
		if _, err := db.GetRange(t.Context(), ledger.Query{Prefix: "log/", After: position}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			bug.Errorf("err=%v, expected ErrHistoryUnavailable", err)
		}
	})
}
