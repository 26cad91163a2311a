package tree

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// CollectEntries returns, in any order, the entries in ranges of the subtrees that include accepts.
// It reads at most maxNodeCount nodes of each height. The result is complete below end, or entirely if end is empty.
func (e *Editor) CollectEntries(ctx context.Context, root Root, ranges keyrange.Set, include func(*Pointer) bool, maxNodeCount int) (entries []Entry, end string, err error) {
	pointers := slices.Clone(root)
	for height := root.GetDepth() - 1; height >= 0; height-- {
		pointers = slices.DeleteFunc(pointers, func(pointer Pointer) bool { return !ranges.OverlapsRange(pointer.Keys) || !include(&pointer) })
		if count := countLeadingPointers(pointers, ranges, maxNodeCount); count < len(pointers) {
			pointers, end = pointers[:count], pointers[count].Keys.Start
		}
		nodes, err := mapInParallel(ctx, pointers, func(ctx context.Context, pointer Pointer) (*Node, error) {
			if pointer.Height < height {
				return &Node{Children: Root{pointer}}, nil
			}
			return e.getNode(ctx, &pointer)
		})
		if err != nil {
			return nil, "", err
		}
		pointers = nil
		for _, node := range nodes {
			pointers = append(pointers, node.Children...)
			for _, entry := range node.Entries {
				if ranges.ContainsKey(entry.Key) {
					entries = append(entries, entry)
				}
			}
		}
	}
	return entries, end, nil
}

// countLeadingPointers returns how many of pointers lead to about maxNodeCount nodes in ranges. It is
// at least three, so that a caller that continues from the last entry of a result makes progress.
func countLeadingPointers(pointers []Pointer, ranges keyrange.Set, maxNodeCount int) (count int) {
	const leavesPerHeight = 3 // An inner node counts as several leaves, because of its buffer.
	for nodeCount := 0; count < len(pointers) && (nodeCount < maxNodeCount || count < 3); count++ {
		pointer := &pointers[count]
		if nodeCount += 1 + leavesPerHeight*pointer.Height; pointer.Height > 0 && ranges.IntersectRange(pointer.Keys)[0] == pointer.Keys {
			nodeCount += pointer.ChildCount
		}
	}
	return count
}

// Rewrite changes the entries of one tree in place. Its lists identify entries by Key and Timestamp.
type Rewrite struct {
	Removed, Replacements []Entry
	// ErasedKeys are keys from which no bound may be derived any more, unless they are still in the tree.
	ErasedKeys keyrange.Set
}

func compareVersions(first, second Entry) int {
	return cmp.Or(strings.Compare(first.Key, second.Key), cmp.Compare(first.Timestamp, second.Timestamp))
}

// RewriteEntries applies rewrite, whose lists it sorts. It moves no entry to another height.
func (e *Editor) RewriteEntries(ctx context.Context, root Root, rewrite *Rewrite) (Root, error) {
	slices.SortFunc(rewrite.Removed, compareVersions)
	slices.SortFunc(rewrite.Replacements, compareVersions)
	return e.rewriteSiblings(ctx, root, rewrite)
}

func (e *Editor) rewriteSiblings(ctx context.Context, siblings []Pointer, rewrite *Rewrite) ([]Pointer, error) {
	var affected []int
	for index := range siblings {
		if keys := siblings[index].Keys; len(SelectEntries(rewrite.Removed, keys))+len(SelectEntries(rewrite.Replacements, keys)) > 0 || rewrite.hasErasedBound(keys) ||
			siblings[index].Height > 0 && rewrite.ErasedKeys.OverlapsRange(keys) {
			affected = append(affected, index)
		}
	}
	replacements, err := mapInParallel(ctx, affected, func(ctx context.Context, index int) ([]Pointer, error) {
		return e.rewriteNode(ctx, siblings[index], rewrite)
	})
	if err != nil {
		return nil, err
	}
	var result []Pointer
	nextIndex := 0
	for position, index := range affected {
		result, nextIndex = append(append(result, siblings[nextIndex:index]...), replacements[position]...), index+1
	}
	return append(result, siblings[nextIndex:]...), nil
}

// hasErasedBound reports whether a bound of keys may be derived from an erased key.
// Such a bound is a prefix of that key, except for its last byte.
func (r *Rewrite) hasErasedBound(keys keyrange.Range) bool {
	return slices.ContainsFunc([]string{keys.Start, keys.End}, func(bound string) bool {
		return bound != "" && r.ErasedKeys.OverlapsRange(keyrange.ForPrefix(bound[:len(bound)-1]))
	})
}

// rewriteNode returns the pointer that replaces pointer, or none if its subtree has become empty.
func (e *Editor) rewriteNode(ctx context.Context, pointer Pointer, rewrite *Rewrite) ([]Pointer, error) {
	node, err := e.getNode(ctx, &pointer)
	if err != nil {
		return nil, err
	}
	content := Node{Section: node.Section, Height: node.Height}
	if content.Children, err = e.rewriteSiblings(ctx, node.Children, rewrite); err != nil {
		return nil, err
	}
	removed, replacements := SelectEntries(rewrite.Removed, pointer.Keys), SelectEntries(rewrite.Replacements, pointer.Keys)
	for _, entry := range node.Entries {
		if index, isReplaced := slices.BinarySearchFunc(replacements, entry, compareVersions); isReplaced {
			entry = replacements[index]
		}
		if _, isRemoved := slices.BinarySearchFunc(removed, entry, compareVersions); !isRemoved {
			content.Entries = append(content.Entries, entry)
		}
	}
	if !slices.Equal(content.Entries, node.Entries) || !slices.Equal(content.Children, node.Children) {
		if e.removeNode(node.ID); len(content.Entries)+len(content.Children) == 0 {
			return nil, nil
		}
		pointer = e.addNode(content, pointer.Keys)
	}
	if rewrite.hasErasedBound(pointer.Keys) {
		pointer.Keys = content.getKeyRange()
	}
	return []Pointer{pointer}, nil
}
