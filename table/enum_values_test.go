package table_test

import (
	"encoding/json"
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
	checkPutOver(t, "known value", `{"a":"blue","b":"RED"}`, colors{"a": "red", "b": "red"}, `{"a":"red","b":"red"}`)
	checkPutOver(t, "removed element", `[{"a":"blue"},{"a":"red"}]`, []colors{{"a": "red"}}, `[{"a":"red"}]`)
	checkPutOver(t, "former zero value", `[{"a":"","b":""}]`, []map[string]role{{"a": "viewer", "b": "editor"}}, `[{"a":"viewer","b":"editor"}]`)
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
	err := json.Unmarshal(data, (*int8)(p))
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
		checkPutOver(t, stored, stored, upgradedRecord{"new", "v2"}, expected)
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
	checkPutOver(t, "whitespace", `{"a":" "}`, map[string]trimmedText{"a": ""}, `{"a":""}`)
	checkPutOver(t, "letter case", `{"a":"OTHER"}`, map[string]color{"a": "other"}, `{"a":"other"}`)
}

func TestPutAddsNoMapKey(t *testing.T) {
	type counts = map[role]int
	checkPutOver(t, "unknown key", `{"owner":9}`, counts{"viewer": 9}, ``)
	checkPutOver(t, "changed element", `{"owner":9}`, counts{"viewer": 1}, ``)
	checkPutOver(t, "two unknown keys", `{"auditor":1,"owner":9}`, counts{"viewer": 9}, ``)
	checkPutOver(t, "removed key", `{"editor":1,"owner":9}`, counts{"editor": 1}, `{"editor":1}`)
	checkPutOver(t, "beside the default", `{"owner":9,"viewer":1}`, counts{"viewer": 2}, `{"owner":9,"viewer":2}`)
	checkPutOver(t, "trimmed key", `{" a":{"Name":"n","x":1}}`, map[trimmedText]namedElement{"a": {"m"}}, `{"a":{"Name":"m","x":1}}`)
	checkPutOver(t, "joined keys", `{" a":1,"a ":2}`, map[trimmedText]int{"a": 3}, ``)
	checkPutOver(t, "leading zero", `{"07":1}`, map[int]int{7: 2}, `{"7":2}`)
}
