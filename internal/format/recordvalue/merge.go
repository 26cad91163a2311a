package recordvalue

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
)

// merger compares three JSON values: stored is the old value, known is its round trip through the program's type,
// and next is what the program writes. A part is unchanged if known and next have the same text for it.
//
// Invariant: whatever stored has and known lacks is in the result, unless the program has replaced that scalar
// or removed the value that contains it. Where that cannot be guaranteed, the merge fails.
type merger struct {
	// isStoredNewer means that the record or its table has a higher schema version than the program.
	isStoredNewer bool
	// keptPaths locates the data that the result takes from stored. Zero values of the program's own fields are not listed.
	keptPaths []string
}

// location is a path in a record, and the Go type there.
type location struct {
	path      string
	valueType jsontype.Type
}

func (l location) enterMember(name string) location {
	return location{l.path + "." + name, l.valueType.GetMemberType(name)}
}

func (l location) enterElement(index int) location {
	return location{l.path + "[" + strconv.Itoa(index) + "]", l.valueType.GetElementType()}
}

// mergeValues returns the text to store, or "" for an absent member. stored is not nil.
func (m *merger) mergeValues(at location, stored, known, next *node) (string, error) {
	switch {
	case stored.isExempt || known != nil && (known.isExempt || known.text == stored.text):
		return next.getText(), nil
	case !stored.isContainer():
		return m.mergeScalars(at, stored, known, next)
	case stored.isArray() && (known.isArray() || known.isAbsentOrNull()) && (next.isArray() || next.isAbsentOrNull()):
		return m.mergeArrays(at, stored, known, next)
	case stored.isObject() && (known.isObject() || known.isAbsentOrNull()) && (next.isObject() || next == nil):
		return m.mergeObjects(at, stored, known, next)
	case next.isAbsentOrNull() && !known.isAbsentOrNull(), known != nil && known.text[0] == stored.text[0]:
		return next.getText(), nil // The program has removed the container, or replaced it by another kind of value.
	}
	return m.keepIfUnchanged(at, stored, known, next, "is decoded as another kind of JSON value, which may lack a part of it, and the put changes it")
}

func (m *merger) keepStored(at location, stored *node) string {
	m.keptPaths = append(m.keptPaths, at.path)
	return stored.text
}

// keepIfUnchanged merges a container whose parts have no counterparts in known.
func (m *merger) keepIfUnchanged(at location, stored, known, next *node, reason string) (string, error) {
	if known.getText() != next.getText() {
		return "", &LossError{at.path, reason}
	}
	return m.keepStored(at, stored), nil
}

// mergeScalars refuses an unchanged scalar that the round trip alters, such as an unknown enum value that decodes as a default.
// Storing the default could lose data, and keeping the stored value could drop a deliberate write of the default.
func (m *merger) mergeScalars(at location, stored, known, next *node) (string, error) {
	match := differentScalars
	if known != nil && !known.isContainer() {
		match = compareScalars(stored.text, known.text)
	}
	isZero := stored.isAbsentOrNull() || stored.isZero() && known.isZero() || known == nil && stored.isZeroOf(at.valueType)
	switch isChanged := known.getText() != next.getText(); {
	case match == differentScalars && !isZero && !isChanged:
		return "", &LossError{at.path, "changes when this program decodes and encodes it"}
	case match == differentScalars && !isZero && m.isStoredNewer:
		return "", &LossError{at.path, "has the notation of a higher schema version than this program declares"}
	case isChanged || match == equalScalars:
		return next.getText(), nil
	case isZero:
		return stored.text, nil
	}
	return m.keepStored(at, stored), nil
}

