package admin_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

func createInFormat3(settings *config.Config) { settings.CreationFormatVersion = codec.Format3 }

// forgeCursor returns the payload of cursor as a client can seal it: without a signature, and with that of another key.
func forgeCursor(t *testing.T, kind codec.Kind, cursor string) (unsigned, resigned string) {
	t.Helper()
	d, _, err := codec.OpenSignedText(kind, cursor)
	mustSucceed(t, err)
	payload := make([]byte, d.GetRemainingSize())
	d.GetFixed(payload)
	return codec.SealText(kind, payload), codec.SigningKey{1}.SignText(kind, payload)
}

func putPages(t *testing.T, db *ledger.DB) {
	t.Helper()
	for _, key := range []string{"a", "b", "c"} {
		mustPutValue(t, db, key, []byte(key))
	}
}

// requirePage returns the cursor after the page that cursor starts, which must have only expectedKey.
func requirePage(t *testing.T, db *ledger.DB, cursor, expectedKey string) string {
	t.Helper()
	page, err := db.ListPage(t.Context(), ledger.Query{Limit: 1}, cursor)
	if err != nil || len(page.Entries) != 1 || page.Entries[0].Key != expectedKey {
		t.Fatalf("page=%+v err=%v, expected the key %q", page, err, expectedKey)
	}
	return page.Cursor
}

func requireRefusedPage(t *testing.T, db *ledger.DB, cursor string, expected error) {
	t.Helper()
	if page, err := db.ListPage(t.Context(), ledger.Query{Limit: 1}, cursor); !errors.Is(err, expected) || len(page.Entries) > 0 {
		t.Errorf("page=%+v err=%v, expected %v", page, err, expected)
	}
}

func TestForgedPageCursorIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		writer := openDatabase(t, store)
		putPages(t, writer)
		readOnly := scenario.NewConnection(store)
		readOnly.FailRequests(func(request scenario.Request) bool { return request.Method == scenario.MethodPut }, objectstore.ErrRejected)
		reader := openDatabase(t, readOnly)
		cursor := requirePage(t, reader, "", "a")
		requirePage(t, reader, requirePage(t, writer, cursor, "b"), "c")
		unsigned, resigned := forgeCursor(t, codec.KindCursor, cursor)
		requireRefusedPage(t, reader, unsigned, ledger.ErrInvalidArgument)
		requireRefusedPage(t, reader, resigned, ledger.ErrInvalidArgument)
	})
}

func TestInstancesFromBeforeFinalizationSignAndVerifyPageCursors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		operator := openDatabase(t, store, createInFormat3)
		putPages(t, operator)
		issuer, verifier, refuser := openDatabase(t, store), openDatabase(t, store), openDatabase(t, store)
		earlier := requirePage(t, operator, "", "a")
		if unsigned, _ := forgeCursor(t, codec.KindCursor, earlier); unsigned != earlier {
			t.Errorf("cursor=%s before finalization, expected %s, which version 0.5 reads", earlier, unsigned)
		}
		requirePage(t, issuer, earlier, "b")
		mustSucceed(t, admin.FinalizeUpgrade(t.Context(), operator))
		requirePage(t, verifier, requirePage(t, issuer, "", "a"), "b")
		requireRefusedPage(t, refuser, earlier, ledger.ErrHistoryUnavailable)
	})
}

// Listings across parents have the same key range in all collections of a group.
func TestSignedPageCursorIsBoundToItsTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db, group := t.Context(), openDatabase(t, memstore.NewStore(), createInFormat3), table.NewGroup[string]("teams")
		names, notes := table.NewTable[string, string]("names", table.InGroup(group)), table.NewTable[string, string]("notes", table.InGroup(group))
		mustSucceed(t, getError(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			for _, key := range []string{"a", "b", "c"} {
				names.PutRecord(tx, key, "name")
				notes.PutRecord(tx, key, "note")
			}
			return nil
		})))
		requireRecord := func(listed *table.Table[string, string], cursor, expectedKey string) string {
			t.Helper()
			page, err := listed.ListPage(ctx, db, table.Query{Limit: 1}, cursor)
			if err != nil || len(page.Records) != 1 || page.Records[0].Key != expectedKey {
				t.Fatalf("page=%+v err=%v, expected the key %q", page, err, expectedKey)
			}
			return page.Cursor
		}
		unsigned := requireRecord(notes, "", "a")
		if sibling := requireRecord(names, "", "a"); unsigned[:16] != sibling[:16] {
			t.Errorf("cursors %s and %s have different digests, expected that of version 0.5, which omits the table", unsigned, sibling)
		}
		requireRecord(notes, unsigned, "b")
		mustSucceed(t, admin.FinalizeUpgrade(ctx, db))
		requireError(t, "unsigned cursor", getError(notes.ListPage(ctx, db, table.Query{Limit: 1}, unsigned)), ledger.ErrHistoryUnavailable)
		signed := requireRecord(notes, "", "a")
		requireRecord(notes, requireRecord(notes, signed, "b"), "c")
		requireError(t, "cursor of another table", getError(names.ListPage(ctx, db, table.Query{Limit: 1}, signed)), ledger.ErrInvalidArgument)
	})
}

