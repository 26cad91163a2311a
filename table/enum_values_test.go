package table_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// color ignores letter case, and decodes an unknown name as "other".
type color string

func (c *color) UnmarshalText(text []byte) error {
	if *c = color(strings.ToLower(string(text))); *c != "red" && *c != "" {
		*c = "other"
	}
	return nil
}

// A put of the default cannot be told from an unchanged unknown value.
func TestPutRefusesDefaultOverUnknownEnumValue(t *testing.T) {
	type colors = map[string]color
	checkPutOver(t, "default", `{"a":"blue","b":"red"}`, colors{"a": "other", "b": "red"}, ``)
	checkPutOver(t, "default in an array", `[{"a":"blue"}]`, []colors{{"a": "other"}}, ``)
	checkPutNeedsVersion(t, "known value", `{"a":"blue","b":"RED"}`, colors{"a": "red", "b": "red"}, `{"a":"red","b":"red"}`, "b")
	checkPutOver(t, "removed element", `[{"a":"blue"},{"a":"red"}]`, []colors{{"a": "red"}}, `[{"a":"red"}]`)
	checkPutNeedsVersion(t, "former zero value", `[{"a":"","b":""}]`, []map[string]role{{"a": "viewer", "b": "editor"}}, `[{"a":"viewer","b":"editor"}]`, "[].a", "[].b")
}

// role decodes every name but "editor" as "viewer".
type role string

func (r *role) UnmarshalText(text []byte) error {
	if *r = role(text); *r != "editor" {
		*r = "viewer"
	}
	return nil
}

// priority decodes a number above 3 as 1.
type priority int8

func (p *priority) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(bytes.Trim(data, `"`), (*int8)(p)) // Go 1.27 passes the quotes of the option "string".
	if *p > 3 {
		*p = 1
	}
	return err
}

// accessLevel decodes every name but "admin" as its zero value.
type accessLevel string

func (l *accessLevel) UnmarshalText(text []byte) error {
	if *l = accessLevel(text); *l != "admin" {
		*l = ""
	}
	return nil
}

func TestPutRefusesOmittedOrNumericDefault(t *testing.T) {
	type grant struct {
		Level accessLevel `json:"access,omitempty"`
	}
	type embeddedGrant struct{ grant }
	checkPutOver(t, "omitted", `{"access":"owner"}`, grant{}, ``)
	checkPutOver(t, "omitted and embedded", `{"ACCESS":"owner"}`, embeddedGrant{}, ``)
	checkPutOver(t, "replaced", `{"access":"owner"}`, grant{"admin"}, `{"access":"admin"}`)
	checkPutOver(t, "unknown field", `{"Level":"owner","access":"admin"}`, grant{}, `{"Level":"owner"}`)
	checkPutOver(t, "numeric", `{"a":7}`, map[string]priority{"a": 1}, ``)
	checkPutOver(t, "numeric and replaced", `{"a":7}`, map[string]priority{"a": 2}, `{"a":2}`)
}

// upgradedRecord sets its Schema in decoding, and writes members that it does not read.
type upgradedRecord struct{ Title, Schema string }

func (r *upgradedRecord) UnmarshalJSON(data []byte) error {
	type fields upgradedRecord
	err := json.Unmarshal(data, (*fields)(r))
	r.Schema = "v2"
	return err
}

func (r upgradedRecord) MarshalJSON() ([]byte, error) {
	type fields upgradedRecord
	return json.Marshal(struct {
		fields
		IsActive bool
		Label    string
	}{fields(r), false, "schema " + r.Schema})
}

func TestPutReplacesComputedMembers(t *testing.T) {
	const expected = `{"Title":"new","Schema":"v2","IsActive":false,"Label":"schema v2"}`
	for _, stored := range []string{`{"Schema":"v1"}`, `{"IsActive":true}`, `{"Label":"old"}`} {
		checkPutNeedsVersion(t, stored, stored, upgradedRecord{"new", "v2"}, expected, "Schema", "IsActive", "Label")
	}
}

type trimmedText string

func (t *trimmedText) UnmarshalText(text []byte) error {
	*t = trimmedText(strings.TrimSpace(string(text)))
	return nil
}

