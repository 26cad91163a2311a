package table_test

import (
	"math/big"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// measurement has narrower types than the release that stored it.
type measurement struct {
	Ratio   float32
	Limit   int
	Point   [2]int
	Samples []float32
}

// rewriteText stores text, changes it through the type V, and returns the resulting text.
func rewriteText[V any](t *testing.T, text string, changeValue func(*V)) string {
	t.Helper()
	db, records := ledgertest.OpenDatabase(t), table.NewTable[string, V]("accounts")
	requireSuccess(t, putValue(t, db, accountTexts, text))
	value := requireResult(records.LoadRecord(t.Context(), db, "key"))(t).Value
	changeValue(&value)
	requireSuccess(t, putValue(t, db, records, value))
	return requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value
}

func TestPutKeepsUnchangedMembersOfNarrowerTypes(t *testing.T) {
	const stored = `{"Limit":null,"Point":[1,2,3],"Ratio":0.1234567890123,"Samples":[0.1234567890123]}`
	for expected, changeValue := range map[string]func(*measurement){
		stored: func(*measurement) {},
		`{"Limit":5,"Point":[9,2,3],"Ratio":0.1234567890123,"Samples":[0.1234567890123,2]}`: func(m *measurement) {
			m.Limit, m.Point[0], m.Samples = 5, 9, append(m.Samples, 2)
		},
		`{"Limit":null,"Point":[1,2,3],"Ratio":0.5,"Samples":[7]}`: func(m *measurement) { m.Ratio, m.Samples[0] = 0.5, 7 },
	} {
		if text := rewriteText(t, stored, changeValue); text != expected {
			t.Errorf("text=%s, expected %s", text, expected)
		}
	}
}

func TestPutOfUntypedMapKeepsLargeInteger(t *testing.T) {
	text := rewriteText(t, `{"id":9007199254740993,"name":"a"}`, func(fields *map[string]any) { (*fields)["name"] = "b" })
	if expected := `{"id":9007199254740993,"name":"b"}`; text != expected {
		t.Errorf("text=%s, expected %s", text, expected)
	}
	inInterface := rewriteText(t, `{"id":9007199254740993,"name":"a"}`, func(fields *any) { (*fields).(map[string]any)["name"] = "b" })
	if inInterface != text {
		t.Errorf("text=%s, expected %s", inInterface, text)
	}
}

func TestPutRefusesValueWhoseDecodingPanics(t *testing.T) {
	type amount struct{ *big.Int }
	err := putValue(t, ledgertest.OpenDatabase(t), table.NewTable[string, amount]("amounts"), amount{big.NewInt(3)})
	requireError(t, err, ledger.ErrInvalidArgument)
}
