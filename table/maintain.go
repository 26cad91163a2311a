package table

import (
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// recordChange is the net effect of a run's writes on one record.
type recordChange struct {
	table *tableDeclaration
	// wasInserted means that the first write is an insert, so that the run commits only if there is no old record.
	wasInserted bool
	// wasReplaced means that a write has discarded the old record with its unknown fields.
	wasReplaced bool
	// isCopy means that a tenant's import or restore writes a record that a database has had, with any count of entries.
	isCopy bool
	// bound and old are set after the closure. old is a tombstone if there is no old record or the commit does not depend on it.
	bound *boundTable
	old   storedRecord
	// final is a tombstone if the last write is a deletion.
	final tree.Entry
	// finalEntries is valid if hasFinalEntries is set.
	finalEntries    []indexEntry
	hasFinalEntries bool
}

func (s *runState) addRecordWrite(table *tableDeclaration, write head.Write, isReplacement bool) {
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
	change.wasReplaced = change.wasReplaced || isReplacement
	if write.Operation == head.OperationDelete || write.Operation == head.OperationExpire {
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
	getWriterPresence(s.Engine).recordWrite(d)
	s.requireFence(d.prefix, d.name, table.catalog.Version)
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

// finishWrites completes the writes of the closure, from the old and the final state of each record.
func (s *runState) finishWrites() error {
	if err := s.readOldRecords(); err != nil {
		return err
	}
	for _, change := range s.changes {
		if err := s.keepUnknownFields(change); err != nil {
			return err
		}
		if err := change.checkUnbuiltIndexes(); err != nil {
			return err
		}
	}
	if err := s.writeEntries(); err != nil {
		return err
	}
	for _, change := range s.changes {
		var final manifest
		if !change.final.IsTombstone() {
			final = change.bound.newManifest(change.finalEntries)
		}
		writeManifest(s.Transaction, change.old, final)
	}
	return nil
}

// readOldRecords sets bound and old in every change. It reads in parallel.
func (s *runState) readOldRecords() (err error) {
	var keys []string
	for _, change := range s.changes {
		if change.bound, err = s.bindTable(change.table); err != nil {
			return err
		}
		change.old.Entry = tree.Entry{Key: change.final.Key, Flags: tree.FlagTombstone}
		if !change.wasInserted && (change.bound.hasManifests || len(change.bound.unbuiltIndexes) > 0 || change.keepsUnknownFields()) {
			keys = append(keys, change.final.Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	records, err := readStoredRecords(s.Context, s.Transaction, keys, func(position int) bool { return s.changesByKey[keys[position]].bound.hasManifests })
	for position, record := range records {
		s.changesByKey[keys[position]].old = record
	}
	return err
}

func (c *recordChange) keepsUnknownFields() bool {
	return !c.wasReplaced && c.table.restoreFields != nil && isJSONContainer(c.final.Value)
}

// keepUnknownFields adds the fields of the old record that the program does not know to the final one.
func (s *runState) keepUnknownFields(change *recordChange) error {
	if !change.keepsUnknownFields() || change.old.IsTombstone() {
		return nil
	}
	merged, err := change.table.restoreFields([]byte(change.old.Value), []byte(change.final.Value))
	if err != nil {
		return fmt.Errorf("%w: record %v of table %q: %w; use the current value type, or ReplaceRecord to discard those fields",
			ErrSchemaMismatch, change.table.describeKey(change.final.Key), change.table.name, err)
	}
	if string(merged) != change.final.Value {
		change.final.Value, change.hasFinalEntries = string(merged), false
		s.Transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: change.final.Key, Value: change.final.Value})
	}
	return nil
}

// writeEntries replaces the entries of every changed record. Only a unique
// value that none of these records had before is conditional.
func (s *runState) writeEntries() error {
	added, err := s.listAddedEntries()
	if err != nil {
		return err
	}
	removed, err := s.listOldEntries()
	if err != nil || len(added)+len(removed) == 0 {
		return err
	}
	if err := s.checkEntryCounts(removed); err != nil {
		return err
	}
	// A backfill or an earlier release can give a record more entries than maxRecordEntryCount. It must remain
	// writable and removable on its own, so its old entries do not count toward the transaction's keys.
	writeOldEntry, writeNewEntry := s.Transaction.AddWrite, s.Transaction.AddWrite
	if len(s.changes) == 1 && s.changes[0].isCopy {
		writeNewEntry = s.Transaction.AddAuxiliaryWrite
	}
	if len(s.changes) == 1 && len(removed) > maxRecordEntryCount/2 {
		writeOldEntry = s.Transaction.AddAuxiliaryWrite
	}
	oldOwners := make(map[string]string, len(removed))
	for _, entry := range removed {
		if _, isKept := s.addedEntries[entry.key]; !isKept {
			writeOldEntry(head.Write{Operation: head.OperationDelete, Key: entry.key})
		}
		oldOwners[entry.key] = entry.recordKey
	}
	for _, entry := range added {
		oldOwner, wasOwned := oldOwners[entry.key]
		if wasOwned && oldOwner == entry.recordKey && entry.index.stored.Versioning == versioningOff {
			continue
		}
		operation := head.OperationPut
		if entry.index.isUnique && !wasOwned {
			if err := s.checkIndexFunction(entry); err != nil {
				return err
			}
			operation = head.OperationInsert
		}
		if write := (head.Write{Operation: operation, Key: entry.key, Value: entry.getStoredValue()}); wasOwned {
			writeOldEntry(write)
		} else {
			writeNewEntry(write)
		}
	}
	return nil
}

// maxRecordEntryCount is the most index entries that one transaction can insert with their record.
const maxRecordEntryCount = ledger.MaxTransactionKeys - 1

// checkEntryCounts refuses a write that raises the entry count of a record to more than maxRecordEntryCount.
func (s *runState) checkEntryCounts(oldEntries []indexEntry) error {
	for _, change := range s.changes {
		if change.isCopy || len(change.finalEntries) <= maxRecordEntryCount {
			continue
		}
		oldCount := 0
		for _, entry := range oldEntries {
			if entry.index.table.makeKey(entry.recordKey) == change.final.Key {
				oldCount++
			}
		}
		if len(change.finalEntries) > oldCount {
			return fmt.Errorf("%w: record %v of table %q would have %d index entries, the limit is %d",
				ledger.ErrTooLarge, change.table.describeKey(change.final.Key), change.table.name, len(change.finalEntries), maxRecordEntryCount)
		}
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
		if _, isDuplicate := s.addedEntries[entry.key]; isDuplicate {
			return nil, entry.newUniquenessError()
		}
		s.addedEntries[entry.key] = entry
	}
	return added, checkEntrySizes(added)
}
