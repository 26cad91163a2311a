package recordvalue

import (
	"encoding/json"
	"reflect"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
)

// ChangeList has the changes of a table's schema versions up to Version, for a writer without its Go type.
type ChangeList struct {
	Version uint64 `json:"version"`
	// Changes have paths that select the same members without that type, or more.
	Changes []Change `json:"changes,omitempty"`
}

// HasVersionOf reports whether l has the version of s, which may be nil.
func (l *ChangeList) HasVersionOf(s *Schema) bool { return s == nil || s.Version <= l.Version }

// AddChanges adds those of s, which may be nil, if that has a higher version.
func (l *ChangeList) AddChanges(s *Schema) {
	if l.HasVersionOf(s) {
		return
	}
	l.Version = s.Version
	changes := s.Changes
	if s.PathlessVersion != 0 { // Its only effect is to protect every member from earlier releases, so it gets the path of the whole value.
		changes = append(slices.Clip(changes), Change{Version: s.PathlessVersion})
	}
	for _, change := range changes {
		for _, path := range expandPath(s.Type, change.Path) {
			if !slices.ContainsFunc(l.Changes, func(other Change) bool { return other.Version == change.Version && slices.Equal(other.Path, path) }) {
				l.Changes = append(l.Changes, Change{change.Version, path})
			}
		}
	}
}

// expandPath returns path, and its forms with the JSON names of the fields of valueType that its steps select.
func expandPath(valueType jsontype.Type, path []string) (paths [][]string) {
	if len(path) == 0 {
		return [][]string{nil}
	}
	var arrayTypes []reflect.Type // A slice can be its own element type.
	for valueType.HasKind(reflect.Slice, reflect.Array) && !slices.Contains(arrayTypes, valueType.Go) {
		arrayTypes, valueType = append(arrayTypes, valueType.Go), valueType.GetElementType()
	}
	names := []string{path[0]}
	for _, field := range valueType.ListFields() {
		if field.Name != path[0] && (field.GoName == path[0] || path[0] == "*" && len(path) > 1) {
			names = append(names, field.Name)
		}
	}
	for _, name := range names {
		nextType := valueType
		if name != jsontype.EachElement {
			nextType = valueType.GetMemberType(name)
		}
		for _, rest := range expandPath(nextType, path[1:]) {
			paths = append(paths, append([]string{name}, rest...))
		}
	}
	return paths
}

// SelectVersion returns the version of value, which replaces stored and is in the notation of either that or newestVersion. stored is a
// result of AddVersion. Its version is kept if value alters no member that a later one has changed: a put may discard only those.
func (l *ChangeList) SelectVersion(stored, value string, newestVersion uint64) uint64 {
	stored, storedVersion := CutVersion(stored)
	if storedVersion >= newestVersion || l.Version < newestVersion || !json.Valid([]byte(stored)) || !json.Valid([]byte(value)) {
		return max(storedVersion, newestVersion)
	}
	next := parseNode(value)
	for _, change := range l.Changes {
		if change.Version > storedVersion {
			exemptPath(next, jsontype.Type{}, change.Path)
		}
	}
	if altersExemptValue(parseNode(stored), next) {
		return newestVersion
	}
	return storedVersion
}

// altersExemptValue reports whether next may have an exempt value that stored, which may be nil, lacks at that path.
func altersExemptValue(stored, next *node) bool {
	if isEqual := stored.getText() == next.text; isEqual || next.isExempt || next.hasLostMember {
		return !isEqual
	}
	storedElements := slices.Concat(stored.getElements(), make([]*node, len(next.elements)))
	for index, element := range next.elements {
		if altersExemptValue(storedElements[index], element) {
			return true
		}
	}
	for name, member := range next.members {
		if altersExemptValue(stored.getMembers()[name], member) {
			return true
		}
	}
	return false
}
