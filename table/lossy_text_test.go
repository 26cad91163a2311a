package table_test

import (
	"testing"
	"time"
)

func TestPutKeepsWhatDecoderDropsFromScalar(t *testing.T) {
	type record struct {
		N int
		S string    `json:",omitempty"`
		L []string  `json:",omitempty"`
		T time.Time `json:",omitzero"`
	}
	const replaced = "\ufffdx"
	instant := time.Date(2020, 1, 1, 0, 0, 0, 123456789, time.UTC)
	checkPutOver(t, "unpaired surrogate", `{"N":1,"S":"\ud800x"}`, record{N: 2, S: replaced}, `{"N":2,"S":"\ud800x"}`)
	checkPutOver(t, "low surrogate in an array", `{"N":1,"L":["\uDC00x"]}`, record{N: 1, L: []string{"a", replaced}}, `{"L":["a","\uDC00x"],"N":1}`)
	checkPutOver(t, "invalid UTF-8", "{\"N\":1,\"S\":\"\xffx\"}", record{N: 2, S: replaced}, "{\"N\":2,\"S\":\"\xffx\"}")
	checkPutOver(t, "replaced string", `{"N":1,"S":"\ud800x"}`, record{N: 1, S: "y"}, `{"N":1,"S":"y"}`)
	checkPutOver(t, "valid escapes", `{"N":1,"S":"\ud83d\ude00\\ud800"}`, record{N: 2, S: `😀\ud800`}, `{"N":2,"S":"😀\\ud800"}`)
	checkPutOver(t, "picoseconds", `{"N":1,"T":"2020-01-01T00:00:00.123456789123Z"}`, record{N: 2, T: instant}, `{"N":2,"T":"2020-01-01T00:00:00.123456789123Z"}`)
	checkPutOver(t, "trailing zeros", `{"N":1,"T":"2020-01-01T00:00:00.123456789000Z"}`, record{N: 2, T: instant}, `{"N":2,"T":"2020-01-01T00:00:00.123456789Z"}`)
}

func TestPutLosesNoMemberWithInvalidOrRepeatedName(t *testing.T) {
	type inner struct{ A int }
	type record struct {
		N     int
		Inner inner
	}
	checkPutOver(t, "invalid names", `{"N":1,"\ud800":1,"\ud801":2}`, record{N: 2}, "")
	checkPutOver(t, "invalid map key", `{"\ud800":1}`, map[string]int{"\ufffd": 1, "a": 2}, "")
	checkPutOver(t, "in an unchanged object", `{"N":1,"Inner":{"\ud800":1}}`, record{N: 2}, `{"Inner":{"\ud800":1},"N":2}`)
	checkPutOver(t, "repeated object", `{"N":1,"Inner":{"x":1},"Inner":{"y":2}}`, record{N: 2}, "")
	checkPutOver(t, "repeated scalar", `{"N":0,"N":1,"x":1}`, record{N: 2}, `{"Inner":{"A":0},"N":2,"x":1}`)
}
