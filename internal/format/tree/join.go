package tree

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// JoinTrees is the inverse of CutTree. All keys of lower are below separator, and
// none of upper is. displaced is as for InsertEntries, but not sorted.
func (e *Editor) JoinTrees(ctx context.Context, section Section, lower, upper Root, separator string) (root Root, displaced []Entry, err error) {
	in := e.newInsertion(section)
	roots := []Root{lower, upper}
	sides, err := mapInParallel(ctx, []int{0, 1}, func(ctx context.Context, side int) (Root, error) {
		// A truncated bound can reach across separator.
		trimmed, err := e.CutTree(ctx, section, roots[side], []string{separator})
		if err != nil {
			return nil, err
		}
		return in.raiseSeam(ctx, trimmed[side], separator, side == 0)
	})
	if err != nil {
		return nil, nil, err
	}
	root, err = in.lowerSeam(ctx, slices.Concat(sides...))
	return root, in.displaced, err
}

// raiseSeam replaces the inner nodes next to separator by their children, until none there can be underfull.
// A cut leaves one at any height. If they stayed, every few cuts and joins would add a level to the tree.
func (in *insertion) raiseSeam(ctx context.Context, root Root, separator string, isLower bool) (_ Root, err error) {
	for err == nil && len(root) > 0 {
		index, span := 0, keyrange.Range{Start: separator}
		if isLower {
			index, span = len(root)-1, keyrange.Range{End: separator}
		}
		if root[index].Height == 0 || root[index].Height == 1 && !in.limits.isUnderfull(&root[index]) {
			break
		}
		root, err = in.raiseRun(ctx, root, index, index+1, span)
	}
	return root, err
}

// lowerSeam moves pointers into inner nodes, from the lowest height up, until root is within its limit.
// Unlike lowerPointers it writes no underfull node: a short run first takes the children of its neighbor.
func (in *insertion) lowerSeam(ctx context.Context, root Root) (_ Root, err error) {
	for err == nil && len(root) > in.limits.MaxRootFanout {
		run := slices.MinFunc(findPointerRuns(root, nil), func(a, b pointerRun) int { return a.height - b.height })
		switch {
		case run.getLength() == len(root) || !in.limits.isUnderfull(&Pointer{Height: run.height + 1, ChildCount: run.getLength()}):
			parent := Node{Section: in.section, Height: run.height + 1, Children: slices.Clone(root[run.start:run.end])}
			root = slices.Concat(root[:run.start], in.addNodes(parent, getSpan(root, run.start, run.end, keyrange.Range{})), root[run.end:])
		case run.start > 0:
			root, err = in.raiseRun(ctx, root, run.start-1, run.start, keyrange.Range{})
		default:
			root, err = in.raiseRun(ctx, root, run.end, run.end+1, keyrange.Range{})
		}
	}
	return root, err
}
