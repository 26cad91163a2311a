package table

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"unicode/utf8"
)

// Codec converts the values of records. It must be safe for concurrent use, must
// refuse a value that it would not decode again, and must decode every value that an
// earlier version of the program has stored. Unless it writes JSON, it must also
// carry fields that it does not know from DecodeValue to EncodeValue, or refuse to decode them.
type Codec[V any] interface {
	EncodeValue(value V) ([]byte, error)
	// DecodeValue may retain data.
	DecodeValue(data []byte) (V, error)
}

// JSONCodec stores values with package encoding/json. It is the default.
type JSONCodec[V any] struct{}

// EncodeValue returns the JSON of value. It decodes that again, and refuses value
// if the result differs, except in fields with the tag `json:"-"`. An empty slice or map
// equals nil. A type that decodes itself may define equality with a method Equal or Cmp.
func (c JSONCodec[V]) EncodeValue(value V) (data []byte, err error) {
	if data, err = marshalJSON(&value); err != nil {
		return nil, err
	}
	// Package json calls the UnmarshalJSON of an embedded pointer without allocating it.
	defer func() {
		if cause := recover(); cause != nil {
			data, err = nil, fmt.Errorf("decoding its JSON panics: %v", cause)
		}
	}()
	decoded, err := c.DecodeValue(data)
	if err != nil {
		return nil, fmt.Errorf("its JSON cannot be decoded: %w", err)
	}
	if found := new(comparison).findDifference(reflect.ValueOf(&value).Elem(), reflect.ValueOf(&decoded).Elem()); found != nil {
		return nil, fmt.Errorf("JSON would change value%s: %s", found.path, found.reason)
	}
	return data, nil
}

// marshalJSON is json.Marshal without the escapes for HTML, which would change the bytes of a json.RawMessage.
func marshalJSON[V any](value V) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(buffer.Bytes(), []byte("\n")), err
}

// DecodeValue parses JSON.
func (JSONCodec[V]) DecodeValue(data []byte) (V, error) {
	var value V
	if decodeVerbatim(data, &value) {
		return value, nil
	}
	var parsed V // It escapes to the heap.
	err := json.Unmarshal(data, &parsed)
	return parsed, err
}

// decodeVerbatim is json.Unmarshal for a result that is a part of data, which saves a second pass and its allocations. It returns false for any other.
func decodeVerbatim[V any](data []byte, destination *V) bool {
	switch destination := any(destination).(type) {
	case *json.RawMessage:
		if json.Valid(data) {
			*destination = slices.Clip(bytes.TrimSpace(data))
			return true
		}
	case *string:
		last := len(data) - 1
		if last > 0 && data[0] == '"' && data[last] == '"' && !slices.ContainsFunc(data[1:last], needsJSONParser) {
			*destination = string(data[1:last])
			return true
		}
	}
	return false
}

// needsJSONParser reports whether character, inside a JSON string, is anything but unescaped ASCII.
func needsJSONParser(character byte) bool {
	return character < ' ' || character >= utf8.RuneSelf || character == '"' || character == '\\'
}

// BytesCodec stores strings or byte slices as they are.
type BytesCodec[V ~string | ~[]byte] struct{}

// EncodeValue returns the bytes of value.
func (BytesCodec[V]) EncodeValue(value V) ([]byte, error) { return []byte(value), nil }

// DecodeValue returns data.
func (BytesCodec[V]) DecodeValue(data []byte) (V, error) { return V(data), nil }
