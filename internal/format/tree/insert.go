package tree

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// insertion is the state of one InsertEntries call.
type insertion struct {
	*Editor
	section   Section
	limits    Limits
	displaced []Entry // Guarded by Editor.mutex.
}

func (e *Editor) newInsertion(section Section) *insertion {
	return &insertion{Editor: e, section: section, limits: e.limits[section]}
}

// InsertEntries adds entries, which have strictly ascending keys and are newer
// than the tree's entries of those keys.
//
// In SectionLive, when two entries of a key meet, the older is displaced with
// EndTimestamp set to the newer's Timestamp. A tombstone with no older entry
// below it is displaced with EndTimestamp set to its own Timestamp. displaced is
// sorted by key, then timestamp. In SectionHistory nothing is displaced.
func (e *Editor) InsertEntries(ctx context.Context, section Section, root Root, entries []Entry) (newRoot Root, displaced []Entry, err error) {
	for index := 1; index < len(entries); index++ {
		if entries[index].Key <= entries[index-1].Key {
			return nil, nil, fmt.Errorf("%w: the key of tree entry %d is not above that of the previous one", failure.ErrInvalidArgument, index)
		}
	}
	if len(entries) == 0 {
		return root, nil, nil
	}
	in := e.newInsertion(section)
	if root, err = in.insertIntoChildren(ctx, root, 0, entries, keyrange.Range{}, true); err != nil {
		return nil, nil, err
	}
	if root, err = in.raiseChildren(ctx, root); err != nil {
		return nil, nil, err
	}
	if root, err = in.lowerPointers(ctx, root); err != nil {
		return nil, nil, err
	}
	slices.SortFunc(in.displaced, func(a, b Entry) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(a.Timestamp, b.Timestamp))
	})
	return root, in.displaced, nil
}

// insertIntoChildren returns the siblings that replace children, which lie in span.
// If there are none, the new ones have the given height. isTop means that they are in the root.
func (in *insertion) insertIntoChildren(ctx context.Context, children []Pointer, height int, entries []Entry, span keyrange.Range, isTop bool) ([]Pointer, error) {
	if len(children) == 0 {
		return in.buildNodes(ctx, Node{Section: in.section, Height: height, Entries: entries}, span, isTop)
	}
	runs := routeEntries(children, entries)
	replacements, err := mapInParallel(ctx, runs, func(ctx context.Context, run entryRun) ([]Pointer, error) {
		return in.insertIntoNode(ctx, &children[run.childIndex], run.entries, getSpan(children, run.childIndex, run.childIndex+1, span), isTop)
	})
	if err != nil {
		return nil, err
	}
	var result []Pointer
	shrunkNodes, nextIndex := map[ObjectID]bool{}, 0
	for index, run := range runs {
		replacement, old := replacements[index], &children[run.childIndex]
		if len(replacement) == 1 && getOccupancy(&replacement[0]) < getOccupancy(old) {
			shrunkNodes[replacement[0].ID] = true
		}
		result = append(append(result, children[nextIndex:run.childIndex]...), replacement...)
		nextIndex = run.childIndex + 1
	}
	return in.mergeUnderfullNodes(ctx, append(result, children[nextIndex:]...), shrunkNodes, span, isTop)
}

// startsNewLeaf reports whether entries follow the full leaf of pointer, which then stays as it is. A short
// run does not: under random inserts, a leaf in the narrow gap between two others would never fill.
func (l Limits) startsNewLeaf(pointer *Pointer, entries []Entry) bool {
	return pointer.Height == 0 && pointer.ByteCount >= uint64(l.LeafSize) &&
		!pointer.Keys.EndsAfter(entries[0].Key) && len(entries) > 1 && getTotalSize(entries) >= l.LeafSize/8
}

// insertIntoNode returns the siblings that replace pointer.
func (in *insertion) insertIntoNode(ctx context.Context, pointer *Pointer, entries []Entry, span keyrange.Range, isTop bool) ([]Pointer, error) {
	if in.limits.startsNewLeaf(pointer, entries) {
		span.Start = pointer.Keys.End
		leaves, err := in.buildNodes(ctx, Node{Section: in.section, Entries: entries}, span, isTop)
		return append([]Pointer{*pointer}, leaves...), err
	}
	node, err := in.getNode(ctx, pointer)
	if err != nil {
		return nil, err
	}
	content := *node
	content.Entries = in.displaceTombstones(in.mergeEntries(entries, node.Entries), node.Children)
	if slices.Equal(content.Entries, node.Entries) {
		return []Pointer{*pointer}, nil
	}
	in.removeNode(node.ID)
	return in.buildNodes(ctx, content, span, isTop)
}

