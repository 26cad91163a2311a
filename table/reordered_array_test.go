package table_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

type namedElement struct{ Name string }

// nameSet sorts its elements, joins equal ones and skips those without a name.
type nameSet []string

func (s nameSet) MarshalJSON() ([]byte, error) {
	elements := []namedElement{}
	for _, name := range s {
		elements = append(elements, namedElement{name})
	}
	return json.Marshal(elements)
}

func (s *nameSet) UnmarshalJSON(data []byte) error {
	var elements []namedElement
	err := json.Unmarshal(data, &elements)
	names := map[string]bool{}
	for _, element := range elements {
		names[element.Name] = true
	}
	delete(names, "")
	*s = slices.Sorted(maps.Keys(names))
	return err
}

// titledSet cannot be decoded without its title, so one of its elements cannot be decoded alone.
type titledSet struct {
	Title string
	Names nameSet
}

func (s *titledSet) UnmarshalJSON(data []byte) error {
	type fields titledSet
	if err := json.Unmarshal(data, (*fields)(s)); err != nil || s.Title != "" {
		return err
	}
	return errors.New("the title is missing")
}

// descendingSet writes its numbers in another order than the one that is stored.
type descendingSet map[int64]bool

func (s descendingSet) MarshalJSON() ([]byte, error) {
	numbers := slices.Sorted(maps.Keys(s))
	slices.Reverse(numbers)
	return json.Marshal(numbers)
}

func (s *descendingSet) UnmarshalJSON(data []byte) error {
	var numbers []int64
	err := json.Unmarshal(data, &numbers)
	*s = descendingSet{}
	for _, number := range numbers {
		(*s)[number] = true
	}
	return err
}

func TestPutKeepsUnknownFieldsWithTheirElementInAnyOrder(t *testing.T) {
	formatElements := func(names string) string {
		var elements []string
		for _, name := range names {
			elements = append(elements, fmt.Sprintf(`{"Name":"%c","Role":"role of %[1]c"}`, name))
		}
		return "[" + strings.Join(elements, ",") + "]"
	}
	for _, stored := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		checkPutOver(t, stored+" unchanged", formatElements(stored), nameSet{"a", "b", "c"}, formatElements(stored))
		for _, written := range []string{"ab", "ac", "bc", "b", ""} {
			checkPutOver(t, stored+" to "+written, formatElements(stored), nameSet(strings.Split(written, "")), formatElements(written))
		}
		titled := `{"Title":"old","Names":` + formatElements(stored) + `}`
		checkPutOver(t, stored+" with a title", titled, titledSet{"new", nameSet{"a", "b", "c"}}, `{"Names":`+formatElements(stored)+`,"Title":"new"}`)
		checkPutOver(t, stored+" with a title and a removal", titled, titledSet{"new", nameSet{"a", "b"}}, `{"Names":`+formatElements("ab")+`,"Title":"new"}`)
	}
}

func TestPutDropsNoElementThatItsTypeJoinsOrSkips(t *testing.T) {
	const joined, duplicated, skipped = `[{"Name":"a","x":1},{"Name":"a","x":2},{"Name":"b","x":3}]`, `[{"Name":"a"},{"Name":"a"},{"Name":"b"}]`, `[{"ID":1},{"Name":"a"}]`
	checkPutOver(t, "joined", joined, nameSet{"a", "b"}, joined)
	checkPutOver(t, "joined and changed", joined, nameSet{"a", "c"}, ``)
	checkPutOver(t, "duplicate", duplicated, nameSet{"a", "b"}, duplicated)
	checkPutNeedsVersion(t, "duplicate beside a change", duplicated, nameSet{"a", "c"}, `[{"Name":"a"},{"Name":"c"}]`, "[]")
	checkPutNeedsVersion(t, "removed duplicate", duplicated, nameSet{"b"}, `[{"Name":"b"}]`, "")
	checkPutOver(t, "skipped first", skipped, nameSet{"a"}, skipped)
	checkPutOver(t, "skipped first and changed", skipped, nameSet{"b"}, ``)
	type nameSets = map[string]nameSet
	checkPutOver(t, "skipped in a removed map element", `{"k":`+skipped+`}`, nameSets{}, `{}`)
	checkPutNeedsVersion(t, "skipped last", `[{"Name":"a"},{"ID":1}]`, nameSet{"b"}, `[{"Name":"b"}]`, "[]")
	checkPutOver(t, "skipped beside an addition", `[{"Name":"a"},{"ID":1}]`, nameSet{"a", "b"}, ``)
	type point struct {
		Coordinates [2]int `json:",omitzero"`
	}
	checkPutOver(t, "omitted zero values", `{"Coordinates":[0,0]}`, point{[2]int{1, 2}}, `{"Coordinates":[1,2]}`)
}

