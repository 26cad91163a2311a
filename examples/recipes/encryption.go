package recipes

import (
	"bytes"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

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
	decoder = json.NewDecoder(bytes.NewReader(plaintext))
	decoder.UseNumber()
	if err := errors.Join(err, decoder.Decode(&storedMembers), json.Unmarshal(known, &knownMembers)); err != nil {
		return value, err
	}
	isRefused := func() bool {
		altered, _ := json.Marshal(storedMembers) // It has only decoded JSON.
		return json.Unmarshal(altered, new(V)) != nil
	}
	if !hasAllMembers(knownMembers, storedMembers, isRefused) {
		return value, errors.New("the value has a field or an element that its type lacks")
	}
	return value, nil
}

// hasAllMembers reports whether known has each member and element of stored, other than zero values that the type omits.
// isRefused reports whether the type fails to decode the whole stored value as it is then.
func hasAllMembers(known, stored any, isRefused func() bool) bool {
	switch stored := stored.(type) {
	case map[string]any:
		members, _ := known.(map[string]any)
		for name, member := range maps.Clone(stored) {
			knownMember := members[name]
			if knownMember == nil {
				knownMember = findMember(members, name)
			}
			isKnown := hasAllMembers(knownMember, member, isRefused)
			if _, isText := member.(string); isText && !isKnown {
				isKnown = readsMember(stored, name, isRefused) // It may be the text of an omitted zero, such as a time.
			}
			if !isKnown {
				return false
			}
		}
		return true
	case []any:
		elements, _ := known.([]any)
		return slices.EqualFunc(elements, stored, func(known, stored any) bool { return hasAllMembers(known, stored, isRefused) })
	}
	return known != nil || slices.Contains([]any{nil, false, json.Number("0"), ""}, stored)
}

// readsMember reports whether the type refuses an array in place of a member, and does not just refuse every array.
func readsMember(object map[string]any, name string, isRefused func() bool) bool {
	member, array, unknownName := object[name], []any{true}, name+"\x00"
	refusesMember := func(name string, value any) bool {
		object[name] = value
		return isRefused()
	}
	isRead := refusesMember(name, array)
	object[name] = member
	defer delete(object, unknownName)
	return isRead && refusesMember(unknownName, array) == refusesMember(unknownName, member)
}

func findMember(members map[string]any, name string) any {
	for other, member := range members {
		if strings.EqualFold(other, name) {
			return member
		}
	}
	return nil
}
