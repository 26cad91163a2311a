package tree

import (
	"math"
	"slices"
	"sort"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Summary covers every entry in a subtree, buffers included.
type Summary struct {
	// EntryCount and ByteCount include tombstones and superseded entries.
	EntryCount, ByteCount     uint64
	MaxRevision, MinTimestamp uint64
	// MaxTimestamp is the highest Timestamp in the live tree, and the highest EndTimestamp in the history tree.
	MaxTimestamp uint64
}

// Window selects subtrees by their Summary. The zero Window selects all.
type Window struct {
	// A subtree's timestamps must overlap [MinTimestamp, EndTimestamp). EndTimestamp 0 is unbounded.
	MinTimestamp, EndTimestamp uint64
	MinRevision                uint64
}

// selectsEntry returns false for an entry that the lower bounds allow a reader to skip.
func (w Window) selectsEntry(entry *Entry) bool {
	return entry.Revision >= w.MinRevision && max(entry.Timestamp, entry.EndTimestamp) >= w.MinTimestamp
}

func (w Window) selectsSubtree(s Summary) bool {
	return s.MaxTimestamp >= w.MinTimestamp && (w.EndTimestamp == 0 || s.MinTimestamp < w.EndTimestamp) && s.MaxRevision >= w.MinRevision
}

func (s *Summary) addSummary(other Summary) {
	s.EntryCount += other.EntryCount
	s.ByteCount += other.ByteCount
	s.MaxRevision = max(s.MaxRevision, other.MaxRevision)
	s.MinTimestamp = min(s.MinTimestamp, other.MinTimestamp)
	s.MaxTimestamp = max(s.MaxTimestamp, other.MaxTimestamp)
}

func summarizeNode(node *Node) Summary {
	summary := Summary{MinTimestamp: math.MaxUint64}
	for index := range node.Children {
		summary.addSummary(node.Children[index].Summary)
	}
	for index := range node.Entries {
		entry := &node.Entries[index]
		maxTimestamp := entry.EndTimestamp
		if node.Section == SectionLive {
			maxTimestamp = entry.Timestamp
		}
		summary.addSummary(Summary{1, uint64(entry.GetSize()), entry.Revision, entry.Timestamp, maxTimestamp})
	}
	return summary
}

// Pointer refers to a subtree.
type Pointer struct {
	ID ObjectID
	Summary
	// Keys contains every key in the subtree and the bounds of its children. The
	// bounds are truncated, so they can exceed the range of the owning head.
	Keys keyrange.Range
	// Height and ChildCount are those of the node.
	Height, ChildCount int
	// Filter may be empty. It always is if the node is not a leaf.
	Filter Filter
	// Remote, if set, provides the subtree. It is never stored.
	Remote RemoteSubtree
}

// Root is the top level of a tree, which is stored in the head. Its pointers
// have ascending, disjoint bounds, and may differ in height. nil is the empty tree.
type Root []Pointer

// GetEntryCount returns the count of entries in the tree.
func (r Root) GetEntryCount() uint64 { return r.GetSummary().EntryCount }

// GetSummary returns the summary of the whole tree.
func (r Root) GetSummary() Summary { return summarizeNode(&Node{Children: r}) }

// GetDepth returns the count of nodes on the longest path to a leaf.
func (r Root) GetDepth() (depth int) {
	for index := range r {
		depth = max(depth, r[index].Height+1)
	}
	return depth
}

// PutRoot appends root. Timestamps are deltas from the preceding pointer.
func PutRoot(e *codec.Encoder, root Root) {
	e.PutUint(uint64(len(root)))
	var previous Summary
	for index := range root {
		pointer := &root[index]
		PutNodeID(e, pointer.ID)
		e.PutRange(pointer.Keys)
		e.PutByte(byte(pointer.Height))
		e.PutUint(uint64(pointer.ChildCount))
		e.PutUint(pointer.EntryCount)
		e.PutUint(pointer.ByteCount)
		e.PutUint(pointer.MaxRevision)
		e.PutDelta(pointer.MinTimestamp, previous.MinTimestamp)
		e.PutDelta(pointer.MaxTimestamp, previous.MaxTimestamp)
		e.PutString(string(pointer.Filter))
		previous = pointer.Summary
	}
}

// GetRoot reads what PutRoot wrote.
func GetRoot(d *codec.Decoder) Root {
	const minPointerSize = 27
	count := d.GetCount(minPointerSize)
	if count == 0 {
		return nil
	}
	root := make(Root, count)
	var previous Summary
	for index := range root {
		pointer := &root[index]
		pointer.ID, pointer.Keys, pointer.Height = GetNodeID(d), d.GetRange(), int(d.GetByte())
		pointer.ChildCount = int(min(d.GetUint(), math.MaxInt32))
		pointer.EntryCount, pointer.ByteCount, pointer.MaxRevision = d.GetUint(), d.GetUint(), d.GetUint()
		pointer.MinTimestamp = d.GetDelta(previous.MinTimestamp)
		pointer.MaxTimestamp = d.GetDelta(previous.MaxTimestamp)
		pointer.Filter, previous = Filter(d.GetString()), pointer.Summary
		if pointer.Height > 0 && pointer.Filter != "" {
			d.RecordError("the pointer to an inner node has a filter")
			return nil
		}
		if pointer.Keys.IsEmpty() || index > 0 && root[index-1].Keys.EndsAfter(pointer.Keys.Start) {
			d.RecordError("pointer bounds are not ascending")
			return nil
		}
	}
	return root
}

// newPointer returns the pointer to a non-empty node. span contains the node's
// keys and the bounds of its children, and overlaps no sibling.
func (l Limits) newPointer(node *Node, span keyrange.Range) Pointer {
	pointer := Pointer{ID: node.ID, Summary: summarizeNode(node), Height: node.Height, ChildCount: len(node.Children), Filter: l.newFilter(node)}
	if len(node.Entries) > 0 {
		pointer.Keys = computeBounds(node.Entries).IntersectRange(span)
	}
	if count := len(node.Children); count > 0 {
		bounds := keyrange.Range{Start: node.Children[0].Keys.Start, End: node.Children[count-1].Keys.End}
		if len(node.Entries) > 0 {
			bounds = bounds.ExtendRange(pointer.Keys)
		}
		pointer.Keys = bounds
	}
	return pointer
}

// computeBounds returns a short range that contains the keys of entries. Each
// bound keeps a few bytes more than distinguish the outermost key from its
// neighbor, so the next key of a sequence is nearly always outside the range.
func computeBounds(entries []Entry) keyrange.Range {
	const extraLength, singleKeyLength = 3, 64
	first, last := entries[0].Key, entries[len(entries)-1].Key
	startLength, endLength := singleKeyLength, singleKeyLength
	if len(entries) > 1 {
		startLength = len(keyrange.FindSeparator(first, entries[1].Key)) + extraLength
		endLength = len(keyrange.FindSeparator(entries[len(entries)-2].Key, last)) + extraLength
	}
	end := keyrange.ForKey(last).End
	if endLength < len(last) {
		end = keyrange.ForPrefix(last[:endLength]).End
	}
	return keyrange.Range{Start: first[:min(startLength, len(first))], End: end}
}

// findPointer returns the pointer whose bounds contain key, or nil.
func findPointer(pointers []Pointer, key string) *Pointer {
	index := findRoute(pointers, key)
	if len(pointers) == 0 || !pointers[index].Keys.ContainsKey(key) {
		return nil
	}
	return &pointers[index]
}

// findRoute returns the index of the pointer that receives an insert of key. A
// key between two pointers goes to the lower one.
func findRoute(pointers []Pointer, key string) int {
	return max(sort.Search(len(pointers), func(index int) bool { return pointers[index].Keys.Start > key })-1, 0)
}

// getSpan returns the part of span that is routed to pointers[start:end].
func getSpan(pointers []Pointer, start, end int, span keyrange.Range) keyrange.Range {
	if start > 0 {
		span.Start = pointers[start].Keys.Start
	}
	if end < len(pointers) {
		span.End = pointers[end].Keys.Start
	}
	return span
}

// selectPointers returns the pointers whose bounds overlap the non-empty range keys.
func selectPointers(pointers []Pointer, keys keyrange.Range) []Pointer {
	pointers = pointers[sort.Search(len(pointers), func(index int) bool { return pointers[index].Keys.EndsAfter(keys.Start) }):]
	return pointers[:sort.Search(len(pointers), func(index int) bool { return !keys.EndsAfter(pointers[index].Keys.Start) })]
}

// searchEntries returns the index of the first entry whose key is at least key.
func searchEntries(entries []Entry, key string) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].Key >= key })
}

