package table

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// unbuiltIndexError refuses a write that gives a record a value whose uniqueness index cannot check yet.
type unbuiltIndexError struct {
	index *indexDeclaration
	value string
}

func (e *unbuiltIndexError) Error() string {
	return fmt.Sprintf("%v: unique %v is not built, so it cannot check the value %v; call BuildIndex, or declare it WithStagedRollout to accept unchecked writes until then",
		ErrIndexNotReady, e.index, describeKey(e.value))
}

func (e *unbuiltIndexError) Unwrap() error { return ErrIndexNotReady }

// isUnbuilt reports whether the program relies on d to constrain writes, and table does not have all of its entries.
func (d *indexDeclaration) isUnbuilt(table *storedTable) bool {
	if !d.isUnique || d.isStaged {
		return false
	}
	if stored := table.findIndex(d.name); stored != nil {
		return stored.State == IndexDeleteOnly || stored.State == IndexBuilding
	}
	return !table.wasDropped(d)
}

// hashValue keeps index values, which may be personal data, out of the catalog. A collision only refuses a write.
func hashValue(encoded string) uint64 { return xxhash.Sum64String(encoded) }

// checkUnbuiltIndexes fails if change gives its record a new value that a unique index cannot check.
func (c *recordChange) checkUnbuiltIndexes() error {
	table := c.bound
	added, err := table.computeEntries(table.unbuiltIndexes, c.final)
	if err != nil || len(added) == 0 {
		return err
	}
	kept, _ := table.computeEntries(table.unbuiltIndexes, c.old.Entry) // A record that cannot be decoded has no value to keep.
	for _, entry := range added {
		hashes := entry.index.stored.DuplicateHashes
		isChecked := len(hashes) > 0 && !slices.Contains(hashes, hashValue(entry.value))
		if !isChecked && !slices.Contains(kept, entry) {
			return &unbuiltIndexError{entry.index.indexDeclaration, entry.value}
		}
	}
	return nil
}

// buildIndexIfEmpty builds d, as part of the caller's operation, if its table has no record.
func buildIndexIfEmpty(ctx context.Context, e *engine.Engine, d *indexDeclaration) error {
	isEmpty := true
	err := d.table.visitPages(ctx, e, nil, read.Scan{Keys: d.table.getAllKeys(), Limit: 1}, func([]tree.Entry) (bool, error) {
		isEmpty = false
		return false, nil
	})
	if err != nil || !isEmpty {
		return err
	}
	lock := getCatalogCache(e).buildLock
	if err := lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer lock.Release(1)
	return buildIndex(context.WithValue(ctx, admittedContextKey{}, true), e, d, BuildOptions{})
}
