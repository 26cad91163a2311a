package keyrange

import "strings"

// RecordMarker separates the prefix from the idempotency key in the key of an
// idempotency record in UserNamespace. No ordinary key, prefix or idempotency key
// contains it. It is not valid UTF-8, and two occurrences cannot overlap.
const RecordMarker = "\x00\xfeidempotent"

// FindRecordRange reports whether key is an idempotency record in UserNamespace,
// and returns the range of all records with the same prefix.
func FindRecordRange(key string) (records Range, isRecord bool) {
	index := strings.Index(key, RecordMarker)
	if index < 0 || !strings.HasPrefix(key, UserNamespace) {
		return Range{}, false
	}
	return ForPrefix(key[:index+len(RecordMarker)]), true
}
