package admin_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

var writesFixture = flag.Bool("admin.write-fixture", false, "write the fixture of the current format version; never replace that of a released version")

// formatFixture is a stored database, with the answers of the release that wrote it.
type formatFixture struct {
	Objects map[string][]byte `json:"objects"`
	// ExportRecords has every version. Cursor continues fixtureQuery at its second page.
	ExportRecords []string `json:"export"`
	Cursor        string   `json:"cursor"`
	// Token belongs to a transaction that has intents and no status.
	Token string `json:"token"`
}

var (
	fixtureQuery   = ledger.Query{Prefix: "key/", Limit: 3}
	members        = table.NewTable[string, string]("members")
	membersByEmail = table.NewUniqueIndex(members, "email", func(_, email string) string { return email })
)

// fixtureFloor is the history floor of the fixtures from version 2.
const fixtureFloor ledger.Timestamp = 900e12

func getFixturePath(version int) string { return fmt.Sprintf("testdata/format-v%d.json", version) }

// If this test fails, existing databases have become unreadable.
func TestStoredFormatsAreReadable(t *testing.T) {
	if *writesFixture {
		synctest.Test(t, writeFixture)
	}
	for version := 1; version <= codec.FormatVersion; version++ {
		synctest.Test(t, func(t *testing.T) { checkFixture(t, version) })
	}
}

func checkFixture(t *testing.T, version int) {
	content, err := os.ReadFile(getFixturePath(version))
	mustSucceed(t, err)
	var fixture formatFixture
	mustSucceed(t, json.Unmarshal(content, &fixture))
	store := memstore.NewStore()
	for name, body := range fixture.Objects {
		_, err := store.PutObject(t.Context(), name, body, objectstore.NoETag)
		mustSucceed(t, err)
	}
	time.Sleep(24 * time.Hour) // Past the virtual time at which the fixture was written.
	if report := verifyDatabase(t, store); report.NodeCount == 0 || report.ValueCount == 0 {
		t.Fatalf("report=%+v, expected nodes and large values", report)
	}
	db := openDatabase(t, store)
	if version == 1 {
		if err := admin.WatchActivity(t.Context(), db, func(admin.Activity) bool { return false }); !errors.Is(err, ledger.ErrUpgradePending) {
			t.Errorf("WatchActivity: err=%v, expected ErrUpgradePending", err)
		}
	}
	expected := strings.Join(fixture.ExportRecords, "")
	export := removeDatabaseID(exportDatabase(t, db, admin.ExportOptions{History: true}))
	if version <= 2 {
		export = strings.Replace(export, `"version":3`, `"version":2`, 1)
	} else {
		expected = removeDatabaseID(expected)
	}
	if version == 2 { // The first line also states that no value up to the export's timestamp has an envelope.
		expected = regexp.MustCompile(`^(.*("timestamp":\d+).*)\}\n`).ReplaceAllString(expected, "$1,$2}\n")
	}
	if version == 1 {
		export = strings.NewReplacer(`"version":2`, `"version":1`, `,"legacy":true`, "").Replace(export)
		// Its export follows the upgrade, which adds exactly one version: that of the catalog with its legacy timestamp.
		export = regexp.MustCompile(`(?m)^\{"namespace":"table","key":"a",.*"legacy_timestamp\\":946684800000002\}.*\n`).ReplaceAllString(export, "")
		export = strings.Replace(export, `"record_count":164`, `"record_count":163`, 1)
		timestampPattern := regexp.MustCompile(`"timestamp":\d+`) // The first is that of the export, which includes that commit.
		export = strings.Replace(export, timestampPattern.FindString(export), timestampPattern.FindString(expected), 1)
	}
	if export != expected {
		t.Errorf("the export is\n%s, expected\n%s", export, expected)
	}
	if page, err := db.ListPage(t.Context(), fixtureQuery, fixture.Cursor); err != nil || len(page.Entries) != 3 || string(page.Entries[0].Value) != "loaded 3" {
		t.Errorf("page=%v err=%v, expected the loaded records from index 3", page.Entries, err)
	}
	mustSucceed(t, admin.FinalizeUpgrade(t.Context(), db))
	if _, committed, err := db.ResolveToken(t.Context(), fixture.Token); committed || err != nil {
		t.Errorf("ResolveToken: committed=%t err=%v, expected an abort", committed, err)
	}
	if _, err := db.GetValue(t.Context(), "key/0001", ledger.AsOf(fixtureFloor-1)); errors.Is(err, ledger.ErrHistoryUnavailable) != (version >= 2) {
		t.Errorf("version=%d: err=%v, expected a history floor from version 2", version, err)
	}
	checkLogTail(t, db)
	collectGarbage(t, db, true)
	for _, current := range []*ledger.DB{db, restoreDatabase(t, expected)} {
		if member, err := membersByEmail.LoadRecord(t.Context(), current, "new@example.test"); err != nil || member.Key != "ada" {
			t.Errorf("member=%+v err=%v, expected ada", member, err)
		}
		checkUntypedLookup(t, current)
		if err := putMember(t, current, "bob", "new@example.test"); !errors.Is(err, ledger.ErrKeyExists) {
			t.Errorf("err=%v, expected a uniqueness violation", err)
		}
		// A put releases the entry that the fixture's release wrote.
		mustSucceed(t, errors.Join(putMember(t, current, "ada", "next@example.test"), putMember(t, current, "bob", "new@example.test")))
		mustPutValue(t, current, "key/0001", nil)
		checkIdempotencyRecords(t, current, version >= 2, version >= 3)
	}
	checkErasure(t, db, store)
	if status, err := admin.GetFormatStatus(t.Context(), db); err != nil || status.DatabaseVersion != codec.FormatVersion {
		t.Errorf("status=%+v err=%v, expected format %d", status, err, codec.FormatVersion)
	}
	verifyDatabase(t, store)
}

