package table_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type (
	deviceGrant struct {
		User  string `json:"user id"`
		Level uint64 `json:",string"`
	}
	DeviceBase struct {
		Serial string `json:"serial.number,omitempty"`
	}
	device struct {
		*DeviceBase
		Owner    *deviceGrant
		Rate     float32
		Seen     time.Time `json:",omitzero"`
		IsOnline bool
		Digest   [2]byte `json:",omitzero"`
		Token    []byte
		Address  netip.Addr
		Grants   []deviceGrant
		Tags     []string
		Labels   map[string]string
		Extra    json.RawMessage `json:",omitempty"`
		Priority wrappedPriority
		Hidden   string `json:"-"`
	}
)

// checkIndexValues requires that value has exactly the expected entries, also if only the stored definition is evaluated.
func checkIndexValues[I any](t *testing.T, value device, expected []I, options ...table.IndexOption) {
	t.Helper()
	ctx, db, devices := t.Context(), ledgertest.OpenDatabase(t), table.NewTable[ConfigKey, device]("devices", table.InGroup(Orgs))
	index := table.DeclareIndex[I](devices, "index", options...)
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) { devices.PutRecord(tx, ConfigKey{ChannelKey{"acme", "Beta"}, 7}, value) }))(t)
	for _, indexValue := range expected {
		if records := requireResult(index.LoadRange(ctx, db, table.Query{Prefix: tuple.Tuple{indexValue}}))(t); len(records) != 1 {
			t.Errorf("value=%v: recordCount=%d, expected 1", indexValue, len(records))
		}
	}
	untyped := requireResult(table.OpenCollection(ctx, db, devices.GetName(), ""))(t)
	if report := requireResult(untyped.VerifyIndexes(ctx, db))(t); report.FaultCount != 0 || len(report.Indexes) != 1 || int(report.EntryCount) != len(expected) {
		t.Errorf("definition=%s report=%+v, expected %d entries and no fault", untyped.Info.Indexes[0].Definition, report, len(expected))
	}
}

func TestDeclaredIndexComputesValues(t *testing.T) {
	full := device{
		DeviceBase: &DeviceBase{" Straße\"\n"}, Owner: &deviceGrant{"ada", 1 << 63}, Rate: 0.1, Seen: time.Unix(1, 2).In(time.FixedZone("", 3600)), IsOnline: true,
		Digest: [2]byte{1, 2}, Token: []byte{0, 255}, Address: netip.MustParseAddr("192.0.2.1"), Grants: []deviceGrant{{"ada", 1}, {"bob", 2}, {"ada", 1}},
		Tags: []string{"A", "a", ""}, Labels: map[string]string{"ENV": "test", "zone": "a"}, Extra: json.RawMessage(`{"ports":[80,-1]}`),
	}
	field, sparse := table.OnField, table.WithoutZeroValue()
	checkIndexValues(t, full, []string{full.Serial}, field("Serial"))
	checkIndexValues(t, full, []string{`STRASSE"`}, field("Serial", table.TrimSpace, table.FoldCase))
	checkIndexValues(t, full, []deviceGrant{*full.Owner}, field("Owner.User"), field("Owner.Level"))
	checkIndexValues(t, full, []rateKey{{"acme", 0.1}}, table.OnKeyField("Org"), field("Rate"), sparse)
	checkIndexValues(t, full, []agentKey{{"beta", 7}}, table.OnKeyField("ChannelKey.Channel", table.LowerCase), table.OnKeyField("Version"), sparse)
	checkIndexValues(t, full, []time.Time{time.Unix(1, 2)}, field("Seen"))
	checkIndexValues(t, full, []bool{true}, field("IsOnline"))
	checkIndexValues(t, full, [][2]byte{{1, 2}}, field("Digest"))
	checkIndexValues(t, full, [][]byte{{0, 255}}, field("Token"))
	checkIndexValues(t, full, []string{"192.0.2.1"}, field("Address"))
	checkIndexValues(t, full, full.Grants[:2], field("Grants[].User"), field("Grants[].Level"))
	checkIndexValues(t, full, []rateKey{{"", 0.1}, {"a", 0.1}}, field("Tags[]", table.LowerCase), field("Rate"))
	checkIndexValues(t, full, []string{"A", "a"}, field("Tags[]"), sparse)
	checkIndexValues(t, full, []string{"ENV", "zone"}, field("Labels[]"))
	checkIndexValues(t, full, []MemberKey{{"", "a"}}, field("Labels.env"), field("Labels.zone"))
	checkIndexValues(t, full, []int{-1, 80}, field("Extra.ports[]"))

	checkIndexValues(t, device{}, []deviceGrant{{}}, field("Serial"), field("Owner.Level"))
	checkIndexValues(t, device{}, []time.Time{{}}, field("Seen"))
	checkIndexValues(t, device{}, [][2]byte{{}}, field("Digest"))
	checkIndexValues(t, device{}, []string{}, field("Tags[]"))
	checkIndexValues(t, device{}, []rateKey{}, table.OnKeyField("Org"), field("Rate"), sparse)
}

