package table

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
)

type listElement struct {
	Name string
	Rank int
}

// listFilter selects the elements that a filteredList keeps in decoding.
type listFilter interface {
	filterElements([]listElement) []listElement
}

type filteredList[Filter listFilter] []listElement

func (l *filteredList[Filter]) UnmarshalJSON(data []byte) error {
	var elements []listElement
	var filter Filter
	err := json.Unmarshal(data, &elements)
	*l = filter.filterElements(elements)
	return err
}

type (
	skippingFilter   struct{}
	nilFilter        struct{}
	defaultFilter    struct{}
	sortingFilter    struct{}
	joiningFilter    struct{}
	truncatingFilter struct{}
	topFilter        struct{}
)

func (skippingFilter) filterElements(elements []listElement) []listElement {
	return slices.DeleteFunc(elements, func(element listElement) bool { return element.Name == "skipped" })
}

func (nilFilter) filterElements(elements []listElement) []listElement {
	return append([]listElement(nil), skippingFilter{}.filterElements(elements)...)
}

func (defaultFilter) filterElements(elements []listElement) []listElement {
	if elements = (skippingFilter{}).filterElements(elements); len(elements) == 0 {
		return []listElement{{"default", 1}}
	}
	return elements
}

func (sortingFilter) filterElements(elements []listElement) []listElement {
	slices.SortFunc(elements, func(a, b listElement) int { return cmp.Or(cmp.Compare(a.Name, b.Name), b.Rank-a.Rank) })
	return elements
}

func (joiningFilter) filterElements(elements []listElement) []listElement {
	return slices.CompactFunc(sortingFilter{}.filterElements(elements), func(a, b listElement) bool { return a.Name == b.Name })
}

func (truncatingFilter) filterElements(elements []listElement) []listElement {
	return elements[:min(2, len(elements))]
}

func (topFilter) filterElements(elements []listElement) []listElement {
	return truncatingFilter{}.filterElements(sortingFilter{}.filterElements(elements))
}

// listSequences returns each sequence of up to maxLength elements of alphabet.
func listSequences(alphabet []listElement, maxLength int) [][]listElement {
	sequences := [][]listElement{{}}
	for index := 0; len(sequences[index]) < maxLength; index++ {
		for _, element := range alphabet {
			sequences = append(sequences, append(slices.Clone(sequences[index]), element))
		}
	}
	return sequences
}

func formatListElements(elements []listElement, hasUnknownFields bool) (texts []string) {
	for index, element := range elements {
		text := fmt.Sprintf(`{"Name":%q,"Rank":%d`, element.Name, element.Rank)
		if hasUnknownFields {
			text += fmt.Sprintf(`,"Scope":%d`, index+1)
		}
		texts = append(texts, text+"}")
	}
	return texts
}

// checkListPuts changes the record's ID, and in its list changes nothing, adds an element or removes the first one.
func checkListPuts(t *testing.T, s shape, filter listFilter, elements []listElement, hasUnknownFields bool) {
	t.Helper()
	codec, texts := shapeCodec{valueType: s.valueType}, formatListElements(elements, hasUnknownFields)
	formatRecord := func(texts []string) string {
		return strings.Replace(s.stored, "LIST", "["+strings.Join(texts, ",")+"]", 1)
	}
	stored, visible := formatRecord(texts), filter.filterElements(slices.Clone(elements))
	hasUnreadPart := hasUnknownFields || slices.ContainsFunc(elements, func(element listElement) bool { return !slices.Contains(visible, element) }) || len(visible) < len(elements)
	for _, written := range [][]listElement{visible, append(slices.Clone(visible), listElement{"z", 1}), visible[min(1, len(visible)):]} {
		if !slices.Equal(filter.filterElements(slices.Clone(written)), written) {
			continue // The type cannot hold this value.
		}
		next := getKnownPart(codec, []byte(strings.Replace(formatRecord(formatListElements(written, false)), `"ID":"a"`, `"ID":"b"`, 1)))
		merged, err := codec.mergePut(stored, next)
		if err != nil {
			if slices.Equal(written, visible) || !hasUnreadPart {
				t.Fatalf("%s: stored=%s next=%s: %v, expected no refusal", s.name, stored, next, err)
			}
			continue
		}
		// A pointer to a nil slice is written as null, which decodes as a nil pointer.
		hasNextValue := slices.Equal(getKnownPart(codec, merged), next) || codec.getSchema().HasEqualValue(string(merged), string(next))
		if !hasNextValue || !strings.Contains(string(merged), `"Unknown":1`) {
			t.Fatalf("%s: stored=%s next=%s merged=%s, expected the value of next with the field Unknown", s.name, stored, next, merged)
		}
		for index, element := range elements {
			isRemoved := len(written) < len(visible) && element == visible[0]
			if text := texts[index]; !isRemoved && strings.Count(string(merged), text) < strings.Count(stored, text) {
				t.Fatalf("%s: stored=%s next=%s merged=%s, expected the element %s", s.name, stored, next, merged, text)
			}
		}
	}
}

func checkFilteredList[Filter listFilter](t *testing.T) {
	var filter Filter
	t.Run(reflect.TypeFor[Filter]().Name(), func(t *testing.T) {
		t.Parallel()
		for index, s := range listEnclosingShapes(shape{"list", reflect.TypeFor[filteredList[Filter]](), "LIST", 0}, nil) {
			maxLength := 2
			if index < 4 { // The list is a plain or omitempty field.
				maxLength = 3
			}
			for _, elements := range listSequences([]listElement{{"a", 1}, {"a", 2}, {"b", 1}, {"skipped", 1}}, maxLength) {
				checkListPuts(t, s, filter, elements, false)
				checkListPuts(t, s, filter, elements, true)
			}
		}
	})
}

func TestMergeKeepsElementsOfEveryFilteredList(t *testing.T) {
	checkFilteredList[skippingFilter](t)
	checkFilteredList[nilFilter](t)
	checkFilteredList[defaultFilter](t)
	checkFilteredList[sortingFilter](t)
	checkFilteredList[joiningFilter](t)
	checkFilteredList[truncatingFilter](t)
	checkFilteredList[topFilter](t)
}
