package tree

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// JoinTrees is the inverse of CutTree. All keys of lower are below separator, and
// none of upper is. displaced is as for InsertEntries, but not sorted.
func (e *Editor) JoinTrees(ctx context.Context, section Section, lower, upper Root, separator string) (root Root, displaced []Entry, err error) {
	in := &insertion{Editor: e, section: section}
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
	root, err = in.lowerPointers(ctx, slices.Concat(sides...))
	return root, in.displaced, err
}

// raiseSeam replaces the underfull inner nodes next to separator by their children. A cut leaves
// one at each height. If they stayed, every few cuts and joins would add a level to the tree.
func (in *insertion) raiseSeam(ctx context.Context, root Root, separator string, isLower bool) (_ Root, err error) {
	for err == nil && len(root) > 0 {
		index, span := 0, keyrange.Range{Start: separator}
		if isLower {
			index, span = len(root)-1, keyrange.Range{End: separator}
		}
		if root[index].Height == 0 || !in.limits.isUnderfull(&root[index]) {
			break
		}
		root, err = in.raiseRun(ctx, root, index, index+1, span)
	}
	return root, err
}
