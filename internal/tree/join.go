package tree

import (
	"context"
	"slices"
)

// JoinTrees is the inverse of CutTree. All keys of lower are below separator, and
// none of upper is.
func (e *Editor) JoinTrees(ctx context.Context, section Section, lower, upper Root, separator string) (Root, error) {
	// A truncated bound can reach across separator.
	trimmed, err := mapInParallel(ctx, []Root{lower, upper}, func(ctx context.Context, root Root) ([]Root, error) {
		return e.CutTree(ctx, section, root, []string{separator})
	})
	if err != nil {
		return nil, err
	}
	in := &insertion{Editor: e, section: section}
	return in.lowerPointers(ctx, slices.Concat(trimmed[0][0], trimmed[1][1]))
}