func TestPutReplacesOtherNotationOfDefault(t *testing.T) {
	checkPutOver(t, "number", `{"a":0.00}`, map[string]float64{"a": 0}, `{"a":0}`)
	checkPutOver(t, "time", `{"a":"0001-01-01T00:00:00.000Z"}`, map[string]time.Time{"a": {}}, `{"a":"0001-01-01T00:00:00Z"}`)
	checkPutNeedsVersion(t, "whitespace", `{"a":" "}`, map[string]trimmedText{"a": ""}, `{"a":""}`, "*")
	checkPutNeedsVersion(t, "letter case", `{"a":"OTHER"}`, map[string]color{"a": "other"}, `{"a":"other"}`, "*")
}

func TestPutAddsNoMapKey(t *testing.T) {
	type counts = map[role]int
	checkPutOver(t, "unknown key", `{"owner":9}`, counts{"viewer": 9}, ``)
	checkPutOver(t, "changed element", `{"owner":9}`, counts{"viewer": 1}, ``)
	checkPutOver(t, "two unknown keys", `{"auditor":1,"owner":9}`, counts{"viewer": 9}, ``)
	checkPutNeedsVersion(t, "removed key", `{"editor":1,"owner":9}`, counts{"editor": 1}, `{"editor":1}`, "owner")
	checkPutOver(t, "beside the default", `{"owner":9,"viewer":1}`, counts{"viewer": 2}, `{"owner":9,"viewer":2}`)
	checkPutNeedsVersion(t, "trimmed key", `{" a":{"Name":"n","x":1}}`, map[trimmedText]namedElement{"a": {"m"}}, `{"a":{"Name":"m"}}`, "*")
	checkPutOver(t, "joined keys", `{" a":1,"a ":2}`, map[trimmedText]int{"a": 3}, ``)
	checkPutOver(t, "removed default", `{"owner":9,"viewer":1}`, counts{}, ``)
	checkPutOver(t, "after the default", `{"viewer":1,"writer":9}`, counts{"viewer": 9}, ``)
	checkPutNeedsVersion(t, "shortened key", `{"v1.2":1}`, map[majorVersion]int{"v1": 1}, `{"v1":1}`, "*")
	checkPutOver(t, "changed shortened key", `{"v1.2":1}`, map[majorVersion]int{"v1": 2}, ``)
	checkPutOver(t, "leading zero", `{"07":1}`, map[int]int{7: 2}, `{"7":2}`)
}

type majorVersion string

func (v *majorVersion) UnmarshalText(text []byte) error {
	major, _, _ := strings.Cut(string(text), ".")
	*v = majorVersion(major)
	return nil
}

// language rejects a malformed code, and decodes an unsupported one as "".
type language string

func (l *language) UnmarshalText(text []byte) error {
	if !slices.Contains([]string{"", "en", "fr"}, string(text)) {
		return errors.New("the language code is not registered")
	}
	if string(text) == "en" {
		*l = "en"
	}
	return nil
}

type permissionMask uint8

func (m *permissionMask) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*uint8)(m))
	*m &= 7
	return err
}

// replicaList also reads its former form, a count, of which it keeps at most 2.
type replicaList []bool

func (l *replicaList) UnmarshalJSON(data []byte) error {
	var count int
	if json.Unmarshal(data, &count) != nil {
		return json.Unmarshal(data, (*[]bool)(l))
	}
	*l = make(replicaList, min(count, 2))
	return nil
}

