package indexing

import (
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// recordChange is the net effect of a run's writes on one record.
type recordChange struct {
	table *catalog.TableDeclaration
	// position is the index in RunState.changes.
	position int
	// wasInserted means that the first write is an insert, so that the run commits only if there is no old record.
	wasInserted bool
	// puts follow base if hasBase is set, and otherwise the old record. Until they are merged, final has the value of the last.
	puts    []pendingPut
	base    tree.Entry
	hasBase bool
	// IsCopy means that a tenant's import or restore writes a record that a database has had, with any count of entries.
	IsCopy bool
	// bound and old are set after the closure. old is a tombstone if there is no old record or the commit does not depend on it.
	// It has its value only during the visit of visitOldRecords, unless mayHaveUnclaimedEntries.
	bound *catalog.BoundTable
	old   catalog.StoredRecord
	// final is a tombstone if the last write is a deletion.
	final tree.Entry
	// finalEntries is valid if hasFinalEntries is set.
	finalEntries    []catalog.IndexEntry
	hasFinalEntries bool
}

func (s *RunState) AddRecordWrite(table *catalog.TableDeclaration, write head.Write, isReplacement bool) {
	s.Transaction.AddWrite(write)
	s.addChange(table, write, isReplacement)
}

// ReindexRecord makes the run replace the entries and the manifest of record, which it has read, and store no new version of that.
func (s *RunState) ReindexRecord(table *catalog.TableDeclaration, record tree.Entry) {
	s.addChange(table, head.Write{Operation: head.OperationPut, Key: record.Key, Value: record.Value}, true)
}

func (s *RunState) addChange(table *catalog.TableDeclaration, write head.Write, isReplacement bool) {
	change := s.ChangesByKey[write.Key]
	if change == nil {
		if s.ChangesByKey == nil {
			s.ChangesByKey = map[string]*recordChange{}
		}
		change = &recordChange{position: len(s.changes), wasInserted: write.Operation == head.OperationInsert}
		change.base.Flags, change.hasBase = tree.FlagTombstone, s.isInDeletedRange(write.Key)
		s.changes, s.ChangesByKey[write.Key] = append(s.changes, change), change
	}
	change.table, change.final, change.hasFinalEntries = table, tree.Entry{Key: write.Key, Value: write.Value}, false
	if write.Operation == head.OperationDelete || write.Operation == head.OperationExpire {
		change.final.Flags = tree.FlagTombstone
	}
	put := pendingPut{table, write.Value}
	if isReplacement || !put.isMergeable() {
		change.base, change.hasBase, change.puts = change.final, true, nil
	} else if change.puts = append(change.puts, put); !slices.Contains(s.putTables, table) {
		s.putTables = append(s.putTables, table)
	}
}

// bindTable returns the indexes that the run maintains for d, and declares the
// fence that refuses the commit if there are others. A table without indexes needs it too.
func (s *RunState) bindTable(d *catalog.TableDeclaration) (*catalog.BoundTable, error) {
	if position := slices.IndexFunc(s.tables, func(table *catalog.BoundTable) bool { return table.TableDeclaration == d }); position >= 0 {
		return s.tables[position], nil
	}
	table, err := catalog.BindToCatalog(s.Context, s.Engine, d, func(c *catalog.Catalog) (*catalog.BoundTable, error) {
		if s.isApplicationWrite {
			return c.BindOrRegisterTable(s.Context, s.Engine, d)
		}
		return c.BindTable(d)
	})
	if err != nil {
		return nil, err
	}
	GetWriterPresence(s.Engine).recordWrite(d)
	s.RequireFence(d.Prefix, d.Name, table.Catalog.Version)
	s.Transaction.RequireCommitAfter(table.Catalog.Timestamp)
	s.tables = append(s.tables, table)
	return table, nil
}

// listUnregisteredTables returns the tables that the writes of the run are to register, as far as the cached catalog shows.
func (s *RunState) listUnregisteredTables() (tables []*catalog.TableDeclaration) {
	cached := catalog.GetCatalogCache(s.Engine).Newest.Load()
	for _, change := range s.changes {
		if s.isApplicationWrite && (cached == nil || cached.Tables[change.table.Name] == nil) && !slices.Contains(tables, change.table) {
			tables = append(tables, change.table)
		}
	}
	return tables
}

// getFinalEntries returns the entries that the commit gives the record of change.
func (s *RunState) getFinalEntries(change *recordChange) ([]catalog.IndexEntry, error) {
	if !change.hasFinalEntries {
		table, err := s.bindTable(change.table)
		if err != nil {
			return nil, err
		}
		entries, err := table.ComputeEntries(table.Indexes, change.final)
		if err != nil {
			return nil, err
		}
		change.finalEntries = slices.DeleteFunc(entries, func(entry catalog.IndexEntry) bool { return entry.Index.Stored.State == tabletype.IndexDeleteOnly })
		change.hasFinalEntries = true
	}
	return change.finalEntries, nil
}

// finishWrites completes the writes of the closure, from the old and the final state of each record.
func (s *RunState) finishWrites() error {
	if s.hasReadCatalog { // A registration would conflict with the run's own read of the catalog, or wait for its lock.
		if s.unregisteredTables = s.listUnregisteredTables(); len(s.unregisteredTables) > 0 {
			return engine.ErrRerun
		}
	}
	var search entrySearch
	err := s.visitOldRecords(s.changes, func(change *recordChange) error {
		if err := s.mergePuts(change); err != nil {
			return err
		}
		if err := s.requireReadableValue(change); err != nil {
			return err
		}
		if err := change.checkUnbuiltIndexes(s); err != nil {
			return err
		}
		if err := s.requireCanonicalValues(change); err != nil || change.old.IsTombstone() {
			return err
		}
		return search.addRecord(change.bound, change.old)
	})
	if err != nil {
		return err
	}
	if err := s.writeEntries(&search); err != nil {
		return err
	}
	deltas := catalog.Subtotals{}
	for _, change := range s.changes {
		final, err := s.replaceContributions(change, change.bound.Aggregates, deltas)
		if err != nil {
			return err
		}
		if !change.final.IsTombstone() {
			final = append(change.bound.NewManifest(change.finalEntries), final...)
		}
		catalog.WriteManifest(s.Transaction, change.old, final)
	}
	if s.SubtotalCount = len(deltas); s.LimitsSubtotals && len(s.changes) > 1 && len(deltas) > txn.MaxKeyCount {
		return fmt.Errorf("%w: the batch changes %d subtotals, the limit is %d", ledger.ErrTooLarge, len(deltas), txn.MaxKeyCount)
	}
	deltas.WriteDeltas(s.Transaction)
	return s.recordNotations()
}

// visitOldRecords sets bound and old in each of changes, and passes them to visit in order. It reads in parallel.
// It then drops the old value, because a small transaction can replace gigabytes.
func (s *RunState) visitOldRecords(changes []*recordChange, visit func(*recordChange) error) (err error) {
	var keys []string
	for _, change := range changes {
		if change.bound, err = s.bindTable(change.table); err != nil {
			return err
		}
		change.old.Entry = tree.Entry{Key: change.final.Key, Flags: tree.FlagTombstone}
		if !change.wasInserted && (change.bound.HasManifests || len(change.bound.UnbuiltIndexes) > 0 || change.needsOldValue()) {
			keys = append(keys, change.final.Key)
		}
	}
	if len(keys) > 0 {
		err = catalog.VisitStoredRecords(s.Run, keys, func(position int) bool { return s.ChangesByKey[keys[position]].bound.HasManifests }, func(old catalog.StoredRecord) error {
			for ; changes[0].final.Key != old.Key; changes = changes[1:] {
				if err := visit(changes[0]); err != nil {
					return err
				}
			}
			change := changes[0]
			change.old, changes = old, changes[1:]
			err := visit(change)
			if !change.mayHaveUnclaimedEntries() {
				change.old.Value = ""
			}
			return err
		})
	}
	for index := 0; index < len(changes) && err == nil; index++ {
		err = visit(changes[index])
	}
	return err
}

// requireReadableValue refuses a schema version for as long as version 0.4, which would misread it, can use the database.
func (s *RunState) requireReadableValue(change *recordChange) error {
	if !recordvalue.HasEnvelope(change.final.Value) {
		return nil
	}
	if err := catalog.RequireFormat(s.Context, s.Engine, codec.Format3); err != nil {
		return fmt.Errorf("store a schema version in table %q: %w", change.table.Name, err)
	}
	timestamp, err := catalog.LoadLegacyTimestamp(s.Context, s.Engine)
	s.Transaction.RequireCommitAfter(timestamp)
	return err
}

// writeEntries replaces the entries of every changed record. Only a unique
// value that none of these records had before is conditional.
func (s *RunState) writeEntries(search *entrySearch) error {
	removed, err := s.listOldEntries(search)
	if err != nil {
		return err
	}
	oldOwners := make(map[string]string, len(removed))
	for _, entry := range removed {
		oldOwners[entry.Key] = entry.RecordKey
	}
	added, err := s.listAddedEntries(oldOwners)
	if err != nil || len(added)+len(removed) == 0 {
		return err
	}
	if err := s.checkEntryCounts(removed); err != nil {
		return err
	}
	// A backfill or an earlier release can give a record more entries than maxRecordEntryCount. It must remain
	// writable and removable on its own, so its old entries do not count toward the transaction's keys.
	writeOldEntry, writeNewEntry := s.Transaction.AddWrite, s.Transaction.AddWrite
	if len(s.changes) == 1 && s.changes[0].IsCopy {
		writeNewEntry = s.Transaction.AddAuxiliaryWrite
	}
	if len(s.changes) == 1 && len(removed) > maxRecordEntryCount/2 {
		writeOldEntry = s.Transaction.AddAuxiliaryWrite
	}
	for _, entry := range removed {
		if _, isKept := s.addedEntries[entry.Key]; !isKept {
			writeOldEntry(head.Write{Operation: head.OperationDelete, Key: entry.Key})
		}
	}
	for _, entry := range added {
		oldOwner, wasOwned := oldOwners[entry.Key]
		if wasOwned && oldOwner == entry.RecordKey && entry.Index.Stored.Versioning == catalog.VersioningOff {
			continue
		}
		operation := head.OperationPut
		if !wasOwned && !entry.Index.HasStoredFields() {
			if err := s.checkIndexFunction(entry); err != nil {
				return err
			}
		}
		if entry.Index.IsUnique && !wasOwned {
			if err := s.checkFormerValues(entry, oldOwners); err != nil {
				return err
			}
			operation = head.OperationInsert
		}
		if write := (head.Write{Operation: operation, Key: entry.Key, Value: entry.GetStoredValue()}); wasOwned {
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
func (s *RunState) checkEntryCounts(oldEntries []catalog.IndexEntry) error {
	for _, change := range s.changes {
		if change.IsCopy || len(change.finalEntries) <= maxRecordEntryCount {
			continue
		}
		oldCount := 0
		for _, entry := range oldEntries {
			if entry.Index.Table.MakeKey(entry.RecordKey) == change.final.Key {
				oldCount++
			}
		}
		if len(change.finalEntries) > oldCount {
			return fmt.Errorf("%w: record %v of table %q would have %d index entries, the limit is %d",
				ledger.ErrTooLarge, change.table.DescribeKey(change.final.Key), change.table.Name, len(change.finalEntries), maxRecordEntryCount)
		}
	}
	return nil
}

// listAddedEntries returns the final entries of the changed records, and fills s.addedEntries. oldOwners has the record key of each old entry.
func (s *RunState) listAddedEntries(oldOwners map[string]string) (added []catalog.IndexEntry, err error) {
	for _, change := range s.changes {
		if _, err := s.getFinalEntries(change); err != nil {
			return nil, err
		}
		change.omitUnclaimedEntries(oldOwners)
		added = append(added, change.finalEntries...)
	}
	if len(added) > 0 {
		s.addedEntries = make(map[string]catalog.IndexEntry, len(added))
	}
	for _, entry := range added {
		if _, isDuplicate := s.addedEntries[entry.Key]; isDuplicate {
			return nil, entry.NewUniquenessError()
		}
		s.addedEntries[entry.Key] = entry
	}
	return added, catalog.CheckEntrySizes(added)
}
