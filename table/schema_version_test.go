package table_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type (
	// narrowSeat decodes the Role "owner" as "viewer".
	narrowSeat struct {
		Name string
		Role role
	}
	wideSeat struct{ Name, Role string }
)

func declareSeats[V any](options ...table.Option) *table.Table[string, V] {
	return table.NewTable[string, V]("seats", append(options, table.InGroup(Orgs))...)
}

// requireSeatVersion requires that the record "key" has the role "owner" and exactly the schema version expected. It replaces that record.
func requireSeatVersion(t *testing.T, db *ledger.DB, expected uint64) {
	t.Helper()
	err := putValue(t, db, declareSeats[narrowSeat](table.WithSchemaVersion(expected, "Role")), narrowSeat{Role: "viewer"})
	if requireError(t, err, table.ErrSchemaMismatch); !strings.Contains(err.Error(), `member "Role"`) {
		t.Errorf("err=%v, expected the name of the member", err)
	}
	requireSuccess(t, putValue(t, db, declareSeats[narrowSeat](table.WithSchemaVersion(expected+1, "Role")), narrowSeat{Role: "viewer"}))
}

func TestPutNeverLowersSchemaVersion(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	requireSuccess(t, putValue(t, db, declareSeats[wideSeat](table.WithSchemaVersion(2), table.WithSchemaVersion(1)), wideSeat{"a", "owner"}))
	requireSuccess(t, putValue(t, db, declareSeats[wideSeat](), wideSeat{"b", "owner"}))
	requireSuccess(t, putValue(t, db, declareSeats[namedElement](table.WithSchemaVersion(1, "Role")), namedElement{"c"}))
	later := declareSeats[narrowSeat](table.WithSchemaVersion(2, "Role"), table.WithSchemaVersion(3, "Name"))
	requireError(t, putValue(t, db, later, narrowSeat{Role: "viewer"}), table.ErrSchemaMismatch)
	requireError(t, putValue(t, db, declareSeats[narrowSeat](), narrowSeat{Role: "editor"}), table.ErrSchemaMismatch)
	requireSeatVersion(t, db, 2)
}

func TestSchemaVersionSurvivesCopies(t *testing.T) {
	ctx, source, seats := t.Context(), ledgertest.OpenDatabase(t), declareSeats[wideSeat](table.WithSchemaVersion(7))
	commit := requireResult(commitWrites(t, source, func(tx *ledger.Tx) { seats.InsertRecord(tx, "key", wideSeat{"a", "owner"}) }))(t)
	t.Run("export", func(t *testing.T) {
		var export bytes.Buffer
		requireResult(admin.ExportRecords(ctx, source, &export, admin.ExportOptions{}))(t)
		database := ledgertest.NewDatabase(t)
		requireResult(admin.ImportRecords(ctx, database.GetStore(), bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: jobtest.NewID()}))(t)
		requireSeatVersion(t, database.OpenInstance().DB, 7)
	})
	t.Run("tenant move", func(t *testing.T) {
		var export bytes.Buffer
		requireResult(Orgs.ExportParent(ctx, source, "key", &export, table.ExportOptions{}))(t)
		db := ledgertest.OpenDatabase(t)
		requireResult(Orgs.ImportParent(ctx, db, "key", bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobtest.NewID()}))(t)
		requireSeatVersion(t, db, 7)
	})
	t.Run("bulk load", func(t *testing.T) {
		load, store := table.NewBulkLoad(table.BulkLoadOptions{JobID: jobtest.NewID()}, seats), memstore.NewStore()
		defer load.Close()
		requireSuccess(t, seats.StageRecord(load, "key", wideSeat{"a", "owner"}))
		requireSuccess(t, load.CreateDatabase(ctx, store))
		db := requireResult(ledger.OpenDatabase(ctx, store))(t)
		defer db.Close(ctx)
		requireSeatVersion(t, db, 7)
	})
	t.Run("tenant restore", func(t *testing.T) {
		requireSeatVersion(t, source, 7)
		requireResult(Orgs.RestoreParent(ctx, source, "key", commit.Timestamp, table.RestoreOptions{JobID: jobtest.NewID()}))(t)
		requireSeatVersion(t, source, 7)
	})
}

