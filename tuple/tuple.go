// Package tuple encodes sequences of values as keys whose byte order is the
// order of the values, element by element.
//
// An element is a string, a byte slice or array, a boolean, an integer, a float
// or a [time.Time], or a type defined from one of the first five. A struct stands
// for its fields, in order. Integers of all sizes and signs share one order.
// Times compare as instants, and decode in UTC. -0 encodes as 0, and every NaN
// as one value above +Inf.
//
// The key of a tuple is a prefix of exactly the keys of the tuples that start
// with its elements, so a key also serves as a ledger.Query prefix.
package tuple

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// Tuple is a sequence of elements, such as Tuple{"acme", 42}.
type Tuple []any

// TextPrefix can be the last element of a Tuple. It stands for every string that starts
// with it. Such a tuple selects keys; it cannot be decoded.
type TextPrefix string

// EncodeTuple returns the key of t. It fails with ledger.ErrInvalidArgument for an element of an unsupported type.
func EncodeTuple(t Tuple) (string, error) {
	values, fields, err := listValues(t)
	return encodeValues(t, values, fields), err
}

// EncodePrefix is EncodeTuple that also fails unless the elements of prefix have the first of types,
// which are as in Codec.GetElementTypes. It converts between integers and floats where that is exact.
func EncodePrefix(prefix Tuple, types []string) (string, error) {
	targets := make([]field, len(types))
	for index, name := range types {
		targets[index].kind = kind(name)
	}
	return encodeConverted(prefix, targets, false)
}

// listValues returns the elements of t, with the fields of each struct in its place, and their types.
func listValues(t Tuple) (values []reflect.Value, allFields []field, err error) {
	for index, element := range t {
		if _, isPrefix := element.(TextPrefix); isPrefix && index != len(t)-1 {
			return nil, nil, fmt.Errorf("%w: element %d of the tuple is a TextPrefix and is not the last", failure.ErrInvalidArgument, index)
		}
		fields, err := listFields(reflect.TypeOf(element), nil)
		if err != nil {
			return nil, nil, fmt.Errorf("element %d of the tuple: %w", index, err)
		}
		for _, f := range fields {
			values = append(values, f.selectValue(reflect.ValueOf(element)))
		}
		allFields = append(allFields, fields...)
	}
	return values, allFields, nil
}

// encodeValues returns the key of the values of t, which have the kinds of the first of fields.
func encodeValues(t Tuple, values []reflect.Value, fields []field) string {
	var key []byte
	for index, value := range values {
		if prefix, isPrefix := t[len(t)-1].(TextPrefix); isPrefix && index == len(values)-1 {
			return string(appendEscaped(append(key, tagString), string(prefix)))
		}
		key = appendValue(key, fields[index].kind, value)
	}
	return string(key)
}

// DecodeTuple returns the elements of key as values of type string, []byte, bool,
// int64, float64 and time.Time. An integer above math.MaxInt64 is a uint64.
func DecodeTuple(key string) (Tuple, error) {
	var t Tuple
	for rest := key; rest != ""; {
		var decoded element
		var isValid bool
		if decoded, rest, isValid = decodeElement(rest); !isValid {
			return nil, fmt.Errorf("%w: element %d of tuple key %q is malformed", failure.ErrInvalidArgument, len(t), key)
		}
		t = append(t, decoded.getValue())
	}
	return t, nil
}

// CutElements splits key after its first count elements. found is false if it has fewer.
func CutElements(key string, count int) (before, after string, found bool) {
	after = key
	for range count {
		if _, after, found = decodeElement(after); !found {
			return key, "", false
		}
	}
	return key[:len(key)-len(after)], after, true
}

// ListElementTypes names the types of the elements with which key starts, as Codec.GetElementTypes does.
func ListElementTypes(key string) (types []string) {
	for {
		decoded, rest, isValid := decodeElement(key)
		if !isValid {
			return types
		}
		types, key = append(types, string(decoded.kind)), rest
	}
}

// String formats t as ("acme", 42).
func (t Tuple) String() string {
	texts := make([]string, len(t))
	for index, element := range t {
		switch element.(type) {
		case string, []byte:
			texts[index] = fmt.Sprintf("%q", element)
		default:
			texts[index] = fmt.Sprint(element)
		}
	}
	return "(" + strings.Join(texts, ", ") + ")"
}
