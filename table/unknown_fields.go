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

// mayHaveUnknownFields reports whether a put of valueType can leave a part of the value unchanged.
// Another release may have stored more fields, elements or digits there.
func mayHaveUnknownFields(valueType reflect.Type) bool {
	switch valueType.Kind() {
	case reflect.Slice:
		return valueType.Elem().Kind() != reflect.Uint8
	case reflect.Struct:
		return valueType != reflect.TypeFor[time.Time]()
	case reflect.Pointer:
		return valueType.Elem().Kind() == reflect.Pointer || mayHaveUnknownFields(valueType.Elem())
	default:
		return valueType.Kind() == reflect.Interface || valueType.Kind() == reflect.Map || valueType.Kind() == reflect.Array
	}
}

func isJSONContainer(data string) bool { return data != "" && (data[0] == '{' || data[0] == '[') }

var (
	errAmbiguousElement    = errors.New("an array element has fields that this program does not know, and the write changes that element or one that looks the same")
	errUnidentifiedElement = errors.New("an array element has fields that this program does not know, and its type may reorder the elements")
	errSkippedElement      = errors.New("an array has an element that this program does not see")
	errUnreadPart          = errors.New("a value has a part that this program may not read, and the write changes that value")
	errDefaultValue        = errors.New("it has a value that this program decodes as a default, so a write of that default may or may not be a change")
	errOverriddenValue     = errors.New("its stored fields that this program does not write would change the new value")
)

// restoreUnknownFields returns next with those members of the JSON value stored that values drops in decoding.
// The result must decode to the value of next. That check also decides whether a subtree that cannot be merged is unchanged.
func restoreUnknownFields[V any](values Codec[V], stored, next []byte) ([]byte, error) {
	known := getKnownPart(values, stored)
	switch {
	case bytes.Equal(known, stored) || !json.Valid(stored) || string(stored) == "null":
		return next, nil
	case known == nil && hasAllMembers(next, stored), known != nil && !json.Valid(next):
		return next, nil
	case known == nil:
		return nil, errors.New("this program cannot decode it, and it has fields that the new value lacks")
	}
	stored = bytes.TrimSpace(stored)
	refusal := errOverriddenValue
	m := fieldMerge{
		refusal:        &refusal,
		valueType:      newJSONType(reflect.TypeFor[V]()),
		hasKeptDefault: new(bool),
		probeCost:      new(int),
		getKnownPart:   func(record []byte) []byte { return getKnownPart(values, record) },
		hasEqualValue:  func(first, second []byte) bool { return hasEqualValue(values, first, second) },
		selectValue:    func(record json.RawMessage) json.RawMessage { return record },
	}
	expected := getKnownPart(values, next)
	for _, m.omitsReadMembers = range []bool{false, true} {
		merged := m.mergeRecord(stored, known, next)
		if mergedKnown := getKnownPart(values, merged); bytes.Equal(mergedKnown, expected) || bytes.Equal(mergedKnown, next) || hasEqualValue(values, merged, next) {
			if m.replacesDefaults = true; *m.hasKeptDefault && !bytes.Equal(merged, m.mergeRecord(stored, known, next)) {
				return nil, errDefaultValue
			}
			return merged, nil
		}
	}
	return nil, refusal
}

// hasEqualValue reports whether first and second decode to the same value, whose encodings may differ.
func hasEqualValue[V any](values Codec[V], first, second []byte) bool {
	defer func() { _ = recover() }() // As in getKnownPart.
	firstValue, firstErr := values.DecodeValue(bytes.Clone(first))
	secondValue, secondErr := values.DecodeValue(bytes.Clone(second))
	return firstErr == nil && secondErr == nil && reflect.DeepEqual(firstValue, secondValue)
}

