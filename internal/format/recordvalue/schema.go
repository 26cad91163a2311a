package recordvalue

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
)

// Schema is what one program declares about the values of a table.
type Schema struct {
	Type    jsontype.Type
	Version uint64
	Changes []Change
	// PathlessVersion is the highest version that was declared without a path, or 0.
	PathlessVersion uint64
	// ReencodeValue returns the round trip of a value through the program's codec.
	// It and HasEqualValue receive only a value that is stored, or that the put is about to store.
	ReencodeValue func(value string) (string, error)
	// HasEqualValue reports whether first and second decode to equal Go values.
	HasEqualValue func(first, second string) bool
}

// Change says that the member at Path has another notation, or no meaning, from Version on.
type Change struct {
	Version uint64 `json:"version"`
	// Path has the steps of jsontype.SplitPath. The step "*" selects every member of an object.
	Path []string `json:"path"`
}

// LossError refuses a put that could lose a part of the stored value.
type LossError struct {
	// Path locates the member, as in "Items[2].Price". It is empty for the whole value.
	Path, Reason string
}

func (e *LossError) Error() string {
	if e.Path == "" {
		return "the stored value " + e.Reason
	}
	return fmt.Sprintf("the stored member %.200q %s", strings.TrimPrefix(e.Path, "."), e.Reason)
}

// MergePut returns the value that a put of next stores over stored, or a *LossError. All three are results of AddVersion.
// The result decodes as next does, and has the higher of the two versions. tableVersion is at least the highest version of the table:
// a writer without the Go type may have stored values of that version in a record of a lower one. A higher tableVersion only refuses more.
func (s *Schema) MergePut(stored, next string, tableVersion uint64) (string, error) {
	stored, storedVersion := CutVersion(stored)
	next, _ = CutVersion(next)
	merged, err := s.mergeValues(stored, storedVersion, next, storedVersion > s.Version || tableVersion > s.Version)
	return AddVersion(merged, max(storedVersion, s.Version)), err
}

func (s *Schema) mergeValues(storedText string, storedVersion uint64, nextText string, isStoredNewer bool) (string, error) {
	knownText, decodeErr := s.ReencodeValue(storedText)
	if knownText == storedText || !json.Valid([]byte(storedText)) || !json.Valid([]byte(nextText)) {
		return nextText, nil
	}
	stored, next := parseNode(storedText), parseNode(nextText)
	for _, change := range s.Changes {
		if change.Version > storedVersion {
			exemptPath(stored, s.Type, change.Path)
		}
	}
	if decodeErr != nil || !json.Valid([]byte(knownText)) {
		if path, isMissing := findMissingMember(stored, next); isMissing || isStoredNewer {
			return "", &LossError{path, fmt.Sprintf("would be lost, because this program cannot decode the record (%v)", decodeErr)}
		}
		return nextText, nil
	}
	if stored.isAbsentOrNull() {
		return nextText, nil
	}
	known, root := parseNode(knownText), location{valueType: s.Type}
	m := merger{isStoredNewer: isStoredNewer}
	merged, err := m.mergeValues(root, stored, known, next)
	if err != nil && s.exemptRandomizedScalars(storedText, known) {
		m.keptPaths = nil
		merged, err = m.mergeValues(root, stored, known, next)
	}
	switch {
	case err != nil || merged == next.text:
		return nextText, err
	case s.hasSameMeaning(merged, nextText):
		return merged, nil
	}
	for index, path := range m.keptPaths {
		m.keptPaths[index] = strings.TrimPrefix(path, ".")
	}
	const maxPathCount = 8
	return "", &LossError{Reason: fmt.Sprintf("has a member that this program reads and does not write, and that would override the new value; the candidates are %.200q",
		m.keptPaths[:min(len(m.keptPaths), maxPathCount)])}
}

// hasSameMeaning reports whether the program reads merged as it reads next.
func (s *Schema) hasSameMeaning(merged, next string) bool {
	mergedKnown, err := s.ReencodeValue(merged)
	if err != nil || mergedKnown == next {
		return err == nil
	}
	nextKnown, _ := s.ReencodeValue(next) // A failure gives "", which differs.
	return mergedKnown == nextKnown || s.HasEqualValue(merged, next)
}

// exemptRandomizedScalars exempts the scalars of known that a second round trip of stored lacks, such as
// a ciphertext with a nonce. A comparison says nothing about those. It reports whether there are any.
func (s *Schema) exemptRandomizedScalars(stored string, known *node) (isRandomized bool) {
	second, err := s.ReencodeValue(stored)
	if err != nil || !json.Valid([]byte(second)) {
		return false
	}
	isRepeated := map[string]bool{}
	parseNode(second).visitScalars(func(scalar *node) { isRepeated[scalar.text] = true })
	known.visitScalars(func(scalar *node) {
		scalar.isExempt = !isRepeated[scalar.text]
		isRandomized = isRandomized || scalar.isExempt
	})
	return isRandomized
}

// exemptPath exempts the values at path in n. A step is a member's name in any letter case, or the Go name of its field.
func exemptPath(n *node, valueType jsontype.Type, path []string) {
	if len(path) == 0 {
		n.isExempt = true
		return
	}
	elementPath := path
	if path[0] == jsontype.EachElement {
		elementPath = path[1:]
	}
	for _, element := range n.elements {
		exemptPath(element, valueType.GetElementType(), elementPath)
	}
	for name, member := range n.members {
		if field, _ := valueType.FindField(name); path[0] == "*" || path[0] == field.GoName || strings.EqualFold(path[0], name) {
			exemptPath(member, valueType.GetMemberType(name), path[1:])
		}
	}
}

// findMissingMember returns the path of an object member that stored has at any depth, and next lacks.
func findMissingMember(stored, next *node) (path string, isMissing bool) {
	if stored.isExempt {
		return "", false
	}
	nextElements := slices.Concat(next.getElements(), make([]*node, len(stored.elements)))
	for index, element := range stored.elements {
		if path, isMissing := findMissingMember(element, nextElements[index]); isMissing {
			return fmt.Sprintf("[%d]%s", index, path), true
		}
	}
	members := renameMembers(stored.members, next.getMembers(), nil, foldName)
	for _, name := range slices.Sorted(maps.Keys(members)) {
		counterpart := next.getMembers()[name]
		if path, isMissing := findMissingMember(members[name], counterpart); isMissing || counterpart == nil && !members[name].isExempt {
			return "." + name + path, true
		}
	}
	return "", false
}
