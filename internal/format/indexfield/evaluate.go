package indexfield

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/tuple"
)

// ComputeValues returns the encoded index values, distinct and in order, of the record with a tuple key and a JSON value.
// An absent or null member has the zero value. With isSparse, it omits an index value if all
// its fields from the record's value are zero or, if it has only fields from the key, if all those are.
func (d *Definition) ComputeValues(key, value string, isSparse bool) (values []string, err error) {
	var root gjson.Result
	if d.usesValue {
		if !gjson.Valid(value) {
			return nil, errors.New("the value is not JSON")
		}
		root = gjson.Parse(value)
	}
	err = visitPath(root, d.sharedPath, func(shared gjson.Result) error {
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
				hasNonzeroField = hasNonzeroField || encoded != zero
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

// visitPath calls visit with each JSON value at path in value: exactly once, unless path has a multivalued step.
func visitPath(value gjson.Result, path []step, visit func(gjson.Result) error) (err error) {
	for position, s := range path {
		if value.Type != gjson.Null && (value.Type != gjson.JSON || value.IsArray() != (s.kind == stepEachElement)) {
			return fmt.Errorf("the JSON value before the step %s%s is of another kind", s.kind, s.name)
		}
		if !s.isMultivalued() {
			value = findMember(value, s)
			continue
		}
		if value.Type != gjson.Null {
			value.ForEach(func(name, child gjson.Result) bool {
				if s.kind == stepEachMapKey {
					child = name
				}
				err = visitPath(child, path[position+1:], visit)
				return err == nil
			})
		}
		return err
	}
	return visit(value)
}

// findMember takes the last of several members with one name, as encoding/json does.
func findMember(object gjson.Result, s step) (found gjson.Result) {
	if !object.IsObject() {
		return found
	}
	isExact := false
	for name, member := range object.ForEach {
		if name.Str == s.name {
			found, isExact = member, true
		} else if !isExact && s.kind == stepField && strings.EqualFold(name.Str, s.name) {
			found = member
		}
	}
	return found
}

// encodeElement returns f as a tuple element. shared is the current value at Definition.sharedPath in root.
func (f *Field) encodeElement(key string, root, shared gjson.Result) (encoded string, err error) {
	if f.isInKey {
		return f.encodeKeyElement(key)
	}
	sharedLength := len(f.getSharedPath())
	if sharedLength > 0 {
		root = shared
	}
	err = visitPath(root, f.path[sharedLength:], func(value gjson.Result) (err error) {
		encoded, err = f.encodeJSON(value)
		return err
	})
	return encoded, err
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

var stringCodec, _ = tuple.NewCodec[string]()

// zeroTexts has the text of the zero value of each element type that tupletext.ParseElement converts.
var zeroTexts = map[string]string{"integer": "0", "float": "0", "boolean": "false", "time": time.Time{}.Format(time.RFC3339)}

// encodeJSON converts a JSON value to the element type of f. A number or boolean may be in quotes.
func (f *Field) encodeJSON(value gjson.Result) (string, error) {
	text := zeroTexts[f.elementType]
	if value.Type != gjson.Null {
		text = jsontype.UnquoteScalar(value.Raw)
	}
	var element any
	var err error
	switch {
	case f.elementType == "string" && (value.Type == gjson.String || value.Type == gjson.Null):
		return stringCodec.EncodeKey(f.transformText(text, false)), nil
	case f.elementType == "bytes":
		content := make([]byte, f.size)
		if value.Type != gjson.Null {
			err = json.Unmarshal([]byte(value.Raw), &content)
		}
		element = content
	case f.isFloat32():
		element, err = strconv.ParseFloat(text, 32)
	case zeroTexts[f.elementType] != "":
		element, err = tupletext.ParseElement(text, f.elementType)
	}
	if element == nil || err != nil {
		return "", fmt.Errorf("the stored JSON is not of type %s", f.elementType)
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