// hasAllMembers reports whether next has a member at the path of each object member of stored.
func hasAllMembers(next, stored json.RawMessage) bool {
	if arrays, isArray := parseContainers[[]json.RawMessage]('[', stored); isArray {
		nextArrays, _ := parseContainers[[]json.RawMessage]('[', next)
		elements := slices.Concat(nextArrays[0], make([]json.RawMessage, len(arrays[0])))
		for index, element := range arrays[0] {
			if !hasAllMembers(elements[index], element) {
				return false
			}
		}
	}
	objects, _ := parseContainers[jsonObject]('{', stored, next)
	matchLetterCase(objects[0], objects[1], nil)
	for name, member := range objects[0] {
		if objects[1][name] == nil || !hasAllMembers(objects[1][name], member) {
			return false
		}
	}
	return true
}

// getKnownPart returns data as the program would write it back, or nil if it cannot.
func getKnownPart[V any](values Codec[V], data []byte) (known []byte) {
	defer func() { _ = recover() }() // A record on which the codec panics must remain replaceable.
	value, err := values.DecodeValue(bytes.Clone(data))
	if err != nil {
		return nil
	}
	if _, isDefault := values.(JSONCodec[V]); isDefault {
		known, err = marshalJSON(&value) // This result is not stored, so it needs no round trip check.
	} else {
		known, err = values.EncodeValue(value)
	}
	if err != nil {
		return nil
	}
	return known
}

type jsonObject = map[string]json.RawMessage

// fieldMerge is a three-way merge of the JSON values at one path of a record: stored is
// the old value, known is what the program sees of it, and next is what it writes.
type fieldMerge struct {
	// refusal is the error to return if the result does not decode to the new value.
	refusal       *error
	getKnownPart  func(record []byte) []byte
	hasEqualValue func(first, second []byte) bool
	valueType     jsonType
	// prefix and suffix enclose the value in a record which has nothing else.
	prefix, suffix string
	// selectValue returns the value at the path of such a record, or nil.
	selectValue func(record json.RawMessage) json.RawMessage
	// omitsReadMembers drops a member that the program reads and does not write, such as a field's former name, if it would override the new value.
	omitsReadMembers bool
	// hasKeptDefault is set when an unknown enum value stays. With replacesDefaults, none does.
	hasKeptDefault   *bool
	replacesDefaults bool
	// probeCost is the sum of the squared sizes of the probed containers.
	probeCost *int
}

func (m fieldMerge) mergeRecord(stored, known, next json.RawMessage) json.RawMessage {
	*m.probeCost = 0
	return m.mergeValues(stored, known, next)
}

// enterContainer returns the merge of the value between opening and closing, which selectChild finds in its container.
func (m fieldMerge) enterContainer(opening, closing string, selectChild func(json.RawMessage) json.RawMessage) fieldMerge {
	selectContainer := m.selectValue
	m.prefix, m.suffix = m.prefix+opening, closing+m.suffix
	m.selectValue = func(record json.RawMessage) json.RawMessage { return selectChild(selectContainer(record)) }
	return m
}

func (m fieldMerge) enterMember(name string) fieldMerge {
	quoted, _ := json.Marshal(name) // Every string has an encoding.
	m.valueType = m.valueType.getMemberType(name)
	return m.enterContainer("{"+string(quoted)+":", "}", func(container json.RawMessage) json.RawMessage {
		objects, _ := parseContainers[jsonObject]('{', container)
		return objects[0][name]
	})
}

func (m fieldMerge) enterElement() fieldMerge {
	m.valueType = m.valueType.getElementType()
	return m.enterContainer("[", "]", func(container json.RawMessage) json.RawMessage {
		if arrays, _ := parseContainers[[]json.RawMessage]('[', container); len(arrays[0]) > 0 {
			return arrays[0][0]
		}
		return nil
	})
}

// makeRecord returns a record which has nothing but value at the path.
func (m fieldMerge) makeRecord(value []byte) []byte {
	return []byte(m.prefix + string(value) + m.suffix)
}

