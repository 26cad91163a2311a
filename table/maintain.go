package table

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// recordChange is the net effect of a run's writes on one record.
type recordChange struct {
	table *tableDeclaration
	// wasInserted means that the first write is an insert, so that the run commits only if there is no old record.
	wasInserted bool
	// final is a tombstone if the last write is a deletion.
	final tree.Entry
	// finalEntries is valid if hasFinalEntries is set.
	finalEntries    []indexEntry
	hasFinalEntries bool
}

func (s *runState) addRecordWrite(table *tableDeclaration, write head.Write) {
	s.Transaction.AddWrite(write)
	change := s.changesByKey[write.Key]
	if change == nil {
		if s.changesByKey == nil {
			s.changesByKey = map[string]*recordChange{}
		}
		change = &recordChange{wasInserted: write.Operation == head.OperationInsert}
		s.changes, s.changesByKey[write.Key] = append(s.changes, change), change
	}
	change.table, change.final, change.hasFinalEntries = table, tree.Entry{Key: write.Key, Value: write.Value}, false
	if write.Operation == head.OperationDelete {
		change.final.Flags = tree.FlagTombstone
	}
}

// bindTable returns the indexes that the run maintains for d, and declares the
// fence that refuses the commit if there are others. A table without indexes needs it too.
func (s *runState) bindTable(d *tableDeclaration) (*boundTable, error) {
	if position := slices.IndexFunc(s.tables, func(table *boundTable) bool { return table.tableDeclaration == d }); position >= 0 {
		return s.tables[position], nil
	}
	table, err := bindToCatalog(s.Context, s.Engine, d, func(c *catalog) (*boundTable, error) { return c.bindTable(d) })
	if err != nil {
		return nil, err
	}
	s.requireFence(d.prefix, table.catalog.Version)
	s.Transaction.RequireCommitAfter(table.catalog.timestamp)
	s.tables = append(s.tables, table)
	return table, nil
}

// getFinalEntries returns the entries that the commit gives the record of change.
func (s *runState) getFinalEntries(change *recordChange) ([]indexEntry, error) {
	if !change.hasFinalEntries {
		table, err := s.bindTable(change.table)
		if err != nil {
			return nil, err
		}
		entries, err := table.computeEntries(table.indexes, change.final)
		if err != nil {
			return nil, err
		}
		change.finalEntries = slices.DeleteFunc(entries, func(entry indexEntry) bool { return entry.index.stored.State == IndexDeleteOnly })
		change.hasFinalEntries = true
	}
	return change.finalEntries, nil
}

// writeEntries replaces the entries of every changed record. An entry that a
// record keeps is written again, so that its commit names the new version. Only
// a unique value that none of these records had before is conditional.
func (s *runState) writeEntries() error {
	added, err := s.listAddedEntries()
	if err != nil {
		return err
	}
	removed, err := s.listOldEntries()
	if err != nil || len(added)+len(removed) == 0 {
		return err
	}
	isRemoved := make(map[string]bool, len(removed))
	for _, entry := range removed {
		if _, isKept := s.addedEntries[entry.key]; !isKept {
			s.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: entry.key})
		}
		isRemoved[entry.key] = true
	}
	for _, entry := range added {
		operation := head.OperationPut
		if entry.index.isUnique && !isRemoved[entry.key] {
			operation = head.OperationInsert
		}
		s.Transaction.AddWrite(head.Write{Operation: operation, Key: entry.key, Value: entry.getStoredValue()})
	}
	return nil
}

// listAddedEntries returns the final entries of the changed records, and fills s.addedEntries.
func (s *runState) listAddedEntries() (added []indexEntry, err error) {
	for _, change := range s.changes {
		entries, err := s.getFinalEntries(change)
		if err != nil {
			return nil, err
		}
		added = append(added, entries...)
	}
	if len(added) > 0 {
		s.addedEntries = make(map[string]indexEntry, len(added))
	}
	for _, entry := range added {
		if err := entry.checkSize(); err != nil {
			return nil, err
		}
		if _, isDuplicate := s.addedEntries[entry.key]; isDuplicate {
			return nil, entry.newUniquenessError()
		}
		s.addedEntries[entry.key] = entry
	}
	return added, nil
}

// listOldEntries reads the old versions of the changed records, in parallel, and returns the entries that they own.
func (s *runState) listOldEntries() (owned []indexEntry, err error) {
	var keys []string
	var tables []*boundTable
	for _, change := range s.changes {
		table, err := s.bindTable(change.table)
		if err != nil {
			return nil, err
		}
		if len(table.indexes) > 0 && !change.wasInserted {
			keys, tables = append(keys, change.final.Key), append(tables, table)
		}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	records, err := s.Transaction.GetStoredEntries(s.Context, keys...)
	if err != nil {
		return nil, err
	}
	// Until a unique index is complete, a record may lack its entry, and a duplicate may hold it.
	var uncertain []indexEntry
	for position, record := range records {
		entries, err := tables[position].computeEntries(tables[position].indexes, record)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			switch {
			case entry.checkSize() != nil: // The record precedes the index, and has never had this entry.
			case entry.index.isUnique && entry.index.stored.State != IndexReady:
				uncertain = append(uncertain, entry)
			default:
				owned = append(owned, entry)
			}
		}
	}
	stored, err := s.Transaction.GetStoredEntries(s.Context, listEntryKeys(uncertain)...)
	if err != nil {
		return nil, err
	}
	for position, entry := range uncertain {
		if entry.isStoredAs(stored[position]) {
			owned = append(owned, entry)
		}
	}
	return owned, nil
}
