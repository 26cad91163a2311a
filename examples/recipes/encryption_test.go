package recipes_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/examples/recipes"
)

// endpoint supplies a default in decoding.
type endpoint struct {
	Port int
	Host string    `json:",omitempty"`
	Seen time.Time `json:",omitzero"`
	Tags []string
	Size int64
}

func (e *endpoint) UnmarshalJSON(data []byte) error {
	type fields endpoint
	e.Port = 443
	return json.Unmarshal(data, (*fields)(e))
}

// hostOptions refuses an array under any name.
type hostOptions struct{ Host string }

func (o *hostOptions) UnmarshalJSON(data []byte) error {
	var members map[string]string
	err := json.Unmarshal(data, &members)
	o.Host = members["Host"]
	return err
}

// strictSession refuses every unknown name.
type strictSession struct {
	Seen time.Time `json:",omitzero"`
}

func (s *strictSession) UnmarshalJSON(data []byte) error {
	type fields strictSession
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*fields)(s))
}

func TestEncryptingCodecRefusesFieldInsideOwnDecoder(t *testing.T) {
	block, err := aes.NewCipher(make([]byte, 32))
	if err != nil {
		t.Fatal(err)
	}
	key, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		t.Fatal(err)
	}
	keys := map[byte]cipher.AEAD{0: key}
	for stored, isRefused := range map[string]bool{
		`[{}]`: false, `[{"Host":"","Port":1}]`: false, `[{"Port":1,"ClientKey":"k"}]`: true, `[{"Options":{"a":[1]}}]`: true,
		`[{"Seen":"0001-01-01T00:00:00Z"}]`: false, `[{"host":"h","tags":["a"]}]`: false, `[{"Size":9223372036854775807,"ClientKey":"k"}]`: true,
	} {
		data, err := recipes.EncryptingCodec[json.RawMessage]{Keys: keys}.EncodeValue(json.RawMessage(stored))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := (recipes.EncryptingCodec[[]endpoint]{Keys: keys}).DecodeValue(data); (err != nil) != isRefused {
			t.Errorf("stored=%s err=%v, expected isRefused=%t", stored, err, isRefused)
		}
	}
	data, err := recipes.EncryptingCodec[json.RawMessage]{Keys: keys}.EncodeValue(json.RawMessage(`{"Host":"h","ClientKey":"k"}`))
	if _, decodeErr := (recipes.EncryptingCodec[hostOptions]{Keys: keys}).DecodeValue(data); err != nil || decodeErr == nil {
		t.Errorf("err=%v decodeErr=%v, expected a refusal of ClientKey", err, decodeErr)
	}
	data, err = recipes.EncryptingCodec[json.RawMessage]{Keys: keys}.EncodeValue(json.RawMessage(`{"Seen":"0001-01-01T00:00:00Z"}`))
	if _, decodeErr := (recipes.EncryptingCodec[strictSession]{Keys: keys}).DecodeValue(data); err != nil || decodeErr != nil {
		t.Errorf("err=%v decodeErr=%v, expected that the omitted zero is read", err, decodeErr)
	}
}
