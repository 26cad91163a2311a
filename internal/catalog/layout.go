package catalog

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/table/tabletype"
	"github.com/nuvola-fleet/ledger/tuple"
)

// The keys of this package follow keyrange.TableNamespace with one of these forms.
// Names and keys are tuples.
//
//	catalogTag                            the stored schema
//	checkpointTag indexID databaseID      the progress of a backfill
//	e                                     unused since version 0.5
//	e digest timestamp                    the marker of removal.Remover.FenceRestoresOfPrefix
//	kindTag name key                      a record outside groups
//	groupTag group length parent kindTag name rest
//	                                      a record in a group; parent is the first length elements of its key
//	(the key of a record) manifestSuffix  the list of that record's index entries
//	entryTag indexID value [key]          an index entry; a unique one has the key as its value
//	entryTag indexID value stripe         a subtotal of a count or sum
const (
	CatalogTag     = "a"
	CheckpointTag  = "b"
	GroupTag       = "g"
	EntryTag       = "x"
	CounterTag     = "c"
	IdempotencyTag = "i"
	LogTag         = "l"
	TableTag       = "r"
)

func MustNewKeyCodec[K any](owner string) *tuple.Codec[K] {
	codec, err := tuple.NewCodec[K]()
	if err != nil {
		panic(fmt.Sprintf("table: declaration of %q: %v", owner, err))
	}
	return codec
}

var (
	NameCodec        = MustNewKeyCodec[string]("name")
	IDCodec          = MustNewKeyCodec[uint64]("index ID")
	groupHeaderCodec = MustNewKeyCodec[GroupHeader]("group")
)

// GroupHeader starts the keys of a group. A listing finds the parent in a key of
// any table of the group, so all must agree on its length.
type GroupHeader struct {
	Name         string
	ParentLength int
}

func GetGroupPrefix(name string, parentLength int) string {
	CheckName(name)
	return GroupTag + groupHeaderCodec.EncodeKey(GroupHeader{name, parentLength})
}

// maxNameSize keeps the longest key of an index entry below the engine's limit.
const maxNameSize = 128

func IsValidName(name string) bool {
	return name != "" && len(name) <= maxNameSize && !strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r > '~' || r == '/' })
}

func CheckName(name string) {
	if !IsValidName(name) {
		panic(fmt.Sprintf("table: name %q must have 1 to %d printable ASCII characters, without spaces and slashes", name, maxNameSize))
	}
}

func EncodeName(name string) string {
	CheckName(name)
	return NameCodec.EncodeKey(name)
}

// GroupPlacement is the group of a collection. It is zero outside groups.
type GroupPlacement struct {
	groupName, groupPrefix string
	parentTypes            []string
}

func NewGroupPlacement(groupName string, parentTypes []string) GroupPlacement {
	return GroupPlacement{groupName, GetGroupPrefix(groupName, len(parentTypes)), parentTypes}
}

// Layout maps the tuple keys of one table or index to internal keys, preserving their order.
type Layout struct {
	Prefix string
	// In a group, infix follows the first ParentLength elements of the key.
	Infix        string
	ParentLength int
	// In a table, whose keys have KeyLength elements, a manifest may follow each record.
	IsTable   bool
	KeyLength int
	// HasIndexes, if not nil, says whether the table is declared with an index, so that its records probably have manifests.
	HasIndexes *atomic.Bool
	// Interval, if set, restricts one listing of a log.
	Interval *Interval
	// OmitsValues is read.Scan.OmitsValues for one listing.
	OmitsValues bool
}

// NewLayout also returns the name under which the catalog lists the table.
func NewLayout(kindTag, name string, keyTypes []string, p GroupPlacement) (Layout, string) {
	if p.groupName == "" {
		return Layout{Prefix: keyrange.TableNamespace + kindTag + EncodeName(name), IsTable: kindTag == TableTag, KeyLength: len(keyTypes)}, name
	}
	if len(keyTypes) < len(p.parentTypes) || !slices.Equal(keyTypes[:len(p.parentTypes)], p.parentTypes) {
		panic(fmt.Sprintf("table: the key of %q has types %v, and must start with %v of group %q", name, keyTypes, p.parentTypes, p.groupName))
	}
	return Layout{keyrange.TableNamespace + p.groupPrefix, kindTag + EncodeName(name), len(p.parentTypes), kindTag == TableTag, len(keyTypes), nil, nil, false}, p.groupName + "/" + name
}