// A continuation reads cached heads, which do not show the finalization.
func TestCachedHeadAdmitsNoUnsignedPageCursorAfterFinalization(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		operator := openDatabase(t, store, createInFormat3)
		putPages(t, operator)
		reader := openDatabase(t, store)
		earlier := requirePage(t, reader, "", "a")
		requirePage(t, reader, earlier, "b")
		mustSucceed(t, admin.FinalizeUpgrade(t.Context(), operator))
		requireRefusedPage(t, reader, earlier, ledger.ErrHistoryUnavailable)
	})
}

func TestForgedFeedCursorIsRefusedInDatabaseAndCopies(t *testing.T) {
	for name, copyDatabase := range databaseCopiers {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				db := openDatabase(t, memstore.NewStore())
				cursor := putAndReadCursor(t, db, "a")
				unsigned, resigned := forgeCursor(t, codec.KindFeedCursor, cursor)
				for generation, expected := range []string{"b", "bb", "bbb"} {
					if generation > 0 {
						db = copyDatabase(t, db, admin.ExportOptions{History: true})
					}
					until := mustPutValue(t, db, "key", []byte("b")).Timestamp
					if values, _, err := readFeed(t.Context(), db, cursor, until); err != nil || values != expected {
						t.Errorf("generation %d: values=%q err=%v, expected %q", generation, values, err, expected)
					}
					for _, forged := range []string{unsigned, resigned} {
						if _, err := db.DivideFeed(t.Context(), 1, forged); !errors.Is(err, ledger.ErrInvalidArgument) {
							t.Errorf("generation %d: DivideFeed: err=%v, expected ErrInvalidArgument", generation, err)
						}
						if _, _, err := readFeed(t.Context(), db, forged, until); !errors.Is(err, ledger.ErrInvalidArgument) {
							t.Errorf("generation %d: err=%v, expected ErrInvalidArgument", generation, err)
						}
					}
				}
			})
		})
	}
}

func TestUnsignedFeedCursorOutlastsUpgradeAndRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openDatabase(t, memstore.NewStore(), createInFormat3)
		cursor := putAndReadCursor(t, db, "a")
		mustSucceed(t, admin.FinalizeUpgrade(t.Context(), db))
		for name, copyDatabase := range databaseCopiers {
			restored := copyDatabase(t, db, admin.ExportOptions{History: true})
			if values, _, err := readFeed(t.Context(), restored, cursor, mustPutValue(t, restored, "key", []byte("b")).Timestamp); err != nil || values != "b" {
				t.Errorf("%s: values=%q err=%v, expected \"b\"", name, values, err)
			}
		}
	})
}

const unsignedCursorPeriod = 30 * 24 * time.Hour

// useLaterClock lets an instance run at offset from the present, without the background work of that period.
func useLaterClock(offset time.Duration) ledger.Option {
	return func(c *config.Config) { c.GetWallTime = func() time.Time { return time.Now().Add(offset) } }
}