func requirePanic(t *testing.T, expectedText string, declare func()) {
	t.Helper()
	defer func() {
		t.Helper()
		if cause := recover(); !strings.Contains(fmt.Sprint(cause), expectedText) {
			t.Errorf("panic=%v, expected the text %q", cause, expectedText)
		}
	}()
	declare()
}

func checkInvalidIndex[I any](t *testing.T, expectedText string, options ...table.IndexOption) {
	t.Helper()
	requirePanic(t, expectedText, func() { table.DeclareIndex[I](table.NewTable[ConfigKey, device]("devices"), "index", options...) })
}

func TestInvalidFieldDeclarationPanics(t *testing.T) {
	field := table.OnField
	checkInvalidIndex[string](t, "has 0 fields")
	checkInvalidIndex[string](t, "has 2 fields", field("Serial"), field("Serial"))
	checkInvalidIndex[string](t, "Go name Owners", field("Owners.User"))
	checkInvalidIndex[string](t, "Go name Hidden", field("Hidden"))
	checkInvalidIndex[string](t, "malformed", field("Tags[0]"))
	checkInvalidIndex[string](t, "has type []string", field("Tags"))
	checkInvalidIndex[string](t, "not stored as a JSON array", field("Token[]"))
	checkInvalidIndex[float64](t, "has type float32", field("Rate"))
	checkInvalidIndex[role](t, "MarshalText", field("Address"))
	checkInvalidIndex[int](t, "encodes itself", field("Priority.Value"))
	checkInvalidIndex[bool](t, "no transform", field("IsOnline", table.LowerCase))
	checkInvalidIndex[string](t, "no transform", field("Serial", "lower@2"))
	checkInvalidIndex[MemberKey](t, "another array", field("Tags[]"), field("Grants[].User"))
	checkInvalidIndex[string](t, "no field Name", table.OnKeyField("Name"))
	checkInvalidIndex[string](t, "has type table_test.ChannelKey", table.OnKeyField("ChannelKey"))
	requirePanic(t, "needs JSONCodec", func() {
		table.DeclareIndex[string](table.NewTableWithCodec[string]("texts", table.BytesCodec[string]{}), "index", field(""))
	})
	requirePanic(t, "only for DeclareIndex", func() { table.NewIndex(newSchema().agents, "index", getName, field("Name")) })
	requirePanic(t, "only for tables", func() { table.NewLog[string, agent]("events", table.WithSchemaVersion(1)) })
	requirePanic(t, "at least 1", func() { table.WithSchemaVersion(0, "Name") })
}

// declareNameIndex returns a schema whose index "name" has the type and options of that of newSchema.
func declareNameIndex(options ...table.IndexOption) schema {
	s := newSchema()
	s.byName = table.DeclareUniqueIndex[string](s.agents, "name", append(options, table.WithoutZeroValue())...)
	return s
}

