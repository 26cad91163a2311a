package table

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// jsonType is the Go type that package json decodes one value of a record into. It is zero if that type is unknown.
type jsonType struct{ goType reflect.Type }

func newJSONType(goType reflect.Type) jsonType {
	for goType.Kind() == reflect.Pointer && goType.Name() == "" { // A named pointer type can be its own element.
		goType = goType.Elem()
	}
	return jsonType{goType}
}

func (t jsonType) hasKind(kinds ...reflect.Kind) bool {
	return t.goType != nil && slices.Contains(kinds, t.goType.Kind())
}

func hasOwnDecoder(goType reflect.Type) bool {
	pointerType := reflect.PointerTo(goType)
	return pointerType.Implements(reflect.TypeFor[json.Unmarshaler]()) || pointerType.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

// getElementType returns the type of an array's elements. A map that is stored as an array is a set of its keys.
func (t jsonType) getElementType() jsonType {
	switch {
	case t.hasKind(reflect.Slice, reflect.Array):
		return newJSONType(t.goType.Elem())
	case t.hasKind(reflect.Map):
		return newJSONType(t.goType.Key())
	}
	return jsonType{}
}

// getMemberType returns the type of a map's elements, or of the field that has name in JSON.
func (t jsonType) getMemberType(name string) (memberType jsonType) {
	if t.hasKind(reflect.Map) {
		return newJSONType(t.goType.Elem())
	}
	if !t.hasKind(reflect.Struct) {
		return jsonType{}
	}
	for structs, structIndex := []jsonType{t}, 0; structIndex < len(structs); structIndex++ {
		for field := range structs[structIndex].goType.Fields() {
			tag, fieldType := field.Tag.Get("json"), newJSONType(field.Type)
			tagName, _, _ := strings.Cut(tag, ",")
			isEmbeddedStruct := field.Anonymous && fieldType.hasKind(reflect.Struct)
			switch fieldName := cmp.Or(tagName, field.Name); {
			case tag == "-" || !field.IsExported() && !isEmbeddedStruct:
			case isEmbeddedStruct && tagName == "":
				if !slices.Contains(structs, fieldType) {
					structs = append(structs, fieldType)
				}
			case fieldName == name:
				return fieldType
			case strings.EqualFold(fieldName, name):
				memberType = cmp.Or(memberType, fieldType)
			}
		}
	}
	return memberType
}

// reencodeValue returns data as the type alone would write it back, or nil if it cannot.
func (t jsonType) reencodeValue(data []byte) (encoded []byte) {
	defer func() { _ = recover() }() // As in getKnownPart.
	value := reflect.New(t.goType).Interface()
	if json.Unmarshal(bytes.Clone(data), value) == nil {
		encoded, _ = marshalJSON(value)
	}
	return encoded
}

// isUnknownEnumValue reports whether the type decodes the scalar stored as it does a value that no enum has, and writes known for both. A nil known is an omitted member.
func (t jsonType) isUnknownEnumValue(stored, known json.RawMessage) bool {
	if t.goType == nil || t.goType.Size() == 0 || !hasOwnDecoder(t.goType) || isJSONContainer(string(stored)) || hasKnownPart(nil, stored) {
		return false
	}
	encoded := t.reencodeValue(stored)
	switch {
	case encoded == nil && stored[0] == '"' && t.isInteger(): // The field may have the option "string".
		return t.isUnknownEnumValue(bytes.Trim(stored, `"`), bytes.Trim(known, `"`))
	case encoded == nil || known != nil && !bytes.Equal(encoded, known) || isEquivalentScalar(stored, encoded):
		return false
	}
	isDecodedAlike := func(probe string) bool { return bytes.Equal(t.reencodeValue([]byte(probe)), encoded) }
	if stored[0] == '"' {
		// A type that rejects malformed names may still decode one of the stored form as zero.
		wellFormed := upperCaseLetter.ReplaceAllString(lowerCaseLetter.ReplaceAllString(string(stored), "q"), "Q")
		return isDecodedAlike(`"\u0000"`) || hasKnownPart(nil, encoded) && wellFormed != string(stored) && isDecodedAlike(wellFormed)
	}
	// Another type may take a number for a size to allocate. A bit mask or a rounding type decodes the two probes differently.
	if !t.isInteger() || !isJSONNumber(stored) || !isJSONNumber(encoded) {
		return false
	}
	limit := int64(1) << (min(t.goType.Bits(), 54) - 1)
	return isDecodedAlike(strconv.FormatInt(limit-1, 10)) && isDecodedAlike(strconv.FormatInt(limit/2, 10))
}

var lowerCaseLetter, upperCaseLetter = regexp.MustCompile("[a-z]"), regexp.MustCompile("[A-Z]")

func isJSONNumber(value json.RawMessage) bool {
	return value[0] == '-' || unicode.IsDigit(rune(value[0]))
}

func (t jsonType) isInteger() bool {
	return reflect.Zero(t.goType).CanInt() || reflect.Zero(t.goType).CanUint()
}

// hasUnknownEnumValue reports whether the stored member name of a struct is an unknown enum value, or a struct that has one.
func (t jsonType) hasUnknownEnumValue(name string, member json.RawMessage) bool {
	if !t.hasKind(reflect.Struct) {
		return false
	}
	memberType := t.getMemberType(name)
	objects, _ := parseContainers[jsonObject]('{', member)
	for innerName, innerMember := range objects[0] {
		if memberType.hasUnknownEnumValue(innerName, innerMember) {
			return true
		}
	}
	return memberType.isUnknownEnumValue(member, nil)
}

// isEquivalentScalar reports whether two scalars differ only in quotes, escapes, letter case, outer whitespace or the notation of a number.
func isEquivalentScalar(first, second json.RawMessage) bool {
	getText := func(scalar json.RawMessage) string {
		text := string(scalar)
		_ = json.Unmarshal(scalar, &text) // Any other scalar than a string is its own text.
		return strings.TrimSpace(text)
	}
	firstNumber, isFirstNumber := new(big.Rat).SetString(getText(first))
	secondNumber, isSecondNumber := new(big.Rat).SetString(getText(second))
	return strings.EqualFold(getText(first), getText(second)) || isFirstNumber && isSecondNumber && firstNumber.Cmp(secondNumber) == 0
}

// reencodeKey returns the key that a map type writes for the stored key name, and whether name is an unknown enum value. For other types it returns name.
func (t jsonType) reencodeKey(name string) (key string, isUnknown bool) {
	if !t.hasKind(reflect.Map) {
		return name, false
	}
	quoted, _ := json.Marshal(name) // Every string has an encoding.
	keysType := jsonType{reflect.MapOf(t.goType.Key(), reflect.TypeFor[int]())}
	objects, _ := parseContainers[jsonObject]('{', keysType.reencodeValue([]byte("{"+string(quoted)+":0}")))
	for key := range objects[0] {
		return key, newJSONType(t.goType.Key()).isUnknownEnumValue(quoted, nil)
	}
	return name, false
}
