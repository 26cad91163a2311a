package codec

import (
	"encoding/base64"
	"errors"
)

// maxTextSize bounds a cursor or token, and its payload. Both come from callers.
const maxTextSize = 16 << 10

// maxFeedCursorSize replaces maxTextSize for the cursor of a feed, which lists key ranges.
const maxFeedCursorSize = 8 << 20

var errMalformedText = errors.New("the text is malformed, truncated or from a newer release")

// SealText returns the envelope of payload as URL-safe text.
func SealText(kind Kind, payload []byte) string {
	return base64.RawURLEncoding.EncodeToString(SealEnvelope(kind, payload))
}

// OpenText verifies what SealText returned. Its error describes the text, and is of no error class.
func OpenText(expectedKind Kind, text string) (*Decoder, error) {
	maxSize := maxTextSize
	if expectedKind == KindFeedCursor {
		maxSize = maxFeedCursorSize
	}
	if len(text) > maxSize {
		return nil, errMalformedText
	}
	body, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || GetPayloadSize(body) > uint64(maxSize) {
		return nil, errMalformedText
	}
	d, err := OpenEnvelope(expectedKind, body)
	if err != nil {
		return nil, errMalformedText
	}
	return d, nil
}
