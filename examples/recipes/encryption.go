package recipes

import (
	"bytes"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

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
	// Ledger cannot keep the fields of a newer release, because it cannot read them.
	decoder := json.NewDecoder(bytes.NewReader(plaintext))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&value); err != nil {
		return value, err
	}
	// That option does not apply inside a type with UnmarshalJSON.
	known, err := json.Marshal(&value)
	var storedMembers, knownMembers any
	if err := errors.Join(err, json.Unmarshal(plaintext, &storedMembers), json.Unmarshal(known, &knownMembers)); err != nil {
		return value, err
	}
	if !hasAllMembers(knownMembers, storedMembers) {
		return value, errors.New("the value has a field or an element that its type lacks")
	}
	return value, nil
}

// hasAllMembers reports whether known has each member and element of stored, other than omitted zero values.
func hasAllMembers(known, stored any) bool {
	switch stored := stored.(type) {
	case map[string]any:
		members, _ := known.(map[string]any)
		for name, member := range stored {
			if !hasAllMembers(members[name], member) {
				return false
			}
		}
		return true
	case []any:
		elements, _ := known.([]any)
		return slices.EqualFunc(elements, stored, hasAllMembers)
	}
	return known != nil || slices.Contains([]any{nil, false, 0.0, ""}, stored)
}
