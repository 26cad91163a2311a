package table_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// restoreSnapshot returns a new database with the state of db at timestamp.
func restoreSnapshot(t *testing.T, db *ledger.DB, timestamp ledger.Timestamp) *ledger.DB {
	t.Helper()
	var export bytes.Buffer
	requireResult(admin.ExportRecords(t.Context(), db, &export, admin.ExportOptions{AsOf: timestamp}))(t)
	restored := ledgertest.NewDatabase(t)
	requireResult(admin.ImportRecords(t.Context(), restored.GetStore(), bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: jobtest.NewID()}))(t)
	return restored.OpenInstance().DB
}

// The table is registered at a timestamp that is an hour ahead of the writer's clock.
func TestSnapshotWithRecordHasItsCatalog(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db := newSchema("name", "tag"), d.openDatabase()
		requireSuccess(t, table.RegisterTable(t.Context(), d.openDatabase(withClockOffset(time.Hour)), s.agents))
		commit := requireResult(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.InsertRecord(tx, firstKey, agent{Name: "a", Tags: []string{"b"}}) }))(t)
		restored := restoreSnapshot(t, db, commit.Timestamp)

		// Without the catalog, this program would register the tag index under the ID of the name index.
		requireError(t, newSchema("tag").putAgent(t, restored, secondKey, agent{}), table.ErrSchemaMismatch)
		if report := s.requireConsistentIndexes(t, restored, 2); report.EntryCount != 2 {
			t.Errorf("entryCount=%d, expected 2", report.EntryCount)
		}
	})
}

// One record is an hour ahead, so the backfill commits after the snapshot, and its checkpoint before.
func TestSnapshotWithoutBackfilledEntriesHasUnfinishedIndex(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db := newSchema("name"), d.openDatabase()
		requireSuccess(t, newSchema().putAgent(t, db, firstKey, agent{Name: "first"}))
		requireSuccess(t, newSchema().putAgent(t, d.openDatabase(withClockOffset(time.Hour)), secondKey, agent{Name: "second"}))
		requireSuccess(t, s.buildNameIndex(t.Context(), db))
		restored := restoreSnapshot(t, db, ledger.Timestamp(time.Now().UnixMicro()))

		requireError(t, getError(s.byName.LoadRecord(t.Context(), restored, "first")), table.ErrIndexNotReady)
		requireSuccess(t, s.buildNameIndex(t.Context(), restored))
		requireResult(s.byName.LoadRecord(t.Context(), restored, "first"))(t)
	})
}

// The reader has cached the index's head, whose clock is an hour ahead, and never sees the fence of the drop.
func TestSnapshotOfDroppedIndexAgreesWithTable(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db, reader := newSchema("name"), d.openDatabase(), d.openDatabase()
		requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "first"}))
		requireSuccess(t, s.putAgent(t, d.openDatabase(withClockOffset(time.Hour)), secondKey, agent{Name: "second"}))
		time.Sleep(time.Second) // The writer resolves its intent.
		asOf := ledger.AsOf(requireResult(s.byName.LoadRecord(t.Context(), reader, "second"))(t).Timestamp)
		requireSuccess(t, s.agents.DropIndex(t.Context(), db, "name", jobtest.WithNewID()))
		requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "renamed"}))

		_, err := s.byName.LoadRecord(t.Context(), reader, "first", asOf)
		if record := requireResult(s.agents.LoadRecord(t.Context(), reader, firstKey, asOf))(t); !errors.Is(err, table.ErrIndexNotReady) && (err != nil || record.Value.Name != "first") {
			t.Errorf("the lookup of the old name gives err=%v, and the record has name=%q", err, record.Value.Name)
		}
	})
}

// The backfill takes no lock in a shared head, so nothing else resolves the committed intent there.
func TestBackfilledEntryFindsVersionThatWasAnIntent(t *testing.T) {
	markShared := func(h *head.Head) { h.Load.SharedScore = 48 }
	// The manifest is in another partition, so the backfill only reads the record's.
	runSplitDeployment(t, 2, []string{newSchema().agents.GetInternalKey(firstKey) + table.ManifestSuffix}, func(t *testing.T, d deployment) {
		s, db := newSchema("name"), d.openDatabase()
		requireSuccess(t, table.RegisterTable(t.Context(), db, newSchema().agents))
		writer := d.openInstance(fixedLatency, ledger.WithStatusPlacement(ledger.DedicatedStatus), func(c *config.Config) { c.IntentExpiry = time.Hour })
		writer.FailNextCommit(ledgertest.CommitReplyLost)
		requireError(t, newSchema().putAgent(t, writer.DB, firstKey, agent{Name: "first"}), ledger.ErrUnknownOutcome)
		writer.DisconnectStore()

		requireSuccess(t, s.buildNameIndex(t.Context(), db))
		requireResult(s.byName.LoadRecord(t.Context(), db, "first"))(t)
		requireRevisions(t, requireResult(s.byName.ListPage(t.Context(), db, table.Query{}, ""))(t).Records, 0)
		if count := db.GetStats().Counters["ledger.attempts:unlocked_read"]; count == 0 {
			t.Error("the backfill made no unlocked read")
		}
	}, markShared)
}
