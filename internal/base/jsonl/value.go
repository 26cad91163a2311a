package jsonl

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// ValueFields carries a value that is often JSON itself. One field is set.
type ValueFields struct {
	Value       json.RawMessage `json:"value,omitzero"`
	ValueText   *string         `json:"value_text,omitempty"`
	ValueBase64 []byte          `json:"value_base64,omitempty"`
}

// EncodeValue sets Value if the encoder of NewEncoder writes that byte for byte.
func EncodeValue(value []byte) (fields ValueFields) {
	var compact bytes.Buffer
	if json.Compact(&compact, value) == nil && compact.Len() == len(value) && IsValidUnicode(value) && !bytes.ContainsFunc(value, isHiddenCharacter) && canNestValue(value) {
		fields.Value = value
	} else {
		fields.ValueText, fields.ValueBase64 = EncodeBytes(string(value))
	}
	return fields
}

// canNestValue reports whether value, which is JSON, stays within the depth limit of encoding/json as a field of a line.
func canNestValue(value []byte) bool {
	const maxDepth = 10000
	return len(value) < 2*maxDepth || json.Valid(fmt.Appendf(nil, "[%s]", value))
}

// DecodeValue is the inverse of EncodeValue.
func (f ValueFields) DecodeValue() (string, error) {
	var compact bytes.Buffer
	switch {
	case f.Value != nil && f.ValueText == nil && f.ValueBase64 == nil:
		err := json.Compact(&compact, f.Value)
		return compact.String(), err
	case f.Value == nil && (f.ValueText == nil) != (f.ValueBase64 == nil):
		return DecodeBytes("value", f.ValueText, f.ValueBase64)
	}
	return "", fmt.Errorf(`%w: expected exactly one of "value", "value_text" and "value_base64"`, failure.ErrInvalidArgument)
}
