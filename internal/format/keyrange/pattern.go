package keyrange

import (
	"crypto/sha256"
	"strings"

	"github.com/nuvola-fleet/ledger/tuple"
)

// Pattern selects one of several interleaved collections: the keys that continue with Infix after
// Offset bytes and ElementCount tuple elements. The zero Pattern selects every key.
type Pattern struct {
	Offset, ElementCount uint64
	Infix                string
	Records              RecordFilter
}

// RecordFilter selects keys by whether they are idempotency records of package ledger.
type RecordFilter byte

// Record filters.
const (
	AllKeys RecordFilter = iota
	WithoutRecords
	OnlyRecords
)

func (f RecordFilter) matchesKey(key string) bool {
	if f == AllKeys {
		return true
	}
	_, isRecord := FindRecordRange(key)
	isRecord = isRecord || strings.HasPrefix(key, IdempotencyNamespace) && len(key) == len(IdempotencyNamespace)+sha256.Size
	return isRecord == (f == OnlyRecords)
}

// MatchesKey reports whether p selects key.
func (p Pattern) MatchesKey(key string) bool {
	if p.Infix == "" {
		return p.Records.matchesKey(key)
	}
	parent, hasParent := p.findParent(key)
	return hasParent && ForPrefix(parent+p.Infix).ContainsKey(key)
}

// MayMatchRange reports false only if p selects none of keys.
func (p Pattern) MayMatchRange(keys Range) bool {
	if p.Infix == "" {
		return !keys.IsSingleKey() || p.Records.matchesKey(keys.Start)
	}
	parent, hasParent := p.findParent(keys.Start)
	return !hasParent || !ForPrefix(parent).ContainsRange(keys) || ForPrefix(parent+p.Infix).OverlapsRange(keys)
}

// findParent returns the part of key that precedes the position of Infix.
func (p Pattern) findParent(key string) (string, bool) {
	if uint64(len(key)) < p.Offset {
		return "", false
	}
	_, rest, hasParent := tuple.CutElements(key[p.Offset:], int(min(p.ElementCount, uint64(len(key)+1))))
	return key[:len(key)-len(rest)], hasParent
}
