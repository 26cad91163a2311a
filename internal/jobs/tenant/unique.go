package tenant

import (
	"context"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// duplicateFinder finds a repeated entry of a unique index in bounded memory. The caller must close its sorter.
type duplicateFinder struct {
	sorter bulk.Sorter
	// run has the keys that sorter has not received, which take runSize bytes.
	run     []tree.Entry
	runSize int
	// indexes has the index of each key prefix.
	indexes map[string]*catalog.BoundIndex
}

func (f *duplicateFinder) addEntry(entry catalog.IndexEntry) (err error) {
	key := tree.Entry{Key: entry.Key}
	f.indexes[entry.Index.Prefix], f.run, f.runSize = entry.Index, append(f.run, key), f.runSize+key.GetSize()
	if f.runSize >= bulk.RunSize {
		err = f.sorter.AddRun(f.run)
		f.run, f.runSize = f.run[:0], 0
	}
	return err
}

// requireDistinctEntries returns a *UniquenessError if an entry was added twice.
func (f *duplicateFinder) requireDistinctEntries(ctx context.Context) error {
	if err := f.sorter.AddRun(f.run); err != nil {
		return err
	}
	previousKey := ""
	return f.sorter.VisitEntries(ctx, func(entry tree.Entry) error {
		if entry.Key == previousKey {
			for prefix, index := range f.indexes {
				if value, isInIndex := strings.CutPrefix(entry.Key, prefix); isInIndex {
					return catalog.IndexEntry{Index: index, Value: value}.NewUniquenessError()
				}
			}
		}
		previousKey = entry.Key
		return nil
	})
}
