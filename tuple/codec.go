package tuple

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// Codec encodes and decodes the values of one key type. It is safe for concurrent use.
type Codec[K any] struct{ fields []field }

// NewCodec returns the Codec of K, which is an element type or a struct of them
// with only exported fields. Any other type gives ledger.ErrInvalidArgument.
func NewCodec[K any]() (*Codec[K], error) {
	fields, err := listFields(reflect.TypeFor[K](), nil)
	if err != nil {
		return nil, err
	}
	return &Codec[K]{fields}, nil
}

// GetElementTypes names the types of K's elements: "string", "bytes", "integer", "float", "boolean" or "time".
func (c *Codec[K]) GetElementTypes() []string { return listKinds(c.fields) }

// EncodeKey returns the key of value.
func (c *Codec[K]) EncodeKey(value K) string {
	var buffer [64]byte
	return string(appendFields(buffer[:0], c.fields, reflect.ValueOf(&value).Elem()))
}

// EncodePrefix is EncodeTuple that also fails unless prefix has the types of K's first elements. It converts
// between integers and floats where that is exact, and rounds a number for a float32 as an assignment of a constant does.
func (c *Codec[K]) EncodePrefix(prefix Tuple) (string, error) {
	return encodeConverted(prefix, c.fields, false)
}

// EncodeBound is EncodePrefix for the start or end of a range. It accepts bytes of any length for a byte array.
func (c *Codec[K]) EncodeBound(bound Tuple) (string, error) {
	return encodeConverted(bound, c.fields, true)
}

// DecodeKey reads what EncodeKey wrote. It fails with ledger.ErrInvalidArgument if key does not fit K.
func (c *Codec[K]) DecodeKey(key string) (K, error) {
	var value, zero K
	root, rest := reflect.ValueOf(&value).Elem(), key
	for index, f := range c.fields {
		var decoded element
		var isValid bool
		if decoded, rest, isValid = decodeElement(rest); !isValid || decoded.kind != f.kind || !setValue(f.selectValue(root), decoded) {
			return zero, fmt.Errorf("%w: element %d of tuple key %q does not fit %T", failure.ErrInvalidArgument, index, key, zero)
		}
	}
	if rest != "" {
		return zero, fmt.Errorf("%w: tuple key %q has more elements than %T", failure.ErrInvalidArgument, key, zero)
	}
	return value, nil
}

// field locates one element in a value. path is empty if the value is the element.
type field struct {
	kind kind
	path []int
	// goType is nil in a stored schema.
	goType reflect.Type
}

func (f field) selectValue(root reflect.Value) reflect.Value {
	if len(f.path) == 0 {
		return root
	}
	return root.FieldByIndex(f.path)
}

func listKinds(fields []field) []string {
	kinds := make([]string, len(fields))
	for index, f := range fields {
		kinds[index] = string(f.kind)
	}
	return kinds
}

func findKind(valueType reflect.Type) (kind, bool) {
	switch valueType.Kind() {
	case reflect.String:
		return kindString, true
	case reflect.Slice, reflect.Array:
		return kindBytes, valueType.Elem() == reflect.TypeFor[byte]()
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64,
		reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return kindInteger, true
	case reflect.Float32, reflect.Float64:
		return kindFloat, true
	case reflect.Bool:
		return kindBoolean, true
	default:
		return kindTime, valueType == reflect.TypeFor[time.Time]()
	}
}

// listFields returns the elements of valueType, which is at path in its root.
func listFields(valueType reflect.Type, path []int) (fields []field, err error) {
	if valueType == nil {
		return nil, fmt.Errorf("%w: nil cannot be part of a key", failure.ErrInvalidArgument)
	}
	if elementKind, isElement := findKind(valueType); isElement {
		return []field{{elementKind, path, valueType}}, nil
	}
	if valueType.Kind() != reflect.Struct {
		return nil, fmt.Errorf("%w: type %v cannot be part of a key", failure.ErrInvalidArgument, valueType)
	}
	for member := range valueType.Fields() {
		if !member.IsExported() {
			return nil, fmt.Errorf("%w: field %s of key type %v is not exported", failure.ErrInvalidArgument, member.Name, valueType)
		}
		memberFields, err := listFields(member.Type, slices.Concat(path, member.Index))
		if err != nil {
			return nil, err
		}
		fields = append(fields, memberFields...)
	}
	return fields, nil
}

func appendFields(key []byte, fields []field, root reflect.Value) []byte {
	for _, f := range fields {
		key = appendValue(key, f.kind, f.selectValue(root))
	}
	return key
}

func appendValue(key []byte, valueKind kind, value reflect.Value) []byte {
	switch valueKind {
	case kindString:
		return appendText(key, tagString, value.String())
	case kindBytes:
		content := make([]byte, value.Len())
		reflect.Copy(reflect.ValueOf(content), value)
		return appendText(key, tagBytes, string(content))
	case kindInteger:
		switch {
		case value.CanUint():
			return appendInteger(key, value.Uint(), false)
		case value.Int() < 0:
			return appendInteger(key, -uint64(value.Int()), true)
		}
		return appendInteger(key, uint64(value.Int()), false)
	case kindFloat:
		return binary.BigEndian.AppendUint64(append(key, tagFloat), getOrderedBits(value.Float()))
	case kindBoolean:
		if value.Bool() {
			return append(key, tagTrue)
		}
		return append(key, tagFalse)
	default:
		instant, _ := reflect.TypeAssert[time.Time](value)
		return appendTime(key, instant)
	}
}

// setValue stores decoded in destination, and reports whether it fits.
func setValue(destination reflect.Value, decoded element) bool {
	switch decoded.kind {
	case kindString:
		destination.SetString(strings.Clone(decoded.text)) // The key may be part of a large buffer.
	case kindBytes:
		if destination.Kind() == reflect.Array {
			copy(destination.Bytes(), decoded.text)
			return destination.Len() == len(decoded.text)
		}
		destination.SetBytes([]byte(decoded.text))
	case kindInteger:
		if destination.CanUint() {
			destination.SetUint(decoded.magnitude)
			return !decoded.isNegative && !destination.OverflowUint(decoded.magnitude)
		}
		number, fits := decoded.getInt64()
		destination.SetInt(number)
		return fits && !destination.OverflowInt(number)
	case kindFloat:
		destination.SetFloat(decoded.float)
		return getOrderedBits(destination.Float()) == getOrderedBits(decoded.float)
	case kindBoolean:
		destination.SetBool(decoded.boolean)
	default:
		destination.Set(reflect.ValueOf(decoded.time))
	}
	return true
}
