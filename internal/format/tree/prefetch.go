package tree

import (
	"context"
	"maps"
)

// prefetchSizeRatio allows for a larger next insertion, and for an uneven one. A later insertion uses the surplus nodes.
const prefetchSizeRatio = 2

// PrefetchNextInsertion gets from the Source the nodes that the next InsertEntries into root will probably rewrite. root
// is the result of inserting entries with e, and the next insertion is expected to add about as many bytes below each of its pointers.
// An insertion would otherwise wait for one GET per level. It does not change e, and may run beside its getters.
func (e *Editor) PrefetchNextInsertion(ctx context.Context, section Section, root Root, entries []Entry) error {
	if len(root) == 0 {
		return nil
	}
	trial := NewEditor(e.source, e.limits, nil)
	e.mutex.Lock()
	maps.Copy(trial.newNodes, e.newNodes)
	e.mutex.Unlock()
	in := trial.newInsertion(section)
	_, err := mapInParallel(ctx, routeEntries(root, entries), func(ctx context.Context, run entryRun) (struct{}, error) {
		return struct{}{}, in.prefetchEvictions(ctx, &root[run.childIndex], nil, prefetchSizeRatio*getTotalSize(run.entries))
	})
	return err
}

// prefetchEvictions gets the node of pointer, and the nodes to which its buffer
// would evict runs after receiving entries and reservedSize bytes of unknown keys.
func (in *insertion) prefetchEvictions(ctx context.Context, pointer *Pointer, entries []Entry, reservedSize int) error {
	node, err := in.getNode(ctx, pointer)
	if err != nil || len(node.Children) == 0 {
		return err
	}
	content := *node
	if len(entries) > 0 {
		content.Entries = in.mergeEntries(entries, node.Entries)
	}
	_, evicted := in.evictRuns(&content, false, reservedSize)
	_, err = mapInParallel(ctx, routeEntries(node.Children, evicted), func(ctx context.Context, run entryRun) (_ struct{}, err error) {
		if child := &node.Children[run.childIndex]; !in.limits.startsNewLeaf(child, run.entries) {
			err = in.prefetchEvictions(ctx, child, run.entries, 0)
		}
		return struct{}{}, err
	})
	return err
}
