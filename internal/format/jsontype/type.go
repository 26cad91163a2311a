// Package jsontype describes how encoding/json maps a Go type to JSON. It uses only reflection, and calls no method of the type.
package jsontype

import (
	"cmp"
	"encoding"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// Type is the Go type of one JSON value, without its pointers. The zero Type is unknown.
type Type struct {
	Go        reflect.Type
	IsPointer bool
}

// NewType returns the Type of goType.
func NewType(goType reflect.Type) Type {
	t := Type{Go: goType}
	for t.Go.Kind() == reflect.Pointer && t.Go.Name() == "" { // A named pointer type can be its own element.
		t = Type{t.Go.Elem(), true}
	}
	return t
}

// HasKind reports whether t is known and has one of kinds.
func (t Type) HasKind(kinds ...reflect.Kind) bool {
	return t.Go != nil && slices.Contains(kinds, t.Go.Kind())
}

// HasMethods reports whether a pointer to t implements Interface.
func HasMethods[Interface any](t Type) bool {
	return t.Go != nil && reflect.PointerTo(t.Go).Implements(reflect.TypeFor[Interface]())
}

// HasOwnDecoder reports whether t has UnmarshalJSON or UnmarshalText.
func (t Type) HasOwnDecoder() bool {
	return HasMethods[json.Unmarshaler](t) || HasMethods[encoding.TextUnmarshaler](t)
}

// HasOwnEncoder reports whether t has MarshalJSON or MarshalText.
func (t Type) HasOwnEncoder() bool {
	return HasMethods[json.Marshaler](t) || HasMethods[encoding.TextMarshaler](t)
}

// GetElementType returns the element type of a slice, array or map. The parts of a decoded interface are interfaces too.
func (t Type) GetElementType() Type {
	if t.HasKind(reflect.Interface) {
		return t
	}
	if t.HasKind(reflect.Slice, reflect.Array, reflect.Map) {
		return NewType(t.Go.Elem())
	}
	return Type{}
}

// Field is a struct field that is a member of the struct's JSON object.
type Field struct {
	// Name is the name of the member.
	Name, GoName string
	Type         Type
	Tag          reflect.StructTag
	// Selector is the Go selector of the field with a final dot, such as "Base.ID.".
	// PointerSelector is its prefix up to the last embedded pointer, or empty if there is none.
	Selector, PointerSelector string
	// rank is lowest for the field that hides the others with its Name.
	rank int
}

// IsQuoted reports whether the field has the option "string".
func (f Field) IsQuoted() bool {
	return slices.Contains(strings.Split(f.Tag.Get("json"), ",")[1:], "string")
}

// fieldCache maps a reflect.Type to its []Field.
var fieldCache sync.Map

// ListFields returns the fields of a struct, including promoted ones. The caller must not modify the result.
func (t Type) ListFields() []Field {
	if !t.HasKind(reflect.Struct) {
		return nil
	}
	if cached, isCached := fieldCache.Load(t.Go); isCached {
		return cached.([]Field)
	}
	candidates := listCandidates(Field{Type: t}, nil)
	fields := slices.DeleteFunc(slices.Clone(candidates), func(field Field) bool {
		return slices.ContainsFunc(candidates, func(other Field) bool {
			return other.Name == field.Name && other.Selector != field.Selector && other.rank <= field.rank
		})
	})
	fieldCache.Store(t.Go, fields)
	return fields
}

// listCandidates returns the fields of parent, which is embedded in ancestors, including hidden ones.
func listCandidates(parent Field, ancestors []reflect.Type) (fields []Field) {
	if slices.Contains(ancestors, parent.Type.Go) {
		return nil
	}
	for declared := range parent.Type.Go.Fields() {
		tagName := getTagName(declared.Tag)
		field := Field{
			Name: cmp.Or(tagName, declared.Name), GoName: declared.Name, Type: NewType(declared.Type), Tag: declared.Tag,
			Selector: parent.Selector + declared.Name + ".", PointerSelector: parent.PointerSelector, rank: 2 * len(ancestors),
		}
		if tagName == "" {
			field.rank++
		}
		switch isEmbeddedStruct := declared.Anonymous && field.Type.HasKind(reflect.Struct); {
		case declared.Tag.Get("json") == "-" || !declared.IsExported() && !isEmbeddedStruct:
		case isEmbeddedStruct && tagName == "":
			if field.Type.IsPointer {
				field.PointerSelector = field.Selector
			}
			fields = append(fields, listCandidates(field, append(ancestors, parent.Type.Go))...)
		default:
			fields = append(fields, field)
		}
	}
	return fields
}

// getTagName returns the member name in tag, or "" if encoding/json ignores it.
func getTagName(tag reflect.StructTag) string {
	name, _, _ := strings.Cut(tag.Get("json"), ",")
	if strings.ContainsAny(name, "\"'`\\") || strings.ContainsFunc(name, func(r rune) bool {
		return (r < ' ' || r > '~') && !unicode.IsLetter(r) && !unicode.IsDigit(r)
	}) {
		return ""
	}
	return name
}

// FindField returns the field into which encoding/json decodes the member called name.
func (t Type) FindField(name string) (found Field, isFound bool) {
	for _, field := range t.ListFields() {
		if field.Name == name {
			return field, true
		}
		if !isFound && strings.EqualFold(field.Name, name) {
			found, isFound = field, true
		}
	}
	return found, isFound
}

// GetMemberType returns the element type of a map, or the type of the field for the member called name.
func (t Type) GetMemberType(name string) Type {
	if t.HasKind(reflect.Map, reflect.Interface) {
		return t.GetElementType()
	}
	field, _ := t.FindField(name)
	return field.Type
}
