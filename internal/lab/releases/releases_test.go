package releases

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

type (
	memberKey struct{ Org, ID string }
	member    struct{ Email, Notes string }
)

var (
	orgs           = table.NewGroup[string]("orgs")
	members        = table.NewTable[memberKey, member]("members", table.InGroup(orgs))
	audit          = table.NewLog[string, string]("audit", table.InGroup(orgs))
	usage          = table.NewCounter[string]("usage", table.InGroup(orgs))
	membersByEmail = table.NewUniqueIndex(members, "email", func(_ memberKey, value member) string { return value.Email })
)

// fixture has six signups, and the intent and Token of a seventh that has not committed. Export and both cursors follow the third.
type fixture struct {
	*testing.T `json:"-"`
	version    string

	Database, Backup, Standby                                  map[string][]byte
	LeaseToken                                                 ledger.Timestamp
	Export, Increment, TenantExport, Cursor, FeedCursor, Token string
}

// runOnFixtures runs script for each release from firstVersion.
func runOnFixtures(t *testing.T, firstVersion string, script func(*fixture)) {
	for _, version := range []string{"0.1", "0.2", "0.3", "0.4", "0.5"} {
		if version < firstVersion {
			continue
		}
		t.Run(version, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &fixture{T: t, version: version}
				content, err := os.ReadFile("testdata/" + version + ".json")
				f.requireNoError(err)
				f.requireNoError(json.Unmarshal(content, f))
				time.Sleep(24 * time.Hour) // Past the virtual time at which the fixture was written.
				script(f)
			})
		})
	}
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func requireEqual[T comparable](f *fixture, name string, actual, expected T) {
	f.Helper()
	if actual != expected {
		f.Fatalf("%s=%.200v, expected %.200v", name, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func (f *fixture) createStore(objects map[string][]byte) objectstore.Store {
	store := memstore.NewStore()
	for name, body := range objects {
		_, err := store.PutObject(f.Context(), name, body, objectstore.NoETag)
		f.requireNoError(err)
	}
	return store
}

// openDatabase also verifies store at the end of the test.
func (f *fixture) openDatabase(store objectstore.Store) *ledger.DB {
	db, err := ledger.OpenDatabase(f.Context(), store)
	f.requireNoError(err)
	f.Cleanup(func() {
		ctx := context.WithoutCancel(f.Context())
		f.requireNoError(db.Close(ctx))
		if report, err := admin.VerifyDatabase(ctx, store, admin.VerifyOptions{}); err != nil || len(report.Faults) > 0 {
			f.Errorf("faults=%v err=%v, expected none", report.Faults, err)
		}
	})
	return db
}

func (f *fixture) requireFormatVersion(db *ledger.DB, expected int) {
	f.Helper()
	status, err := admin.GetFormatStatus(f.Context(), db)
	f.requireNoError(err)
	requireEqual(f, "format", status.DatabaseVersion, expected)
}

func (f *fixture) requireTenant(db *ledger.DB, signupCount int) {
	records, memberErr := membersByEmail.LoadRange(f.Context(), db, table.Query{})
	events, eventErr := audit.LoadRange(f.Context(), db, table.Query{})
	counter, counterErr := usage.LoadRecord(f.Context(), db, "acme")
	f.requireNoError(errors.Join(memberErr, eventErr, counterErr))
	requireEqual(f, "members, events and usage", [3]int{len(records), len(events), int(counter.Value)}, [3]int{signupCount, signupCount, signupCount})
	for index := range signupCount {
		requireEqual(f, "member", records[index].Value, member{fmt.Sprint(index, "@example.test"), strings.Repeat("x", 1000*index)})
		requireEqual(f, "event", events[index].Value, fmt.Sprint(index))
	}
}

func (f *fixture) requireReplays(db *ledger.DB, signupCount int) {
	for index := range signupCount {
		commit, err := db.RunTransaction(f.Context(), func(tx *ledger.Tx) error {
			usage.AddValue(tx, "acme", 1)
			return nil
		}, ledger.WithIdempotencyKey(fmt.Sprint(index)), orgs.WithIdempotencyParent("acme"))
		f.requireNoError(err)
		requireEqual(f, "result", string(commit.Result), fmt.Sprint("result ", index))
	}
}

func (f *fixture) requireSignups(db *ledger.DB, signupCount int) {
	f.requireReplays(db, signupCount)
	f.requireTenant(db, signupCount)
	versions := map[string]bool{}
	for version, err := range db.ScanHistory(f.Context(), "page", ledger.HistoryQuery{}) {
		f.requireNoError(err)
		versions[string(version.Value)] = true
	}
	requireEqual(f, "versions", len(versions), signupCount)
	for index := range signupCount {
		requireEqual(f, fmt.Sprint("has version ", index), versions[strings.Repeat(fmt.Sprint(index), 4000)], true)
	}
}

func (f *fixture) requirePageCursor(db *ledger.DB) {
	page, err := membersByEmail.ListPage(f.Context(), db, table.Query{Limit: 10}, f.Cursor)
	f.requireNoError(err)
	requireEqual(f, "records after the cursor", len(page.Records), 2)
	requireEqual(f, "first of them", page.Records[0].Key.ID, "1")
}

func (f *fixture) requireFeedCursorAndToken(db *ledger.DB) {
	_, isCommitted, err := db.ResolveToken(f.Context(), f.Token)
	f.requireNoError(err)
	requireEqual(f, "isCommitted", isCommitted, false)
	if f.version < "0.2" {
		return
	}
	var keys []string
	for batch, err := range db.FollowChanges(f.Context(), ledger.Query{Prefix: "slug/"}, ledger.FeedOptions{Cursor: f.FeedCursor}) {
		f.requireNoError(err)
		for _, change := range batch.Changes {
			keys = append(keys, change.Key)
		}
		if len(keys) >= 3 {
			break
		}
	}
	requireEqual(f, "changes", strings.Join(keys, " "), "slug/3 slug/4 slug/5")
}

func TestDatabaseMigrates(t *testing.T) {
	runOnFixtures(t, "0.1", func(f *fixture) {
		db := f.openDatabase(f.createStore(f.Database))
		f.requireTenant(db, 6)
		f.requireNoError(admin.FinalizeUpgrade(f.Context(), db))
		f.requireFormatVersion(db, codec.FormatVersion)
		_, err := membersByEmail.ListPage(f.Context(), db, table.Query{Limit: 10}, f.Cursor)
		requireEqual(f, "the unsigned page cursor is refused", errors.Is(err, ledger.ErrHistoryUnavailable), true)
		f.requireFeedCursorAndToken(db)
		f.requireSignups(db, 6)
	})
}

func TestDatabaseWorksBeforeFinalization(t *testing.T) {
	runOnFixtures(t, "0.2", func(f *fixture) {
		db := f.openDatabase(f.createStore(f.Database))
		f.requirePageCursor(db)
		f.requireFeedCursorAndToken(db)
		f.requireSignups(db, 6)
		f.requireFormatVersion(db, map[string]int{"0.2": 2, "0.3": 2, "0.4": 2, "0.5": 3}[f.version])
	})
}

func (f *fixture) importExport(increments ...io.ReadSeeker) *ledger.DB {
	store := memstore.NewStore()
	_, err := admin.ImportRecords(f.Context(), store, strings.NewReader(f.Export), admin.ImportOptions{JobID: jobtest.NewID(), Increments: increments})
	f.requireNoError(err)
	return f.openDatabase(store)
}

func TestExportImports(t *testing.T) {
	runOnFixtures(t, "0.1", func(f *fixture) { f.requireSignups(f.importExport(), 3) })
}

func TestIncrementImports(t *testing.T) {
	runOnFixtures(t, "0.2", func(f *fixture) { f.requireSignups(f.importExport(strings.NewReader(f.Increment)), 6) })
}

func TestTenantExportImports(t *testing.T) {
	runOnFixtures(t, "0.2", func(f *fixture) {
		db := f.openDatabase(memstore.NewStore())
		_, err := orgs.ImportParent(f.Context(), db, "acme", strings.NewReader(f.TenantExport), table.ImportOptions{JobID: jobtest.NewID(), Tables: []table.Declaration{members}})
		f.requireNoError(err)
		if f.version >= "0.3" { // Earlier tenant exports have no idempotency records.
			f.requireReplays(db, 6)
		}
		f.requireTenant(db, 6)
	})
}

func (f *fixture) restoreBackup(backup objectstore.Store) *ledger.DB {
	store := memstore.NewStore()
	_, err := admin.RestoreDatabase(f.Context(), store, backup, admin.RestoreOptions{JobID: jobtest.NewID()})
	f.requireNoError(err)
	return f.openDatabase(store)
}

func TestBackupRestoresAndContinuesAfterFinalization(t *testing.T) {
	runOnFixtures(t, "0.3", func(f *fixture) {
		backup, db := f.createStore(f.Backup), f.openDatabase(f.createStore(f.Database))
		f.requireSignups(f.restoreBackup(backup), 6)
		f.requireNoError(admin.FinalizeUpgrade(f.Context(), db))
		_, err := db.RunTransaction(f.Context(), func(tx *ledger.Tx) error {
			tx.PutValue("later", []byte("value"))
			return nil
		})
		f.requireNoError(err)
		_, err = admin.BackUpDatabase(f.Context(), db, backup, admin.BackupOptions{History: true})
		f.requireNoError(err)
		restored := f.restoreBackup(backup)
		f.requireFormatVersion(restored, codec.FormatVersion)
		f.requireSignups(restored, 6)
		_, err = restored.GetValue(f.Context(), "later")
		f.requireNoError(err)
	})
}
