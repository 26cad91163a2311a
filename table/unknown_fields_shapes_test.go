package table

import (
	"crypto/rand"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
)

// shape is a type of an older release, and a value of it that a newer release has stored.
type shape struct {
	name      string
	valueType reflect.Type
	// stored has the member "Unknown" in each struct.
	stored string
	// structCount counts those members.
	structCount int
}

// nonceText has another encoding each time.
type nonceText struct{}

func (nonceText) MarshalText() ([]byte, error) { return []byte(rand.Text()), nil }
func (*nonceText) UnmarshalText([]byte) error  { return nil }

// shapeCodec is the JSON codec of a type that is generated at run time. Its values are pointers to that type.
type shapeCodec struct {
	valueType reflect.Type
	// generatesID makes the decoding of a record without an ID nondeterministic.
	generatesID bool
}

func (shapeCodec) EncodeValue(value any) ([]byte, error) { return marshalJSON(value) }

func (c shapeCodec) DecodeValue(data []byte) (any, error) {
	value := reflect.New(c.valueType)
	err := json.Unmarshal(data, value.Interface())
	field, _ := c.valueType.FieldByName("ID")
	if id, nilErr := value.Elem().FieldByIndexErr(field.Index); nilErr == nil && c.generatesID && id.IsZero() {
		id.SetString(rand.Text())
	}
	return value.Interface(), err
}

func (c shapeCodec) getSchema() *recordvalue.Schema {
	schema := newValueSchema(c)
	schema.Type = jsontype.NewType(c.valueType)
	return schema
}

func (c shapeCodec) mergePut(stored string, next []byte) ([]byte, error) {
	merged, err := c.getSchema().MergePut(stored, string(next), 0)
	return []byte(merged), err
}

func getKnownPart(codec shapeCodec, data []byte) []byte {
	known, _ := codec.getSchema().ReencodeValue(string(data))
	return []byte(known)
}

// listEnclosingShapes returns each struct with a field that contains inner.
func listEnclosingShapes(inner shape, extraFields []reflect.StructField) (shapes []shape) {
	for _, container := range []shape{
		{"value", inner.valueType, inner.stored, 0},
		{"pointer", reflect.PointerTo(inner.valueType), inner.stored, 0},
		{"map", reflect.MapOf(reflect.TypeFor[int](), inner.valueType), `{"7":` + inner.stored + `}`, 0},
		{"slice", reflect.SliceOf(inner.valueType), `[` + inner.stored + `]`, 0},
		{"array", reflect.ArrayOf(1, inner.valueType), `[` + inner.stored + `]`, 0},
	} {
		for _, tag := range []string{"", ",omitempty", ",omitzero"} {
			field := reflect.StructField{Name: "Inner", Type: container.valueType, Tag: reflect.StructTag(`json:"inner` + tag + `"`)}
			fields := append(slices.Clone(extraFields), field, reflect.StructField{Name: "ID", Type: reflect.TypeFor[string]()})
			stored := `{"ID":"a","inner":` + container.stored + `,"Unknown":1}`
			enclosing := shape{container.name + tag + " " + inner.name, reflect.StructOf(fields), stored, inner.structCount + 1}
			embedding := enclosing
			embedding.name = "embedded " + enclosing.name
			embedding.valueType = reflect.StructOf([]reflect.StructField{{Name: "Base", Type: reflect.PointerTo(enclosing.valueType), Anonymous: true}})
			shapes = append(shapes, enclosing, embedding)
		}
	}
	return shapes
}

// clearInner sets the field Inner at depth to its zero value. It returns the number of stored structs that still exist, and whether one is in an array.
func clearInner(value reflect.Value, depth int) (structCount int, hasElement bool) {
	switch value.Kind() {
	case reflect.Pointer:
		if value.IsNil() {
			return 0, false
		}
		return clearInner(value.Elem(), depth)
	case reflect.Map:
		for key, element := range value.Seq2() {
			element = makeAddressable(element)
			structCount, hasElement = clearInner(element, depth)
			value.SetMapIndex(key, element)
		}
		return structCount, hasElement
	case reflect.Slice, reflect.Array:
		for _, element := range value.Seq2() {
			structCount, _ = clearInner(element, depth)
		}
		return structCount, value.Len() > 0
	default:
		field, hasInner := value.Type().FieldByName("Inner")
		if !hasInner {
			return 1, false
		}
		inner, err := value.FieldByIndexErr(field.Index)
		if err != nil {
			return 1, false // The embedded pointer is nil.
		}
		if depth == 0 {
			inner.SetZero()
		}
		structCount, hasElement = clearInner(inner, depth-1)
		return structCount + 1, hasElement
	}
}

// checkShape puts the stored value with a cleared field at each depth, with no change, and as the zero value.
func checkShape(t *testing.T, s shape, generatesID, isRandomized bool) {
	t.Helper()
	codec, exactCodec := shapeCodec{s.valueType, generatesID}, shapeCodec{valueType: s.valueType}
	for depth := -1; depth < s.structCount; depth++ {
		value, err := exactCodec.DecodeValue([]byte(s.stored))
		if err != nil {
			t.Fatal(err)
		}
		if depth < 0 && !generatesID {
			reflect.ValueOf(value).Elem().SetZero()
		}
		expectedCount, hasElement := clearInner(reflect.ValueOf(value), depth)
		next, err := codec.EncodeValue(value)
		if err != nil {
			t.Fatal(err)
		}
		merged, err := codec.mergePut(s.stored, next)
		isChanged := depth < s.structCount-1 && (depth >= 0 || !generatesID)
		if err != nil {
			isElementAmbiguous := hasElement && (isChanged || isRandomized)
			// If all decodings differ, no comparison shows that a member belongs to a removed embedded pointer.
			isMemberAmbiguous := generatesID && depth == 0 && strings.Contains(s.name, " embedded")
			if !isElementAmbiguous && !isMemberAmbiguous {
				t.Errorf("%s: stored=%s next=%s: %v, expected no refusal", s.name, s.stored, next, err)
			}
			continue
		}
		if count := strings.Count(string(merged), `"Unknown":1`); count != expectedCount || !exactCodec.getSchema().HasEqualValue(string(merged), string(next)) {
			t.Errorf("%s: stored=%s next=%s merged=%s, expected the value of next with %d unknown fields", s.name, s.stored, next, merged, expectedCount)
		}
	}
}

func TestMergeKeepsUnknownFieldsOfEveryShape(t *testing.T) {
	nonce := []reflect.StructField{{Name: "Nonce", Type: reflect.TypeFor[nonceText]()}}
	leaf := shape{"leaf", reflect.TypeFor[struct{ Count int }](), `{"Count":5,"Unknown":1}`, 1}
	for _, variant := range []struct {
		name                     string
		outerFields, innerFields []reflect.StructField
		generatesID              bool
	}{
		{name: "deterministic"},
		{name: "outer nonce", outerFields: nonce},
		{name: "inner nonce", innerFields: nonce},
		{name: "generated ID", generatesID: true},
	} {
		t.Run(variant.name, func(t *testing.T) {
			for _, inner := range listEnclosingShapes(leaf, variant.innerFields) {
				for _, outer := range listEnclosingShapes(inner, variant.outerFields) {
					checkShape(t, outer, variant.generatesID, variant.innerFields != nil)
				}
			}
		})
	}
}
