package table_test

import (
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
		for _, written := range []string{"abc", "ab", "ac", "bc", "b", ""} {
			checkPutOver(t, stored+" to "+written, formatElements(stored), nameSet(strings.Split(written, "")), formatElements(written))
		}
		expected := ""
		if stored == "abc" {
			expected = `{"Names":` + formatElements(stored) + `,"Title":"new"}`
		}
		checkPutOver(t, stored+" with a title", `{"Title":"old","Names":`+formatElements(stored)+`}`, titledSet{"new", nameSet{"a", "b", "c"}}, expected)
	}
}

func TestPutDropsNoElementThatItsTypeJoinsOrSkips(t *testing.T) {
	checkPutOver(t, "joined", `[{"Name":"a","x":1},{"Name":"a","x":2},{"Name":"b","x":3}]`, nameSet{"a", "b"}, ``)
	checkPutOver(t, "joined without an unknown field", `[{"Name":"a"},{"Name":"a"},{"Name":"b"}]`, nameSet{"a", "b"}, `[{"Name":"a"},{"Name":"b"}]`)
	checkPutOver(t, "skipped first", `[{"ID":1},{"Name":"a"}]`, nameSet{"a"}, ``)
	checkPutOver(t, "skipped last", `[{"Name":"a"},{"ID":1}]`, nameSet{"b"}, `[{"Name":"b"},{"ID":1}]`)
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
