package tree

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// A log is a range of the live tree whose keys ascend with their timestamps. Its
// tail, the newest leaves, takes all of its writes and most of its reads, so it stays
// in the root while the older leaves move down. See journal/log-tails.md.

// followsInTime reports whether next holds mostly newer entries than the subtree before it.
func followsInTime(previous, next *Pointer) bool {
	return next.MinTimestamp > previous.MinTimestamp/2+previous.MaxTimestamp/2+1
}

// findRetainedLeaves marks the leaves that should stay in the root, up to half of a full one:
// the tails of the first logs, and the leaf on either side of each, which holds other keys.
func (l Limits) findRetainedLeaves(section Section, root Root) []bool {
	if section != SectionLive || !l.retainsTails() {
		return nil
	}
	isRetained, budget := make([]bool, len(root)), l.MaxRootFanout/2
	retainLeaf := func(index int) {
		if budget > 0 && index < len(root) && root[index].Height == 0 && !isRetained[index] {
			isRetained[index], budget = true, budget-1
		}
	}
	isInLog := func(index int) bool {
		return index > 0 && index < len(root) && followsInTime(&root[index-1], &root[index])
	}
	for last := range root {
		if root[last].Height > 0 || !isInLog(last) || isInLog(last+1) {
			continue
		}
		retainLeaf(last + 1) // It may start with the newest entries.
		for index := last; index > 0 && root[index].Height == 0; index-- {
			if index < last && startsKeyFamily(root, index) {
				retainLeaf(index - 1)
				break
			}
			if !isInLog(index) {
				break
			}
			if last-index < max(l.MaxRootFanout/8, 1) {
				retainLeaf(index)
			}
		}
	}
	return isRetained
}

// pointerRun is the pointers root[start:end], which have one height.
type pointerRun struct{ start, end, height int }

func (r pointerRun) getLength() int { return r.end - r.start }

func (r pointerRun) followsTallerNode(root Root) bool {
	return r.start > 0 && root[r.start-1].Height > r.height
}

// findPointerRuns returns the longest runs of root, without the pointers that isExcluded marks.
func findPointerRuns(root Root, isExcluded []bool) (runs []pointerRun) {
	for index := range root {
		if index < len(isExcluded) && isExcluded[index] {
			continue
		}
		if last := len(runs) - 1; last >= 0 && runs[last].end == index && runs[last].height == root[index].Height {
			runs[last].end++
		} else {
			runs = append(runs, pointerRun{index, index + 1, root[index].Height})
		}
	}
	return runs
}

// selectRunToLower returns the pointers that should leave a root that is too long: the longest
// run outside the retained leaves. A short run must not deepen the tree. If there is no other,
// the result is a lowest run, so that the heights converge, and preferably one that can join a node.
func (l Limits) selectRunToLower(section Section, root Root) pointerRun {
	maxHeight, runs := root.GetDepth()-1, findPointerRuns(root, l.findRetainedLeaves(section, root))
	longRuns := slices.DeleteFunc(slices.Clone(runs), func(run pointerRun) bool {
		return run.getLength() < 2 || run.height == maxHeight && run.getLength() < l.MaxRootFanout/4
	})
	if len(longRuns) > 0 {
		return slices.MaxFunc(longRuns, func(a, b pointerRun) int { return a.getLength() - b.getLength() })
	}
	runs = slices.DeleteFunc(runs, func(run pointerRun) bool { return !run.followsTallerNode(root) })
	return slices.MinFunc(append(runs, findPointerRuns(root, nil)...), func(a, b pointerRun) int { return a.height - b.height })
}

// raiseChildren replaces inner nodes of the root by their children while those fill at most half of it.
func (in *insertion) raiseChildren(ctx context.Context, root Root) (Root, error) {
	for {
		runs := findPointerRuns(root, nil)
		index := slices.IndexFunc(runs, func(run pointerRun) bool {
			pointerCount := len(root) - run.getLength()
			for _, pointer := range root[run.start:run.end] {
				pointerCount += pointer.ChildCount
			}
			return run.height > 0 && pointerCount <= max(in.limits.MaxRootFanout/2, 1)
		})
		if index < 0 {
			return root, nil
		}
		var err error
		if root, err = in.raiseRun(ctx, root, runs[index].start, runs[index].end, keyrange.Range{}); err != nil {
			return nil, err
		}
	}
}

// raiseRun replaces the inner nodes root[start:end], which have one height, by their children. root lies in span.
func (in *insertion) raiseRun(ctx context.Context, root Root, start, end int, span keyrange.Range) (Root, error) {
	top, err := in.takeNodes(ctx, root[start:end])
	if err != nil {
		return nil, err
	}
	children, err := in.insertIntoChildren(ctx, top.Children, top.Height-1, top.Entries, getSpan(root, start, end, span), true)
	return slices.Concat(root[:start], children, root[end:]), err
}

// lowerPointers moves pointers into inner nodes until the root is within its limit.
// A run joins the node before it if that has room, and gets a new parent otherwise.
func (in *insertion) lowerPointers(ctx context.Context, root Root) (_ Root, err error) {
	for len(root) > in.limits.MaxRootFanout {
		run := in.limits.selectRunToLower(in.section, root)
		start, parent := run.start, Node{Section: in.section, Height: run.height + 1}
		if start > 0 && root[start-1].Height == parent.Height && root[start-1].ChildCount+run.getLength() <= in.limits.getFanout(parent.Height) {
			if parent, err = in.takeNodes(ctx, root[start-1:start]); err != nil {
				return nil, err
			}
			start--
		}
		parent.Children = append(parent.Children, root[run.start:run.end]...)
		root = slices.Concat(root[:start], in.addNodes(parent, getSpan(root, start, run.end, keyrange.Range{})), root[run.end:])
	}
	return root, nil
}