// isMemberRead reports whether adding member to object changes what the program sees.
// It returns false if the program cannot decode either, or if two decodings of object differ.
func (m fieldMerge) isMemberRead(object jsonObject, name string, member json.RawMessage) bool {
	extended := maps.Clone(object)
	extended[name] = member
	original, _ := json.Marshal(object) // The members are valid JSON.
	changed, _ := json.Marshal(extended)
	original, changed = m.makeRecord(original), m.makeRecord(changed)
	originalKnown, changedKnown := m.getKnownPart(original), m.getKnownPart(changed)
	if originalKnown == nil || changedKnown == nil || bytes.Equal(originalKnown, changedKnown) || m.hasEqualValue(original, changed) {
		return false
	}
	return bytes.Equal(originalKnown, m.getKnownPart(original)) || m.hasEqualValue(original, original)
}

// isMemberRemoved reports whether the program distinguishes a member that object omits from one with the value zero.
// It writes the latter back, as for a pointer, or allocates the embedded pointer that contains it.
func (m fieldMerge) isMemberRemoved(object jsonObject, name string, zero json.RawMessage) bool {
	record := m.enterMember(name).makeRecord(zero)
	known := m.getKnownPart(record)
	// A member that is written in any case is another one, whose name differs in letter case.
	isWrittenBack := hasAllMembers(known, record) && !hasAllMembers(m.getKnownPart(m.makeRecord([]byte("{}"))), record)
	return isWrittenBack || known != nil && m.isMemberRead(object, name, zero)
}

// mergeValues returns next with the parts of stored that the program does not read, or next itself if there are none.
// If those parts cannot be located or placed, it returns stored, which is right if the program has not changed the value.
func (m fieldMerge) mergeValues(stored, known, next json.RawMessage) json.RawMessage {
	merged, err := m.mergeByKind(stored, known, next)
	if err != nil {
		*m.refusal = err
		return stored
	}
	return merged
}

func isJSONNull(value json.RawMessage) bool { return string(value) == "null" }

// omitNull returns nil, which parseContainers takes for an empty container, if value is null.
func omitNull(value json.RawMessage) json.RawMessage {
	if isJSONNull(value) {
		return nil
	}
	return value
}

func (m fieldMerge) mergeByKind(stored, known, next json.RawMessage) (json.RawMessage, error) {
	if bytes.Equal(stored, known) {
		return next, nil
	}
	if objects, areObjects := parseContainers[jsonObject]('{', stored, omitNull(known), next); areObjects {
		if next == nil {
			objects[2] = jsonObject{}
		}
		if isChanged, err := m.mergeObjects(objects[0], objects[1], objects[2]); err != nil || !isChanged {
			return next, err
		}
		return marshalJSON(objects[2])
	}
	if arrays, areArrays := parseContainers[[]json.RawMessage]('[', stored, omitNull(known), omitNull(next)); areArrays {
		switch {
		case len(arrays[0]) > len(arrays[1]) && bytes.Equal(known, next):
			return stored, nil
		case known == nil && !hasAllMembers(next, stored):
			return nil, errAmbiguousElement
		case known == nil && hasKnownPart(nil, stored):
			return next, nil // The program sees an array of zero values, and omits it.
		}
		elements, knownParts, tail := m.splitElements(arrays[0], arrays[1], arrays[2])
		if len(elements) > len(arrays[1]) || m.hasReplacedElement(elements, knownParts) {
			return nil, errSkippedElement
		}
		if isChanged, err := m.mergeArrays(elements, knownParts, arrays[1], arrays[2]); err != nil || !isChanged && tail == nil {
			return next, err
		}
		return marshalJSON(append(arrays[2], tail...))
	}
	if !isJSONContainer(string(stored)) {
		return m.mergeScalars(stored, known, next), nil
	}
	// If stored and known are of one kind, the program has removed or replaced the container.
	isConverted := len(known) == 0 || known[0] != stored[0]
	if isRemoved := isJSONNull(next) && !isJSONNull(known); isConverted && !isRemoved && m.mayHaveUnreadPart(stored, known, next) {
		return nil, errUnreadPart
	}
	return next, nil
}