func TestPutTakesNoReorderedNumberForRounded(t *testing.T) {
	checkPutOver(t, "small", `[1,2,3]`, descendingSet{1: true, 2: true}, `[2,1]`)
	checkPutOver(t, "large", `[9007199254740992,9007199254740993]`, descendingSet{9007199254740993: true}, `[9007199254740993]`)
	checkPutOver(t, "with a title", `{"Title":"old","Names":[{"Name":"b"},{"Name":"a"}]}`, titledSet{"new", nameSet{"b"}}, `{"Title":"new","Names":[{"Name":"b"}]}`)
}

// emailTarget decodes an object of another kind as its zero value, which it writes as null.
type emailTarget struct{ Kind, Address string }

func (e emailTarget) MarshalJSON() ([]byte, error) {
	type fields emailTarget
	if e.Kind == "" {
		return []byte("null"), nil
	}
	return json.Marshal(fields(e))
}

func (e *emailTarget) UnmarshalJSON(data []byte) error {
	type fields emailTarget
	err := json.Unmarshal(data, (*fields)(e))
	if e.Kind != "email" {
		*e = emailTarget{}
	}
	return err
}

// shortName is written as a string, and also reads the form namedElement.
type shortName string

func (n *shortName) UnmarshalJSON(data []byte) error {
	var element namedElement
	if json.Unmarshal(data, &element) != nil {
		return json.Unmarshal(data, (*string)(n))
	}
	*n = shortName(element.Name)
	return nil
}

// wrappedNames also reads its former form, an array.
type wrappedNames struct{ Names []namedElement }

func (w *wrappedNames) UnmarshalJSON(data []byte) error {
	type fields wrappedNames
	if data[0] == '[' {
		return json.Unmarshal(data, &w.Names)
	}
	return json.Unmarshal(data, (*fields)(w))
}

func TestPutKeepsValueThatItsTypeDecodesAsAnother(t *testing.T) {
	type targets = map[string]emailTarget
	checkPutOver(t, "null", `{"a":{"Kind":"pager"}}`, targets{"a": {}, "b": {}}, `{"a":{"Kind":"pager"},"b":null}`)
	checkPutOver(t, "null in an array", `[{"pager":{}}]`, []emailTarget{{}, {}}, `[{"pager":{}},null]`)
	checkPutOver(t, "removed null", `{"a":{"Kind":"pager"}}`, targets{}, `{}`)
	checkPutOver(t, "removed object", `{"a":{"Kind":"email","x":1}}`, targets{"a": {}}, `{"a":null}`)
	type names = map[string]shortName
	checkPutOver(t, "string", `{"a":{"Name":"n","x":1}}`, names{"a": "n", "b": "m"}, `{"a":{"Name":"n","x":1},"b":"m"}`)
	checkPutOver(t, "changed string", `{"a":{"Name":"n","x":1}}`, names{"a": "m"}, ``)
	checkPutNeedsVersion(t, "former form", `{"a":{"Name":"n"},"b":{"Name":"n"}}`, names{"a": "n", "b": "m"}, `{"a":"n","b":"m"}`, "*")
	largeArray := "[" + strings.Repeat(`{"Name":"a"},`, 1000)
	checkPutNeedsVersion(t, "large former form", largeArray+`{"Name":"a"}]`, wrappedNames{}, `{"Names":null}`, "")
	checkPutOver(t, "large former form with an unknown field", largeArray+`{"x":1}]`, wrappedNames{}, ``)
}

func TestPutIdentifiesElementWithOtherEscapes(t *testing.T) {
	const names = `[{"Name":"\u0061","x":1}]`
	checkPutOver(t, "escaped", `{"Title":"old","Names":`+names+`}`, titledSet{"new", nameSet{"a"}}, `{"Names":[{"Name":"a","x":1}],"Title":"new"}`)
}

// inheritedNames gives an element without a name that of the first one.
type inheritedNames []namedElement

func (n *inheritedNames) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*[]namedElement)(n))
	for index, element := range *n {
		(*n)[index] = cmp.Or(element, (*n)[0])
	}
	return err
}

func TestPutRefusesRemovalBesideUnidentifiedElement(t *testing.T) {
	checkPutOver(t, "equal elements", `[{"Name":"a"},{"x":1}]`, inheritedNames{{"a"}}, ``)
}
