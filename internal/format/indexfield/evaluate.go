package indexfield

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/tuple"
)

// ComputeValues returns the encoded index values, distinct and in order, of the record with a tuple key and a JSON value.
// An absent or null member has the zero value. With isSparse, it omits an index value if all
// its fields from the record's value are zero or, if it has only fields from the key, if all those are.
func (d *Definition) ComputeValues(key, value string, isSparse bool) (values []string, err error) {
	var root occurrences
	if d.usesValue {
		if !gjson.Valid(value) {
			return nil, errors.New("the value is not JSON")
		}
		root = occurrences{gjson.Parse(value)}
	}
	err = visitPath(root, d.sharedPath, func(shared occurrences) error {
		var indexValue string
		hasNonzeroField := false
		for position := range d.fields {
			field := &d.fields[position]
			encoded, err := field.encodeElement(key, root, shared)
			if err != nil {
				return fmt.Errorf("field %v: %w", field, err)
			}
			if isSparse && field.isInKey != d.usesValue {
				zero, _ := field.encodeJSON(gjson.Result{}) // encodeElement has accepted the element type.
				hasNonzeroField = hasNonzeroField || encoded != zero && encoded != encodedEmptyText
			}
			indexValue += encoded //nolint:modernize // Most indexes have one field, which this does not copy.
		}
		if !isSparse || hasNonzeroField {
			values = append(values, indexValue)
		}
		return nil
	})
	slices.Sort(values)
	return slices.Compact(values), err
}

