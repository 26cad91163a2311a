package table_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// legacyText is a user's value that starts like an envelope.
const legacyText = `{"$ledger_schema":1,"value":{"value":5}}`

var legacyTexts = table.NewTableWithCodec[string]("settings", table.BytesCodec[string]{}, table.InGroup(Orgs))

// openWithLegacyValue returns a database of formatVersion in which the record "key" has legacyText as version 0.4 stores it.
func openWithLegacyValue(t *testing.T, formatVersion int) *ledger.DB {
	db := requireResult(ledger.OpenDatabase(t.Context(), memstore.NewStore(), func(c *config.Config) { c.CreationFormatVersion = formatVersion }))(t)
	t.Cleanup(func() { requireSuccess(t, db.Close(context.Background())) })
	requireSuccess(t, table.RegisterTable(t.Context(), db, legacyTexts))
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		engine.UnwrapHandle(tx).GetTransaction().AddWrite(head.Write{Operation: head.OperationPut, Key: legacyTexts.GetInternalKey("key"), Value: legacyText})
	}))(t)
	return db
}

func requireLegacyText(t *testing.T, db *ledger.DB) {
	t.Helper()
	ctx := t.Context()
	records := append(requireResult(legacyTexts.LoadRange(ctx, db, table.Query{}))(t), requireResult(legacyTexts.LoadRecord(ctx, db, "key"))(t))
	records = append(records, requireResult(legacyTexts.ListPage(ctx, db, table.Query{}, ""))(t).Records...)
	records = append(records, requireResult(collectRecords(legacyTexts.ScanRecords(ctx, db, table.Query{})))(t)...)
	records = append(records, requireResult(collectRecords(legacyTexts.ScanHistory(ctx, db, "key", ledger.HistoryQuery{})))(t)...)
	for _, batch := range requireResult(collectRecords(legacyTexts.FollowChanges(ctx, db, table.Query{}, ledger.FeedOptions{Until: records[0].Timestamp})))(t) {
		records = append(records, batch.Changes...)
	}
	for index, record := range records {
		if record.Value != legacyText || len(records) < 6 {
			t.Errorf("read %d of %d: value=%s, expected %s in at least 6", index, len(records), record.Value, legacyText)
		}
	}
}

func TestValueFromBeforeFormat3IsNoEnvelope(t *testing.T) {
	ctx, db := t.Context(), openWithLegacyValue(t, 2)
	requireLegacyText(t, db)
	requireSuccess(t, admin.FinalizeUpgrade(ctx, db))
	requireLegacyText(t, db)

	var export bytes.Buffer
	requireResult(Orgs.ExportParent(ctx, db, "key", &export, table.ExportOptions{}))(t)
	destination := ledgertest.OpenDatabase(t)
	requireResult(Orgs.ImportParent(ctx, destination, "key", bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobtest.NewID()}))(t)
	requireLegacyText(t, destination)

	type setting struct {
		Value json.RawMessage `json:"value"`
	}
	settings := table.NewTable[string, setting]("settings", table.InGroup(Orgs))
	byValue := table.DeclareUniqueIndex[int](settings, "value", table.OnField("Value.value"))
	requireSuccess(t, byValue.BuildIndex(ctx, db, table.BuildOptions{}))
	if report := requireResult(settings.VerifyIndexes(ctx, db))(t); report.FaultCount != 0 {
		t.Errorf("faults=%v, expected none", report.Faults)
	}
	requireSuccess(t, putValue(t, db, settings, requireResult(byValue.LoadRecord(ctx, db, 5))(t).Value))
	requireLegacyText(t, db)
}

// Version 0.5 has not stored when it finalized format 3.
func TestValueFromBeforeFinalizationByVersion05IsNoEnvelope(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "value-looks-like-envelope")
	if text := requireResult(legacyTexts.LoadRecord(t.Context(), openWithLegacyValue(t, 3), "key"))(t).Value; text != legacyText {
		expectation.Errorf("text=%s, expected %s", text, legacyText)
	}
}

// copyLegacyDatabase returns the result of an import of the export of db, to which it applies editExport.
func copyLegacyDatabase(t *testing.T, db *ledger.DB, hasHistory bool, editExport func(string) string) *ledger.DB {
	var export strings.Builder
	requireResult(admin.ExportRecords(t.Context(), db, &export, admin.ExportOptions{History: hasHistory}))(t)
	store := memstore.NewStore()
	requireResult(admin.ImportRecords(t.Context(), store, strings.NewReader(editExport(export.String())), admin.ImportOptions{JobID: "import"}))(t)
	return openCopy(t, store)
}

func openCopy(t *testing.T, store *memstore.Store) *ledger.DB {
	db := requireResult(ledger.OpenDatabase(t.Context(), store))(t)
	t.Cleanup(func() { requireSuccess(t, db.Close(context.Background())) })
	return db
}

