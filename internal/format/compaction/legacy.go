package compaction

import (
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// legacyFlags mark a version that may be an idempotency record of format 1. An import copied such records with puts.
const legacyFlags = tree.FlagLegacyInsert | tree.FlagLegacyPut

// mayBeLegacyRecord reports whether the purge spares idempotency records, and items[0] may be
// one: a value of format 1 that only a tombstone follows.
func (s *Step) mayBeLegacyRecord(items []item) bool {
	key := items[0].key
	if s.purge.Removal != head.RemovalTrimmed || s.purge.Pattern.Records != keyrange.WithoutRecords || items[0].Flags&legacyFlags == 0 {
		return false
	}
	_, _, isAppend := head.ParseAppendKey(key)
	return !isAppend && items[1].IsTombstone() && (len(items) == 2 || items[2].key != key)
}

// trimLegacyRecord destroys the value of version, and keeps a stub that shows that its call has committed.
func (s *Step) trimLegacyRecord(version, tombstone *item, rewrite *tree.Rewrite) error {
	if stub := version.Entry; stub.Flags&head.FlagErased == 0 {
		stub.Value, stub.Flags = "", head.FlagErased|stub.Flags&legacyFlags
		rewrite.Replacements = append(rewrite.Replacements, stub)
	}
	return s.removeVersion(version, tombstone, &tree.Rewrite{}) // For the floor and the external value.
}
