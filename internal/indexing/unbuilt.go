package indexing

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// unbuiltIndexError refuses a write that gives a record a value whose uniqueness index cannot check yet.
type unbuiltIndexError struct {
	index *catalog.IndexDeclaration
	value string
}

func (e *unbuiltIndexError) Error() string {
	return fmt.Sprintf("%v: unique %v is not built, so it cannot check the value %v; call BuildIndex, or declare it WithStagedRollout to accept unchecked writes until then",
		catalog.ErrIndexNotReady, e.index, catalog.DescribeKey(e.value))
}

func (e *unbuiltIndexError) Unwrap() error { return catalog.ErrIndexNotReady }

// HashValue returns the hash of an encoded index value. A collision only refuses a write.
func HashValue(encoded string) uint64 { return xxhash.Sum64String(encoded) }

// ShortenHash keeps 11 bits of hash, as many as the floor of an erasure keeps of a value. See catalog.Duplicates.
func ShortenHash(hash uint64) uint64 { return hash % (1 << 11) }

// checkValueIsIndexed reports whether each record that has the value of entry has its entry in that unique index, which is not built.
func (s *RunState) checkValueIsIndexed(entry catalog.IndexEntry) (bool, error) {
	hashes := entry.Index.Stored.DuplicateHashes
	if slices.Contains(hashes, ShortenHash(HashValue(entry.Value))) {
		stored, err := s.Transaction.GetStoredEntries(s.Context, catalog.GetDuplicatesKey(entry.Index.Stored.ID))
		if err != nil {
			return false, err
		}
		duplicates, _ := catalog.DecodeDuplicates(stored[0]) // It has no hashes after an erasure.
		hashes = duplicates.Hashes
	}
	return len(hashes) > 0 && !slices.Contains(hashes, HashValue(entry.Value)), nil
}

// checkUnbuiltIndexes fails if change gives its record a new value that a unique index cannot check.
func (c *recordChange) checkUnbuiltIndexes(s *RunState) error {
	table := c.bound
	added, err := table.ComputeEntries(table.UnbuiltIndexes, c.final)
	if err != nil || len(added) == 0 {
		return err
	}
	kept, _ := table.ComputeEntries(table.UnbuiltIndexes, c.old.Entry) // A record that cannot be decoded has no value to keep.
	for _, entry := range added {
		if slices.Contains(kept, entry) {
			continue
		}
		if isIndexed, err := s.checkValueIsIndexed(entry); err != nil {
			return err
		} else if !isIndexed {
			return &unbuiltIndexError{entry.Index.IndexDeclaration, entry.Value}
		}
	}
	return nil
}

func isUnfinishedUniqueIndex(index *catalog.BoundIndex) bool {
	return index.IsUnique && index.Stored.State != tabletype.IndexReady
}

// mayHaveUnclaimedEntries reports whether omitUnclaimedEntries needs the old value.
func (c *recordChange) mayHaveUnclaimedEntries() bool {
	return !c.final.IsTombstone() && slices.ContainsFunc(c.bound.Indexes, isUnfinishedUniqueIndex)
}

// omitUnclaimedEntries removes the final entries of the unique values that the record of c has had without their entries.
// A duplicate may hold those. The backfill adds or reports each value that a manifest lacks.
func (c *recordChange) omitUnclaimedEntries(oldOwners map[string]string) {
	for _, index := range c.bound.Indexes {
		if c.final.IsTombstone() || !isUnfinishedUniqueIndex(index) {
			continue
		}
		oldEntries, _ := c.bound.ComputeEntries([]*catalog.BoundIndex{index}, c.old.Entry) // A record that cannot be decoded has no value to keep.
		isUnclaimed := map[string]bool{}
		for _, entry := range oldEntries {
			owner, isOwned := oldOwners[entry.Key]
			isUnclaimed[entry.Key] = !isOwned || owner != entry.RecordKey
		}
		c.finalEntries = slices.DeleteFunc(c.finalEntries, func(entry catalog.IndexEntry) bool { return isUnclaimed[entry.Key] })
	}
}

// checkFormerValues fails if a record without its zero texts holds the unique value of entry. oldOwners has the entries that the run replaces.
func (s *RunState) checkFormerValues(entry catalog.IndexEntry, oldOwners map[string]string) error {
	if !entry.Index.IsGettingZeroTexts() {
		return nil
	}
	for _, value := range entry.Index.Fields.ListFormerValues(entry.Value) {
		if err := s.requireFencedConversion(entry.Index); err != nil {
			return err
		}
		key := entry.Index.Prefix + value
		if _, isReplaced := oldOwners[key]; isReplaced {
			continue
		}
		stored, err := s.Transaction.GetStoredEntries(s.Context, key)
		if err != nil {
			return err
		}
		if !stored[0].IsTombstone() {
			return entry.NewUniquenessError()
		}
	}
	return nil
}

// requireFencedConversion fails while a writer with the former definition of index can commit. It would not see an entry with a zero text.
func (s *RunState) requireFencedConversion(index *catalog.BoundIndex) error {
	if index.Stored.Conversion.IsFenced {
		return nil
	}
	table, err := s.LoadStoredTable(index.Table)
	if err == nil && table.FindIndex(index.Name).HasStateOf(index.Stored) {
		return index.NewNotReadyError("cannot check a zero value at the start of its conversion; repeat the write, and repeat BuildIndex if it was interrupted")
	}
	return err
}
