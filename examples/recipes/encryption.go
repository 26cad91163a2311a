package recipes

import (
	"bytes"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/table"
)

// EncryptingCodec stores the key's version, and then the sealed JSON. Create each key with cipher.NewGCMWithRandomNonce.
type EncryptingCodec[V any] struct {
	Keys           map[byte]cipher.AEAD
	CurrentVersion byte
}

func (c EncryptingCodec[V]) EncodeValue(value V) ([]byte, error) {
	plaintext, err := table.JSONCodec[V]{}.EncodeValue(value)
	if err != nil {
		return nil, err
	}
	return c.Keys[c.CurrentVersion].Seal([]byte{'E', c.CurrentVersion}, nil, plaintext, nil), nil
}

func (c EncryptingCodec[V]) DecodeValue(data []byte) (value V, err error) {
	if len(data) < 2 || data[0] != 'E' || c.Keys[data[1]] == nil {
		return value, errors.New("the value is not encrypted with a known key")
	}
	plaintext, err := c.Keys[data[1]].Open(nil, nil, data[2:], nil)
	if err != nil {
		return value, fmt.Errorf("key version %d: %w", data[1], err)
	}
	decoder := json.NewDecoder(bytes.NewReader(plaintext))
	decoder.DisallowUnknownFields() // Ledger cannot keep the fields of a newer release, because it cannot read them.
	err = decoder.Decode(&value)
	return value, err
}