// checkErasure erases the fixture's member. Version 1 has no manifest of its earlier index entry.
func checkErasure(t *testing.T, db *ledger.DB, store objectstore.Store) {
	mustSucceed(t, members.EraseRecord(t.Context(), db, "ada", jobtest.WithNewID()))
	report, err := remnants.SearchStore(t.Context(), store, regexp.MustCompile(`[a-z]{3}@example\.test`))
	if err != nil || len(report.ObjectNames) != 1 {
		t.Errorf("emails=%v err=%v, expected only that of bob", report.ObjectNames, err)
	}
}

// checkIdempotencyRecords leaves a record with a prefix and a request digest, and a refusal.
func checkIdempotencyRecords(t *testing.T, db *ledger.DB, expectsReplay, expectsFinalRefusal bool) {
	runCall := func(key string, outcome error) (ledger.Commit, error) {
		return db.RunTransaction(t.Context(), func(*ledger.Tx) error { return outcome },
			ledger.WithIdempotencyKey(key), ledger.WithIdempotencyPrefix("key/"), ledger.WithRequestDigest([]byte("request")))
	}
	if commit, err := runCall("committed", nil); err != nil || commit.IsReplay != expectsReplay {
		t.Errorf("IsReplay=%t err=%v, expected IsReplay=%t", commit.IsReplay, err, expectsReplay)
	}
	expectedErr := ledger.ErrNotFound
	if expectsFinalRefusal {
		expectedErr = ledger.ErrEarlierCallFailed
	}
	if _, err := runCall("refused", ledger.ErrNotFound); !errors.Is(err, expectedErr) {
		t.Errorf("err=%v, expected %v", err, expectedErr)
	}
}

func checkUntypedLookup(t *testing.T, db *ledger.DB) {
	collection, err := table.OpenCollection(t.Context(), db, "members", "")
	mustSucceed(t, err)
	index, err := collection.GetIndex("email")
	mustSucceed(t, err)
	if records, err := index.LoadRange(t.Context(), db, table.Query{}); err != nil || len(records) != 1 || records[0].Key[0] != "ada" {
		t.Errorf("records=%+v err=%v, expected ada", records, err)
	}
}

func putMember(t *testing.T, db *ledger.DB, name, email string) error {
	_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		members.PutRecord(tx, name, email)
		return nil
	})
	return err
}

const logTailKeyCount = 40

func getLogTailKey(index int) string { return fmt.Sprintf("z/%04d", index) }

// writeLogTail leaves a root with inner nodes, and leaves that have filters.
func writeLogTail(t *testing.T, store objectstore.Store) {
	db := openDatabase(t, store, useSmallThresholds, func(c *config.Config) { c.MaxRootFanout, c.ResidentSize = 4, 0 })
	for index := range logTailKeyCount {
		mustPutValue(t, db, getLogTailKey(index), []byte("event"))
		time.Sleep(time.Second)
	}
	mustSucceed(t, db.Close(t.Context()))
}

func checkLogTail(t *testing.T, db *ledger.DB) {
	_, view := loadView(t, db, getLogTailKey(0))
	if root := view.LiveRoot; root.GetDepth() < 2 || root[len(root)-1].Filter == "" {
		t.Errorf("root=%+v, expected an inner node and a last leaf with a filter", root)
	}
	for index := range logTailKeyCount {
		if entry, err := db.GetEntry(t.Context(), getLogTailKey(index)); err != nil || string(entry.Value) != "event" {
			t.Errorf("index=%d: value=%q err=%v, expected \"event\"", index, entry.Value, err)
		}
	}
}

