package table

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"time"
)

// mayHaveUnknownFields reports whether valueType contains a struct, to which another release can
// add a field, or an interface, in which a number loses digits.
func mayHaveUnknownFields(valueType reflect.Type) bool {
	for visited := map[reflect.Type]bool{}; !visited[valueType]; valueType = valueType.Elem() {
		switch valueType.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
			visited[valueType] = true
		default:
			return valueType.Kind() == reflect.Interface || valueType.Kind() == reflect.Struct && valueType != reflect.TypeFor[time.Time]()
		}
	}
	return false
}

func isJSONContainer(data string) bool { return data != "" && (data[0] == '{' || data[0] == '[') }

var errAmbiguousElement = errors.New("an array element has fields that this program does not know, and the write changes that element or one that looks the same")

// restoreUnknownFields returns next with those members of the JSON value stored that
// values drops in decoding. It returns next itself if stored cannot be decoded.
func restoreUnknownFields[V any](values Codec[V], stored, next []byte) ([]byte, error) {
	known := getKnownPart(values, stored)
	if known == nil || bytes.Equal(known, stored) || !json.Valid(stored) || string(stored) == "null" {
		return next, nil
	}
	expected := getKnownPart(values, next)
	restoreSelected := func(isSelected fieldMerge) (merged []byte, isNeutral bool, err error) {
		merged, err = isSelected.mergeValues(stored, known, next)
		return merged, err == nil && bytes.Equal(getKnownPart(values, merged), expected), err
	}
	isUnknown := map[string]bool{}
	merged, isNeutral, err := restoreSelected(func(name string) bool {
		isUnknown[name] = true
		return true
	})
	if err != nil || isNeutral {
		return merged, err
	}
	// The program reads a member that it does not write, such as a field's former name. It would override the new value.
	for _, candidate := range slices.Sorted(maps.Keys(isUnknown)) {
		_, isUnknown[candidate], _ = restoreSelected(func(name string) bool { return name == candidate })
	}
	if merged, isNeutral, _ = restoreSelected(func(name string) bool { return isUnknown[name] }); !isNeutral {
		return nil, errors.New("its stored fields that this program does not write would change the new value")
	}
	return merged, nil
}

// getKnownPart returns data as the program would write it back, or nil if it cannot.
func getKnownPart[V any](values Codec[V], data []byte) (known []byte) {
	defer func() { _ = recover() }() // A record on which the codec panics must remain replaceable.
	value, err := values.DecodeValue(bytes.Clone(data))
	if err != nil {
		return nil
	}
	if _, isDefault := values.(JSONCodec[V]); isDefault {
		known, err = json.Marshal(&value) // This result is not stored, so it needs no round trip check.
	} else {
		known, err = values.EncodeValue(value)
	}
	if err != nil {
		return nil
	}
	return known
}

// fieldMerge is a three-way merge of JSON values: stored is the old value, known is what
// the program sees of it, and next is what it writes. The function selects, by name,
// which of the members that only stored has are added to next.
type fieldMerge func(name string) bool

// mergeValues returns next itself if it adds nothing.
func (m fieldMerge) mergeValues(stored, known, next json.RawMessage) (json.RawMessage, error) {
	if bytes.Equal(stored, known) {
		return next, nil
	}
	if objects, areObjects := parseContainers[map[string]json.RawMessage]('{', stored, known, next); areObjects {
		if isChanged, err := m.mergeObjects(objects[0], objects[1], objects[2]); err != nil || !isChanged {
			return next, err
		}
		return json.Marshal(objects[2])
	}
	if arrays, areArrays := parseContainers[[]json.RawMessage]('[', stored, known, next); areArrays {
		var tail []json.RawMessage
		if knownCount := len(arrays[1]); len(arrays[0]) > knownCount && len(arrays[2]) == knownCount {
			tail = arrays[0][knownCount:] // The program's array type is shorter.
		}
		if isChanged, err := m.mergeArrays(arrays[0], arrays[1], arrays[2]); err != nil || !isChanged && tail == nil {
			return next, err
		}
		return json.Marshal(append(arrays[2], tail...))
	}
	if bytes.Equal(known, next) && isDecodedInexactly(stored, known) {
		return stored, nil
	}
	return next, nil
}

// isDecodedInexactly reports whether known, which differs from stored, is a rounded number or the zero value for a null.
func isDecodedInexactly(stored, known json.RawMessage) bool {
	storedNumber, isStoredNumber := new(big.Rat).SetString(string(stored))
	knownNumber, isKnownNumber := new(big.Rat).SetString(string(known))
	return string(stored) == "null" || isStoredNumber && isKnownNumber && storedNumber.Cmp(knownNumber) != 0
}

// parseContainers parses values if each starts with delimiter. A nil value, which is an omitted member, is an empty container.
func parseContainers[Container any](delimiter byte, values ...json.RawMessage) (containers [3]Container, areValid bool) {
	for index, value := range values {
		if value = bytes.TrimSpace(value); len(value) > 0 && (value[0] != delimiter || json.Unmarshal(value, &containers[index]) != nil) {
			return containers, false
		}
	}
	return containers, true
}

func (m fieldMerge) mergeObjects(stored, known, next map[string]json.RawMessage) (isChanged bool, err error) {
	// Package json matches the name of a field in any letter case.
	for fieldName := range known {
		if stored[fieldName] != nil {
			continue
		}
		for name, member := range stored {
			if known[name] == nil && strings.EqualFold(name, fieldName) {
				stored[fieldName] = member
				delete(stored, name)
			}
		}
	}
	for name, member := range stored {
		if next[name] != nil {
			if member, err = m.mergeValues(member, known[name], next[name]); err != nil {
				return false, err
			}
		} else if known[name] != nil || !m(name) {
			continue
		}
		isChanged = isChanged || !bytes.Equal(member, next[name])
		next[name] = member
	}
	return isChanged, nil
}

// mergeArrays identifies an element by its known part, since its index can change.
func (m fieldMerge) mergeArrays(stored, known, next []json.RawMessage) (isChanged bool, err error) {
	oldIndexes, newIndexes := groupIndexes(known), groupIndexes(next)
	hasNewElement := false
	for element, indexes := range newIndexes {
		hasNewElement = hasNewElement || len(indexes) > len(oldIndexes[element])
	}
	for index, element := range known[:min(len(known), len(stored))] {
		merged, err := m.mergeValues(stored[index], element, element)
		if err != nil {
			return false, err
		}
		switch before, after := oldIndexes[string(element)], newIndexes[string(element)]; {
		case bytes.Equal(merged, element):
		case len(after) >= len(before):
			rank, _ := slices.BinarySearch(before, index)
			next[after[rank]], isChanged = merged, true
		case len(after) > 0 || hasNewElement && isJSONContainer(string(stored[index])):
			return false, errAmbiguousElement
		}
	}
	return isChanged, nil
}

func groupIndexes(elements []json.RawMessage) map[string][]int {
	indexes := make(map[string][]int, len(elements))
	for index, element := range elements {
		indexes[string(element)] = append(indexes[string(element)], index)
	}
	return indexes
}
