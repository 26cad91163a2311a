package jsonl_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

func TestValueAtDepthLimitSurvivesLine(t *testing.T) {
	for _, depth := range []int{9999, 10000, 10001} {
		expected, actual := strings.Repeat("[", depth)+strings.Repeat("]", depth), ""
		var line bytes.Buffer
		if err := jsonl.NewEncoder(&line).Encode(jsonl.EncodeValue([]byte(expected))); err != nil {
			t.Fatalf("depth=%d: %v", depth, err)
		}
		err := jsonl.ReadLines(&line, func(fields *jsonl.ValueFields) (err error) {
			actual, err = fields.DecodeValue()
			return err
		})
		if err != nil || actual != expected {
			t.Errorf("depth=%d: err=%v and %d bytes, expected the same %d bytes", depth, err, len(actual), len(expected))
		}
	}
}