func TestPutDetectsEnumValuesByType(t *testing.T) {
	type settings struct {
		Access   struct{ Level accessLevel } `json:",omitzero"`
		Priority priority                    `json:",string"`
	}
	checkPutOver(t, "omitted struct", `{"Access":{"Level":"owner"}}`, settings{}, ``)
	checkPutOver(t, "quoted number", `{"Priority":"7"}`, settings{Priority: 1}, ``)
	checkPutOver(t, "fixed length", `["medium","high"]`, [2]rank{false, true}, ``)
	checkPutOver(t, "validated name", `{"a":"fr"}`, map[string]language{"a": ""}, ``)
	checkPutOver(t, "wrapped number", `{"a":7}`, map[string]wrappedPriority{"a": {1}}, ``)
	checkPutNeedsVersion(t, "known wrapped number", `{"a":1}`, map[string]wrappedPriority{"a": {1}}, `{"a":"P1"}`, "a")
	checkPutNeedsVersion(t, "bit mask", `{"a":15}`, map[string]permissionMask{"a": 7, "b": 1}, `{"a":7,"b":1}`, "a")
	checkPutNeedsVersion(t, "former count", `{"a":2}`, map[string]replicaList{"a": {false, false}}, `{"a":[false,false]}`, "a")
}

// rank decodes every name but "high" as its zero value, which it writes as "low".
type rank bool

func (r rank) MarshalText() ([]byte, error) {
	return []byte(map[rank]string{false: "low", true: "high"}[r]), nil
}

func (r *rank) UnmarshalText(text []byte) error {
	*r = string(text) == "high"
	return nil
}

func TestPutFindsTypeOfNestedEnum(t *testing.T) {
	viewer := role("viewer")
	checkPutOver(t, "pointer", `{"Role":"owner"}`, &struct{ Role *role }{&viewer}, ``)
	type ignored struct {
		Level accessLevel `json:"-"`
	}
	checkPutOver(t, "ignored field", `{"-":"owner","Level":"owner"}`, ignored{}, `{"-":"owner","Level":"owner"}`)
	checkPutNeedsVersion(t, "no default", `{"a":"v1.2"}`, map[string]majorVersion{"a": "v1"}, `{"a":"v1"}`, "a")
}

// wrappedPriority is written as a name, and also reads a number.
type wrappedPriority struct{ Value priority }

func (w wrappedPriority) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, `"P%d"`, w.Value), nil
}

func (w *wrappedPriority) UnmarshalJSON(data []byte) error {
	return w.Value.UnmarshalJSON(bytes.Trim(data, `"P`))
}

// sparseCode knows 1 and 4, and decodes other numbers as 1.
type sparseCode int

func (c *sparseCode) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*int)(c))
	if *c != 4 {
		*c = 1
	}
	return err
}

func TestPutRefusesDefaultOverNumberBetweenKnownOnes(t *testing.T) {
	checkPutOver(t, "unknown", `{"a":3}`, map[string]sparseCode{"a": 1}, ``)
	checkPutOver(t, "known", `{"a":4}`, map[string]sparseCode{"a": 1}, `{"a":1}`)
}

// boundedInterval decodes a number outside [10, 3600] as 60.
type boundedInterval[N int16 | int32 | int64] struct{ seconds N }

func (i boundedInterval[N]) MarshalJSON() ([]byte, error) { return json.Marshal(i.seconds) }

func (i *boundedInterval[N]) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, &i.seconds)
	if i.seconds < 10 || i.seconds > 3600 {
		i.seconds = 60
	}
	return err
}

// angle reduces degrees to [0, 360) in a loop, so it takes hours to decode a huge number.
type angle int

func (a *angle) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*int)(a))
	for *a >= 360 {
		*a -= 360
	}
	return err
}

// nodePort decodes a number outside [30000, 32767] as 30000.
type nodePort uint16

func (p *nodePort) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*uint16)(p))
	if *p < 30000 || *p > 32767 {
		*p = 30000
	}
	return err
}

func TestPutRefusesDefaultOverNumberOutOfRange(t *testing.T) {
	checkPutOver(t, "16 bits", `{"a":5}`, map[string]boundedInterval[int16]{"a": {60}}, ``)
	checkPutOver(t, "32 bits", `{"a":5}`, map[string]boundedInterval[int32]{"a": {60}}, ``)
	checkPutOver(t, "64 bits", `{"a":-1}`, map[string]boundedInterval[int64]{"a": {60}}, ``)
	checkPutOver(t, "range end", `{"a":8080}`, map[string]nodePort{"a": 30000}, ``)
	checkPutNeedsVersion(t, "loop", `{"a":370}`, map[string]angle{"a": 10, "b": 0}, `{"a":10,"b":0}`, "a")
}
