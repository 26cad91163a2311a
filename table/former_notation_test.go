package table_test

import (
	"encoding/json"
	"maps"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// defaultingMember decodes every Role but "editor" as "viewer".
type defaultingMember struct{ Role string }

func (m *defaultingMember) UnmarshalJSON(data []byte) error {
	var fields struct{ Role role }
	err := json.Unmarshal(data, &fields)
	m.Role = string(fields.Role)
	return err
}

func TestPutKeepsEnumValueThatItsStructOverwrites(t *testing.T) {
	const stored = `{"Role":"owner"}`
	db := ledgertest.OpenDatabase(t)
	requireSuccess(t, putValue(t, db, accountTexts, stored))
	members := table.NewTable[string, defaultingMember]("accounts")
	if err := putValue(t, db, members, requireResult(members.LoadRecord(t.Context(), db, "key"))(t).Value); err != nil {
		requireError(t, err, table.ErrSchemaMismatch)
	}
	if text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value; text != stored {
		t.Errorf("text=%s, expected %s", text, stored)
	}
}

func TestPutChangesElementWithOmittedZeroField(t *testing.T) {
	type element struct {
		Name string
		Note string `json:",omitempty"`
	}
	checkPutOver(t, "changed", `[{"Name":"a","Note":""}]`, []element{{Name: "b"}}, `[{"Name":"b","Note":""}]`)
	checkPutOver(t, "changed beside an addition", `[{"Name":"a","Note":""}]`, []element{{Name: "b"}, {Name: "c"}}, `[{"Name":"b","Note":""},{"Name":"c"}]`)
}

// clampedLevel writes names. It also reads its former numbers, of which 1 is the highest.
type clampedLevel struct{ rank }

func (l *clampedLevel) UnmarshalJSON(data []byte) error {
	var number int
	if json.Unmarshal(data, &number) != nil {
		return json.Unmarshal(data, &l.rank)
	}
	l.rank = number >= 1
	return nil
}

// optionalDate writes its zero value as null.
type optionalDate struct{ time.Time }

func (o optionalDate) MarshalJSON() ([]byte, error) {
	if o.IsZero() {
		return []byte("null"), nil
	}
	return json.Marshal(o.Format(time.DateOnly))
}

func (o *optionalDate) UnmarshalJSON(data []byte) (err error) {
	if string(data) != "null" {
		o.Time, err = time.Parse(`"`+time.DateOnly+`"`, string(data))
	}
	return err
}

type truncatedDuration time.Duration

func (d *truncatedDuration) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*time.Duration)(d))
	*d = truncatedDuration(time.Duration(*d).Truncate(time.Second))
	return err
}

func TestPutAcceptsKnownValueInFormerNotation(t *testing.T) {
	type task struct {
		Due   optionalDate
		Title string
	}
	checkPutNeedsVersion(t, "highest number", `{"a":1}`, map[string]clampedLevel{"a": {true}, "b": {}}, `{"a":"high","b":"low"}`, "*")
	checkPutOver(t, "zero date", `{"Due":"0001-01-01","Title":"a"}`, task{Title: "b"}, `{"Due":"0001-01-01","Title":"b"}`)
	checkPutNeedsVersion(t, "truncation", `{"a":250000000}`, map[string]truncatedDuration{"a": 0, "b": 0}, `{"a":0,"b":0}`, "*")
	checkPutNeedsVersion(t, "rewritten map key", `{"v1.0":1}`, map[majorVersion]int{"v1": 2}, `{"v1":2}`, "*")
}

// gridSize raises a size to 4, and records its inputs in decodedSizes.
type gridSize int

var decodedSizes = map[string]bool{}

func (s *gridSize) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*int)(s))
	*s, decodedSizes[string(data)] = max(*s, 4), true
	return err
}

func TestPutPassesOnlyStoredAndWrittenValuesToDecoder(t *testing.T) {
	checkPutNeedsVersion(t, "raised size", `{"a":2}`, map[string]gridSize{"a": 4, "b": 4}, `{"a":4,"b":4}`, "*")
	if expected := map[string]bool{"2": true, "4": true}; !maps.Equal(decodedSizes, expected) {
		t.Errorf("decodedSizes=%v, expected %v", decodedSizes, expected)
	}
}
