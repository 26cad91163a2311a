package indexfield

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Source is a field as a program declares it, by the Go names in its key type or value type.
type Source struct {
	IsInKey    bool
	Path       string
	Transforms []Transform
}

// element is one element of a key type.
type element struct {
	path   string
	goType reflect.Type
}

// listElements flattens keyType, which is at path, as package tuple does.
func listElements(keyType reflect.Type, path string) (elements []element) {
	if keyType.Kind() != reflect.Struct || keyType == reflect.TypeFor[time.Time]() {
		return []element{{strings.TrimPrefix(path, "."), keyType}}
	}
	for field := range keyType.Fields() {
		elements = append(elements, listElements(field.Type, path+"."+field.Name)...)
	}
	return elements
}

// ListFloat64Positions returns the positions of the float64 elements of keyType.
func ListFloat64Positions(keyType reflect.Type) (positions []int) {
	for position, e := range listElements(keyType, "") {
		if e.goType.Kind() == reflect.Float64 {
			positions = append(positions, position)
		}
	}
	return positions
}

// describeType returns the tuple element type of goType, or "" if it has none, and its Field.size.
func describeType(goType reflect.Type) (elementType string, size int) {
	encoded, err := tuple.EncodeTuple(tuple.Tuple{reflect.Zero(goType).Interface()})
	if err != nil || goType.Kind() == reflect.Struct && goType != reflect.TypeFor[time.Time]() {
		return "", 0
	}
	if goType.Kind() == reflect.Float32 || goType.Kind() == reflect.Array {
		size = int(goType.Size())
	}
	return strings.Join(tuple.ListElementTypes(encoded), ""), size
}

// ResolveSources checks sources against the Go types of a table and of the index's values, and returns their stored form.
// keyType and indexType are valid for package tuple.
func ResolveSources(sources []Source, keyType, valueType, indexType reflect.Type) (*Definition, error) {
	targets := listElements(indexType, "")
	if len(sources) != len(targets) {
		return nil, fmt.Errorf("it has %d fields, expected an OnField or OnKeyField for each of the %d elements of %v", len(sources), len(targets), indexType)
	}
	fields := make([]Field, len(sources))
	for position, source := range sources {
		field, target := &fields[position], targets[position].goType
		field.isInKey, field.transforms, field.isResolved = source.IsInKey, source.Transforms, true
		field.elementType, field.size = describeType(target)
		names, err := jsontype.SplitPath(source.Path)
		if err != nil {
			return nil, err
		}
		var found reflect.Type
		if source.IsInKey {
			found, err = field.resolveKeyPath(keyType, names)
		} else {
			found, err = field.resolveValuePath(jsontype.NewType(valueType), names, target)
		}
		if err != nil {
			return nil, fmt.Errorf("path %q: %w", source.Path, err)
		}
		if elementType, size := describeType(found); elementType != field.elementType || size != field.size {
			return nil, fmt.Errorf(`path %q has type %v, and element %d of the index has type %v; "[]" selects the elements of a slice`, source.Path, found, position, target)
		}
	}
	return NewDefinition(fields)
}

// resolveKeyPath sets f.keyPosition, and returns the Go type at names.
func (f *Field) resolveKeyPath(keyType reflect.Type, names []string) (reflect.Type, error) {
	found, fullPath := keyType, ""
	for _, name := range names {
		var field reflect.StructField
		if found.Kind() == reflect.Struct {
			field, _ = found.FieldByName(name)
		}
		if field.Index == nil || !field.IsExported() {
			return nil, fmt.Errorf("key type %v has no field %s", found, name)
		}
		for _, index := range field.Index { // A promoted field has several.
			fullPath += "." + found.Field(index).Name
			found = found.Field(index).Type
		}
	}
	f.keyPosition = slices.IndexFunc(listElements(keyType, ""), func(e element) bool { return e.path == strings.TrimPrefix(fullPath, ".") })
	return found, nil
}

// isDynamic reports whether t can hold JSON of more than one element type.
func isDynamic(t jsontype.Type) bool {
	return t.HasKind(reflect.Interface) || t.Go == reflect.TypeFor[json.RawMessage]() || t.Go == reflect.TypeFor[json.Number]()
}

