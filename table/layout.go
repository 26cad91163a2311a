package table

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/tuple"
)

// The keys of this package follow keyrange.TableNamespace with one of these forms.
// Names and keys are tuples.
//
//	catalogTag                            the stored schema
//	checkpointTag indexID databaseID      the progress of a backfill
//	e                                     removal.ErasureKey
//	e digest timestamp                    the marker of removal.Remover.FenceRestoresOfPrefix
//	kindTag name key                      a record outside groups
//	groupTag group length parent kindTag name rest
//	                                      a record in a group; parent is the first length elements of its key
//	(the key of a record) manifestSuffix  the list of that record's index entries
//	entryTag indexID value [key]          an index entry; a unique one has the key as its value
const (
	catalogTag     = "a"
	checkpointTag  = "b"
	groupTag       = "g"
	entryTag       = "x"
	counterTag     = "c"
	idempotencyTag = "i"
	logTag         = "l"
	tableTag       = "r"
)

func mustNewKeyCodec[K any](owner string) *tuple.Codec[K] {
	codec, err := tuple.NewCodec[K]()
	if err != nil {
		panic(fmt.Sprintf("table: declaration of %q: %v", owner, err))
	}
	return codec
}

var (
	nameCodec        = mustNewKeyCodec[string]("name")
	idCodec          = mustNewKeyCodec[uint64]("index ID")
	groupHeaderCodec = mustNewKeyCodec[groupHeader]("group")
)

// groupHeader starts the keys of a group. A listing finds the parent in a key of
// any table of the group, so all must agree on its length.
type groupHeader struct {
	Name         string
	ParentLength int
}

func getGroupPrefix(name string, parentLength int) string {
	checkName(name)
	return groupTag + groupHeaderCodec.EncodeKey(groupHeader{name, parentLength})
}

// maxNameSize keeps the longest key of an index entry below the engine's limit.
const maxNameSize = 128

func isValidName(name string) bool {
	return name != "" && len(name) <= maxNameSize && !strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r > '~' || r == '/' })
}

func checkName(name string) {
	if !isValidName(name) {
		panic(fmt.Sprintf("table: name %q must have 1 to %d printable ASCII characters, without spaces and slashes", name, maxNameSize))
	}
}

func encodeName(name string) string {
	checkName(name)
	return nameCodec.EncodeKey(name)
}

// Option configures the declaration of a table, log or counter.
type Option func(*placement)

type placement struct {
	groupName, groupPrefix string
	parentTypes            []string
}

// InGroup stores the records in group. Their key type must start with the elements of P.
// The group is part of a table's identity: a table cannot move into or out of one.
func InGroup[P any](group *Group[P]) Option {
	return withPlacement(group.name, group.parents.GetElementTypes())
}

func withPlacement(groupName string, parentTypes []string) Option {
	return func(p *placement) {
		*p = placement{groupName, getGroupPrefix(groupName, len(parentTypes)), parentTypes}
	}
}

// layout maps the tuple keys of one table or index to internal keys, preserving their order.
type layout struct {
	prefix string
	// In a group, infix follows the first parentLength elements of the key.
	infix        string
	parentLength int
	// In a table, whose keys have keyLength elements, a manifest may follow each record.
	isTable   bool
	keyLength int
	// hasIndexes, if not nil, says whether the table is declared with an index, so that its records probably have manifests.
	hasIndexes *atomic.Bool
	// interval, if set, restricts one listing of a log.
	interval *interval
	// omitsValues is read.Scan.OmitsValues for one listing.
	omitsValues bool
}

// newLayout also returns the name under which the catalog lists the table.
func newLayout(kindTag, name string, keyTypes []string, options []Option) (layout, string) {
	var p placement
	for _, option := range options {
		option(&p)
	}
	if p.groupName == "" {
		return layout{prefix: keyrange.TableNamespace + kindTag + encodeName(name), isTable: kindTag == tableTag, keyLength: len(keyTypes)}, name
	}
	if len(keyTypes) < len(p.parentTypes) || !slices.Equal(keyTypes[:len(p.parentTypes)], p.parentTypes) {
		panic(fmt.Sprintf("table: the key of %q has types %v, and must start with %v of group %q", name, keyTypes, p.parentTypes, p.groupName))
	}
	return layout{keyrange.TableNamespace + p.groupPrefix, kindTag + encodeName(name), len(p.parentTypes), kindTag == tableTag, len(keyTypes), nil, nil, false}, p.groupName + "/" + name
}

// makeKey returns the internal key of a tuple key, or the internal bound of a prefix of one.
func (l layout) makeKey(encoded string) string {
	parent, rest, hasParent := tuple.CutElements(encoded, l.parentLength)
	if !hasParent {
		return l.prefix + encoded
	}
	return l.prefix + parent + l.infix + rest
}

// getTupleKey reverses makeKey.
func (l layout) getTupleKey(key string) string {
	parent, rest, _ := tuple.CutElements(key[len(l.prefix):], l.parentLength)
	return parent + strings.TrimPrefix(rest, l.infix)
}

// getParentPrefix returns the prefix of the keys, of all tables, that have the parent of key, or "" if key has no complete parent.
func (l layout) getParentPrefix(key string) string {
	rest, isInGroup := strings.CutPrefix(key, l.prefix)
	if parent, _, hasParent := tuple.CutElements(rest, l.parentLength); isInGroup && hasParent {
		return key[:len(l.prefix)+len(parent)]
	}
	return ""
}

func (l layout) getAllKeys() keyrange.Range { return keyrange.ForPrefix(l.makeKey("")) }

// isContiguous reports whether no other table has keys in keys.
func (l layout) isContiguous(keys keyrange.Range) bool {
	return l.infix == "" || keys.IsEmpty() || keyrange.ForPrefix(l.getParentPrefix(keys.Start)+l.infix).ContainsRange(keys)
}

func (l layout) isManifestKey(key string) bool {
	if !l.isTable || !strings.HasSuffix(key, manifestSuffix) {
		return false
	}
	_, rest, _ := tuple.CutElements(l.getTupleKey(key), l.keyLength)
	return rest == manifestSuffix
}
