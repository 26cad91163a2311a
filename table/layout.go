package table

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

// The keys of this package follow keyrange.TableNamespace with one of these forms.
// Names and keys are tuples.
//
//	catalogTag                            the stored schema
//	checkpointTag indexID databaseID      the progress of a backfill
//	erasureTag                            rewritten by each erasure
//	kindTag name key                      a record outside groups
//	groupTag group length parent kindTag name rest
//	                                      a record in a group; parent is the first length elements of its key
//	(the key of a record) manifestSuffix  the list of that record's index entries
//	entryTag indexID value [key]          an index entry; a unique one has the key as its value
const (
	catalogTag     = "a"
	checkpointTag  = "b"
	erasureTag     = "e"
	groupTag       = "g"
	entryTag       = "x"
	counterTag     = "c"
	idempotencyTag = "i"
	logTag         = "l"
	tableTag       = "r"
)

// maxListWidth bounds the partitions that a listing across parents reads in parallel.
const maxListWidth = 32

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
	return layout{keyrange.TableNamespace + p.groupPrefix, kindTag + encodeName(name), len(p.parentTypes), kindTag == tableTag, len(keyTypes), nil, nil}, p.groupName + "/" + name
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

// getParentPrefix returns the prefix of the keys, of all tables, that have the parent of key.
func (l layout) getParentPrefix(key string) string {
	parent, _, _ := tuple.CutElements(key[len(l.prefix):], l.parentLength)
	return key[:len(l.prefix)+len(parent)]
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

// getRecords is source.GetRange without manifests, and without events outside l.interval.
func (l layout) getRecords(ctx context.Context, source engine.Source, scan read.Scan) (records []tree.Entry, err error) {
	if l.interval != nil {
		return l.interval.getEvents(ctx, source, scan)
	}
	rest := scan
	if scan.Limit > 0 && l.hasIndexes != nil && l.hasIndexes.Load() {
		rest.Limit = 2*min(scan.Limit, math.MaxInt/2) - 1
	}
	for {
		page, err := source.GetRange(ctx, rest)
		if err != nil || !l.isTable {
			return page, err
		}
		records = slices.Grow(records, len(page))
		for _, entry := range page {
			if !l.isManifestKey(entry.Key) {
				records = append(records, entry)
			}
		}
		if scan.Limit > 0 && len(records) >= scan.Limit {
			return records[:scan.Limit], nil
		}
		if scan.Limit == 0 || len(page) < rest.Limit {
			return records, nil
		}
		rest.Keys, rest.Limit = rest.Keys.GetRemainder(page[len(page)-1].Key, scan.Reverse), 2*(scan.Limit-len(records))
	}
}

// scanRecords passes the records in scan, which is contiguous, to visit until that returns false.
func (l layout) scanRecords(ctx context.Context, e *engine.Engine, scan read.Scan, options read.Options, visit func(tree.Entry) bool) error {
	limit, recordCount := scan.Limit, 0
	if l.isTable {
		scan.Limit = 2 * min(limit, math.MaxInt/2)
	}
	return e.GetReader().ScanEntries(ctx, scan, options, func(entry tree.Entry) bool {
		if l.isManifestKey(entry.Key) {
			return true
		}
		recordCount++
		return visit(entry) && recordCount != limit
	})
}

// getPage returns the first scan.Limit entries of the table in scan. In a
// session, it reads a growing count of partitions in parallel.
func (l layout) getPage(ctx context.Context, e *engine.Engine, source engine.Source, scan read.Scan) (entries []tree.Entry, err error) {
	if l.isContiguous(scan.Keys) {
		return l.getRecords(ctx, source, scan)
	}
	if _, isConcurrent := source.(*read.Session); !isConcurrent {
		return l.walkParents(ctx, source, scan)
	}
	for width := 1; !scan.Keys.IsEmpty() && len(entries) < scan.Limit; width = min(2*width, maxListWidth) {
		var pieces []keyrange.Range
		pieces, scan.Keys = cutPieces(scan, e.GetResolver().Partitions.Directory.ListNextStarts(scan.Keys, scan.Reverse, width), width)
		pages := make([][]tree.Entry, len(pieces))
		err := background.RunParallel(ctx, len(pieces), func(ctx context.Context, index int) (err error) {
			pages[index], err = l.walkParents(ctx, source, read.Scan{Keys: pieces[index], Reverse: scan.Reverse, Limit: scan.Limit - len(entries)})
			return err
		})
		if err != nil {
			return nil, err
		}
		entries = append(entries, slices.Concat(pages...)...)
	}
	return entries[:min(len(entries), scan.Limit)], nil
}

// cutPieces cuts up to count pieces off scan.Keys, at boundaries, which are in scan order.
func cutPieces(scan read.Scan, boundaries []string, count int) (pieces []keyrange.Range, rest keyrange.Range) {
	rest = scan.Keys
	for _, boundary := range boundaries {
		if boundary <= rest.Start || boundary >= rest.End {
			continue
		}
		piece := rest
		if scan.Reverse {
			piece.Start, rest.End = boundary, boundary
		} else {
			piece.End, rest.Start = boundary, boundary
		}
		pieces = append(pieces, piece)
	}
	if len(pieces) < count {
		pieces, rest.Start = append(pieces, rest), rest.End
	}
	return pieces, rest
}

// walkParents takes two seeks per parent, whatever the size of its other tables:
// one finds the parent, and one reads its records.
func (l layout) walkParents(ctx context.Context, source engine.Source, scan read.Scan) ([]tree.Entry, error) {
	return walkPrefixes(ctx, source, scan, func(key string) (string, keyrange.Range) {
		prefix := l.getParentPrefix(key)
		return prefix, keyrange.ForPrefix(prefix + l.infix)
	}, func(ctx context.Context, scan read.Scan) ([]tree.Entry, error) {
		return l.getRecords(ctx, source, scan)
	})
}

// walkPrefixes returns the first scan.Limit selected entries. For the next key in scan, selectKeys
// returns a prefix of it and the keys with that prefix to pass to getRange. The walk skips the others.
func walkPrefixes(
	ctx context.Context, source engine.Source, scan read.Scan,
	selectKeys func(key string) (string, keyrange.Range), getRange func(context.Context, read.Scan) ([]tree.Entry, error),
) (entries []tree.Entry, err error) {
	for !scan.Keys.IsEmpty() && len(entries) < scan.Limit {
		first, err := source.GetRange(ctx, read.Scan{Keys: scan.Keys, Reverse: scan.Reverse, Limit: 1})
		if err != nil || len(first) == 0 {
			return entries, err
		}
		prefix, keys := selectKeys(first[0].Key)
		page, err := getRange(ctx, read.Scan{Keys: scan.Keys.IntersectRange(keys), Reverse: scan.Reverse, Limit: scan.Limit - len(entries)})
		if err != nil {
			return nil, err
		}
		if entries = append(entries, page...); scan.Reverse {
			scan.Keys.End = prefix
		} else {
			scan.Keys.Start = keyrange.ForPrefix(prefix).End
		}
	}
	return entries, nil
}

// Long reads take pages of between these counts of records, and of about targetPageBytes.
const (
	minPageSize     = 16
	maxPageSize     = 2048
	targetPageBytes = 8 << 20
)

// getNextPageSize returns the size of the page that follows the records of a full page.
func getNextPageSize(records []tree.Entry) int {
	return min(max(len(records)*targetPageBytes/head.GetEntriesSize(records), minPageSize), 4*len(records), maxPageSize)
}

// visitPages passes the entries in scan to visit, page by page, until that returns
// false. It reads snapshot or, if that is nil, the current state of each page.
func (l layout) visitPages(ctx context.Context, e *engine.Engine, snapshot *read.Snapshot, scan read.Scan, visit func([]tree.Entry) (bool, error)) error {
	for isLimited, pageSize := scan.Limit > 0, 2*minPageSize; !isLimited || scan.Limit > 0; {
		session := e.GetReader().NewSnapshotSession(snapshot, nil)
		if snapshot == nil {
			session = e.GetReader().NewSession(e.GetResolver().Partitions.RequireFresh(), tree.TransactionID{})
		}
		if isLimited {
			pageSize = min(pageSize, scan.Limit)
		}
		page, err := l.getPage(ctx, e, session, read.Scan{Keys: scan.Keys, Reverse: scan.Reverse, Limit: pageSize})
		if err != nil || len(page) == 0 {
			return err
		}
		if hasMore, err := visit(page); err != nil || !hasMore || len(page) < pageSize {
			return err
		}
		scan.Keys, scan.Limit = scan.Keys.GetRemainder(page[len(page)-1].Key, scan.Reverse), scan.Limit-len(page)
		pageSize = getNextPageSize(page)
	}
	return nil
}