// requireUnsignedCursorEnd requires that the database in store accepts unsigned for remaining, and then only after an operator has signed it.
func requireUnsignedCursorEnd(t *testing.T, store objectstore.Store, unsigned string, remaining time.Duration) {
	t.Helper()
	mustSucceed(t, getError(openDatabase(t, store, useLaterClock(remaining-time.Hour)).DivideFeed(t.Context(), 1, unsigned)))
	db := openDatabase(t, store, useLaterClock(remaining+time.Hour))
	until := mustPutValue(t, db, "key", []byte("b")).Timestamp
	_, resigned := forgeCursor(t, codec.KindFeedCursor, unsigned)
	for _, forged := range []string{unsigned, resigned} {
		requireError(t, "DivideFeed", getError(db.DivideFeed(t.Context(), 1, forged)), ledger.ErrInvalidArgument)
		if values, _, err := readFeed(t.Context(), db, forged, until); !errors.Is(err, ledger.ErrInvalidArgument) || values != "" {
			t.Errorf("values=%q err=%v, expected ErrInvalidArgument", values, err)
		}
	}
	signed, err := admin.RewindFeedCursor(t.Context(), db, unsigned)
	mustSucceed(t, err)
	if values, _, err := readFeed(t.Context(), db, signed, until); err != nil || values != "b" {
		t.Errorf("values=%q err=%v, expected \"b\"", values, err)
	}
}

func TestUnsignedFeedCursorExpiresAfterUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		cursor := putAndReadCursor(t, openDatabase(t, store, createInFormat3), "a")
		const delay = 2 * unsignedCursorPeriod
		mustSucceed(t, admin.FinalizeUpgrade(t.Context(), openDatabase(t, store, useLaterClock(delay))))
		requireUnsignedCursorEnd(t, store, cursor, delay+unsignedCursorPeriod)
	})
}

// The period starts with the first key of the lineage, whether an upgrade or a copy has made that.
func TestCopyDoesNotProlongUnsignedFeedCursors(t *testing.T) {
	for _, isFinalized := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			db := openDatabase(t, memstore.NewStore(), createInFormat3)
			cursor := putAndReadCursor(t, db, "a")
			if isFinalized {
				mustSucceed(t, admin.FinalizeUpgrade(t.Context(), db))
			}
			var store objectstore.Store
			for _, offset := range []time.Duration{0, unsignedCursorPeriod / 2} {
				store = memstore.NewStore()
				options := admin.ImportOptions{DatabaseOptions: []ledger.Option{useLaterClock(offset)}}
				mustSucceed(t, importFiles(t.Context(), store, options, exportDatabase(t, db, admin.ExportOptions{History: true})))
				db = openDatabase(t, store)
			}
			requireUnsignedCursorEnd(t, store, cursor, unsignedCursorPeriod)
		})
	}
}

func TestInstancesFromBeforeFinalizationSignAndExpireFeedCursors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.NewStore()
		operator := openDatabase(t, store, createInFormat3)
		earlier := putAndReadCursor(t, operator, "a")
		verifier := openDatabase(t, store, useLaterClock(unsignedCursorPeriod+time.Hour))
		var last string
		var writer sync.WaitGroup
		defer writer.Wait()
		for batch, err := range openDatabase(t, store).FollowChanges(t.Context(), ledger.Query{}, ledger.FeedOptions{}) {
			mustSucceed(t, err)
			if last == "" {
				mustSucceed(t, admin.FinalizeUpgrade(t.Context(), operator))
				writer.Go(func() {
					time.Sleep(time.Minute)
					if _, err := putValue(t.Context(), operator, "last", nil); err != nil {
						t.Error(err)
					}
				})
			}
			if last = batch.Cursor; slices.ContainsFunc(batch.Changes, func(change ledger.Entry) bool { return change.Key == "last" }) {
				break
			}
		}
		requireError(t, "the earlier cursor", getError(verifier.DivideFeed(t.Context(), 1, earlier)), ledger.ErrInvalidArgument)
		mustSucceed(t, getError(verifier.DivideFeed(t.Context(), 1, last)))
	})
}

func TestUpgradedDatabaseRefusesForgedFeedCursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expectation := knownbug.ExpectFailure(t, "unsigned-feed-cursor")
		db := openDatabase(t, memstore.NewStore(), createInFormat3)
		mustSucceed(t, admin.FinalizeUpgrade(t.Context(), db))
		unsigned, resigned := forgeCursor(t, codec.KindFeedCursor, putAndReadCursor(t, db, "a"))
		if _, err := db.DivideFeed(t.Context(), 1, resigned); !errors.Is(err, ledger.ErrInvalidArgument) {
			t.Errorf("err=%v, expected ErrInvalidArgument for a wrong signature", err)
		}
		if _, err := db.DivideFeed(t.Context(), 1, unsigned); !errors.Is(err, ledger.ErrInvalidArgument) {
			expectation.Errorf("err=%v, expected ErrInvalidArgument for a cursor that the database has not issued", err)
		}
	})
}
