package indexfield

import (
	"encoding"
	"encoding/json"
	"reflect"
	"regexp"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/jsontype"
	"github.com/nuvola-fleet/ledger/tuple"
)

// Decoder says how the Go type of a record reads a field. An index has the stored text, so two texts
// that decode to one Go value have different entries. The type itself writes only one of them, the canonical text.
type Decoder string

const (
	// DecoderPlain reads different texts as different values.
	DecoderPlain Decoder = ""
	// DecoderUUID is a type of 16 bytes whose canonical text is a UUID in lower case.
	DecoderUUID Decoder = "uuid"
	// DecoderCustom is any other method UnmarshalText or UnmarshalJSON, of the field or of a type that contains it.
	DecoderCustom Decoder = "custom"
)

var uuidPattern = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)

func classifyDecoder(t jsontype.Type) Decoder {
	if !t.HasOwnDecoder() || t.Go == reflect.TypeFor[time.Time]() || t.Go == reflect.TypeFor[json.RawMessage]() {
		return DecoderPlain
	}
	sample := reflect.ValueOf([16]byte{0xab, 0xcd, 0xef, 6: 0x40, 8: 0x80})
	if t.HasKind(reflect.Array) && sample.CanConvert(t.Go) && marshalText(sample.Convert(t.Go)) == "abcdef00-0000-4000-8000-000000000000" {
		return DecoderUUID
	}
	return DecoderCustom
}

// marshalText returns the text that encoding/json stores for value, or "" if its MarshalText is missing, fails or panics.
func marshalText(value reflect.Value) string {
	defer func() { _ = recover() }()
	pointer := reflect.New(value.Type())
	pointer.Elem().Set(value)
	if marshaler, isMarshaler := reflect.TypeAssert[encoding.TextMarshaler](pointer); isMarshaler {
		if text, err := marshaler.MarshalText(); err == nil {
			return string([]rune(string(text))) // Each invalid byte becomes U+FFFD.
		}
	}
	return ""
}

// GetDecoders returns the Decoder of each field. It returns nil if d is nil, is not from ResolveSources, or has only DecoderPlain.
func (d *Definition) GetDecoders() []Decoder {
	if d == nil {
		return nil
	}
	return d.decoders
}

// IsCanonical reports whether the index value encoded is known to have only canonical texts, if its fields have decoders.
func (d *Definition) IsCanonical(encoded string, decoders []Decoder) bool {
	elements, _ := tuple.DecodeTuple(encoded) // It is a result of ComputeValues.
	for position, decoder := range decoders[:min(len(decoders), len(elements))] {
		text, _ := elements[position].(string)
		isZero := text != "" && text == d.fields[position].zeroText
		if decoder != DecoderPlain && !isZero && (decoder != DecoderUUID || text != "" && !uuidPattern.MatchString(text)) {
			return false
		}
	}
	return true
}
