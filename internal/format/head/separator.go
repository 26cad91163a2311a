package head

import (
	"regexp"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/manifest"
	"github.com/nuvola-fleet/ledger/tuple"
)

// The erasure of a start key takes a merge, and backups copy it. A start key therefore ends inside the first
// identifier that Ledger can recognize: the first element of a record key or an index entry that could identify
// anyone. The parent key of a group is exempt, because the bounds of its erasure keep it anyway.

const (
	// maxSharedElementSize is the encoded size of an integer of 16 bits. Booleans and empty strings are not larger.
	maxSharedElementSize = 3
	stringTerminator     = "\x00\x01"
	groupPrefix          = keyrange.TableNamespace + "g"
	groupRecordTag       = "i"
)

// textIdentifier matches the identifiers that are recognizable in a key without known elements: the domain of an
// email address, and a delimited number of 9 or more digits, such as that of a phone or an account.
var textIdentifier = regexp.MustCompile(`@[\w.-]{3}|\b0{0,2}[1-9]\d{8,}\W`)

// FindStartKey returns the shortest key in (lower, upper], and whether a split may choose it as a start key.
func FindStartKey(lower, upper string) (start string, isAllowed bool) {
	start = keyrange.FindSeparator(lower, upper)
	return start, IsAllowedStartKey(start) && !containsIdentifier(cutAfterTerminator(lower, len(start))) && !containsIdentifier(cutAfterTerminator(upper, len(start)))
}

// IsAllowedStartKey is IsValidSeparator for a key that is derived from stored keys.
func IsAllowedStartKey(key string) bool { return IsValidSeparator(key) && !containsIdentifier(key) }

// cutAfterTerminator returns the first length bytes of key, with the terminator of a string whose text ends in them.
func cutAfterTerminator(key string, length int) string {
	extended := key[:min(length+len(stringTerminator), len(key))]
	return key[:min(max(length, strings.LastIndex(extended, stringTerminator)+len(stringTerminator)), len(key))]
}

// CutIndexValue returns the prefix of the index of an entry, and any other key as it is.
func CutIndexValue(key string) string {
	elements, isEntry := strings.CutPrefix(key, IndexEntryPrefix)
	if !isEntry {
		return key
	}
	id, _, _ := tuple.CutElements(elements, 1)
	return key[:len(IndexEntryPrefix)+len(id)]
}

func containsIdentifier(key string) bool { return len(CutIdentifier(key)) < len(key) }

// CutIdentifier returns the part of key that precedes its first complete identifier, or all of key if it has none.
func CutIdentifier(key string) string {
	offset, hasElements := findApplicationOffset(key)
	if !hasElements {
		if match := textIdentifier.FindStringIndex(key[offset:]); match != nil {
			return key[:offset+match[0]]
		}
		return key
	}
	for {
		element, _, isComplete := tuple.CutElements(key[offset:], 1)
		if !isComplete {
			return key
		}
		if len(element) > maxSharedElementSize {
			return key[:offset]
		}
		offset += len(element)
	}
}

// IsManifestKey reports whether key, which is in a table, is that of a manifest.
func IsManifestKey(key string) bool {
	offset, hasElements := findApplicationOffset(key)
	for rest := key[offset:]; hasElements && strings.HasSuffix(rest, manifest.Suffix); {
		if rest == manifest.Suffix {
			return true
		}
		_, rest, hasElements = tuple.CutElements(rest, 1)
	}
	return false
}

// cutApplicationBytes returns the part of key that ends byteCount bytes after findApplicationOffset.
func cutApplicationBytes(key string, byteCount int) string {
	offset, _ := findApplicationOffset(key)
	return key[:min(offset+byteCount, len(key))]
}

// findApplicationOffset returns the length of the namespace, the schema names and the parent key in key.
// hasElements means that tuple elements follow those. docs/internals/storage-format.md specifies the keys.
func findApplicationOffset(key string) (offset int, hasElements bool) {
	rest, isTable := strings.CutPrefix(key, keyrange.TableNamespace)
	if !isTable {
		return min(len(keyrange.UserNamespace), len(key)), false
	}
	if parentEnd, isGrouped := findParentEnd(key); isGrouped {
		rest = key[parentEnd:]
		if idempotencyKey, isRecord := strings.CutPrefix(rest, groupRecordTag); isRecord {
			return len(key) - len(idempotencyKey), false
		}
	}
	_, elements, _ := tuple.CutElements(rest[min(1, len(rest)):], 1) // A tag byte precedes the name or the index ID.
	return len(key) - len(elements), true
}

// findParentEnd returns the length of the part of a grouped key that ends with its parent key, or that of all of key if that is incomplete.
func findParentEnd(key string) (length int, isGrouped bool) {
	grouped, isGrouped := strings.CutPrefix(key, groupPrefix)
	if !isGrouped {
		return 0, false
	}
	header, rest, isComplete := tuple.CutElements(grouped, 2)
	if isComplete { // The last byte of the header is the element count of the parent key.
		_, rest, isComplete = tuple.CutElements(rest, int(header[len(header)-1]))
	}
	if !isComplete {
		rest = ""
	}
	return len(key) - len(rest), true
}
