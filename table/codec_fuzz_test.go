package table_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"github.com/nuvola-fleet/ledger/table"
)

func FuzzJSONCodecDecodesAsUnmarshal(f *testing.F) {
	for _, seed := range []string{
		``, `"`, `""`, `"text"`, ` "text" `, `"a"b"`, `"a\"`, `"a\nb"`, `"\u00e9"`, `"é"`, "\"\xff\"", "\"\t\"", "\"\x7f\"",
		`null`, `12`, " {\"a\": [1, 2]}\r\n", `{"a":`, `{} {}`, "{}\u00a0",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		compareWithUnmarshal[string](t, data)
		compareWithUnmarshal[json.RawMessage](t, data)
	})
}

func compareWithUnmarshal[V any](t *testing.T, data []byte) {
	t.Helper()
	var expected V
	expectedErr := json.Unmarshal(data, &expected)
	value, err := table.JSONCodec[V]{}.DecodeValue(bytes.Clone(data))
	if (err == nil) != (expectedErr == nil) || !reflect.DeepEqual(value, expected) {
		t.Errorf("data=%q: value=%#v err=%v, expected %#v and %v", data, value, err, expected, expectedErr)
	}
}
