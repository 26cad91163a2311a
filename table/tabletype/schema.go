package tabletype

import (
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/tupletext"
)

// IndexInfo describes a stored index.
type IndexInfo struct {
	Name string
	// Definition has the value's element types and the options of the declaration.
	Definition string
	State      IndexState
}

// IndexState is the phase of a stored index.
type IndexState string

// An index that is added to an existing table passes through these states in order.
const (
	// IndexDeleteOnly means that writes remove entries and add none.
	IndexDeleteOnly IndexState = "delete-only"
	// IndexBuilding means that writes maintain the index, which lacks entries of older records.
	IndexBuilding IndexState = "building"
	// IndexReady means that the index is complete. Only this state allows reads.
	IndexReady IndexState = "ready"
	// IndexDropping means that writes maintain the index for readers that have not been fenced yet.
	IndexDropping IndexState = "dropping"
)

// GetValueTypes names the element types of the index's values, as tuple.Codec.GetElementTypes does.
func (i IndexInfo) GetValueTypes() []string {
	valueTypes, _ := tupletext.CutElementTypes(i.Definition)
	return valueTypes
}

// IsUnique reports whether the index was declared as a UniqueIndex.
func (i IndexInfo) IsUnique() bool {
	_, options := tupletext.CutElementTypes(i.Definition)
	return strings.HasPrefix(options, "unique=true")
}

// IsAggregate reports whether the index is a count or a sum.
func (i IndexInfo) IsAggregate() bool {
	_, options := tupletext.CutElementTypes(i.Definition)
	options, _, _ = strings.Cut(options, " fields=")
	return strings.Contains(options, " aggregate=")
}

// Kind tells tables, logs and counters apart.
type Kind string

// Kinds of collections.
const (
	KindTable   Kind = "table"
	KindLog     Kind = "log"
	KindCounter Kind = "counter"
)

// CollectionInfo is the stored schema of a table, log or counter.
type CollectionInfo struct {
	// Name is "group/name" in a group.
	Name string
	Kind Kind
	// KeyTypes is as in tuple.Codec.GetElementTypes. In a group, the first ParentLength are the parent's.
	KeyTypes     []string
	ParentLength int
	Indexes      []IndexInfo
	// DroppedIndexNames has the indexes that DropIndex has removed from the schema. If it was interrupted, they may still have entries.
	DroppedIndexNames []string
}