// resolveValuePath sets f.path, and returns a Go type of the JSON at names. That is target if t does not determine it.
func (f *Field) resolveValuePath(t jsontype.Type, names []string, target reflect.Type) (reflect.Type, error) {
	for _, name := range names {
		next, nextType, err := resolveStep(t, name)
		if err != nil {
			return nil, err
		}
		if classifyDecoder(t) != DecoderPlain {
			f.decoder = DecoderCustom
		}
		field, _ := t.FindField(next.name)
		f.isQuoted = field.IsQuoted() && !nextType.HasKind(reflect.Struct, reflect.Slice, reflect.Array, reflect.Interface) &&
			slices.Contains([]string{"integer", "float", "boolean"}, f.elementType)
		f.path, t = append(f.path, next), nextType
	}
	f.decoder = cmp.Or(f.decoder, classifyDecoder(t))
	switch {
	case isDynamic(t):
		return target, nil
	case !t.HasOwnEncoder() || t.Go == reflect.TypeFor[time.Time]():
		return t.Go, nil
	case jsontype.HasMethods[json.Marshaler](t):
		return nil, newOwnEncoderError(t)
	case target != reflect.TypeFor[string]():
		return nil, fmt.Errorf("type %v is stored as the result of its MarshalText, so the index needs type string there, not %v", t.Go, target)
	case !t.IsPointer:
		f.zeroText = marshalText(reflect.Zero(t.Go))
	}
	return target, nil
}

func newOwnEncoderError(t jsontype.Type) error {
	return fmt.Errorf("type %v encodes itself, so its JSON is unknown; store the value in a plain field, or use an index function", t.Go)
}

// resolveStep returns the stored form of the step name in t, and the type that it selects.
func resolveStep(t jsontype.Type, name string) (step, jsontype.Type, error) {
	switch isEach := name == jsontype.EachElement; {
	case isDynamic(t) && isEach:
		return step{kind: stepEachElement}, t, nil
	case isDynamic(t):
		return step{kind: stepMapElement, name: name}, t, nil
	case t.HasOwnEncoder():
		return step{}, t, newOwnEncoderError(t)
	case t.HasKind(reflect.Map) && isEach:
		return step{kind: stepEachMapKey}, jsontype.NewType(t.Go.Key()), nil
	case t.HasKind(reflect.Map):
		key, err := resolveMapKey(jsontype.NewType(t.Go.Key()), name)
		return key, t.GetElementType(), err
	case isEach && t.HasKind(reflect.Array):
		return step{kind: stepEachElement, length: t.Go.Len()}, t.GetElementType(), nil
	case isEach && t.HasKind(reflect.Slice) && t.Go.Elem().Kind() != reflect.Uint8:
		return step{kind: stepEachElement}, t.GetElementType(), nil
	case isEach:
		return step{}, t, fmt.Errorf("type %v is not stored as a JSON array or a map", t.Go)
	}
	return resolveField(t, name)
}

func resolveMapKey(keyType jsontype.Type, name string) (step, error) {
	if keyType.HasKind(reflect.String) || keyType.HasOwnEncoder() {
		return step{kind: stepMapElement, name: name}, nil
	}
	key := step{kind: stepIntegerKey, name: name}
	if !key.matchesName(name) {
		return key, fmt.Errorf("the map has keys of type %v, and %q is not an integer in its shortest form", keyType.Go, name)
	}
	return key, nil
}

func resolveField(t jsontype.Type, name string) (step, jsontype.Type, error) {
	var matches []jsontype.Field
	var goNames []string
	for _, field := range t.ListFields() {
		if goNames = append(goNames, field.GoName); field.GoName == name {
			matches = append(matches, field)
		}
	}
	if len(matches) != 1 {
		return step{}, t, fmt.Errorf("type %v has %d stored fields with the Go name %s; its fields are %v", t.Go, len(matches), name, goNames)
	}
	field := matches[0]
	if slices.ContainsFunc(t.ListFields(), func(other jsontype.Field) bool {
		return other.Name != field.Name && strings.EqualFold(other.Name, field.Name)
	}) {
		return step{}, t, fmt.Errorf("type %v has another JSON name that differs from %q only in letter case", t.Go, field.Name)
	}
	if field.IsQuoted() && field.Type.HasKind(reflect.String) && !isDynamic(field.Type) {
		return step{}, t, fmt.Errorf(`field %s of type %v is a string with the JSON option "string"`, name, t.Go)
	}
	return step{kind: stepField, name: field.Name}, field.Type, nil
}
