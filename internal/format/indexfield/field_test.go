package indexfield

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/nuvola-fleet/ledger/tuple"
)

// Stored entries depend on these results. If a Go version changes one, restore it: never change a digest.
func TestTransformsNeverChange(t *testing.T) {
	expectedDigests := map[Transform]string{LowerCase: "2efa6d513d0d2118", FoldCase: "a4adb8bae7bca12e", TrimSpace: "12ad6c2214f802a2"}
	for transform, transformText := range transformFunctions {
		hash := sha256.New()
		for r := range rune(unicode.MaxRune + 1) {
			result := transformText(string(r))
			if repeated := transformText(result); repeated != result {
				t.Errorf("%s maps %U to %q and that to %q, expected no second change", transform, r, result, repeated)
			}
			hash.Write([]byte(result + ","))
		}
		if digest := fmt.Sprintf("%.8x", hash.Sum(nil)); digest != expectedDigests[transform] {
			t.Errorf("%s: digest=%s, expected %s", transform, digest, expectedDigests[transform])
		}
	}
}

func TestUnknownDefinitionIsRefused(t *testing.T) {
	for _, text := range []string{"", "value.a|lower@2", "value.a,value.b", "value.a[0]", "key-1", "key01", "value.a:-1", `value."a"`, "value.a ", "other", "value[]a"} {
		if d, err := ParseDefinition(text, []string{"string"}); err == nil {
			t.Errorf("text=%q: definition=%v, expected an error", text, d)
		}
	}
}

// An export supplies both the definition and the value.
func FuzzComputeValues(f *testing.F) {
	f.Add(`key0|fold@1,value.a[]."b c"/d:4`, "string float", `{"A":[{"b c":{"d":0.1}},null]}`)
	f.Add(`value.a{}|trim@1,value.b:2,value.c`, "string bytes time", `{"a":{" k":1},"b":[1,2],"c":"2027-01-01T00:00:00Z"}`)
	f.Fuzz(func(t *testing.T, text, types, value string) {
		d, err := ParseDefinition(text, strings.Fields(types))
		if err != nil {
			return
		}
		values, _ := d.ComputeValues(stringCodec.EncodeKey("Key"), value, false)
		for _, encoded := range values {
			if normalized, err := d.NormalizeBound(encoded, nil); err != nil || normalized != encoded || !slices.Equal(tuple.ListElementTypes(encoded), strings.Fields(types)) {
				t.Errorf("encoded=%q normalized=%q err=%v, expected one value of the types %s", encoded, normalized, err, types)
			}
		}
	})
}