// SelectEntries returns the part of the sorted entries that is in keys.
func SelectEntries(entries []Entry, keys keyrange.Range) []Entry {
	entries = entries[searchEntries(entries, keys.Start):]
	if keys.End != "" {
		if len(entries) > 1 && entries[1].Key >= keys.End {
			entries = entries[:1] // Most ranges are a single key, and each step of a search is a cache miss.
		}
		entries = entries[:searchEntries(entries, keys.End)]
	}
	return slices.Clip(entries)
}

// entryRun is the entries that are routed to one child.
type entryRun struct {
	childIndex int
	entries    []Entry
}

// routeEntries divides sorted entries into non-empty runs.
func routeEntries(children []Pointer, entries []Entry) []entryRun {
	var runs []entryRun
	for len(entries) > 0 {
		childIndex, count := findRoute(children, entries[0].Key), len(entries)
		if childIndex+1 < len(children) {
			count = searchEntries(entries, children[childIndex+1].Keys.Start)
		}
		runs, entries = append(runs, entryRun{childIndex, entries[:count:count]}), entries[count:]
	}
	return runs
}

// GroupEntries divides sorted entries into the consecutive, non-empty runs that
// InsertEntries routes to the same pointer of root.
func GroupEntries(root Root, entries []Entry) [][]Entry {
	var groups [][]Entry
	for _, run := range routeEntries(root, entries) {
		groups = append(groups, run.entries)
	}
	return groups
}
