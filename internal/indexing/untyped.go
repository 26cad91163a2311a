package indexing

import (
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// LoadStoredTable returns d's table in a catalog that was current during the run, or an empty one if it is not registered.
// No fence reveals a change by catalog.RecordNotation.
func (s *RunState) LoadStoredTable(d *catalog.TableDeclaration) (_ *catalog.StoredTable, err error) {
	if s.currentCatalog == nil {
		if s.currentCatalog, err = catalog.LoadCatalog(s.Context, s.Engine); err != nil {
			return nil, err
		}
	}
	if table := s.currentCatalog.Tables[d.Name]; table != nil {
		return table, nil
	}
	return &catalog.StoredTable{}, nil
}

// recordNotations precedes the commit of the run's records.
func (s *RunState) recordNotations() error {
	var notations catalog.Notations
	for _, table := range s.tables {
		if err := catalog.ReloadIfNotationMayBeLost(s.Context, s.Engine, table.TableDeclaration); err != nil {
			return err
		}
		var maxVersion uint64
		for _, change := range s.changes {
			if _, version := recordvalue.CutVersion(change.final.Value); change.bound == table {
				maxVersion = max(maxVersion, version)
			}
		}
		notations.AddTable(s.Engine, table.TableDeclaration, maxVersion)
	}
	return notations.CommitEdits(s.Context, s.Engine)
}

// requireCanonicalValues refuses a record from a writer without its Go type, if that type may decode an indexed field to a value with another text.
// The record would be missing from the lookups of that value, and could repeat a unique one.
func (s *RunState) requireCanonicalValues(change *recordChange) error {
	if !change.table.IsUntyped || change.final.IsTombstone() {
		return nil
	}
	table, err := s.LoadStoredTable(change.table)
	if err != nil {
		return err
	}
	for _, index := range change.bound.ListIndexesAndAggregates() {
		stored := table.FindIndex(index.Name)
		if index.Fields == nil || stored == nil {
			continue
		}
		entries, err := change.bound.ComputeEntries([]*catalog.BoundIndex{index}, change.final)
		if err != nil {
			return err
		}
		kept, _ := change.bound.ComputeEntries([]*catalog.BoundIndex{index}, change.old.Entry) // A record that does not fit has no value to keep.
		for _, entry := range entries {
			if index.Fields.IsCanonical(entry.Value, stored.Decoders) || slices.Contains(kept, entry) {
				continue
			}
			if err := s.requireIndexedValue(entry, stored.Decoders != nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// requireIndexedValue fails unless a stored record has the value of entry, which proves that it is canonical. That needs no validation.
func (s *RunState) requireIndexedValue(entry catalog.IndexEntry, hasDecoders bool) (err error) {
	prefix := entry.Index.Prefix + entry.Value
	if s.indexedPrefixes[prefix] {
		return nil
	}
	var first []tree.Entry
	if first, err = catalog.NewCurrentSession(s.Engine).GetRange(s.Context, read.Scan{Keys: keyrange.ForPrefix(prefix), Limit: 1}); err != nil {
		return err
	}
	if len(first) == 0 {
		advice := "write a UUID in lower case, and store any other new value with that type"
		if !hasDecoders {
			advice = "the catalog does not say whether it does, until a program with that type and this version of Ledger writes the table or calls BuildIndex"
		}
		return fmt.Errorf("%w: record %v has the new value %v in %v, and the table's Go type may decode that to a value with another text; %s",
			catalog.ErrSchemaMismatch, catalog.DescribeKey(entry.RecordKey), catalog.DescribeKey(entry.Value), entry.Index.IndexDeclaration, advice)
	}
	if s.indexedPrefixes == nil {
		s.indexedPrefixes = map[string]bool{}
	}
	s.indexedPrefixes[prefix] = true
	return nil
}