// mergeScalars returns stored if the program decodes it with a loss and has not changed it, and otherwise next.
func (m fieldMerge) mergeScalars(stored, known, next json.RawMessage) json.RawMessage {
	switch {
	case !bytes.Equal(known, next):
	case m.valueType.isUnknownEnumValue(stored, known):
		if !m.replacesDefaults {
			*m.hasKeptDefault = true
			return stored
		}
	case isDecodedInexactly(stored, known):
		return stored
	}
	return next
}

// maxProbedSize limits the size of a container that is decoded once for each of its parts. All those of a record may cost as much as one of that size.
const maxProbedSize = 4 << 10

// mayHaveUnreadPart examines a container that the program writes as another kind of JSON value.
// It returns false if removing any nonzero member or element changes the decoded value or, where that cannot be probed, if known has all of its tokens.
func (m fieldMerge) mayHaveUnreadPart(stored, known, next json.RawMessage) bool {
	if known != nil && bytes.Equal(known, newJSONType(reflect.TypeFor[[]byte]()).reencodeValue(stored)) {
		return false
	}
	record, cost := m.makeRecord(stored), *m.probeCost+len(stored)*len(stored)
	if isJSONNull(next) || len(stored) > maxProbedSize || cost > maxProbedSize*maxProbedSize || !m.hasEqualValue(record, record) {
		return !hasAllTokens(known, stored)
	}
	*m.probeCost = cost
	return slices.ContainsFunc(listRemovals(stored), func(reduced json.RawMessage) bool { return m.hasEqualValue(record, m.makeRecord(reduced)) })
}

// hasAllTokens reports whether known has each member name and scalar of stored at least as often, at any path.
func hasAllTokens(known, stored json.RawMessage) bool {
	knownCounts := countTokens(known)
	for token, count := range countTokens(stored) {
		if knownCounts[token] < count {
			return false
		}
	}
	return true
}

func countTokens(value json.RawMessage) map[json.Token]int {
	counts, decoder := map[json.Token]int{}, json.NewDecoder(bytes.NewReader(value))
	decoder.UseNumber()
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		if _, isDelimiter := token.(json.Delim); !isDelimiter {
			counts[token]++
		}
	}
	return counts
}

