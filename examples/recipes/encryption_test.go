package recipes_test

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/examples/recipes"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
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

// mapSession decodes through a map of texts, and reads Host under a former name too.
type mapSession struct {
	Host string    `json:",omitempty"`
	Seen time.Time `json:",omitzero"`
}

func (s *mapSession) UnmarshalJSON(data []byte) error {
	var members map[string]string
	if err := json.Unmarshal(data, &members); err != nil {
		return err
	}
	s.Host = cmp.Or(members["Host"], members["Server"])
	if text, found := members["Seen"]; found {
		return s.Seen.UnmarshalText([]byte(text))
	}
	return nil
}

// timeOptions refuses an invalid text under any name.
type timeOptions struct {
	Seen time.Time `json:",omitzero"`
}

func (o *timeOptions) UnmarshalJSON(data []byte) error {
	var members map[string]time.Time
	err := json.Unmarshal(data, &members)
	o.Seen = members["Seen"]
	return err
}

// renamedEndpoint reads its fields under former names too.
type renamedEndpoint struct {
	Host string
	Port int
}

func (e *renamedEndpoint) UnmarshalJSON(data []byte) error {
	var stored struct {
		Host, Server     string
		Port, ServerPort int
	}
	err := json.Unmarshal(data, &stored)
	*e = renamedEndpoint{cmp.Or(stored.Host, stored.Server), cmp.Or(stored.Port, stored.ServerPort)}
	return err
}

// state is an enumeration whose zero value has a text.
type state bool

func (s state) MarshalText() ([]byte, error) {
	if s {
		return []byte("enabled"), nil
	}
	return []byte("disabled"), nil
}

func (s *state) UnmarshalText(text []byte) error {
	*s = string(text) == "enabled"
	return nil
}

// integration has a field State, which its Endpoint lacks.
type integration struct {
	State    state
	Endpoint endpoint
}

// portLimits decodes through a map with integer keys, and keeps only port 80.
type portLimits struct {
	HTTP int `json:"80"`
}

func (l *portLimits) UnmarshalJSON(data []byte) error {
	var limits map[int]int
	err := json.Unmarshal(data, &limits)
	l.HTTP = limits[80]
	return err
}

func newKeys(t *testing.T) map[byte]cipher.AEAD {
	block, err := aes.NewCipher(make([]byte, 32))
	if err != nil {
		t.Fatal(err)
	}
	key, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		t.Fatal(err)
	}
	return map[byte]cipher.AEAD{0: key}
}

// decodeAs encrypts the JSON text stored, and returns the error of its decoding as a V.
func decodeAs[V any](t *testing.T, stored string) error {
	data, err := recipes.EncryptingCodec[json.RawMessage]{Keys: newKeys(t)}.EncodeValue(json.RawMessage(stored))
	if err != nil {
		t.Fatal(err)
	}
	_, err = recipes.EncryptingCodec[V]{Keys: newKeys(t)}.DecodeValue(data)
	return err
}

func TestEncryptingCodecReadsMembersThatDecoderReads(t *testing.T) {
	for index, test := range []struct {
		decode    func(*testing.T, string) error
		stored    string
		isRefused bool
	}{
		{decodeAs[mapSession], `{"Seen":"0001-01-01T00:00:00Z","ClientKey":"k"}`, true},
		{decodeAs[timeOptions], `{"Revoked":"2027-01-01T00:00:00Z"}`, true},
		{decodeAs[renamedEndpoint], `{"Host":"h","Server":"h"}`, false},
		{decodeAs[renamedEndpoint], `{"Server":"h","ClientPort":1}`, true},
		{decodeAs[renamedEndpoint], `{"Server":"h","IsSecure":true}`, true},
		{decodeAs[mapSession], `{"Revoked":"0001-01-01T00:00:00Z"}`, true},
		{decodeAs[integration], `{"State":"enabled","Endpoint":{"Port":443}}`, false},
		{decodeAs[integration], `{"State":"enabled","Endpoint":{"Port":443,"State":"disabled"}}`, true},
		{decodeAs[portLimits], `{"80":5}`, false},
		{decodeAs[portLimits], `{"80":5,"443":7}`, true},
	} {
		if err := test.decode(t, test.stored); (err != nil) != test.isRefused {
			t.Errorf("index=%d stored=%s err=%v, expected isRefused=%t", index, test.stored, err, test.isRefused)
		}
	}
}

func TestEncryptingCodecReadsEarlierRecords(t *testing.T) {
	for name, test := range map[string]struct {
		decode func(*testing.T, string) error
		stored string
	}{
		"zero through map of texts": {decodeAs[mapSession], `{"Host":"h","Seen":"0001-01-01T00:00:00Z"}`},
		"zero through map of times": {decodeAs[timeOptions], `{"Seen":"0001-01-01T00:00:00Z"}`},
		"zero through nested map":   {decodeAs[map[string][]*mapSession], `{"a":[{"Seen":"0001-01-01T00:00:00Z"}]}`},
		"former name of number":     {decodeAs[renamedEndpoint], `{"Server":"h","ServerPort":1}`},
		"former name through map":   {decodeAs[mapSession], `{"Server":"h"}`},
	} {
		t.Run(name, func(t *testing.T) {
			expectation := knownbug.ExpectFailure(t, "cipher-recipe-refuses-earlier-records")
			if err := test.decode(t, test.stored); err != nil {
				expectation.Errorf("stored=%s err=%v, expected no error", test.stored, err)
			}
		})
	}
}

// portNames decodes texts through a map with integer keys, and keeps only port 80.
type portNames struct {
	HTTP string `json:"80"`
}

func (n *portNames) UnmarshalJSON(data []byte) error {
	var names map[int]string
	err := json.Unmarshal(data, &names)
	n.HTTP = names[80]
	return err
}

func TestEncryptingCodecRefusesTextThroughIntegerMap(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "cipher-recipe-drops-member-of-typed-map")
	if err := decodeAs[portNames](t, `{"80":"a","443":"b"}`); err == nil {
		expectation.Errorf("err=nil, expected a refusal of the member 443")
	}
}

func TestEncryptingCodecRefusesFieldInsideOwnDecoder(t *testing.T) {
	keys := newKeys(t)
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