// insertMixedCaseNames gives a capital only to one name, which is in the middle of the table and of the index.
func (s schema) insertMixedCaseNames(t *testing.T, db *ledger.DB) {
	requireResult(commitWrites(t, db, func(tx *ledger.Tx) {
		for number := range 200 {
			s.agents.InsertRecord(tx, agentKey{Number: number}, agent{Name: fmt.Sprintf("%03d", number)})
		}
		s.agents.PutRecord(tx, agentKey{Number: 100}, agent{Name: "100A"})
	}))(t)
}

func TestChangedIndexDefinitionIsAlwaysRefused(t *testing.T) {
	db := ledgertest.OpenDatabase(t)
	declareNameIndex(table.OnField("Name")).insertMixedCaseNames(t, db)
	for _, changed := range []schema{
		declareNameIndex(table.OnField("Name", table.LowerCase)), declareNameIndex(table.OnField("Region")), declareNameIndex(table.OnKeyField("Org")),
		declareNameIndex(table.OnField("Name", table.TrimSpace), table.WithFunctionConversion()), newSchema("name"),
	} {
		requireError(t, changed.putAgent(t, db, agentKey{Number: 200}, agent{Name: "100A"}), table.ErrSchemaMismatch)
		requireError(t, getError(changed.byName.LoadRecord(t.Context(), db, "100A")), table.ErrSchemaMismatch)
		requireError(t, changed.buildNameIndex(t.Context(), db), table.ErrSchemaMismatch)
	}
	type retaggedAgent struct {
		Name string `json:"title"`
	}
	retagged := table.DeclareUniqueIndex[string](table.NewTable[agentKey, retaggedAgent]("agents", table.InGroup(Orgs)), "name", table.OnField("Name"), table.WithoutZeroValue())
	requireError(t, getError(retagged.LoadRecord(t.Context(), db, "100A")), table.ErrSchemaMismatch)
}

func TestTransformsApplyToLookups(t *testing.T) {
	ctx, db, s := t.Context(), ledgertest.OpenDatabase(t), declareNameIndex(table.OnField("Name", table.TrimSpace, table.LowerCase))
	requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "Ada L"}))
	requireSuccess(t, s.putAgent(t, db, secondKey, agent{Name: "Adam"}))
	requireError(t, s.putAgent(t, db, secondKey, agent{Name: " ADA l "}), ledger.ErrKeyExists)
	requireResult(s.byName.LoadRecord(ctx, db, "ADA L "))(t)
	untyped := requireResult(requireResult(table.OpenCollection(ctx, db, s.agents.GetName(), ""))(t).GetIndex("name"))(t)
	for _, query := range []table.Query{
		{Prefix: tuple.Tuple{"ADA L"}}, {Prefix: tuple.Tuple{tuple.TextPrefix(" ADA ")}},
		{Prefix: tuple.Tuple{tuple.TextPrefix("A")}, Start: tuple.Tuple{"aDA L"}, End: tuple.Tuple{"ADAM"}},
	} {
		counts := []int{len(requireResult(s.byName.LoadRange(ctx, db, query))(t)), len(requireResult(untyped.LoadRange(ctx, db, query))(t))}
		if !slices.Equal(counts, []int{1, 1}) {
			t.Errorf("query=%+v: typed and untyped counts=%v, expected 1", query, counts)
		}
	}
}

func TestImportMaintainsDeclaredIndexWithoutGoTypes(t *testing.T) {
	ctx, source, db, s := t.Context(), ledgertest.OpenDatabase(t), ledgertest.OpenDatabase(t), declareNameIndex(table.OnField("Name", table.LowerCase))
	requireSuccess(t, newSchema().putAgent(t, source, agentKey{"acme", 1}, agent{Name: "Ada"}))
	requireSuccess(t, newSchema().putAgent(t, source, agentKey{"globex", 1}, agent{Name: "Bob"}))
	requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "BOB"}))
	for org, expected := range map[string]error{"acme": nil, "globex": ledger.ErrKeyExists} {
		var export bytes.Buffer
		requireResult(Orgs.ExportParent(ctx, source, org, &export, table.ExportOptions{}))(t)
		requireError(t, getError(Orgs.ImportParent(ctx, db, org, bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobtest.NewID()})), expected)
	}
	requireResult(s.byName.LoadRecord(ctx, db, "ada"))(t)
	s.requireConsistentIndexes(t, db, 1)
}

