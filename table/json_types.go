package table

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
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
	number, numberErr := strconv.ParseInt(strings.Trim(string(stored), `"`), 10, 64)
	if numberErr == nil && stored[0] == '"' && t.isUnknownEnumValue(bytes.Trim(stored, `"`), known) {
		return true // The field may have the option "string".
	}
	encoded := t.reencodeValue(stored)
	switch {
	case encoded == nil || known != nil && !isEquivalentScalar(encoded, known) || isEquivalentScalar(stored, encoded):
		return false
	case stored[0] == '"': // A type that rejects malformed names may still discard an unknown one.
		return string(encoded) == `""` || isJSONNull(encoded) || bytes.Equal(t.reencodeValue([]byte(`"\u0000"`)), encoded)
	}
	return numberErr == nil && !isJSONContainer(string(encoded)) && string(encoded) != "true" && t.isDefaultOfNumbers(number, encoded)
}

// isDefaultOfNumbers reports whether the type writes encoded for a pair of other numbers.
// Those are small or proportional to number, because a decoder may allocate or loop by its input.
func (t jsonType) isDefaultOfNumbers(number int64, encoded []byte) bool {
	reencodeNumber := func(probe int64) []byte { return t.reencodeValue(strconv.AppendInt(nil, probe, 10)) }
	if next := reencodeNumber(number + 1); encoded[0] == '"' && next != nil && !bytes.Equal(next, encoded) {
		return false // encoded may be the name of number.
	}
	isDefaultOfPair := func(pairs [][2]int64) bool {
		for _, pair := range pairs { // The first that fits the type decides.
			if result := reencodeNumber(pair[0]); result != nil {
				return bytes.Equal(result, encoded) && bytes.Equal(reencodeNumber(pair[1]), encoded)
			}
		}
		return false
	}
	// Either pair may be valid for the type. The second has complementary bits, so that no bit mask decodes it as one value.
	return isDefaultOfPair([][2]int64{{2*number + 1000, 2*number + 999}, {math.MaxUint8, math.MaxUint8 - 1}, {math.MaxInt8, math.MaxInt8 - 1}}) ||
		isDefaultOfPair([][2]int64{{0xaaaaa, 0x55555}, {0x5555, 0x2aaa}})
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
