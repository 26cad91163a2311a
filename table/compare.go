package table

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
)

// difference is where, and why, a decoded value differs from the original. path is in Go syntax.
type difference struct{ path, reason string }

func (d *difference) addParent(path string) *difference {
	d.path = path + d.path
	return d
}

// comparison compares a value with its copy from a JSON round trip.
type comparison struct {
	// visited ends cycles, which a type that decodes itself can have.
	visited map[pointerPair]bool
}

type pointerPair struct {
	original, decoded unsafe.Pointer
	pointerType       reflect.Type
}

// findDifference returns nil if original and decoded, which have one type, are equal.
func (c *comparison) findDifference(original, decoded reflect.Value) *difference {
	// The structure of a time includes time.Local, which another goroutine may be initializing.
	if instant, isTime := getTime(original); isTime {
		if other, _ := getTime(decoded); !instant.Equal(other) {
			return &difference{reason: fmt.Sprintf("the time %v decodes as %v", instant, other)}
		}
		return nil
	}
	found := c.compareStructure(original, decoded)
	if found != nil && isEquivalent(original, decoded) {
		return nil
	}
	return found
}

func (c *comparison) compareStructure(original, decoded reflect.Value) *difference {
	switch original.Kind() {
	case reflect.Struct:
		return c.compareFields(makeAddressable(original), makeAddressable(decoded))
	case reflect.Pointer, reflect.Interface:
		return c.compareTargets(original, decoded)
	case reflect.Slice, reflect.Array, reflect.Map:
		return c.compareElements(original, decoded)
	case reflect.Func:
		if original.IsNil() == decoded.IsNil() {
			return nil
		}
	default:
		if original.Equal(decoded) || !original.Equal(original) && !decoded.Equal(decoded) { //nolint:gocritic // The repeated argument detects NaN.
			return nil
		}
	}
	if original.Kind() == reflect.String && !utf8.ValidString(original.String()) {
		return &difference{reason: "the string is not valid UTF-8; use []byte for other bytes"}
	}
	return &difference{reason: fmt.Sprintf("it decodes as another %v", original.Type())}
}

func (c *comparison) compareFields(original, decoded reflect.Value) *difference {
	for index := range original.NumField() {
		found := c.findDifference(getField(original, index), getField(decoded, index))
		if found == nil {
			continue
		}
		switch field := original.Type().Field(index); {
		case field.Tag.Get("json") == "-":
		case field.IsExported() || field.Anonymous:
			return found.addParent("." + field.Name)
		default:
			return &difference{reason: fmt.Sprintf("the unexported field %s of type %v is not restored; export it, tag it `json:\"-\"` or give the type JSON methods", field.Name, original.Type())}
		}
	}
	return nil
}

func (c *comparison) compareTargets(original, decoded reflect.Value) *difference {
	switch {
	case original.IsNil() && decoded.IsNil():
		return nil
	case original.IsNil() || decoded.IsNil():
		return &difference{reason: fmt.Sprintf("only one of the %v and its decoded form is nil", original.Type())}
	case original.Elem().Type() != decoded.Elem().Type():
		return &difference{reason: fmt.Sprintf("the %v in an interface decodes as %v; use a concrete type", original.Elem().Type(), decoded.Elem().Type())}
	case original.Kind() == reflect.Pointer:
		pair := pointerPair{original.UnsafePointer(), decoded.UnsafePointer(), original.Type()}
		if pair.original == pair.decoded || c.visited[pair] {
			return nil
		}
		if c.visited == nil {
			c.visited = map[pointerPair]bool{}
		}
		c.visited[pair] = true
		defer delete(c.visited, pair)
	}
	return c.findDifference(original.Elem(), decoded.Elem())
}

func (c *comparison) compareElements(original, decoded reflect.Value) *difference {
	switch {
	case original.Type() == reflect.TypeFor[json.RawMessage]() && !bytes.Equal(original.Bytes(), decoded.Bytes()):
		return &difference{reason: "a json.RawMessage loses its whitespace, and nil decodes as null; apply json.Compact and tag the field omitempty, or use []byte"}
	case original.Len() != decoded.Len():
		return &difference{reason: fmt.Sprintf("its %d elements decode as %d", original.Len(), decoded.Len())}
	case original.Kind() == reflect.Map:
		for key, element := range original.Seq2() {
			counterpart := decoded.MapIndex(key)
			if !counterpart.IsValid() {
				return &difference{reason: fmt.Sprintf("the map key %#v decodes as another key", key)}
			}
			if found := c.findDifference(element, counterpart); found != nil {
				return found.addParent(fmt.Sprintf("[%#v]", key))
			}
		}
	case original.Kind() == reflect.Slice && original.Type().Elem().Kind() == reflect.Uint8 && bytes.Equal(original.Bytes(), decoded.Bytes()):
	default:
		for index := range original.Len() {
			if found := c.findDifference(original.Index(index), decoded.Index(index)); found != nil {
				return found.addParent(fmt.Sprintf("[%d]", index))
			}
		}
	}
	return nil
}

func getTime(value reflect.Value) (time.Time, bool) {
	if value.Type() != reflect.TypeFor[time.Time]() {
		return time.Time{}, false
	}
	return reflect.TypeAssert[time.Time](value)
}

func makeAddressable(value reflect.Value) reflect.Value {
	if value.CanAddr() {
		return value
	}
	copied := reflect.New(value.Type()).Elem()
	copied.Set(value)
	return copied
}

// getField returns a field of an addressable struct. Its methods can be called even if it is unexported.
func getField(parent reflect.Value, index int) reflect.Value {
	field := parent.Field(index)
	if field.CanInterface() {
		return field
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// isEquivalent reports whether a type that decodes itself regards two representations as one value, as net.IP and big.Rat do.
func isEquivalent(original, decoded reflect.Value) bool {
	receiver := makeAddressable(original).Addr()
	if !(jsontype.Type{Go: original.Type()}).HasOwnDecoder() {
		return false
	}
	for _, argument := range []reflect.Value{decoded, makeAddressable(decoded).Addr()} {
		if isEqual, exists := callMethod[bool](receiver.MethodByName("Equal"), argument); exists {
			return isEqual
		}
		if order, exists := callMethod[int](receiver.MethodByName("Cmp"), argument); exists {
			return order == 0
		}
	}
	return false
}

// callMethod calls method if it is valid, takes argument and returns a Result.
func callMethod[Result any](method, argument reflect.Value) (result Result, exists bool) {
	if !method.IsValid() || method.Type() != reflect.FuncOf([]reflect.Type{argument.Type()}, []reflect.Type{reflect.TypeFor[Result]()}, false) {
		return result, false
	}
	return reflect.TypeAssert[Result](method.Call([]reflect.Value{argument})[0])
}