func TestSchemaVersionIsInvisibleToReaders(t *testing.T) {
	ctx, db, seats := t.Context(), ledgertest.OpenDatabase(t), declareSeats[wideSeat](table.WithSchemaVersion(1))
	byName := table.DeclareUniqueIndex[string](seats, "name", table.OnField("Name"))
	byRole := table.NewUniqueIndex(seats, "role", func(_ string, seat wideSeat) string { return seat.Role })
	requireSuccess(t, putValue(t, db, seats, wideSeat{"a", "owner"}))
	requireResult(byName.LoadRecord(ctx, db, "a"))(t)
	requireResult(byRole.LoadRecord(ctx, db, "owner"))(t)
	untyped := requireResult(table.OpenCollection(ctx, db, seats.GetName(), ""))(t)
	records := requireResult(untyped.LoadRange(ctx, db, table.Query{}))(t)
	records = append(records, requireResult(collectRecords(untyped.ScanHistory(ctx, db, tuple.Tuple{"key"}, ledger.HistoryQuery{})))(t)...)
	for _, batch := range requireResult(collectRecords(table.FollowDatabase(ctx, db, ledger.FeedOptions{Until: records[0].Timestamp})))(t) {
		for _, change := range batch.Changes {
			records = append(records, change.Record)
		}
	}
	for _, record := range records {
		if expected := `{"Name":"a","Role":"owner"}`; string(record.Value) != expected || len(records) != 3 {
			t.Errorf("value=%s recordCount=%d, expected %s and 3", record.Value, len(records), expected)
		}
	}
}

func TestValueThatResemblesEnvelopeReadsBack(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	for _, text := range []string{`{"$ledger_schema":1,"value":2}`, `{"$ledger_schema":0,"value":{}}`, `{"$ledger_schema":`} {
		requireSuccess(t, putValue(t, db, accountTexts, text))
		if stored := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value; stored != text {
			t.Errorf("text=%s, expected %s", stored, text)
		}
	}
	checkPutOver(t, "map", `{"$ledger_schema":1,"value":2}`, map[string]int{"$ledger_schema": 1, "value": 3}, `{"$ledger_schema":1,"value":3}`)
}

// checkUnchangedPut reads stored as a V, and puts that value.
func checkUnchangedPut[V any](t *testing.T, stored, expected string) {
	t.Helper()
	checkPutOver(t, stored, stored, requireResult(table.JSONCodec[V]{}.DecodeValue([]byte(stored)))(t), expected)
}

type textDuration time.Duration

func (d textDuration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

func (d *textDuration) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	*d = textDuration(duration)
	return err
}

// utcSecond truncates a time to seconds in UTC.
type utcSecond struct{ time.Time }

func (s *utcSecond) UnmarshalJSON(data []byte) error {
	err := s.Time.UnmarshalJSON(data)
	s.Time = s.UTC().Truncate(time.Second)
	return err
}

// labelledCount writes a member that it does not read.
type labelledCount struct{ Count int }

func (c labelledCount) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"Count": c.Count, "IsEmpty": c.Count == 0})
}

