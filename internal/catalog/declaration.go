package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/indexfield"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

func (t *StoredTable) DescribeIndexes() (indexes []tabletype.IndexInfo) {
	for _, stored := range t.Indexes {
		indexes = append(indexes, tabletype.IndexInfo{Name: stored.Name, Definition: stored.Definition, State: stored.State})
	}
	return indexes
}

// IndexDeclaration is the part of an Index that does not depend on its types.
type IndexDeclaration struct {
	Table *TableDeclaration
	Name  string
	// Ordinal is its position in the table's declarations.
	Ordinal    int
	ValueTypes []string
	// Fields is nil for a function index. With ConvertsFunction, d also binds to a function index with its types and options.
	Fields           *indexfield.Definition
	ConvertsFunction bool
	// Aggregate is nil unless d is a count or a sum.
	Aggregate *Aggregate
	// IsPaginated means that BuildIndex, or the registration of the table, makes the index versioned.
	IsPaginated bool

	IsUnique, IsMultivalued, IsSparse, IsStaged bool
	Version                                     uint64
}

const indexOptionsFormat = "unique=%t multivalued=%t sparse=%t version=%d"

// fieldsSeparator precedes the fields of a declared index in its definition.
const fieldsSeparator = " fields="

func (d *IndexDeclaration) getFunctionDefinition() string {
	return fmt.Sprintf("(%s) "+indexOptionsFormat, strings.Join(d.ValueTypes, ", "), d.IsUnique, d.IsMultivalued, d.IsSparse, d.Version)
}

// GetDefinition returns the text by which a program recognizes a stored index as the one that it declares.
func (d *IndexDeclaration) GetDefinition() string {
	definition := d.getFunctionDefinition()
	if d.Aggregate != nil {
		definition += aggregateSeparator + d.Aggregate.String()
	}
	if d.Fields != nil {
		definition += fieldsSeparator + d.Fields.String()
	}
	return definition
}

// GetInitialDefinition returns the definition with which d is added to the catalog. Programs with the function may still need it.
func (d *IndexDeclaration) GetInitialDefinition() string {
	if d.ConvertsFunction {
		return d.getFunctionDefinition()
	}
	return d.GetDefinition()
}

func (d *IndexDeclaration) matchesDefinition(definition string) bool {
	return definition == d.GetDefinition() || definition == d.GetInitialDefinition() || definition == d.WithoutZeroTexts().GetDefinition()
}

// WithoutZeroTexts returns d as it is stored before format 4, where an absent member of a type with MarshalText has the empty text. That may be d.
func (d *IndexDeclaration) WithoutZeroTexts() *IndexDeclaration {
	if d.Fields.WithoutZeroTexts() == d.Fields {
		return d
	}
	former := *d
	former.Fields = d.Fields.WithoutZeroTexts()
	return &former
}

func (d *IndexDeclaration) matchesDropped(dropped DroppedIndex) bool {
	return dropped.Name == d.Name && d.matchesDefinition(dropped.Definition)
}

// ParseDefinition reverses GetDefinition. The result for a malformed definition does not bind to the stored index.
func ParseDefinition(i tabletype.IndexInfo) *IndexDeclaration {
	valueTypes, options := tupletext.CutElementTypes(i.Definition)
	d := &IndexDeclaration{Name: i.Name, ValueTypes: valueTypes}
	_, _ = fmt.Sscanf(options, indexOptionsFormat, &d.IsUnique, &d.IsMultivalued, &d.IsSparse, &d.Version)
	if i.IsAggregate() {
		_, options, _ = strings.Cut(options, aggregateSeparator)
		d.Aggregate, options = cutAggregate(options)
	}
	if _, text, isDeclared := strings.Cut(options, fieldsSeparator); isDeclared {
		if fields, err := indexfield.ParseDefinition(text, valueTypes); err == nil {
			d.Fields, d.IsMultivalued = fields, fields.IsMultivalued()
		}
	}
	return d
}

