package catalog

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/indexfield"
)

// The catalog records what a writer without the table's Go type needs to know of it: StoredTable.SchemaVersion, StoredTable.SchemaChanges,
// StoredTable.Float64Positions, StoredTable.HasLeases and StoredIndex.Decoders. Version 0.5 drops them when it changes the catalog, so each write restores what is missing.

// RecordNotation returns when the catalog has schemaVersion, or a higher one, and what d knows of its keys and indexes.
func RecordNotation(ctx context.Context, e *engine.Engine, d *TableDeclaration, schemaVersion uint64) error {
	var notations Notations
	notations.AddTable(e, d, schemaVersion)
	return notations.CommitEdits(ctx, e)
}

// Notations is RecordNotation for several tables, in one commit. The zero value is empty.
type Notations struct{ edits []*sharedEdit }

// CommitEdits returns when the catalog has the notations of all added tables.
func (n *Notations) CommitEdits(ctx context.Context, e *engine.Engine) error {
	if len(n.edits) == 0 {
		return nil
	}
	return commitEdits(ctx, e, n.edits)
}

// AddTable adds d, unless the cached catalog has its notation.
func (n *Notations) AddTable(e *engine.Engine, d *TableDeclaration, schemaVersion uint64) {
	isRecorded := func(c *Catalog) bool {
		table, err := c.GetTable(d) // After a drop, the fence refuses the write.
		return err != nil || table.SchemaVersion >= schemaVersion && (c.isFull() || table.SchemaChanges.HasVersionOf(d.Values) && (table.HasLeases || !d.HasLeases)) &&
			!slices.ContainsFunc(d.GetIndexes(), func(index *IndexDeclaration) bool { return c.needsDecoders(table, index) }) &&
			!slices.ContainsFunc(d.Float64Positions, func(position int) bool { return !slices.Contains(table.Float64Positions, position) })
	}
	if isRecorded(GetCatalogCache(e).Newest.Load()) {
		return
	}
	edit := &sharedEdit{func(c *Catalog) bool { return !isRecorded(c) }, func(c *Catalog) {
		table := c.Tables[d.Name]
		table.SchemaVersion = max(table.SchemaVersion, schemaVersion)
		if !c.isFull() {
			table.SchemaChanges.AddChanges(d.Values)
			table.HasLeases = table.HasLeases || d.HasLeases
		}
		table.Float64Positions = slices.Compact(slices.Sorted(slices.Values(slices.Concat(table.Float64Positions, d.Float64Positions))))
		for _, index := range d.GetIndexes() {
			if c.needsDecoders(table, index) {
				stored := table.FindIndex(index.Name)
				stored.Decoders = indexfield.MergeDecoders(stored.Decoders, index.Fields.GetDecoders())
			}
		}
	}}
	n.edits = append(n.edits, edit)
}

// isFull reports whether c has no room for what only lets an untyped write or a job accept more: StoredTable.SchemaChanges, StoredTable.HasLeases, and decoders that are all plain.
func (c *Catalog) isFull() bool { return c.storedSize > maxGrownSize }

// needsDecoders reports whether c is to record the decoders of d, which is an index of table.
func (c *Catalog) needsDecoders(table *StoredTable, d *IndexDeclaration) bool {
	decoders := d.Fields.GetDecoders()
	if decoders == nil || c.isFull() && !slices.ContainsFunc(decoders, func(decoder indexfield.Decoder) bool { return decoder != indexfield.DecoderPlain }) {
		return false
	}
	stored := table.FindIndex(d.Name)
	return stored != nil && indexfield.LacksDecoders(stored.Decoders, decoders) && d.matchesDefinition(stored.Definition)
}

// EncodeAsFormat3 returns the JSON of c without the parts that version 0.5 does not write.
func (c *Catalog) EncodeAsFormat3() string {
	former := *c
	former.Tables = map[string]*StoredTable{}
	for name, table := range c.Tables {
		former.Tables[name] = &StoredTable{KeyType: table.KeyType, Dropped: table.Dropped, DropVersion: table.DropVersion}
		for position, info := range table.DescribeIndexes() {
			index := *table.Indexes[position]
			index.Definition, index.Decoders = ParseDefinition(info).WithoutZeroTexts().GetDefinition(), nil
			former.Tables[name].Indexes = append(former.Tables[name].Indexes, &index)
		}
	}
	data, _ := json.Marshal(&former) // It has only strings and integers.
	return string(data)
}
