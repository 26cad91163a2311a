package recordvalue

import (
	"reflect"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
)

const unidentifiedReason = "has data that this program does not decode, and the put changes that array element or one that looks the same " +
	"(the tag `ledger:\"key\"` marks the fields that identify an element)"

// mergeArrays follows each stored element to its round trip in known, and from there to its counterpart in next.
func (m *merger) mergeArrays(at location, stored, known, next *node) (string, error) {
	elements, knownElements, nextElements := stored.elements, known.getElements(), next.getElements()
	if len(knownElements) == 0 && stored.isZeroOf(at.valueType) && !strings.Contains(stored.text, "{") {
		if known.getText() == next.getText() {
			return stored.text, nil
		}
		return next.getText(), nil
	}
	merged := listTexts(nextElements)
	if count := len(knownElements); at.valueType.HasKind(reflect.Array) && !at.valueType.HasOwnDecoder() && len(elements) > count && len(nextElements) == count && count > 0 {
		for index := count; index < len(elements); index++ { // They are past the end of the Go array.
			merged = append(merged, m.keepStored(at.enterElement(index), elements[index]))
		}
		elements = elements[:count]
	}
	sources, isComplete := findSources(at, elements, knownElements)
	if !isComplete {
		return m.keepIfUnchanged(at, stored, known, next, "has an element that this program's type skips, joins or replaces, and the put changes that array")
	}
	matching := matchElements(at.valueType.GetElementType(), knownElements, nextElements)
	isCleared := next == nil && at.valueType.HasKind(reflect.Array) // A Go array of zero values is omitted, and still has its elements.
	for knownIndex, source := range sources {
		if source < 0 {
			continue
		}
		elementAt, element, knownElement, target := at.enterElement(source), elements[source], knownElements[knownIndex], matching.targets[knownIndex]
		if isCleared || matching.isAmbiguous[knownIndex] || matching.mayBeChanged[knownIndex] && (element.isContainer() || knownElement.isContainer()) {
			var trial merger
			text, err := trial.mergeValues(elementAt, element, knownElement, knownElement)
			if err != nil {
				return "", err
			}
			if len(trial.keptPaths) > 0 {
				return "", &LossError{trial.keptPaths[0], unidentifiedReason}
			}
			// Only explicit zeros remain. They agree with the Go value of whichever element receives them.
			if text != knownElement.text && target < 0 {
				target = matching.guessTarget(knownIndex)
			}
		}
		if target >= 0 {
			var err error
			if merged[target], err = m.mergeValues(elementAt, element, knownElement, nextElements[target]); err != nil {
				return "", err
			}
		}
	}
	if known.getText() == next.getText() {
		restoreOrder(merged, sources)
	}
	if slices.Equal(merged, listTexts(nextElements)) {
		return next.getText(), nil
	}
	return "[" + strings.Join(merged, ",") + "]", nil
}

// restoreOrder gives the elements of an unchanged array their stored order, which the program's type may not keep.
// sources is a result of findSources. An element that the decoder has added keeps its index.
func restoreOrder(elements []string, sources []int) {
	var indexes []int
	for index, source := range sources {
		if source >= 0 {
			indexes = append(indexes, index)
		}
	}
	original := slices.Clone(elements)
	for rank, index := range slices.SortedFunc(slices.Values(indexes), func(first, second int) int { return sources[first] - sources[second] }) {
		elements[indexes[rank]] = original[index]
	}
}

func listTexts(nodes []*node) []string {
	texts := make([]string, len(nodes))
	for index, n := range nodes {
		texts[index] = n.text
	}
	return texts
}

func groupIndexes(nodes []*node, getKey func(*node) string) map[string][]int {
	indexes := make(map[string][]int, len(nodes))
	for index, n := range nodes {
		key := getKey(n)
		indexes[key] = append(indexes[key], index)
	}
	return indexes
}

// maxSearchCount bounds the comparisons in the quadratic search for the reordered elements of one array.
const maxSearchCount = 1 << 18

// findSources returns the index in stored of each element of known, or -1 for one that the decoder has added.
// isComplete is false if an element of stored has no counterpart. A type that decodes itself may reorder, join or skip elements.
func findSources(at location, stored, known []*node) (sources []int, isComplete bool) {
	sources = slices.Repeat([]int{-1}, len(known))
	pending := make([]int, len(stored))
	for index := range pending {
		pending[index] = index
	}
	assignSources := func(findCounterpart func(index int) int) {
		pending = slices.DeleteFunc(pending, func(index int) bool {
			counterpart := findCounterpart(index)
			if counterpart >= 0 {
				sources[counterpart] = index
			}
			return counterpart >= 0
		})
	}
	elementType, knownIndexes, searchCount := at.valueType.GetElementType(), groupIndexes(known, (*node).getText), 0
	assignSources(func(index int) int {
		if index < len(known) && isProjection(elementType, stored[index], known[index]) {
			return index
		}
		return -1
	})
	assignSources(func(index int) int {
		for text := stored[index].text; len(knownIndexes[text]) > 0; {
			candidate := knownIndexes[text][0]
			if knownIndexes[text] = knownIndexes[text][1:]; sources[candidate] < 0 {
				return candidate
			}
		}
		for candidate := 0; candidate < len(known) && searchCount < maxSearchCount; candidate++ {
			if searchCount++; sources[candidate] < 0 && isProjection(elementType, stored[index], known[candidate]) {
				return candidate
			}
		}
		return -1
	})
	assignSources(func(index int) int { // The round trip has altered these elements.
		if len(stored) != len(known) || sources[index] >= 0 {
			return -1
		}
		if at.valueType.HasOwnDecoder() {
			if _, err := new(merger).mergeValues(at.enterElement(index), stored[index], known[index], known[index]); err != nil {
				return -1
			}
		}
		return index
	})
	return sources, !slices.ContainsFunc(pending, func(index int) bool { return !stored[index].isExempt })
}

