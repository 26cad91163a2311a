// Package recordvalue defines the stored value of a table's record: its schema version, and what a put keeps of the previous value.
package recordvalue

import (
	"strconv"
	"strings"
)

// An envelope is envelopePrefix, the decimal schema version, envelopeInfix, the value and "}".
// It is part of the stored value, so every copy of a record has its version. It is JSON if the value is.
const (
	envelopePrefix = `{"$ledger_schema":`
	envelopeInfix  = `,"value":`
)

// HasEnvelope reports whether stored starts as an envelope, which needs format 3.
func HasEnvelope(stored string) bool { return strings.HasPrefix(stored, envelopePrefix) }

// AddVersion returns the stored form of value. Version 0 has an envelope only if value itself starts as one.
func AddVersion(value string, version uint64) string {
	if version == 0 && !HasEnvelope(value) {
		return value
	}
	return envelopePrefix + strconv.FormatUint(version, 10) + envelopeInfix + value + "}"
}

// CutVersion reverses AddVersion.
func CutVersion(stored string) (value string, version uint64) {
	if !HasEnvelope(stored) {
		return stored, 0
	}
	digits, rest, _ := strings.Cut(stored[len(envelopePrefix):], envelopeInfix)
	value, isClosed := strings.CutSuffix(rest, "}")
	version, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || !isClosed {
		return stored, 0
	}
	return value, version
}
