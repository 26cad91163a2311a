package admin

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// Any release may repeat or resume an import. Its digest and its stored progress therefore cover the counted records:
// those that the third release derives from the input, in the same order and with the same sizes.

// These flags are never stored, and reuse flags that no line has.
const (
	// flagUncounted marks a record that the third release does not derive: an expired append, or a deleted legacy value.
	flagUncounted = tree.FlagExternal
	// flagFollowsLegacyValue marks the counted deletion that follows an uncounted legacy value.
	flagFollowsLegacyValue = tree.FlagLegacyPut
	// flagOmitted marks a counted record that an existing database does not get.
	flagOmitted = flagDeletesNothing
)

// newCountedFilter returns a function that takes the unfiltered records of c, and then the zero value. It passes
// each counted record to hashRecord, and then to visit with the flags that say what an existing database gets.
func (c *exportChain) newCountedFilter(hashRecord func(tree.Entry), visit func(tree.Entry) error) func(tree.Entry) error {
	erasures := c.newErasureFilter(visit)
	trims := newTrimFilter(c.increments, erasures.addVersion)
	erasures.marksOmitted, trims.marksOmitted = true, true
	erasures.erasedKeys = nil // thirdRelease creates the stubs.
	thirdRelease := &erasureFilter{erasedKeys: c.erasedKeys, last: &increment{}, addedFloors: map[head.HistoryFloor]bool{}, visit: func(record tree.Entry) error {
		hashRecord(record)
		return trims.addVersion(record)
	}}
	for _, next := range c.increments {
		thirdRelease.laterFloors = thirdRelease.laterFloors.AddFloors(slices.DeleteFunc(slices.Clone(next.bounds.floors), func(floor head.HistoryFloor) bool { return !isErasure(floor) })...)
	}
	legacyKey := ""
	return func(record tree.Entry) error {
		switch {
		case record.Key == "":
			return flushFilters(thirdRelease.addVersion, trims.addVersion, erasures.addVersion)
		case record.Flags&flagUncounted != 0:
			if bulk.IsDeletedLegacyValue(record) {
				legacyKey = record.Key
			}
			return nil
		case record.Key == legacyKey:
			record.Flags, legacyKey = record.Flags|flagFollowsLegacyValue, ""
		}
		return thirdRelease.addVersion(record)
	}
}

// flushFilters passes the zero value to each of filters, of which each feeds the next.
func flushFilters(filters ...func(tree.Entry) error) error {
	for _, addVersion := range filters {
		if err := addVersion(tree.Entry{}); err != nil {
			return err
		}
	}
	return nil
}

func markOmitted(version tree.Entry) tree.Entry {
	version.Flags |= flagOmitted
	return version
}

func ignoreRecord(tree.Entry) error { return nil }