func TestFunctionIndexIsConvertedWithoutRebuild(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		ctx, olderDB, db := t.Context(), d.openDatabase(), d.openDatabase()
		older, converting, declared := newSchema("name"), declareNameIndex(table.OnField("Name"), table.WithFunctionConversion()), declareNameIndex(table.OnField("Name"))
		older.insertMixedCaseNames(t, olderDB)
		requireError(t, declared.putAgent(t, db, firstKey, agent{Name: "ada"}), table.ErrSchemaMismatch)
		requireError(t, converting.putAgent(t, db, firstKey, agent{Name: "100A"}), ledger.ErrKeyExists)
		requireSuccess(t, converting.putAgent(t, db, firstKey, agent{Name: "ada"}))

		different := declareNameIndex(table.OnField("Name", table.LowerCase), table.WithFunctionConversion())
		err := different.buildNameIndex(ctx, db)
		if requireError(t, err, table.ErrSchemaMismatch); !strings.Contains(err.Error(), "100a") {
			t.Errorf("err=%v, expected the value that differs", err)
		}
		requireSuccess(t, older.putAgent(t, olderDB, secondKey, agent{Name: "bob"}))

		requireSuccess(t, converting.buildNameIndex(ctx, db))
		requireError(t, older.putAgent(t, olderDB, secondKey, agent{Name: "cy"}), table.ErrSchemaMismatch)
		for _, s := range []schema{converting, declared} {
			requireSuccess(t, s.buildNameIndex(ctx, db))
			requireError(t, s.putAgent(t, db, firstKey, agent{Name: "bob"}), ledger.ErrKeyExists)
			s.requireConsistentIndexes(t, db, 1)
		}
	})
}

// The function and the fields differ only for a record that the older release commits at each step of the conversion.
func TestConversionNoticesConcurrentFunctionWrite(t *testing.T) {
	outcomeCounts := map[bool]int{}
	for delay := time.Duration(0); delay < 16*roundTrip; delay += roundTrip / 2 {
		runDeployment(t, 1, func(t *testing.T, d deployment) {
			olderDB, db, older, result := d.database.OpenInstance().DB, d.openDatabase(), newSchema("name"), make(chan error, 1)
			converting := declareNameIndex(table.OnField("Name", table.LowerCase), table.WithFunctionConversion())
			requireSuccess(t, older.putAgent(t, olderDB, firstKey, agent{Name: "ada"}))
			go func() { result <- converting.buildNameIndex(t.Context(), db) }()
			time.Sleep(delay)
			writeErr := older.putAgent(t, olderDB, secondKey, agent{Name: "BOB"})
			conversionErr := <-result
			if outcomeCounts[conversionErr == nil]++; conversionErr == nil {
				requireError(t, writeErr, table.ErrSchemaMismatch)
				converting.requireConsistentIndexes(t, db, 1)
			} else {
				requireError(t, conversionErr, table.ErrSchemaMismatch)
				older.requireConsistentIndexes(t, db, 1)
			}
		})
	}
	if len(outcomeCounts) != 2 {
		t.Errorf("outcomeCounts=%v, expected both successful and refused conversions", outcomeCounts)
	}
}

func BenchmarkPutWithIndex(b *testing.B) {
	for name, s := range map[string]schema{"function": newSchema("name"), "declared": declareNameIndex(table.OnField("Name"))} {
		b.Run(name, func(b *testing.B) {
			db, number := ledgertest.OpenDatabase(b), 0
			b.ReportAllocs()
			for b.Loop() {
				key, value := getInitialAgent(number, 1)
				key.Number, number = number%100, number+1
				requireSuccess(b, s.putAgent(b, db, key, value))
			}
		})
	}
}