// buildNodes returns nodes that hold content within the limits.
func (in *insertion) buildNodes(ctx context.Context, content Node, span keyrange.Range, isTop bool) ([]Pointer, error) {
	content.Entries = in.displaceTombstones(content.Entries, content.Children)
	if content.Height > 0 {
		var evicted []Entry
		if content.Entries, evicted = in.evictRuns(&content, isTop, 0); len(evicted) > 0 {
			children, err := in.insertIntoChildren(ctx, content.Children, content.Height-1, evicted, span, false)
			if err != nil {
				return nil, err
			}
			content.Children = children
		}
	}
	return in.addNodes(content, span), nil
}

// evictRuns removes the heaviest runs from the buffer of an inner node until the
// rest and reservedSize bytes fit in that buffer, and no run has MaxRunSize.
func (in *insertion) evictRuns(node *Node, isTop bool, reservedSize int) (retained, evicted []Entry) {
	runs, bound := routeEntries(node.Children, node.Entries), in.findRetentionBound(node, isTop)
	isRetained := func(entry *Entry) bool { return entry.Timestamp > bound && !entry.IsTombstone() }
	weights, order, totalWeight := make([]int, len(runs)), make([]int, len(runs)), reservedSize
	for index, run := range runs {
		weights[index], order[index] = getTotalSize(run.entries), index
		if in.section == SectionLive && len(node.Children) > 0 {
			weights[index] += estimateDeletedSize(run.entries, &node.Children[run.childIndex])
		}
		totalWeight += weights[index]
		for _, entry := range run.entries {
			if isRetained(&entry) {
				weights[index] -= entry.GetSize()
			}
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(weights[b], weights[a]) })
	isEvicted, evictedCount := make([]bool, len(runs)), 0
	bufferSize, maxRunSize := in.limits.getBufferSize(node.Height), cmp.Or(in.limits.MaxRunSize, math.MaxInt)
	for ; len(order) > 0 && (totalWeight > bufferSize || node.Height == 1 && weights[order[0]] >= maxRunSize); order = order[1:] {
		if len(node.Children) > 0 && !in.admitRewrite(&node.Children[runs[order[0]].childIndex], totalWeight > maxBufferRatio*bufferSize) {
			break
		}
		isEvicted[order[0]] = true
		totalWeight, evictedCount = totalWeight-weights[order[0]], evictedCount+len(runs[order[0]].entries)
	}
	if evictedCount == 0 {
		return node.Entries, nil
	}
	retained, evicted = make([]Entry, 0, len(node.Entries)-evictedCount), make([]Entry, 0, evictedCount)
	for index, run := range runs {
		for _, entry := range run.entries {
			if isEvicted[index] && !isRetained(&entry) {
				evicted = append(evicted, entry)
			} else {
				retained = append(retained, entry)
			}
		}
	}
	return retained, evicted
}

// admitRewrite counts the estimated size of child toward MaxRewriteSize, unless that is reached and the rewrite is optional.
func (in *insertion) admitRewrite(child *Pointer, isRequired bool) bool {
	if limit := int64(in.limits.MaxRewriteSize); !isRequired && limit > 0 && in.rewrittenSize.Load() >= limit {
		return false
	}
	size := int64(child.ByteCount)
	if child.Height > 0 {
		size = min(size, int64(in.limits.getBufferSize(child.Height)))
	}
	in.rewrittenSize.Add(size)
	return true
}

// findRetentionBound returns the timestamp above which values stay in node. A top
// node keeps its newest, so that the latest appends are one GET below the head at most.
func (in *insertion) findRetentionBound(node *Node, isTop bool) uint64 {
	if in.section != SectionLive || !isTop || !in.limits.retainsTails() {
		return math.MaxUint64
	}
	entries := slices.Clone(node.Entries)
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(b.Timestamp, a.Timestamp) })
	budget := in.limits.getBufferSize(node.Height) / 2
	for index := range entries {
		if budget -= entries[index].GetSize(); budget < 0 {
			return entries[index].Timestamp
		}
	}
	return 0
}