// CheckNotation refuses a new value with a field of d in a notation that encoding/json neither writes nor decodes, such as "5" for an int.
// ComputeValues accepts that in stored values, which an earlier version of the Go type may have written.
func (d *Definition) CheckNotation(value string) error {
	if !gjson.Valid(value) {
		return nil // ComputeValues reports this.
	}
	for position := range d.fields {
		field := &d.fields[position]
		if field.isInKey || len(field.path) > 0 && field.path[len(field.path)-1].kind == stepEachMapKey {
			continue
		}
		err := visitPath(occurrences{gjson.Parse(value)}, field.path, func(values occurrences) error {
			if slices.ContainsFunc(values, func(value gjson.Result) bool { return !field.hasNotation(value) }) {
				return fmt.Errorf("the JSON is not valid Unicode, or not of type %s", field.describeNotation())
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("field %v: %w", field, err)
		}
	}
	return nil
}

func (f *Field) describeNotation() string {
	if f.isQuoted {
		return f.elementType + " in quotes"
	}
	return f.elementType
}

// hasNotation reports whether encoding/json decodes value into the kind of Go type that f has.
func (f *Field) hasNotation(value gjson.Result) bool {
	if value.Type == gjson.Null {
		return true
	}
	if !jsonl.IsValidUnicode([]byte(value.Raw)) { // The decoder would replace a part of it by U+FFFD.
		return false
	}
	if f.isQuoted {
		if value.Type != gjson.String || !gjson.Valid(value.Str) {
			return false
		}
		value = gjson.Parse(value.Str)
	}
	switch f.elementType {
	case "integer", "float":
		return value.Type == gjson.Number
	case "boolean":
		return value.IsBool()
	case "time":
		return new(time.Time).UnmarshalJSON([]byte(value.Raw)) == nil
	}
	return f.size == 0 || value.IsArray()
}

// encodeElement returns f as a tuple element. shared is the current variable at Definition.sharedPath in root.
func (f *Field) encodeElement(key string, root, shared occurrences) (encoded string, err error) {
	if f.isInKey {
		return f.encodeKeyElement(key)
	}
	sharedLength := len(f.getSharedPath())
	if sharedLength > 0 {
		root = shared
	}
	err = visitPath(root, f.path[sharedLength:], func(values occurrences) (err error) {
		encoded, err = f.encodeOccurrences(values)
		return err
	})
	return encoded, err
}

// encodeOccurrences converts the last of values. If that is null, an earlier one may remain in effect, so it must be zero too.
func (f *Field) encodeOccurrences(values occurrences) (string, error) {
	last := values.getLast()
	encoded, err := f.encodeJSON(last)
	// An element of a byte array can be null too.
	if err != nil || len(values) < 2 || last.Type != gjson.Null && (!last.IsArray() || !strings.Contains(last.Raw, "null")) {
		return encoded, err
	}
	for _, value := range values {
		if earlier, _ := f.encodeJSON(value); value.Type != gjson.Null && earlier != encoded {
			return "", errAmbiguous
		}
	}
	return encoded, nil
}

func (f *Field) encodeKeyElement(key string) (string, error) {
	_, rest, _ := tuple.CutElements(key, f.keyPosition)
	encoded, _, _ := tuple.CutElements(rest, 1)
	if types := tuple.ListElementTypes(encoded); len(types) != 1 || types[0] != f.elementType {
		return "", fmt.Errorf("the key has no such element of type %s", f.elementType)
	}
	if len(f.transforms) == 0 {
		return encoded, nil
	}
	text, err := stringCodec.DecodeKey(encoded)
	return stringCodec.EncodeKey(f.transformText(text, false)), err
}

var (
	stringCodec, _   = tuple.NewCodec[string]()
	encodedEmptyText = stringCodec.EncodeKey("")
)

// zeroTexts has the text of the zero value of each element type that tupletext.ParseElement converts.
var zeroTexts = map[string]string{"integer": "0", "float": "0", "boolean": "false", "time": time.Time{}.Format(time.RFC3339)}

// encodeJSON converts a JSON value to the element type of f. A number or boolean may be in quotes.
func (f *Field) encodeJSON(value gjson.Result) (string, error) {
	text := cmp.Or(f.zeroText, zeroTexts[f.elementType])
	if value.Type != gjson.Null {
		text = jsontype.UnquoteScalar(value.Raw)
	}
	var element any
	var err error
	switch {
	case f.elementType == "string" && (value.Type == gjson.String || value.Type == gjson.Null):
		return stringCodec.EncodeKey(f.transformText(text, false)), nil
	case f.elementType == "bytes":
		content := []byte{}
		if value.Type != gjson.Null {
			err = json.Unmarshal([]byte(value.Raw), &content)
		}
		if f.size > 0 { // An array drops further elements, and has zeros for missing ones.
			content = append(content, make([]byte, f.size)...)[:f.size]
		}
		element = content
	case f.isFloat32():
		element, err = strconv.ParseFloat(text, 32)
	case zeroTexts[f.elementType] != "":
		element, err = tupletext.ParseElement(text, f.elementType)
	}
	if element == nil || err != nil {
		return "", fmt.Errorf("the JSON is not of type %s", f.elementType)
	}
	return tuple.EncodeTuple(tuple.Tuple{element})
}

const float32Size = 4

func (f *Field) isFloat32() bool { return f.elementType == "float" && f.size == float32Size }

// NormalizeBound applies the transforms and the precision of the fields to encoded, so that a lookup finds what a record with that
// content has in the index. encoded is a value of the index or its first elements, or those and textPrefix, if that is not nil.
func (d *Definition) NormalizeBound(encoded string, textPrefix *tuple.TextPrefix) (string, error) {
	if !slices.ContainsFunc(d.fields, func(field Field) bool { return len(field.transforms) > 0 || field.isFloat32() }) {
		return encoded, nil
	}
	complete, _, _ := tuple.CutElements(encoded, len(tuple.ListElementTypes(encoded)))
	elements, err := tuple.DecodeTuple(complete)
	if err != nil {
		return "", err
	}
	for position, element := range elements {
		switch field := &d.fields[position]; value := element.(type) {
		case string:
			elements[position] = field.transformText(value, false)
		case float64:
			if rounded := float32(value); field.isFloat32() && rounded != 0 && !math.IsInf(float64(rounded), 0) {
				elements[position] = rounded
			}
		}
	}
	if textPrefix != nil {
		elements = append(elements, tuple.TextPrefix(d.fields[len(elements)].transformText(string(*textPrefix), true)))
	}
	return tuple.EncodeTuple(elements)
}

// ListFormerValues returns the other results that WithoutZeroTexts can have for a record with the index value encoded.
func (d *Definition) ListFormerValues(encoded string) []string {
	values := []string{""}
	for _, field := range d.fields {
		var element string
		element, encoded, _ = tuple.CutElements(encoded, 1)
		isZeroText := field.zeroText != "" && element == stringCodec.EncodeKey(field.transformText(field.zeroText, false))
		for position := range values {
			if isZeroText {
				values = append(values, values[position]+encodedEmptyText)
			}
			values[position] += element
		}
	}
	return values[1:]
}
