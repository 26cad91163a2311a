package jobs

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// filterBytesPerKey lets about 1 in 15,000 absent keys pass, if each key adds one prefix.
const filterBytesPerKey = 8

// KeyFilter is a Bloom filter of the keys of an import, and of their prefixes that end with a separator. The
// scope of a large import has the keys between its own too, and the filter tells an erasure of those from one of its own.
type KeyFilter []byte

// NewKeyFilter returns an empty filter for keyCount keys. Above the size of one value, it lets more absent keys pass.
func NewKeyFilter(keyCount int64) KeyFilter {
	return make(KeyFilter, min(filterBytesPerKey*max(keyCount, 1), txn.MaxValueSize))
}

func isSeparator(character byte) bool {
	return (character < '0' || character > '9') && (character < 'A' || character > 'Z') && (character < 'a' || character > 'z') && character < 0x80
}

// AddKey adds key to f.
func (f KeyFilter) AddKey(key string) {
	for length := 1; length <= len(key); length++ {
		if length == len(key) || isSeparator(key[length-1]) {
			tree.SetFilterBits(f, key[:length])
		}
	}
}

// mayOverlapRange returns false only if no key in filter, a KeyFilter, is in keys.
func mayOverlapRange(filter tree.Filter, keys keyrange.Range) bool {
	if keys.IsSingleKey() {
		return filter.MayContainKey(keys.Start)
	}
	for length := len(keys.Start); length > 0; length-- {
		if prefix := keys.Start[:length]; isSeparator(prefix[length-1]) && keyrange.ForPrefix(prefix).ContainsRange(keys) {
			return filter.MayContainKey(prefix)
		}
	}
	return true
}

// mayHaveKeys reports whether j may write one of erased, or has stored one as the bound of a deleted range.
func (j *Job) mayHaveKeys(run *engine.Run, erased keyrange.Set) (bool, error) {
	if j.Kind != KindImport || j.State != StateRunning {
		return true, nil
	}
	entries, err := run.Source.GetEntries(run.Context, getRunningKey(j.ID, keyFilterTag))
	if err != nil || entries[0].IsTombstone() {
		return true, err
	}
	hasKeys := slices.ContainsFunc(erased, func(keys keyrange.Range) bool {
		return j.Scope.OverlapsRange(keys) && mayOverlapRange(tree.Filter(entries[0].Value), keys)
	})
	if !hasKeys {
		err = j.visitDeletedRanges(run, func(deleted keyrange.Range) bool {
			hasKeys = erased.ContainsKey(deleted.Start) || erased.ContainsKey(deleted.End)
			return !hasKeys
		})
	}
	return hasKeys, err
}
