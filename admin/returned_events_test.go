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
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
)

// A consumer starts after each step. While it gets no error, it must have read every event that the stream has.
func TestConsumerMissesNoEventThatImportReturns(t *testing.T) {
	for seed := range uint64(40) {
		for _, hasErasures := range []bool{false, true} {
			t.Run(fmt.Sprint(seed, " hasErasures=", hasErasures), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { runConsumersBesideImports(t, rand.New(rand.NewPCG(seed, 0)), hasErasures) })
			})
		}
	}
}

func runConsumersBesideImports(t *testing.T, random *rand.Rand, hasErasures bool) {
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
	operationCount := 10
	if hasErasures {
		operationCount = 14
	}
	for step := range 16 {
		key, hasReturnedEvents := keys[random.IntN(len(keys))], false
		switch random.IntN(operationCount) {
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
		case 10, 11:
			mustSucceed(t, db.EraseRange(ctx, ledger.KeyRange{Prefix: "log/"}, jobtest.WithNewID()))
		case 12:
			erased := ledger.KeyRange{Prefix: "log/", Start: key}
			if other := keys[random.IntN(len(keys))]; other > key {
				erased.End = other
			} else if other < key {
				erased.Start, erased.End = "", key
			}
			mustSucceed(t, db.EraseRange(ctx, erased, jobtest.WithNewID()))
		case 13:
			mustSucceed(t, db.EraseKey(ctx, key, jobtest.WithNewID()))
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

// continueAfterImportOfErasedStream returns the error of a consumer that has passed a deleted event, once an import has returned its erased stream.
// With isErasedByVersion05, MaxPurgedTimestamp covers only the values, as after a purge by that version.
func continueAfterImportOfErasedStream(t *testing.T, isErasedByVersion05 bool, options ...ledger.Option) (err error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, database := t.Context(), ledgertest.NewDatabase(t)
		db := database.OpenInstance(options...).DB
		first, position := appendEvent(t, db), appendEvent(t, db)
		export := exportDatabase(t, db, admin.ExportOptions{})
		entries, readErr := db.GetRange(ctx, ledger.Query{Prefix: "log/", After: first})
		mustSucceed(t, readErr)
		commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(first) })
		mustSucceed(t, db.EraseRange(ctx, ledger.KeyRange{Prefix: "log/"}, jobtest.WithNewID()))
		if isErasedByVersion05 {
			manager, view := loadView(t, db, position)
			next := view.Head.MakeNextRevision()
			next.MaxPurgedTimestamp = uint64(entries[0].Timestamp)
			mustSucceed(t, getError(database.GetStore().PutObject(ctx, manager.GetHeadName(view.Keys.Start), head.EncodeHead(next), view.ETag)))
		}
		mustSucceed(t, importFiles(ctx, database.GetStore(), admin.ImportOptions{}, export))
		_, err = db.GetRange(ctx, ledger.Query{Prefix: "log/", After: position})
	})
	return err
}

func TestConsumerIsRefusedAfterImportReturnsErasedRangeWithEventThatItHasPassed(t *testing.T) {
	for name, options := range map[string][]ledger.Option{"current format": nil, "format 3": {createInFormat3}} {
		if err := continueAfterImportOfErasedStream(t, false, options...); !errors.Is(err, ledger.ErrHistoryUnavailable) {
			t.Errorf("%s: err=%v, expected ErrHistoryUnavailable", name, err)
		}
	}
}

func TestConsumerIsRefusedAfterImportReturnsRangeThatVersion05HasErased(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "consumer-misses-returned-events")
	if err := continueAfterImportOfErasedStream(t, true, createInFormat3); err == nil {
		bug.Errorf("err=nil, expected ErrHistoryUnavailable")
	} else if !errors.Is(err, ledger.ErrHistoryUnavailable) {
		t.Error(err)
	}
}

// In each case, a consumer may be at the last of three events, and lack an earlier one.
func TestConsumerIsRefusedAfterErasuresHideThatItHasPassedEvent(t *testing.T) {
	// A step erases the events in [startIndex, endIndex), or deletes or expires the first of them.
	type step struct {
		kind                 string
		startIndex, endIndex int
	}
	for name, steps := range map[string][]step{
		"deletion before the erased events": {{"delete", 0, 1}, {"erase", 1, 3}},
		"deletion among the erased events":  {{"delete", 1, 2}, {"erase", 1, 3}},
		"deletion after the erasure":        {{"delete", 1, 2}, {"erase", 0, 3}, {"delete", 0, 1}},
		"two erasures":                      {{"erase", 0, 1}, {"erase", 0, 3}},
		"expiry":                            {{"expire", 0, 1}, {"erase", 0, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, database := t.Context(), ledgertest.NewDatabase(t)
				database.EnableStoreTime()
				db := database.OpenInstance().DB
				bounds := []string{appendEvent(t, db)}
				time.Sleep(2 * time.Hour)
				bounds = append(bounds, appendEvent(t, db), appendEvent(t, db), "log0")
				export := exportDatabase(t, db, admin.ExportOptions{})
				for _, next := range steps {
					switch next.kind {
					case "delete":
						commitWrites(t, db, func(tx *ledger.Tx) { tx.DeleteValue(bounds[next.startIndex]) })
					case "erase":
						mustSucceed(t, db.EraseRange(ctx, ledger.KeyRange{Start: bounds[next.startIndex], End: bounds[next.endIndex]}, jobtest.WithNewID()))
					case "expire":
						mustSucceed(t, errors.Join(db.DeclareRetention("log/", ledger.Retention{MaxAge: time.Hour}), db.ApplyRetention(ctx)))
					}
				}
				mustSucceed(t, importFiles(ctx, database.GetStore(), admin.ImportOptions{}, export))
				if _, err := db.GetRange(ctx, ledger.Query{Prefix: "log/", After: bounds[2]}); !errors.Is(err, ledger.ErrHistoryUnavailable) {
					t.Errorf("err=%v, expected ErrHistoryUnavailable", err)
				}
			})
		})
	}
}
