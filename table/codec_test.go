package table_test

import (
	"encoding/json"
	"errors"
	"math"
	"math/big"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

func putValue[V any](t *testing.T, db *ledger.DB, records *table.Table[string, V], value V) error {
	_, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
		records.PutRecord(tx, "key", value)
		return nil
	})
	return err
}

// checkRefused and checkAccepted nest value in a struct, a slice and a map, and write it to a table and a log.
func checkRefused[V any](t *testing.T, value V) {
	t.Helper()
	for _, err := range writeNestedValue(t, value) {
		if !errors.Is(err, ledger.ErrInvalidArgument) {
			t.Errorf("value=%#v: err=%v, expected ErrInvalidArgument", value, err)
		}
	}
}

func checkAccepted[V any](t *testing.T, value V) {
	t.Helper()
	if err := errors.Join(writeNestedValue(t, value)...); err != nil {
		t.Errorf("value=%#v: %v", value, err)
	}
}

func writeNestedValue[V any](t *testing.T, value V) []error {
	type wrapper struct{ Field V }
	db := ledgertest.OpenDatabase(t)
	return []error{
		putValue(t, db, table.NewTable[string, V]("plain"), value),
		putValue(t, db, table.NewTable[string, map[string][]wrapper]("nested"), map[string][]wrapper{"key": {{value}}}),
		getError(commitWrites(t, db, func(tx *ledger.Tx) { table.NewLog[string, V]("log").AppendRecord(tx, "stream", value) })),
	}
}

type deadline time.Time

// identified has an Equal method that ignores a field which JSON loses.
type identified struct {
	ID  int
	Due deadline
}

func (i identified) Equal(other identified) bool { return i.ID == other.ID }

func TestJSONCodecRefusesValuesThatItWouldLose(t *testing.T) {
	type inner struct{ Name string }
	type shadowing struct {
		inner
		Name string
	}
	type withPromotedMarshaler struct {
		time.Time
		Note string
	}
	checkRefused(t, deadline(time.Now()))
	checkRefused(t, identified{1, deadline(time.Now())})
	checkRefused(t, "caf\xe9")
	checkRefused(t, map[string]int{"caf\xe9": 1})
	checkRefused(t, struct{ Name, secret string }{"a", "b"})
	checkRefused(t, shadowing{inner{"hidden"}, "visible"})
	checkRefused(t, withPromotedMarshaler{time.Now(), "lost"})
	checkRefused(t, map[string]any{"number": int64(1<<53 + 1)})
	checkRefused[any](t, inner{"becomes a map"})
	checkRefused(t, errors.New("cannot be decoded"))
	checkRefused(t, new(*int))
	checkRefused(t, time.Date(1900, 1, 1, 0, 0, 0, 0, time.FixedZone("", 1172)))
	checkRefused(t, url.URL{Host: "example.test", User: url.User("ada")})
}

func TestJSONCodecAcceptsValuesThatRoundTrip(t *testing.T) {
	type document struct {
		Tags    []string       `json:",omitempty"`
		Labels  map[string]int `json:",omitempty"`
		Derived string         `json:"-"`
		cache   string         `json:"-"`
		unset   int
	}
	checkAccepted(t, document{Tags: []string{}, Labels: map[string]int{}, Derived: "a", cache: "b", unset: 0})
	checkAccepted(t, []string{"", "\ufffd", `\ufffd`, "<\u2028\x00>"})
	checkAccepted(t, []json.RawMessage{json.RawMessage(`"\ufffd"`), json.RawMessage(`{"a":"<"}`)})
	checkAccepted(t, []time.Time{{}, time.Now(), time.Now().In(time.FixedZone("IST", 19800))})
	checkAccepted(t, map[string]any{"number": 1.5, "list": []any{"a", true, nil}})
	checkAccepted(t, map[int64][]byte{math.MinInt64: {0xff}})
	checkAccepted(t, []*big.Int{nil, big.NewInt(0), new(big.Int).Lsh(big.NewInt(-1), 200)})
	checkAccepted(t, []*big.Rat{new(big.Rat), big.NewRat(2, 6)})
	checkAccepted(t, net.IP{192, 0, 2, 1})
	checkAccepted(t, netip.MustParsePrefix("2001:db8::/32"))
	checkAccepted(t, []float32{0.1, math.MaxFloat32})
	checkAccepted(t, struct{}{})
}

func TestKeysAndIndexValuesRoundTrip(t *testing.T) {
	type key struct {
		Text   string
		Digest [2]byte
		Number uint64
		Ratio  float32
		Time   time.Time
	}
	db, records := ledgertest.OpenDatabase(t), table.NewTable[key, int]("records")
	byKey := table.NewUniqueIndex(records, "key", func(k key, _ int) key { return k })
	for number, expected := range []key{{}, {Text: "caf\xe9"}, {Text: "caf\xe8"}, {"\x00", [2]byte{0, 0xff}, math.MaxUint64, 0.1, time.Date(12000, 1, 1, 0, 0, 0, 1, time.UTC)}} {
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { records.InsertRecord(tx, expected, number) }))(t)
		if record := requireResult(byKey.LoadRecord(t.Context(), db, expected))(t); record.Key != expected || record.Value != number {
			t.Errorf("record=%+v, expected key %+v", record, expected)
		}
	}
	requireError(t, getError(tuple.NewCodec[identified]()), ledger.ErrInvalidArgument)
}

// lowerCaseCodec stores another value than the one in memory.
type lowerCaseCodec struct{ table.BytesCodec[string] }

func (lowerCaseCodec) EncodeValue(value string) ([]byte, error) {
	return []byte(strings.ToLower(value)), nil
}

func TestLossyCodecLeavesNoOrphanedEntry(t *testing.T) {
	db, names := ledgertest.OpenDatabase(t), table.NewTableWithCodec[string, string]("names", lowerCaseCodec{})
	table.NewUniqueIndex(names, "name", func(_, name string) string { return name })
	requireSuccess(t, putValue(t, db, names, "ADA"))
	requireSuccess(t, putValue(t, db, names, "bob"))
	if report := requireResult(names.VerifyIndexes(t.Context(), db))(t); report.FaultCount != 0 || report.EntryCount != 1 {
		t.Errorf("report=%+v, expected 1 entry and no fault", report)
	}
}