func (m *merger) mergeObjects(at location, stored, known, next *node) (string, error) {
	if stored.hasLostMember && (known == nil || !known.hasLostMember) {
		return m.keepIfUnchanged(at, stored, known, next, "repeats a member or has a name that is not valid Unicode, and the put changes that object")
	}
	knownMembers, nextMembers := known.getMembers(), next.getMembers()
	members, err := matchMemberNames(at, stored.members, knownMembers, nextMembers)
	if err != nil {
		return "", err
	}
	merged := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		member, knownMember, nextMember := members[name], knownMembers[name], nextMembers[name]
		if member.isExempt || member.text == knownMember.getText() {
			continue
		}
		field, hasField := at.valueType.FindField(name)
		hasField = hasField && (field.Name == name || members[field.Name] == nil)
		var text string
		switch {
		case !hasField && knownMember == nil && nextMember == nil:
			text = m.keepStored(at.enterMember(name), member)
		case !hasField && at.valueType.HasKind(reflect.Struct) && at.valueType.HasOwnEncoder() && !at.valueType.HasOwnDecoder():
			continue // The encoder computes the member, and nothing reads it.
		case nextMember == nil && isMemberRemoved(at.valueType, field, knownMember, nextMembers):
			continue
		default:
			if text, err = m.mergeValues(at.enterMember(name), member, knownMember, nextMember); err != nil {
				return "", err
			}
		}
		if text != nextMember.getText() {
			merged[name] = text
		}
	}
	if len(merged) == 0 && (known != nil || next != nil) {
		return next.getText(), nil
	}
	for name, member := range nextMembers {
		if merged[name] == "" {
			merged[name] = member.text
		}
	}
	return formatObject(merged), nil
}

// isMemberRemoved reports whether a member that the program does not write has ceased to exist: a map or its element, a pointer,
// or a field of an embedded pointer. A struct, in contrast, is omitted if the fields that the program knows are zero.
func isMemberRemoved(parentType jsontype.Type, field jsontype.Field, known *node, nextMembers map[string]*node) bool {
	if known != nil && (parentType.HasKind(reflect.Map, reflect.Interface) || field.Type.IsPointer || field.Type.HasKind(reflect.Map, reflect.Interface)) {
		return true
	}
	return field.PointerSelector != "" && !slices.ContainsFunc(parentType.ListFields(), func(sibling jsontype.Field) bool {
		return nextMembers[sibling.Name] != nil && strings.HasPrefix(sibling.Selector, field.PointerSelector)
	})
}

// matchMemberNames returns stored with the names that the program writes. It fails if the round trip replaces a key of a map.
func matchMemberNames(at location, stored, known, next map[string]*node) (map[string]*node, error) {
	if !at.valueType.HasKind(reflect.Map) {
		return renameMembers(renameMembers(stored, known, nil, foldName), next, known, foldName), nil
	}
	stored = renameMembers(stored, known, nil, func(name string) string {
		return cmp.Or(normalizeNumber(name), name)
	})
	var lostNames []string
	commonCount := 0
	for name, member := range stored {
		if known[name] != nil {
			commonCount++
		} else if !member.isExempt {
			lostNames = append(lostNames, name)
		}
	}
	if len(lostNames) > 0 && commonCount < len(known) {
		return nil, &LossError{at.enterMember(slices.Min(lostNames)).path, "gets another map key when this program decodes and encodes it"}
	}
	return stored, nil
}

func foldName(name string) string { return strings.ToLower(strings.ToUpper(name)) }

// renameMembers gives each member of stored that is in neither written nor excluded the name in written that has the same normal form.
func renameMembers(stored, written, excluded map[string]*node, normalizeName func(string) string) map[string]*node {
	newNames := map[string]string{}
	for name := range written {
		if stored[name] == nil {
			newNames[normalizeName(name)] = max(name, newNames[normalizeName(name)])
		}
	}
	if len(newNames) == 0 {
		return stored
	}
	renamed := maps.Clone(stored)
	for _, name := range slices.Sorted(maps.Keys(stored)) {
		if newName, isFound := newNames[normalizeName(name)]; isFound && written[name] == nil && excluded[name] == nil && renamed[newName] == nil {
			renamed[newName] = stored[name]
			delete(renamed, name)
		}
	}
	return renamed
}
