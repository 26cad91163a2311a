package indexing

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
)

// A put keeps what the previous value has and its type lacks. The puts of one transaction have the result that they would have in
// separate ones. They are merged as late as possible, so that the old records are read in parallel.

// pendingPut is a put that has not been merged with the previous value of its record.
type pendingPut struct {
	table *catalog.TableDeclaration
	value string
}

// isMergeable reports whether p may have to keep a part of the previous value.
func (p pendingPut) isMergeable() bool {
	value, _ := recordvalue.CutVersion(p.value)
	return p.table.Values != nil && value != "" && (value[0] == '{' || value[0] == '[' || json.Valid([]byte(value)))
}

// needsOldValue reports whether a put of c is to be merged with the stored record.
func (c *recordChange) needsOldValue() bool { return !c.hasBase && len(c.puts) > 0 }

// MergePutsForRead completes the puts that other declarations of d's table have made, so that a read with d sees what they keep.
func (s *RunState) MergePutsForRead(d *catalog.TableDeclaration) error {
	isOther := func(table *catalog.TableDeclaration) bool { return table != d && table.Name == d.Name }
	if !slices.ContainsFunc(s.putTables, isOther) {
		return nil
	}
	changes := slices.DeleteFunc(slices.Clone(s.changes), func(change *recordChange) bool { return len(change.puts) == 0 || change.table.Name != d.Name })
	if err := s.visitOldRecords(changes, s.mergePuts); err != nil {
		return err
	}
	s.putTables = slices.DeleteFunc(s.putTables, isOther)
	return nil
}

// mergePuts applies the pending puts of change in order. It is a visitor of visitOldRecords.
func (s *RunState) mergePuts(change *recordChange) (err error) {
	if len(change.puts) == 0 {
		return nil
	}
	merged := change.base
	if !change.hasBase {
		merged = change.old.Entry
	}
	for _, put := range change.puts {
		if merged.IsTombstone() {
			merged = change.final
			merged.Value = put.value
		} else if merged.Value, err = s.mergePut(change, merged.Value, put); err != nil {
			return err
		}
	}
	if merged.Value != change.final.Value {
		change.final.Value, change.hasFinalEntries = merged.Value, false
		s.Transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: change.final.Key, Value: change.final.Value})
	}
	change.base, change.hasBase, change.puts = change.final, true, nil
	return s.Transaction.GetError() // Further merged values would only take memory.
}

// mergePut returns the value that put stores over stored. It reads the catalog only if the table's schema version decides the result.
func (s *RunState) mergePut(change *recordChange, stored string, put pendingPut) (string, error) {
	merged, err := put.table.Values.MergePut(stored, put.value, math.MaxUint64)
	if err == nil {
		return merged, nil
	}
	table, err := s.LoadStoredTable(put.table)
	if err != nil {
		return "", err
	}
	if merged, err = put.table.Values.MergePut(stored, put.value, table.SchemaVersion); err != nil {
		return "", fmt.Errorf("%w: record %v of table %q: %w; use the current value type, name a changed member in WithSchemaVersion, or call ReplaceRecord to discard the stored value",
			catalog.ErrSchemaMismatch, change.table.DescribeKey(change.final.Key), change.table.Name, err)
	}
	return merged, nil
}