// requireLegacyTextAndEnvelopes requires that db tells legacyText from a value that it stores with a schema version.
func requireLegacyTextAndEnvelopes(t *testing.T, db *ledger.DB) {
	t.Helper()
	versioned := table.NewTable[string, int]("settings", table.InGroup(Orgs), table.WithSchemaVersion(1))
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) { versioned.PutRecord(tx, "other", 7) }))(t)
	for key, expected := range map[string]string{"key": legacyText, "other": "7"} {
		if text := requireResult(legacyTexts.LoadRecord(t.Context(), db, key))(t).Value; text != expected {
			t.Errorf("key=%s text=%s, expected %s", key, text, expected)
		}
	}
}

func TestValueInBackupFromBeforeFormat3IsNoEnvelope(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, db, backup := t.Context(), openWithLegacyValue(t, 2), memstore.NewStore()
		backUp := func() ledger.Timestamp {
			return requireResult(admin.BackUpDatabase(ctx, db, backup, admin.BackupOptions{History: true}))(t).Timestamp
		}
		restore := func(options admin.RestoreOptions) {
			store := memstore.NewStore()
			options.JobID = "restore"
			requireResult(admin.RestoreDatabase(ctx, store, backup, options))(t)
			requireLegacyTextAndEnvelopes(t, openCopy(t, store))
		}
		backUp()
		time.Sleep(time.Second)
		beforeUpgrade := requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
			engine.UnwrapHandle(tx).GetTransaction().AddWrite(head.Write{Operation: head.OperationPut, Key: legacyTexts.GetInternalKey("key"), Value: legacyText})
		}))(t).Timestamp
		restore(admin.RestoreOptions{})
		time.Sleep(time.Second)
		requireSuccess(t, admin.FinalizeUpgrade(ctx, db))
		requireLegacyTextAndEnvelopes(t, db)
		backUp()
		restore(admin.RestoreOptions{})
		restore(admin.RestoreOptions{AsOf: beforeUpgrade})
	})
}

// removeSideFields leaves the first line of an export as version 0.4 writes it.
func removeSideFields(export string) string {
	header, _, _ := strings.Cut(export, "}")
	_, rest, _ := strings.Cut(export, "\n")
	return header + "}}\n" + rest
}

func TestValueInExportFromBeforeFormat3IsNoEnvelope(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openWithLegacyValue(t, 2)
		for _, hasHistory := range []bool{false, true} {
			requireLegacyTextAndEnvelopes(t, copyLegacyDatabase(t, db, hasHistory, strings.Clone))
		}
		requireLegacyTextAndEnvelopes(t, copyLegacyDatabase(t, db, false, removeSideFields))

		var export strings.Builder
		requireResult(Orgs.ExportParent(t.Context(), openWithLegacyValue(t, 3), "key", &export, table.ExportOptions{}))(t) // It escapes nothing.
		destination := ledgertest.OpenDatabase(t)
		requireResult(Orgs.ImportParent(t.Context(), destination, "key", strings.NewReader(removeSideFields(export.String())), table.ImportOptions{JobID: "import"}))(t)
		requireLegacyTextAndEnvelopes(t, destination)
	})
}

// Versions 0.4 and 0.5 write the same first line in an export or a backup with history.
func TestValueInExportWithHistoryByVersion04IsNoEnvelope(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "value-looks-like-envelope")
	db := copyLegacyDatabase(t, openWithLegacyValue(t, 2), true, removeSideFields)
	if text := requireResult(legacyTexts.LoadRecord(t.Context(), db, "key"))(t).Value; text != legacyText {
		expectation.Errorf("text=%s, expected %s", text, legacyText)
	}
}

// They also write the same first line in an increment, so only the timestamp of the full export is known to precede format 3.
func TestValueInIncrementByVersion04IsNoEnvelope(t *testing.T) {
	expectation, ctx, db := knownbug.ExpectFailure(t, "value-looks-like-envelope"), t.Context(), openWithLegacyValue(t, 2)
	var full, increment strings.Builder
	since := requireResult(admin.ExportRecords(ctx, db, &full, admin.ExportOptions{}))(t).Timestamp
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		engine.UnwrapHandle(tx).GetTransaction().AddWrite(head.Write{Operation: head.OperationPut, Key: legacyTexts.GetInternalKey("key"), Value: legacyText})
	}))(t)
	requireResult(admin.ExportRecords(ctx, db, &increment, admin.ExportOptions{Since: since}))(t)
	store, options := memstore.NewStore(), admin.ImportOptions{JobID: "import", Increments: []io.ReadSeeker{strings.NewReader(removeSideFields(increment.String()))}}
	requireResult(admin.ImportRecords(ctx, store, strings.NewReader(removeSideFields(full.String())), options))(t)
	if text := requireResult(legacyTexts.LoadRecord(ctx, openCopy(t, store), "key"))(t).Value; text != legacyText {
		expectation.Errorf("text=%s, expected %s", text, legacyText)
	}
}