// estimateDeletedSize returns twice the bytes that the tombstones in entries
// probably delete in child. With that weight, the deleted entries that a listing
// must skip amount to half a buffer per inner node at most.
func estimateDeletedSize(entries []Entry, child *Pointer) int {
	tombstoneCount := 0
	for index := range entries {
		if entries[index].IsTombstone() {
			tombstoneCount++
		}
	}
	return 2 * tombstoneCount * int(child.ByteCount/max(child.EntryCount, 1))
}

// mergeEntries merges two sorted lists and displaces the superseded entries of older.
func (in *insertion) mergeEntries(newer, older []Entry) []Entry {
	merged := make([]Entry, 0, len(newer)+len(older))
	for _, entry := range newer {
		count := searchEntries(older, entry.Key)
		merged, older = append(append(merged, older[:count]...), entry), older[count:]
		if len(older) > 0 && older[0].Key == entry.Key {
			in.displaceEntry(older[0], entry.Timestamp)
			older = older[1:]
		}
	}
	return append(merged, older...)
}

// displaceTombstones returns entries without the tombstones of the live tree that
// are outside the bounds of all children. It does not modify entries.
func (in *insertion) displaceTombstones(entries []Entry, children []Pointer) []Entry {
	isObsolete := func(entry Entry) bool { return entry.IsTombstone() && findPointer(children, entry.Key) == nil }
	if in.section != SectionLive || !slices.ContainsFunc(entries, isObsolete) {
		return entries
	}
	var retained []Entry
	for _, entry := range entries {
		if isObsolete(entry) {
			in.displaceEntry(entry, entry.Timestamp)
		} else {
			retained = append(retained, entry)
		}
	}
	return retained
}

func (in *insertion) displaceEntry(entry Entry, endTimestamp uint64) {
	if in.section == SectionLive {
		entry.EndTimestamp = endTimestamp
		in.mutex.Lock()
		in.displaced = append(in.displaced, entry)
		in.mutex.Unlock()
	}
}

// getOccupancy returns the bytes of a leaf or the child count of an inner node.
func getOccupancy(pointer *Pointer) int {
	if pointer.Height == 0 {
		return int(pointer.ByteCount)
	}
	return pointer.ChildCount
}

func (l Limits) isUnderfull(pointer *Pointer) bool {
	if pointer.Height == 0 {
		return getOccupancy(pointer) < l.LeafSize/2
	}
	return getOccupancy(pointer) < max(l.getFanout(pointer.Height)/4, 2)
}

// mergeUnderfullNodes merges each underfull member of shrunkNodes with a sibling of its height.
// A node that is underfull but growing is left alone.
func (in *insertion) mergeUnderfullNodes(ctx context.Context, siblings []Pointer, shrunkNodes map[ObjectID]bool, span keyrange.Range, isTop bool) ([]Pointer, error) {
	needsMerge := func(index int) bool {
		return shrunkNodes[siblings[index].ID] && in.limits.isUnderfull(&siblings[index])
	}
	for len(shrunkNodes) > 0 {
		var pairStarts []int
		for index := 0; index+1 < len(siblings); index++ {
			if siblings[index].Height == siblings[index+1].Height && (needsMerge(index) || needsMerge(index+1)) {
				pairStarts = append(pairStarts, index)
				index++
			}
		}
		if len(pairStarts) == 0 {
			break
		}
		replacements, err := mapInParallel(ctx, pairStarts, func(ctx context.Context, start int) ([]Pointer, error) {
			content, err := in.takeNodes(ctx, siblings[start:start+2])
			if err != nil {
				return nil, err
			}
			return in.buildNodes(ctx, content, getSpan(siblings, start, start+2, span), isTop)
		})
		if err != nil {
			return nil, err
		}
		for index, replacement := range slices.Backward(replacements) {
			if len(replacement) == 1 {
				shrunkNodes[replacement[0].ID] = true
			}
			siblings = slices.Replace(siblings, pairStarts[index], pairStarts[index]+2, replacement...)
		}
	}
	if len(siblings) == 0 {
		return nil, nil
	}
	return siblings, nil
}