func (d *IndexDeclaration) String() string {
	return fmt.Sprintf("index %q of table %q", d.Name, d.Table.Name)
}

func (d *IndexDeclaration) NewNotReadyError(reason string) error {
	return fmt.Errorf("%w: %v %s", ErrIndexNotReady, d, reason)
}

func (d *IndexDeclaration) CheckValueSize(encoded string) error {
	if len(encoded) > ledger.MaxKeySize {
		return fmt.Errorf("%w: %v: the encoded value has %d bytes, the limit is %d", ledger.ErrTooLarge, d, len(encoded), ledger.MaxKeySize)
	}
	return nil
}

func (d *IndexDeclaration) HasOneValuePerRecord() bool { return !d.IsSparse && !d.IsMultivalued }

// NewStoredDeclaration returns the declaration of a table and its indexes, without functions.
func NewStoredDeclaration(info tabletype.CollectionInfo) *TableDeclaration {
	table := NewTableDeclaration(NewStoredLayout(info), info.Name, info.KeyTypes)
	for _, index := range info.Indexes {
		d := ParseDefinition(index)
		d.Table, table.indexes = table, append(table.indexes, d)
	}
	return table
}

// ListSignatures returns the texts by which a writer announces d: those of its initial and final definitions without zero texts, and that with them. None is repeated.
func (d *IndexDeclaration) ListSignatures() []string {
	former := d.WithoutZeroTexts() // Version 0.5 announces and awaits this form.
	return slices.Compact([]string{d.Name + " " + former.GetInitialDefinition(), d.Name + " " + former.GetDefinition(), d.Name + " " + d.GetDefinition()})
}

// TableDeclaration is the part of a Table that does not depend on its types.
type TableDeclaration struct {
	Layout
	Name, KeyType string
	// Float64Positions has the elements of the key that are float64. KeyType does not tell those from float32.
	Float64Positions []int
	// ComputeValues returns the encoded values of a record for each of indexes, which are function indexes.
	ComputeValues func(record tree.Entry, indexes []*BoundIndex) ([][]string, error)
	// HasCopiedValues means that ComputeValues returns the values of an export or an earlier state, and calls no function.
	HasCopiedValues bool
	// HasLeases means that d is that of a table.LeaseTable.
	HasLeases bool
	// IsUntyped means that the values of writes are not from the table's Go type.
	IsUntyped bool
	// Values merges a put with the old record. It is nil if the value type has no fields or elements.
	Values *recordvalue.Schema
	// BuildIndexIfEmpty builds one of indexes, unless the table has records.
	BuildIndexIfEmpty func(context.Context, *engine.Engine, *IndexDeclaration) error

	mutex   sync.RWMutex
	indexes []*IndexDeclaration
}

func NewTableDeclaration(l Layout, name string, keyTypes []string) *TableDeclaration {
	return &TableDeclaration{
		Layout: l, Name: name,
		KeyType: fmt.Sprintf("(%s) parent=%d", strings.Join(keyTypes, ", "), l.ParentLength),
	}
}

func (d *TableDeclaration) GetIndexes() []*IndexDeclaration {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.indexes
}

func (d *TableDeclaration) AddIndex(index *IndexDeclaration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if slices.ContainsFunc(d.indexes, func(other *IndexDeclaration) bool { return other.Name == index.Name }) {
		panic(fmt.Sprintf("table: table %q has two indexes named %q", d.Name, index.Name))
	}
	d.HasIndexes.Store(true)
	index.Ordinal = len(d.indexes)
	d.indexes = append(d.indexes, index)
}

// isUnbuilt reports whether the program relies on d to constrain writes, and table does not have all of its entries.
func (d *IndexDeclaration) isUnbuilt(table *StoredTable) bool {
	if !d.IsUnique || d.IsStaged {
		return false
	}
	if stored := table.FindIndex(d.Name); stored != nil {
		return stored.State == tabletype.IndexDeleteOnly || stored.State == tabletype.IndexBuilding
	}
	return !table.WasDropped(d)
}
