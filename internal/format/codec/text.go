package codec

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
)

// maxTextSize bounds a cursor or token, and its payload. Both come from callers.
const maxTextSize = 16 << 10

// SealText returns the envelope of payload as URL-safe text.
func SealText(kind Kind, payload []byte) string {
	return base64.RawURLEncoding.EncodeToString(SealEnvelope(kind, payload))
}

// OpenText verifies what SealText returned. Its error describes the text, and is of no error class.
func OpenText(expectedKind Kind, text string) (*Decoder, error) {
	errMalformed := errors.New("the text is malformed, truncated or from a newer release")
	if len(text) > maxTextSize {
		return nil, errMalformed
	}
	body, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(body) < headerSize {
		return nil, errMalformed
	}
	if size, _ := binary.Uvarint(body[headerSize:]); size > maxTextSize {
		return nil, errMalformed
	}
	d, err := OpenEnvelope(expectedKind, body)
	if err != nil {
		return nil, errMalformed
	}
	return d, nil
}
