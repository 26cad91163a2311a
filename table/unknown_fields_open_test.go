package table_test

import (
	"encoding/json"
	"regexp"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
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
	bug, db := knownbug.ExpectFailure(t, "put-stores-overwritten-field"), ledgertest.OpenDatabase(t)
	requireSuccess(t, putValue(t, db, accountTexts, stored))
	members := table.NewTable[string, defaultingMember]("accounts")
	if err := putValue(t, db, members, requireResult(members.LoadRecord(t.Context(), db, "key"))(t).Value); err != nil {
		requireError(t, err, table.ErrSchemaMismatch)
	}
	if text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value; text != stored {
		bug.Errorf("text=%s, expected %s", text, stored)
	}
}

func TestPutChangesElementWithOmittedZeroField(t *testing.T) {
	type element struct {
		Name string
		Note string `json:",omitempty"`
	}
	bug, db := knownbug.ExpectFailure(t, "put-refuses-omitted-zero"), ledgertest.OpenDatabase(t)
	requireSuccess(t, putValue(t, db, accountTexts, `[{"Name":"a","Note":""}]`))
	if err := putValue(t, db, table.NewTable[string, []element]("accounts"), []element{{Name: "b"}}); err != nil {
		requireError(t, err, table.ErrSchemaMismatch)
		bug.Errorf("err=%v, expected nil because the type has every stored field", err)
	}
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

// checkPutAccepted puts value over a stored text that its type reads without loss. expected is a regular expression for the result.
func checkPutAccepted[V any](t *testing.T, name, stored string, value V, expected string) {
	t.Run(name, func(t *testing.T) {
		bug, db := knownbug.ExpectFailure(t, "put-refuses-former-notation"), ledgertest.OpenDatabase(t)
		requireSuccess(t, putValue(t, db, accountTexts, stored))
		if err := putValue(t, db, table.NewTable[string, V]("accounts"), value); err != nil {
			requireError(t, err, table.ErrSchemaMismatch)
			bug.Errorf("err=%v, expected nil because the type knows the stored value", err)
			expected = "^" + regexp.QuoteMeta(stored) + "$"
		}
		if text := requireResult(accountTexts.LoadRecord(t.Context(), db, "key"))(t).Value; !regexp.MustCompile(expected).MatchString(text) {
			t.Errorf("text=%s, expected a match of %s", text, expected)
		}
	})
}

func TestPutAcceptsKnownValueInFormerNotation(t *testing.T) {
	type task struct {
		Due   optionalDate
		Title string
	}
	checkPutAccepted(t, "highest number", `{"a":1}`, map[string]clampedLevel{"a": {true}, "b": {}}, `^{"a":(1|"high"),"b":"low"}$`)
	checkPutAccepted(t, "zero date", `{"Due":"0001-01-01","Title":"a"}`, task{Title: "b"}, `^{"Due":(null|"0001-01-01"),"Title":"b"}$`)
	checkPutAccepted(t, "truncation", `{"a":250000000}`, map[string]truncatedDuration{"a": 0, "b": 0}, `^{"a":250000000,"b":0}$`)
	checkPutAccepted(t, "rewritten map key", `{"v1.0":1}`, map[majorVersion]int{"v1": 2}, `^{"v1(\.0)?":2}$`)
}

// gridSize raises a size to 4, and counts in allocatedCellCount the cells of the square grid that it would allocate.
type gridSize int

var allocatedCellCount int

func (s *gridSize) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*int)(s))
	*s = max(*s, 4)
	allocatedCellCount += int(*s * *s)
	return err
}

func TestPutPassesNoLargeNumberToDecoder(t *testing.T) {
	bug, db := knownbug.ExpectFailure(t, "put-probe-hits-valid-number"), ledgertest.OpenDatabase(t)
	requireSuccess(t, putValue(t, db, accountTexts, `{"a":2}`))
	allocatedCellCount = 0
	requireSuccess(t, putValue(t, db, table.NewTable[string, map[string]gridSize]("accounts"), map[string]gridSize{"a": 4, "b": 4}))
	if allocatedCellCount > 1<<30 {
		bug.Errorf("allocatedCellCount=%d, expected at most 2^30 for grids of 16 cells", allocatedCellCount)
	}
}
