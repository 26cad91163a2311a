package indexfield

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

type (
	plainItem   struct{ K, B string }
	pointerItem struct{ K, B *string }
	// holder has the path "A".
	holder[V any] struct {
		A V `json:"a"`
	}
)

// resolveStored returns the definition of a field of V, as another program parses it from the catalog.
func resolveStored[V, I any](t *testing.T, path string) *Definition {
	t.Helper()
	declared, err := ResolveSources([]Source{{Path: path}}, reflect.TypeFor[string](), reflect.TypeFor[V](), reflect.TypeFor[I]())
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := ParseDefinition(declared.String(), []string{declared.fields[0].elementType})
	if err != nil {
		t.Fatalf("definition=%v: %v", declared, err)
	}
	return parsed
}

// compareWithDecoder requires that stored has the index values of what V decodes from it, unless ComputeValues returns an error.
func compareWithDecoder[V any](t *testing.T, d *Definition, stored string) error {
	t.Helper()
	var decoded V
	if err := json.Unmarshal([]byte(stored), &decoded); err != nil {
		t.Fatalf("stored=%s: %v", stored, err)
	}
	canonical, _ := json.Marshal(decoded)
	expected, err := d.ComputeValues("", string(canonical), false)
	if err != nil {
		t.Fatalf("definition=%v value=%s: %v", d, canonical, err)
	}
	actual, err := d.ComputeValues("", stored, false)
	if err == nil && !slices.Equal(actual, expected) {
		t.Fatalf("type=%T definition=%v stored=%s: values=%q, expected %q", decoded, d, stored, actual, expected)
	}
	return err
}

func checkMember[V, I any](t *testing.T, path, stored string, expectedErr error) {
	t.Helper()
	if err := compareWithDecoder[holder[V]](t, resolveStored[holder[V], I](t, path), stored); !errors.Is(err, expectedErr) {
		t.Errorf("path=%s stored=%s: err=%v, expected %v", path, stored, err, expectedErr)
	}
}

func TestIndexValueIsThatOfDecodedMember(t *testing.T) {
	checkMember[string, string](t, "A", `{"a":"bob","A":"alice"}`, nil)
	checkMember[string, string](t, "A", `{"a":null,"\u0061":"alice"}`, nil)
	checkMember[string, string](t, "A", `{"a":"","a":null}`, nil)
	checkMember[plainItem, string](t, "A.K", `{"a":{"K":"bob","\u212a":"alice"}}`, nil)
	checkMember[*plainItem, string](t, "A.K", `{"a":{"K":"alice"},"a":{"B":"bob"}}`, nil)
	checkMember[[]string, string](t, "A[]", `{"a":["bob","eve"],"A":["alice"]}`, nil)
	checkMember[[2]string, string](t, "A[]", `{"a":["alice"]}`, nil)
	checkMember[[1]string, string](t, "A[]", `{"a":["alice","bob"]}`, nil)
	checkMember[[2]byte, [2]byte](t, "A", `{"a":[1]}`, nil)
	checkMember[[2]byte, [2]byte](t, "A", `{"a":[1,2,3]}`, nil)
	checkMember[map[int]string, string](t, "A.80", `{"a":{"80":"bob","+080":"alice"}}`, nil)
	checkMember[map[string]string, string](t, "A.\ufffd", "{\"a\":{\"\xff\":\"alice\"}}", nil)

	checkMember[string, string](t, "A", `{"a":"alice","a":null}`, errAmbiguous)
	checkMember[plainItem, string](t, "A.K", `{"a":{"K":"alice"},"a":null}`, errAmbiguous)
	checkMember[[]plainItem, string](t, "A[].K", `{"a":[{"K":"alice"}],"a":[{}]}`, errAmbiguous)
	checkMember[[2]byte, [2]byte](t, "A", `{"a":[1,2],"a":[null,3]}`, errAmbiguous)
	checkMember[map[string]string, string](t, "A.k", `{"a":{"k":"alice"},"a":{}}`, errAmbiguous)
	checkMember[map[string]string, string](t, "A[]", `{"a":{"k":""},"a":{"b":""}}`, errAmbiguous)
}