// isProjection reports whether known has the values of stored, apart from unknown members and zero values. Either may be nil.
func isProjection(valueType jsontype.Type, stored, known *node) bool {
	switch {
	case stored.getText() == known.getText() || stored != nil && stored.isExempt || known != nil && known.isExempt:
		return true
	case stored.isAbsentOrNull() || known.isAbsentOrNull():
		return stored.isZeroOf(valueType) && known.isZeroOf(valueType)
	case stored.isArray() && known.isArray():
		return slices.EqualFunc(stored.elements, known.elements, func(element, knownElement *node) bool {
			return isProjection(valueType.GetElementType(), element, knownElement)
		})
	case !stored.isObject() || !known.isObject():
		return !stored.isContainer() && !known.isContainer() && compareScalars(stored.text, known.text) >= equivalentScalars
	}
	members := renameMembers(stored.members, known.members, nil, foldName)
	for name, member := range known.members {
		if !isProjection(valueType.GetMemberType(name), members[name], member) {
			return false
		}
	}
	return !slices.ContainsFunc(valueType.ListFields(), func(field jsontype.Field) bool {
		return known.members[field.Name] == nil && !isProjection(field.Type, members[field.Name], nil)
	})
}

// elementMatching relates the elements that a program has read to those that it writes.
type elementMatching struct {
	// targets has the index in next of each element of known, or -1.
	targets []int
	// isAmbiguous marks an element that may have become any of several equal elements of next, or that equals one that next lacks.
	// mayBeChanged marks an element without a target that the program may have turned into an added one.
	isAmbiguous, mayBeChanged []bool
	// addedIndexes has the elements of next that are no target, in ascending order.
	addedIndexes []int
}

// matchElements identifies an element by its key fields if those are distinct in both arrays, and otherwise by its whole text.
func matchElements(elementType jsontype.Type, known, next []*node) *elementMatching {
	keyNames, isKeyDeclared := listKeyNames(elementType)
	getKey := func(element *node) string {
		var key strings.Builder
		for _, name := range keyNames {
			if member := element.members[name]; isKeyDeclared || !member.isZeroOf(elementType.GetMemberType(name)) {
				key.WriteString(member.getText() + ",")
			}
		}
		return key.String()
	}
	knownByKey, nextByKey := groupIndexes(known, getKey), groupIndexes(next, getKey)
	knownByText, nextByText := groupIndexes(known, (*node).getText), groupIndexes(next, (*node).getText)
	matching := &elementMatching{targets: slices.Repeat([]int{-1}, len(known)), isAmbiguous: make([]bool, len(known)), mayBeChanged: make([]bool, len(known))}
	isTarget := make([]bool, len(next))
	isAppend := len(next) >= len(known) && slices.Equal(listTexts(known), listTexts(next[:len(known)]))
	for index, element := range known {
		key, before, after := getKey(element), knownByText[element.text], nextByText[element.text]
		rank, _ := slices.BinarySearch(before, index)
		if key != "" && len(knownByKey[key]) == 1 && len(nextByKey[key]) == 1 {
			after = nextByKey[key]
		}
		if matching.isAmbiguous[index] = !isAppend && len(after) > 0 && len(after) != len(before); rank < len(after) {
			matching.targets[index], isTarget[after[rank]] = after[rank], true
		}
	}
	// Equal elements are matched by rank. That is in doubt if they have moved, unless insertions or removals explain it.
	isShifted := len(known) != len(next) && slices.IsSorted(slices.DeleteFunc(slices.Clone(matching.targets), func(target int) bool { return target < 0 }))
	for text, before := range knownByText {
		if after := nextByText[text]; !isShifted && len(before) > 1 && len(after) > 0 && !slices.Equal(before, after) {
			for _, index := range before {
				matching.isAmbiguous[index] = true
			}
		}
	}
	for index := range next {
		if !isTarget[index] {
			matching.addedIndexes = append(matching.addedIndexes, index)
		}
	}
	for index, element := range known {
		matching.mayBeChanged[index] = matching.targets[index] < 0 && len(matching.addedIndexes) > 0 && (!isKeyDeclared || nextByKey[getKey(element)] != nil)
	}
	return matching
}

// guessTarget removes and returns the added element that is nearest to knownIndex, or returns -1.
func (e *elementMatching) guessTarget(knownIndex int) int {
	if len(e.addedIndexes) == 0 {
		return -1
	}
	position, _ := slices.BinarySearch(e.addedIndexes, knownIndex)
	position = min(position, len(e.addedIndexes)-1)
	target := e.addedIndexes[position]
	copy(e.addedIndexes[1:], e.addedIndexes[:position]) // position is usually 0.
	e.addedIndexes = e.addedIndexes[1:]
	return target
}

// listKeyNames returns the members that identify an array element: the fields with the tag `ledger:"key"`, or else ID, or else Name.
// Those two are Go names or, failing that, JSON names, in any letter case.
func listKeyNames(elementType jsontype.Type) (names []string, isDeclared bool) {
	for _, field := range elementType.ListFields() {
		if field.Tag.Get("ledger") == "key" {
			names = append(names, field.Name)
		}
	}
	if len(names) > 0 {
		return names, true
	}
	for _, name := range []string{"ID", "Name"} {
		fields := elementType.ListFields()
		if index := slices.IndexFunc(fields, func(field jsontype.Field) bool { return strings.EqualFold(field.GoName, name) }); index >= 0 {
			return []string{fields[index].Name}, false
		}
		if field, isFound := elementType.FindField(name); isFound {
			return []string{field.Name}, false
		}
	}
	return nil, false
}
