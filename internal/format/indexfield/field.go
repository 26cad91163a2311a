// Package indexfield defines the fields of a declared index, and computes its values from a record's tuple key and stored JSON.
//
// Invariant: the text of a Definition determines its results, in every release and with every Go version.
// A change of any result needs a new name or version in that text.
package indexfield

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// stepKind is the text with which a step starts.
type stepKind string

const (
	// stepField selects the members with a name in any letter case. The struct has no other field with such a name.
	stepField stepKind = "."
	// stepMapElement selects the member with exactly a name.
	stepMapElement stepKind = "/"
	// stepIntegerKey selects the member whose name is an integer in any decimal notation, such as "80" or "080".
	stepIntegerKey  stepKind = "#"
	stepEachElement stepKind = "[]"
	stepEachMapKey  stepKind = "{}"
)

type step struct {
	kind stepKind
	name string
	// length is that of a Go array, and 0 for a slice.
	length int
}

func (s step) isMultivalued() bool { return s.kind == stepEachElement || s.kind == stepEachMapKey }

// Field is one element of an index value.
type Field struct {
	// elementType is as in tuple.Codec.GetElementTypes.
	elementType string
	// A field is either the element keyPosition of the record's key, or at path in its value.
	isInKey     bool
	keyPosition int
	path        []step
	// size is 4 for a float32, the length of a byte array, and otherwise 0.
	size int
	// isQuoted means that a number or boolean has the JSON option "string".
	isQuoted   bool
	transforms []Transform
	// zeroText is the result of MarshalText for the zero value of the field's type, which an absent or null member has. It needs format 4.
	zeroText string
	// decoder is not a part of the definition's text, because no index value depends on it. It is known only if isResolved is set.
	decoder    Decoder
	isResolved bool
}

// getSharedPath returns the path up to its last multivalued step.
func (f *Field) getSharedPath() []step {
	path := f.path
	for len(path) > 0 && !path[len(path)-1].isMultivalued() {
		path = path[:len(path)-1]
	}
	return path
}

const quotedText = "quoted"

var plainNamePattern = regexp.MustCompile(`^[\w-]+$`)

func (f *Field) String() string {
	var text strings.Builder
	if f.isInKey {
		fmt.Fprintf(&text, "key%d", f.keyPosition)
	} else {
		text.WriteString("value")
	}
	for _, s := range f.path {
		if text.WriteString(string(s.kind)); s.isMultivalued() {
			if s.length > 0 {
				text.WriteString(strconv.Itoa(s.length))
			}
			continue
		}
		if plainNamePattern.MatchString(s.name) {
			text.WriteString(s.name)
		} else {
			text.WriteString(strconv.QuoteToASCII(s.name))
		}
	}
	if f.size != 0 {
		fmt.Fprintf(&text, ":%d", f.size)
	}
	if f.isQuoted {
		text.WriteString(":" + quotedText)
	}
	if f.zeroText != "" {
		text.WriteString("=" + strconv.QuoteToASCII(f.zeroText))
	}
	for _, transform := range f.transforms {
		text.WriteString("|" + string(transform))
	}
	return text.String()
}

// Definition is the fields of one index. It is immutable.
type Definition struct {
	fields []Field
	// sharedPath selects the JSON values of which each gives one index value. It is empty unless the index is multivalued.
	sharedPath []step
	usesValue  bool
	text       string
	decoders   []Decoder
	// former is nil unless a field has a zeroText.
	former *Definition
}

// NewDefinition combines fields. The multivalued ones must be in the elements of one array.
func NewDefinition(fields []Field) (*Definition, error) {
	d := &Definition{fields: fields}
	var texts []string
	for _, field := range fields {
		if path := field.getSharedPath(); len(path) > 0 {
			if d.sharedPath != nil && !slices.Equal(path, d.sharedPath) {
				return nil, fmt.Errorf("field %v is in another array than an earlier field", &field)
			}
			d.sharedPath = path
		}
		if field.zeroText != "" && field.elementType != "string" {
			return nil, fmt.Errorf("field %v of type %s has a zero text", &field, field.elementType)
		}
		for _, transform := range field.transforms {
			if transformFunctions[transform] == nil || field.elementType != "string" {
				return nil, fmt.Errorf("this release has no transform %q for field %v of type %s", transform, &field, field.elementType)
			}
		}
		texts, d.usesValue = append(texts, field.String()), d.usesValue || !field.isInKey
	}
	d.text = strings.Join(texts, ",")
	if slices.ContainsFunc(fields, func(field Field) bool {
		return field.decoder != DecoderPlain || field.isResolved && !field.isInKey
	}) {
		for _, field := range fields {
			d.decoders = append(d.decoders, field.decoder)
		}
	}
	if !slices.ContainsFunc(fields, func(field Field) bool { return field.zeroText != "" }) {
		return d, nil
	}
	formerFields := slices.Clone(fields)
	for position := range formerFields {
		formerFields[position].zeroText = ""
	}
	var err error
	d.former, err = NewDefinition(formerFields)
	return d, err
}

// WithoutZeroTexts returns the definition that the fields of d have before format 4. That is d, which may be nil, if they do not differ.
func (d *Definition) WithoutZeroTexts() *Definition {
	if d == nil || d.former == nil {
		return d
	}
	return d.former
}

// String returns the stored form of d, such as "key0,value.emails[]|lower@1".
func (d *Definition) String() string { return d.text }

// IsMultivalued reports whether a record can have any number of values.
func (d *Definition) IsMultivalued() bool { return d.sharedPath != nil }

// UsesValue reports whether a field is in the record's value, which must then be JSON.
func (d *Definition) UsesValue() bool { return d.usesValue }

var tokenPattern = regexp.MustCompile(`(,value|,key|\[\]|\{\}|[./#:|=])("(?:[^"\\]|\\.)*"|[\w@-]*)`)

// maxSize is above the length of any array that fits into an index.
const maxSize = 1 << 16

// ParseDefinition reverses Definition.String for an index with elementTypes.
func ParseDefinition(text string, elementTypes []string) (*Definition, error) {
	errMalformed := errors.New("the fields are malformed, or need a newer release")
	var fields []Field
	for _, token := range tokenPattern.FindAllStringSubmatch(","+text, -1) {
		operator, operand := token[1], token[2]
		number, _ := strconv.Atoi(operand) // The final comparison of the texts detects a malformed number.
		if number = min(max(number, 0), maxSize); operator[0] == ',' && len(fields) < len(elementTypes) {
			fields = append(fields, Field{elementType: elementTypes[len(fields)], isInKey: operator == ",key", keyPosition: number})
			continue
		}
		if operator[0] == ',' || len(fields) == 0 {
			return nil, errMalformed
		}
		switch field := &fields[len(fields)-1]; operator {
		case ":":
			field.size, field.isQuoted = max(field.size, number), operand == quotedText
		case string(stepEachElement):
			field.path = append(field.path, step{kind: stepEachElement, length: number})
		case "=":
			field.zeroText, _ = strconv.Unquote(operand) // The final comparison detects a malformed text.
		case "|":
			field.transforms = append(field.transforms, Transform(operand))
		default:
			if name, err := strconv.Unquote(operand); err == nil {
				operand = name
			}
			field.path = append(field.path, step{kind: stepKind(operator), name: operand})
		}
	}
	d, err := NewDefinition(fields)
	if err == nil && (d.text != text || len(fields) != len(elementTypes)) {
		return nil, errMalformed
	}
	return d, err
}