func TestPutAcceptsLosslessNotations(t *testing.T) {
	checkUnchangedPut[[]float64](t, `[1.0,1e3,-0.50]`, `[1,1000,-0.5]`)
	checkUnchangedPut[[]string](t, ` [ "\u003c" ] `, `["<"]`)
	checkUnchangedPut[[]time.Time](t, `["2027-01-01T00:00:00.500+00:00"]`, `["2027-01-01T00:00:00.5Z"]`)
	checkUnchangedPut[[]utcSecond](t, `["2027-01-01T01:00:00+01:00"]`, `["2027-01-01T01:00:00+01:00"]`)
	checkUnchangedPut[[]utcSecond](t, `["2027-01-01T01:00:00.5Z"]`, ``)
	checkUnchangedPut[[]textDuration](t, `["90s"]`, `["90s"]`)
	checkUnchangedPut[labelledCount](t, `{"Count":1,"IsEmpty":true}`, `{"Count":1,"IsEmpty":false}`)
	checkUnchangedPut[wideSeat](t, `{"name":"a","Removed":1}`, `{"Name":"a","Removed":1,"Role":""}`)
	checkPutOver(t, "removed field", `{"Name":"a","Removed":1,"x":2}`, namedElement{"a"}, `{"Name":"a","x":2}`, table.WithSchemaVersion(1, "Removed"))
	checkPutNeedsVersion(t, "byte slice", `{"a":[1,2]}`, map[string][]byte{"a": {3}}, `{"a":"Aw=="}`, "a")
	checkPutNeedsVersion(t, "undecodable", `{"Name":{"First":"a"}}`, namedElement{"a"}, `{"Name":"a"}`, "Name")
}

func TestPutIdentifiesChangedElementByKey(t *testing.T) {
	type item struct{ ID, Count int }
	const items = `[{"Count":1,"ID":1,"x":1},{"Count":1,"ID":2,"x":2}]`
	checkPutOver(t, "changed and moved", items, []item{{3, 1}, {2, 5}, {1, 6}}, `[{"ID":3,"Count":1},{"Count":5,"ID":2,"x":2},{"Count":6,"ID":1,"x":1}]`)
	checkPutOver(t, "changed and removed", items, []item{{2, 5}}, `[{"Count":5,"ID":2,"x":2}]`)
	checkPutOver(t, "replaced or renumbered", items, []item{{1, 1}, {3, 1}}, ``)
	checkPutOver(t, "repeated ID", items, []item{{1, 1}, {2, 5}, {2, 6}}, ``)
	type grant struct {
		User  string `ledger:"key"`
		Scope string `ledger:"key"`
		Name  string
	}
	const grants = `[{"Name":"n","Scope":"s","User":"a","x":1},{"Name":"n","Scope":"t","User":"a","x":2}]`
	checkPutOver(t, "tagged", grants, []grant{{"b", "s", "n"}, {"a", "t", "m"}}, `[{"User":"b","Scope":"s","Name":"n"},{"Name":"m","Scope":"t","User":"a","x":2}]`)
}

func TestPutAcceptsRandomizedEncodingInElements(t *testing.T) {
	type credential struct{ Token sealedText }
	text := rewriteText(t, `[{"Token":"n:first"}]`, func(list *[]credential) { *list = append(*list, credential{"second"}) })
	if !strings.Contains(text, `:first"`) || !strings.Contains(text, `:second"`) {
		t.Errorf("text=%s, expected both tokens", text)
	}
}

func TestSchemaFeaturesBeforeFinalization(t *testing.T) {
	ctx, seats := t.Context(), declareSeats[wideSeat](table.WithSchemaVersion(1))
	db := requireResult(ledger.OpenDatabase(ctx, memstore.NewStore(), func(c *config.Config) { c.CreationFormatVersion = 2 }))(t)
	defer db.Close(ctx)
	converting := declareNameIndex(table.OnField("Name"), table.WithFunctionConversion())
	requireError(t, putValue(t, db, seats, wideSeat{"a", "owner"}), ledger.ErrUpgradePending)
	requireSuccess(t, converting.putAgent(t, db, firstKey, agent{Name: "ada"}))
	requireError(t, converting.buildNameIndex(ctx, db), ledger.ErrUpgradePending)
	requireSuccess(t, newSchema("name").putAgent(t, db, secondKey, agent{Name: "bob"}))

	requireSuccess(t, admin.FinalizeUpgrade(ctx, db))
	requireSuccess(t, putValue(t, db, seats, wideSeat{"a", "owner"}))
	requireSuccess(t, converting.buildNameIndex(ctx, db))
	requireError(t, newSchema("name").putAgent(t, db, secondKey, agent{Name: "cy"}), table.ErrSchemaMismatch)
}