// listRemovals returns a copy of value without each nonzero member or element, at any depth.
func listRemovals(value json.RawMessage) (removals []json.RawMessage) {
	addRemoval := func(reduced []byte, _ error) { removals = append(removals, reduced) } // The parts are valid JSON.
	objects, _ := parseContainers[jsonObject]('{', value)
	for name, member := range objects[0] {
		object := maps.Clone(objects[0])
		for _, object[name] = range listRemovals(member) {
			addRemoval(marshalJSON(object))
		}
		if delete(object, name); !hasKnownPart(nil, member) {
			addRemoval(marshalJSON(object))
		}
	}
	arrays, _ := parseContainers[[]json.RawMessage]('[', value)
	for index, element := range arrays[0] {
		array := slices.Clone(arrays[0])
		for _, array[index] = range listRemovals(element) {
			addRemoval(marshalJSON(array))
		}
		if !hasKnownPart(nil, element) {
			addRemoval(marshalJSON(slices.Delete(array, index, index+1)))
		}
	}
	return removals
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

// matchLetterCase renames each member of stored that is in neither fields nor excluded to
// a name in fields that differs only in letter case, as package json matches them.
func matchLetterCase(stored, fields, excluded jsonObject) {
	for name, member := range stored {
		if fields[name] != nil || excluded[name] != nil {
			continue
		}
		for fieldName := range fields {
			if stored[fieldName] == nil && strings.EqualFold(name, fieldName) {
				stored[fieldName] = member
				delete(stored, name)
			}
		}
	}
}

// matchMapKeys renames each key of a stored map that the program writes in another notation.
// It fails if the program would write or remove the element of one key as that of a different key.
func (m fieldMerge) matchMapKeys(stored, known, next jsonObject) error {
	renamed := jsonObject{}
	for _, name := range slices.Sorted(maps.Keys(stored)) {
		if known[name] != nil {
			continue
		}
		switch key, isUnknown := m.valueType.reencodeKey(name); {
		case known[key] == nil:
		case stored[key] != nil && next[key] == nil && !isEquivalentScalar([]byte(name), []byte(key)):
			return errUnreadPart
		case stored[key] != nil && (next[key] == nil || hasKnownPart(stored[key], known[key])):
		case isUnknown && next[key] != nil && !m.replacesDefaults:
			*m.hasKeptDefault = true
			return errDefaultValue
		case !isUnknown && next[key] != nil && (stored[key] != nil || renamed[key] != nil || !isEquivalentScalar([]byte(name), []byte(key))):
			return errUnreadPart
		default:
			renamed[key] = stored[name]
			delete(stored, name)
		}
	}
	maps.Copy(stored, renamed)
	return nil
}

func (m fieldMerge) mergeObjects(stored, known, next jsonObject) (isChanged bool, err error) {
	matchLetterCase(stored, known, nil)
	if err := m.matchMapKeys(stored, known, next); err != nil {
		return false, err
	}
	matchLetterCase(stored, next, known)
	for _, name := range slices.Sorted(maps.Keys(stored)) {
		member := stored[name]
		switch {
		case bytes.Equal(member, known[name]):
			continue
		case next[name] != nil:
			member = m.enterMember(name).mergeValues(member, known[name], next[name])
		case known[name] != nil:
			member, err = m.mergeOmittedMember(next, name, member, known[name])
		case m.valueType.hasUnknownEnumValue(name, member):
			if m.replacesDefaults {
				continue
			}
			*m.hasKeptDefault = true
		case m.omitsReadMembers && m.isMemberRead(next, name, member):
			continue
		}
		if err != nil {
			return false, err
		}
		if !bytes.Equal(member, next[name]) {
			next[name], isChanged = member, true
		}
	}
	return isChanged, nil
}

// mergeOmittedMember returns what remains of a member that the program sees and does not write, or nil. Nothing remains of a
// pointer, slice or map element that it has removed. A struct or an array is omitted if its known part is zero, and still exists.
func (m fieldMerge) mergeOmittedMember(next jsonObject, name string, stored, known json.RawMessage) (json.RawMessage, error) {
	switch {
	case known[0] == '{' && !m.isMemberRemoved(next, name, []byte("{}")):
		return m.enterMember(name).mergeValues(stored, known, nil), nil
	case known[0] == '[' && !hasAllMembers(known, stored) && !m.isMemberRemoved(next, name, []byte("[null]")):
		return nil, errAmbiguousElement
	case known[0] == '[' && stored[0] == '[' && !m.isMemberRemoved(next, name, []byte("[]")):
		return m.enterMember(name).mergeValues(stored, known, nil), nil // The program has removed only the elements that it sees.
	}
	return nil, nil
}

func isEqualJSON(first, second json.RawMessage) bool { return bytes.Equal(first, second) }

// splitElements separates the elements of stored that need a counterpart in known, with their known parts, from those to append to next:
// the elements past the end of a shorter array type, or the exact duplicates of an element that a set keeps.
func (m fieldMerge) splitElements(stored, known, next []json.RawMessage) (elements, knownParts, tail []json.RawMessage) {
	parts, count := m.listKnownParts(stored, known), len(known)
	if len(stored) <= count {
		return stored, parts, nil
	}
	if len(next) == count && slices.EqualFunc(parts[:count], known, isEqualJSON) {
		return stored[:count], parts[:count], stored[count:]
	}
	storedIndexes, knownIndexes, nextIndexes := groupIndexes(stored), groupIndexes(known), groupIndexes(next)
	for index, element := range stored {
		switch part := parts[index]; {
		case storedIndexes[string(element)][0] == index || len(knownIndexes[string(part)]) != 1:
			elements, knownParts = append(elements, element), append(knownParts, part)
		case nextIndexes[string(part)] != nil:
			tail = append(tail, element)
		}
	}
	return elements, knownParts, tail
}

// hasReplacedElement reports whether the known part of an element is a default that the program's type also adds to an empty array.
func (m fieldMerge) hasReplacedElement(stored, knownParts []json.RawMessage) bool {
	defaultElement := m.enterElement().selectValue(m.getKnownPart(m.makeRecord([]byte("[]"))))
	if hasKnownPart(nil, defaultElement) {
		return false
	}
	for index, part := range knownParts {
		if bytes.Equal(part, defaultElement) && !hasKnownPart(stored[index], part) && !hasKnownPart(nil, stored[index]) &&
			!m.valueType.getElementType().isUnknownEnumValue(stored[index], part) {
			return true
		}
	}
	return false
}

// listKnownParts returns what the program sees of each element of stored, or nil if that cannot be told.
// The index in known is no evidence by itself, because the program's type may reorder, join or skip elements.
func (m fieldMerge) listKnownParts(stored, known []json.RawMessage) []json.RawMessage {
	parts, count := make([]json.RawMessage, len(stored)), min(len(stored), len(known))
	if slices.EqualFunc(stored[:count], known[:count], hasKnownPart) {
		copy(parts, known)
	}
	indexes, element := groupIndexes(known), m.enterElement()
	for index := range stored {
		switch {
		case parts[index] != nil:
		case indexes[string(stored[index])] != nil:
			parts[index] = stored[index]
		default:
			parts[index] = element.selectValue(m.getKnownPart(element.makeRecord(stored[index])))
		}
	}
	return parts
}

// hasKnownPart reports whether stored, which may be nil, has each value in known other than a zero value.
func hasKnownPart(stored, known json.RawMessage) bool {
	if bytes.Equal(stored, known) {
		return true
	}
	if objects, areObjects := parseContainers[jsonObject]('{', stored, known); areObjects {
		matchLetterCase(objects[0], objects[1], nil)
		for name, member := range objects[1] {
			if !hasKnownPart(objects[0][name], member) {
				return false
			}
		}
		return true
	}
	if arrays, areArrays := parseContainers[[]json.RawMessage]('[', stored, known); areArrays {
		elements := slices.Concat(arrays[0], make([]json.RawMessage, len(arrays[1])))
		return slices.EqualFunc(elements[:len(arrays[1])], arrays[1], hasKnownPart)
	}
	return stored == nil && slices.Contains([]string{`""`, "0", "false", "null", `"0001-01-01T00:00:00Z"`}, string(known))
}

// mergeArrays identifies an element by its entry in knownParts, since its index can change. known is at least as long as stored.
// An element without that entry must have nothing to keep beside the element of known at its index.
func (m fieldMerge) mergeArrays(stored, knownParts, known, next []json.RawMessage) (isChanged bool, err error) {
	oldIndexes, knownIndexes, newIndexes := groupIndexes(knownParts), groupIndexes(known), groupIndexes(next)
	hasNewElement := false
	for element, indexes := range newIndexes {
		hasNewElement = hasNewElement || len(indexes) > len(oldIndexes[element])
	}
	for index, element := range knownParts {
		if element == nil {
			element = known[index]
		}
		merged := m.enterElement().mergeValues(stored[index], element, element)
		switch before, after := oldIndexes[string(element)], newIndexes[string(element)]; {
		case bytes.Equal(merged, element):
		case knownIndexes[string(knownParts[index])] == nil && len(next) > 0:
			return false, errUnidentifiedElement
		case knownParts[index] != nil && len(after) >= len(before):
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