// NewStoredLayout returns the layout of the collection that info describes. It panics if info is invalid.
func NewStoredLayout(info tabletype.CollectionInfo) Layout {
	name := info.Name
	var p GroupPlacement
	if groupName, memberName, isGrouped := strings.Cut(name, "/"); isGrouped {
		name, p = memberName, NewGroupPlacement(groupName, info.KeyTypes[:info.ParentLength])
	}
	l, _ := NewLayout(KindTags[info.Kind], name, info.KeyTypes, p)
	return l
}

// MakeKey returns the internal key of a tuple key, or the internal bound of a prefix of one.
func (l Layout) MakeKey(encoded string) string {
	parent, rest, hasParent := tuple.CutElements(encoded, l.ParentLength)
	if !hasParent {
		return l.Prefix + encoded
	}
	return l.Prefix + parent + l.Infix + rest
}

// GetTupleKey reverses MakeKey.
func (l Layout) GetTupleKey(key string) string {
	if l.Infix == "" {
		return key[len(l.Prefix):]
	}
	parent, rest, _ := tuple.CutElements(key[len(l.Prefix):], l.ParentLength)
	return parent + strings.TrimPrefix(rest, l.Infix)
}

// GetParentPrefix returns the prefix of the keys, of all tables, that have the parent of key, or "" if key has no complete parent.
func (l Layout) GetParentPrefix(key string) string {
	rest, isInGroup := strings.CutPrefix(key, l.Prefix)
	if parent, _, hasParent := tuple.CutElements(rest, l.ParentLength); isInGroup && hasParent {
		return key[:len(l.Prefix)+len(parent)]
	}
	return ""
}

func (l Layout) GetAllKeys() keyrange.Range { return keyrange.ForPrefix(l.MakeKey("")) }

// IsContiguous reports whether no other table has keys in keys.
func (l Layout) IsContiguous(keys keyrange.Range) bool {
	return l.Infix == "" || keys.IsEmpty() || keyrange.ForPrefix(l.GetParentPrefix(keys.Start)+l.Infix).ContainsRange(keys)
}

func (l Layout) IsManifestKey(key string) bool {
	if !l.IsTable || !strings.HasSuffix(key, ManifestSuffix) {
		return false
	}
	_, rest, _ := tuple.CutElements(l.GetTupleKey(key), l.KeyLength)
	return rest == ManifestSuffix
}

// AreAdjacent reports whether no other collection has keys between two keys of l.
func (l Layout) AreAdjacent(first, second string) bool {
	return strings.HasPrefix(second, l.GetParentPrefix(first))
}

// HasRecordKey reports whether key is that of a record of l.
func (l Layout) HasRecordKey(key string) bool {
	return strings.HasPrefix(key, l.Prefix) && strings.HasPrefix(key[len(l.GetParentPrefix(key)):], l.Infix) && !l.IsManifestKey(key)
}

// CutGroup returns the header with which key starts, and its prefix up to the parent.
func CutGroup(key string) (header GroupHeader, prefix string, isGrouped bool) {
	grouped, isGrouped := strings.CutPrefix(key, keyrange.TableNamespace+GroupTag)
	if !isGrouped {
		return header, "", false
	}
	encoded, rest, _ := tuple.CutElements(grouped, 2)
	header, err := groupHeaderCodec.DecodeKey(encoded)
	return header, key[:len(key)-len(rest)], err == nil
}

// GetPattern selects the keys of l among those of its group.
func (l Layout) GetPattern() keyrange.Pattern {
	if l.Infix == "" {
		return keyrange.Pattern{}
	}
	return keyrange.Pattern{Offset: uint64(len(l.Prefix)), ElementCount: uint64(l.ParentLength), Infix: l.Infix}
}