// writeMergeStates leaves a forwarding record, and a frozen head that is not absorbed.
func writeMergeStates(t *testing.T, store objectstore.Store) {
	db := openDatabase(t, store, useSmallThresholds)
	manager, view := loadView(t, db, "key/0003")
	mustSucceed(t, manager.Maintenance.MergeHead(t.Context(), view))
	mustSucceed(t, db.Close(t.Context()))

	_, view = loadView(t, openDatabase(t, store), "log/")
	frozen := view.Head.MakeNextRevision()
	if _, changed := frozen.ApplyRequest(t.Context(), view.NewFreeze(0), &head.Environment{}); !changed || manager.Telemetry.GetCounters()["maintenance:merge"] != 1 {
		t.Fatalf("changed=%t, expected one merge and one frozen head", changed)
	}
	_, err := store.PutObject(t.Context(), manager.GetHeadName(view.Keys.Start), head.EncodeHead(frozen), view.ETag)
	mustSucceed(t, err)
}

func writeFixture(t *testing.T) {
	var input strings.Builder
	for index := range 20 {
		fmt.Fprintf(&input, `{"key":"key/%04d","value":"loaded %d","timestamp":%d}`+"\n", index, index, fixtureFloor)
	}
	store, fixture := memstore.NewStore(), formatFixture{Objects: map[string][]byte{}}
	_, err := importText(t.Context(), store, input.String(), useSmallThresholds)
	mustSucceed(t, err)
	db := openDatabase(t, store, useSmallThresholds)
	page, err := db.ListPage(t.Context(), fixtureQuery, "")
	mustSucceed(t, err)
	fixture.Cursor = page.Cursor
	mustSucceed(t, errors.Join(putMember(t, db, "ada", "old@example.test"), putMember(t, db, "ada", "new@example.test")))
	for index := range 24 {
		_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			tx.PutValue(fmt.Sprintf("key/%04d", index%5), largeValue[:index%8*10])
			tx.DeleteValue(fmt.Sprintf("key/%04d\x00", index%3))
			tx.AppendValue("log/", largeValue[:index*3])
			return nil
		}, ledger.WithIdempotencyKey(fmt.Sprint(index)))
		mustSucceed(t, err)
		time.Sleep(time.Second)
	}
	mustPutValue(t, db, "erased/1", largeValue)
	mustSucceed(t, errors.Join(db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "erased/"}, jobtest.WithNewID()), db.EraseHistory(t.Context(), "key/0000", jobtest.WithNewID())))
	checkIdempotencyRecords(t, db, false, false)
	time.Sleep(time.Minute) // A flush would make the split fail.
	manager, view := loadView(t, db, "")
	mustSucceed(t, manager.Maintenance.SplitHead(t.Context(), view, []string{keyrange.UserNamespace + "key/0003", keyrange.UserNamespace + "l", keyrange.UserNamespace + "z"}))
	mustSucceed(t, db.Close(t.Context()))
	writeLogTail(t, store)
	writeMergeStates(t, store)

	// One writer is cut off at its commit point, and one right after it.
	for _, allowsCommit := range []bool{false, true} {
		var isFlipping atomic.Bool
		var putCount atomic.Int64
		connection := &interceptedStore{Store: store, beforePut: func(string, []byte) error {
			if isFlipping.Load() && (putCount.Add(1) > 1 || !allowsCommit) {
				return errDisconnected
			}
			return nil
		}}
		writer := openDatabase(t, connection, ledger.WithStatusPlacement(ledger.DedicatedStatus), withBeforeFlip(func() error { isFlipping.Store(true); return nil }))
		_, err := putValue(t.Context(), writer, fmt.Sprintf("intent/%t", allowsCommit), []byte("tentative"))
		if unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err); isUnknown && !allowsCommit {
			fixture.Token = unknown.Token
		} else {
			mustSucceed(t, err)
		}
		killInstance(writer)
	}
	for _, info := range listObjects(t, store) {
		object, err := store.GetObject(t.Context(), info.Name, objectstore.NoETag)
		mustSucceed(t, err)
		fixture.Objects[info.Name] = object.Body
	}
	reader := openDatabase(t, store)
	if inspection, err := admin.InspectDatabase(t.Context(), reader); err != nil || len(inspection.Intents) != 2 {
		t.Fatalf("intents=%v err=%v, expected two", inspection.Intents, err)
	}
	fixture.ExportRecords = slices.Collect(strings.Lines(exportDatabase(t, reader, admin.ExportOptions{History: true})))
	content, err := json.MarshalIndent(fixture, "", " ")
	mustSucceed(t, err)
	mustSucceed(t, os.WriteFile(getFixturePath(codec.FormatVersion), append(content, '\n'), 0o600))
}
