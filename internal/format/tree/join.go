package tree

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// join is the state of one JoinTrees call.
type join struct {
	*insertion
	// buffers has the sorted entries of the inner nodes that were taken apart, by their height. Each is newer than those of
	// its key at lower heights and in the remaining subtrees. Moving them down instead would rewrite nearly all of those.
	// Editor.mutex guards it while both sides are raised.
	buffers map[int][]Entry
}

// JoinTrees is the inverse of CutTree. All keys of lower are below separator, and none of upper is.
// It rewrites about two nodes of each height. displaced is as for InsertEntries, but not sorted.
func (e *Editor) JoinTrees(ctx context.Context, section Section, lower, upper Root, separator string) (root Root, displaced []Entry, err error) {
	in := &join{e.newInsertion(section), map[int][]Entry{}}
	roots := []Root{lower, upper}
	sides, err := mapInParallel(ctx, []int{0, 1}, func(ctx context.Context, side int) (Root, error) {
		// A truncated bound can reach across separator.
		trimmed, err := e.CutTree(ctx, section, roots[side], []string{separator})
		if err != nil {
			return nil, err
		}
		return in.raiseBoundaryNodes(ctx, trimmed[side], side == 0)
	})
	if err == nil {
		root, err = in.lowerBoundaryNodes(ctx, slices.Concat(sides...))
	}
	if err != nil {
		return nil, nil, err
	}
	root, displaced, err = e.InsertEntries(ctx, section, root, in.takeBuffers(math.MaxInt, keyrange.Range{}))
	return root, append(in.displaced, displaced...), err
}

// raiseNode replaces the inner node root[index] by its children, and keeps its buffer.
func (in *join) raiseNode(ctx context.Context, root Root, index int) (Root, error) {
	node, err := in.takeNodes(ctx, root[index:index+1])
	if len(node.Entries) > 0 {
		in.mutex.Lock()
		defer in.mutex.Unlock()
		buffer := in.buffers[node.Height]
		in.buffers[node.Height] = slices.Insert(buffer, searchEntries(buffer, node.Entries[0].Key), node.Entries...)
	}
	return slices.Concat(root[:index], node.Children, root[index+1:]), err
}

// takeBuffers removes the entries in span from the buffers up to maxHeight, and returns the newest of each key.
func (in *join) takeBuffers(maxHeight int, span keyrange.Range) (entries []Entry) {
	for _, height := range slices.Sorted(maps.Keys(in.buffers)) {
		if buffer := in.buffers[height]; height <= maxHeight {
			entries = in.mergeEntries(SelectEntries(buffer, span), entries)
			in.buffers[height] = slices.DeleteFunc(buffer, func(entry Entry) bool { return span.ContainsKey(entry.Key) })
		}
	}
	return entries
}

// raiseBoundaryNodes replaces the inner nodes next to separator by their children, until none there can be underfull.
// A cut leaves one at any height. If they stayed, every few cuts and joins would add a level to the tree.
func (in *join) raiseBoundaryNodes(ctx context.Context, root Root, isLower bool) (_ Root, err error) {
	for err == nil && len(root) > 0 {
		index := 0
		if isLower {
			index = len(root) - 1
		}
		if root[index].Height == 0 || root[index].Height == 1 && !in.limits.isUnderfull(&root[index]) {
			break
		}
		root, err = in.raiseNode(ctx, root, index)
	}
	return root, err
}

// lowerBoundaryNodes moves pointers into inner nodes, from the lowest height up, until root is within its limit.
// Unlike lowerPointers it writes no underfull node: a short run first takes the children of its neighbor.
func (in *join) lowerBoundaryNodes(ctx context.Context, root Root) (_ Root, err error) {
	for err == nil && len(root) > in.limits.MaxRootFanout {
		run := slices.MinFunc(findPointerRuns(root, nil), func(a, b pointerRun) int { return a.height - b.height })
		switch {
		case run.getLength() == len(root) || !in.limits.isUnderfull(&Pointer{Height: run.height + 1, ChildCount: run.getLength()}):
			span := getSpan(root, run.start, run.end, keyrange.Range{})
			content := Node{Section: in.section, Height: run.height + 1, Children: slices.Clone(root[run.start:run.end]), Entries: in.takeBuffers(run.height+1, span)}
			var parents []Pointer
			if getTotalSize(content.Entries) <= maxBufferRatio*in.limits.getBufferSize(content.Height) {
				parents = in.addNodes(content, span)
			} else {
				parents, err = in.buildNodes(ctx, content, span, false)
			}
			root = slices.Concat(root[:run.start], parents, root[run.end:])
		case run.start > 0:
			root, err = in.raiseNode(ctx, root, run.start-1)
		default:
			root, err = in.raiseNode(ctx, root, run.end)
		}
	}
	return root, err
}
