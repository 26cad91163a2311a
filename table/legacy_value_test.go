package table_test

import (
	"bytes"
	"context"
	"encoding/json"
	"testing"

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