// generateJSON returns a value with one level of nesting for each byte of shape: 'o' is an object and 'a' an array.
func generateJSON(random *rand.Rand, shape string) string {
	if random.IntN(6) == 0 {
		return "null"
	}
	if shape == "" {
		return []string{`""`, `"x"`, `"y"`}[random.IntN(3)]
	}
	children := make([]string, random.IntN(4))
	for index := range children {
		if children[index] = generateJSON(random, shape[1:]); shape[0] == 'o' {
			children[index] = []string{`"k":`, `"K":`, `"B":`}[random.IntN(3)] + children[index]
		}
	}
	if shape[0] == 'o' {
		return "{" + strings.Join(children, ",") + "}"
	}
	return "[" + strings.Join(children, ",") + "]"
}

func checkGeneratedValues[V any](t *testing.T, path, shape string) {
	t.Helper()
	d, random := resolveStored[holder[V], string](t, path), rand.New(rand.NewPCG(1, 2))
	const valueCount = 1000
	refusalCount := 0
	for range valueCount {
		stored := `{"a":` + generateJSON(random, shape) + `,"A":` + generateJSON(random, shape) + `,"a":` + generateJSON(random, shape) + "}"
		if err := compareWithDecoder[holder[V]](t, d, stored); errors.Is(err, errAmbiguous) {
			refusalCount++
		} else if err != nil {
			t.Fatalf("stored=%s: %v", stored, err)
		}
	}
	if refusalCount > valueCount*3/4 {
		t.Errorf("definition=%v: refusalCount=%d of %d", d, refusalCount, valueCount)
	}
}

func TestRepeatedMembersAreReadAsByDecoderOrRefused(t *testing.T) {
	checkGeneratedValues[string](t, "A", "")
	checkGeneratedValues[*string](t, "A", "")
	checkGeneratedValues[plainItem](t, "A.K", "o")
	checkGeneratedValues[*pointerItem](t, "A.K", "o")
	checkGeneratedValues[[]string](t, "A[]", "a")
	checkGeneratedValues[[2]string](t, "A[]", "a")
	checkGeneratedValues[[]plainItem](t, "A[].K", "ao")
	checkGeneratedValues[[2]*pointerItem](t, "A[].K", "ao")
	checkGeneratedValues[[][]string](t, "A[][]", "aa")
	checkGeneratedValues[map[string]string](t, "A[]", "o")
	checkGeneratedValues[map[string]plainItem](t, "A.k.K", "oo")
	checkGeneratedValues[map[string][]string](t, "A.k[]", "oa")
	checkGeneratedValues[*struct{ K, B []string }](t, "A.K[]", "oa")
	checkGeneratedValues[struct{ K, B map[string]string }](t, "A.K[]", "oo")
	checkGeneratedValues[any](t, "A.k[]", "oa")
	checkGeneratedValues[any](t, "A[].k", "ao")
}

// checkNotations requires that a new value is accepted exactly if V decodes it.
func checkNotations[V, I any](t *testing.T) {
	t.Helper()
	d := resolveStored[V, I](t, "A")
	// Go 1.27 decodes this into a quoted float, and Go 1.26 does not.
	if d.fields[0].elementType == "float" && d.CheckNotation(`{"A":"NaN"}`) == nil {
		t.Errorf("definition=%v accepts NaN, expected an error", d)
	}
	for _, member := range []string{
		`null`, `1`, `"1"`, `" 1"`, `1.5`, `"1.5"`, `true`, `"true"`, `"T"`, `[1]`, `"AQ=="`, `{}`,
		`"2027-01-01T00:00:00Z"`, `"2027-01-01 00:00:00Z"`, `"2027-01-01T00:00:00+0100"`,
	} {
		value := `{"A":` + member + `}`
		_, computeErr := d.ComputeValues("", value, false)
		if err, decodeErr := errors.Join(d.CheckNotation(value), computeErr), json.Unmarshal([]byte(value), new(V)); (err == nil) != (decodeErr == nil) {
			t.Errorf("definition=%v value=%s: err=%v, and decoding %T returns %v", d, value, err, new(V), decodeErr)
		}
	}
}

func checkNotationsOfType[I any](t *testing.T) {
	t.Helper()
	checkNotations[struct{ A I }, I](t)
	checkNotations[struct {
		A *I `json:",string"`
	}, I](t)
}

func TestNewValueNeedsNotationOfGoType(t *testing.T) {
	checkNotationsOfType[int](t)
	checkNotationsOfType[float32](t)
	checkNotationsOfType[bool](t)
	checkNotationsOfType[time.Time](t)
	checkNotationsOfType[[]byte](t)
	checkNotationsOfType[[1]byte](t)
	checkNotations[struct{ A string }, string](t)
}
