package tree

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// maxEditFetchCount bounds the concurrent fetches of one Editor.
const maxEditFetchCount = 64

// Editor accumulates the changes of one flush or split. It writes nothing. Each
// root that it is given is consumed: the caller installs the result in its
// place. After an error the caller discards the Editor.
type Editor struct {
	source     Source
	limits     [2]Limits
	fetchSlots *semaphore.Weighted
	// rewrittenSize counts toward Limits.MaxRewriteSize.
	rewrittenSize atomic.Int64

	mutex         sync.Mutex
	newID         func() ObjectID
	newNodes      map[ObjectID]*Node
	replacedNodes []ObjectID
}

// NewEditor returns an Editor with the limits of each Section. It calls newID from one goroutine at a time.
func NewEditor(source Source, limits [2]Limits, newID func() ObjectID) *Editor {
	return &Editor{
		source: source, limits: [2]Limits{limits[0].normalizeLimits(), limits[1].normalizeLimits()}, fetchSlots: semaphore.NewWeighted(maxEditFetchCount),
		newID: newID, newNodes: map[ObjectID]*Node{},
	}
}

// GetNewNodes returns the nodes that the final roots reference and that are not stored yet.
func (e *Editor) GetNewNodes() []*Node {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.SortedFunc(maps.Values(e.newNodes), func(a, b *Node) int { return compareObjectIDs(a.ID, b.ID) })
}

// GetReplacedNodes returns the stored nodes that the final roots no longer reference.
func (e *Editor) GetReplacedNodes() []ObjectID {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.SortedFunc(slices.Values(e.replacedNodes), compareObjectIDs)
}

func compareObjectIDs(a, b ObjectID) int {
	return cmp.Or(bytes.Compare(a.Head[:], b.Head[:]), cmp.Compare(a.BaseRevision, b.BaseRevision), bytes.Compare(a.Nonce[:], b.Nonce[:]))
}

// getNode returns a new or a stored node.
func (e *Editor) getNode(ctx context.Context, pointer *Pointer) (*Node, error) {
	e.mutex.Lock()
	node := e.newNodes[pointer.ID]
	e.mutex.Unlock()
	if node != nil {
		return node, nil
	}
	if err := e.fetchSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer e.fetchSlots.Release(1)
	return loadNode(ctx, e.source, pointer)
}

// removeNode records that no root references the node id any more.
func (e *Editor) removeNode(id ObjectID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.newNodes[id] != nil {
		delete(e.newNodes, id)
	} else {
		e.replacedNodes = append(e.replacedNodes, id)
	}
}

// takeNodes removes consecutive siblings and returns their concatenation.
func (e *Editor) takeNodes(ctx context.Context, pointers []Pointer) (Node, error) {
	nodes, err := mapInParallel(ctx, pointers, func(ctx context.Context, pointer Pointer) (*Node, error) {
		return e.getNode(ctx, &pointer)
	})
	if err != nil {
		return Node{}, err
	}
	content := Node{Section: nodes[0].Section, Height: nodes[0].Height}
	for _, node := range nodes {
		e.removeNode(node.ID)
		content.Children = append(content.Children, node.Children...)
		content.Entries = append(content.Entries, node.Entries...)
	}
	return content, nil
}

// addNode creates a node with the non-empty content, which lies in span.
func (e *Editor) addNode(content Node, span keyrange.Range) Pointer {
	limits := e.limits[content.Section]
	content.Children = limits.copyChildren(content.Children)
	node := cloneNode(&content)
	e.mutex.Lock()
	node.ID = e.newID()
	e.newNodes[node.ID] = node
	e.mutex.Unlock()
	return limits.newPointer(node, span)
}

// addNodes divides content evenly into as many nodes as the limits require, which
// is none if it is empty.
func (e *Editor) addNodes(content Node, span keyrange.Range) []Pointer {
	if content.Height == 0 {
		return e.addLeaves(content, span)
	}
	children := content.Children
	if len(children) == 0 && len(content.Entries) == 0 {
		return nil
	}
	fanout := e.limits[content.Section].getFanout(content.Height)
	pointers := make([]Pointer, max((len(children)+fanout-1)/fanout, 1))
	for index := range pointers {
		start, end := index*len(children)/len(pointers), (index+1)*len(children)/len(pointers)
		part, partSpan := content, getSpan(children, start, end, span)
		part.Children, part.Entries = children[start:end], SelectEntries(content.Entries, partSpan)
		pointers[index] = e.addNode(part, partSpan)
	}
	return pointers
}

// addLeaves divides content of two leaves or more at the ends of key families, and each part evenly.
func (e *Editor) addLeaves(content Node, span keyrange.Range) []Pointer {
	var pointers []Pointer
	limits := e.limits[content.Section]
	entries, remainingSize := content.Entries, getTotalSize(content.Entries)
	isDivided := remainingSize >= 2*limits.LeafSize
	for partSize := 0; len(entries) > 0; {
		if partSize == 0 {
			if partSize = remainingSize; isDivided {
				partSize = getTotalSize(entries[:limits.findFamilyEnd(entries)])
			}
		}
		targetSize, size, count := partSize/max(partSize/limits.LeafSize, 1), 0, 0
		for ; size < targetSize; count++ {
			size += entries[count].GetSize()
		}
		partSize, remainingSize = partSize-size, remainingSize-size
		leafSpan := span
		if count < len(entries) {
			span.Start = keyrange.FindSeparator(entries[count-1].Key, entries[count].Key)
			leafSpan.End = span.Start
		}
		content.Entries, entries = entries[:count], entries[count:]
		pointers = append(pointers, e.addNode(content, leafSpan))
	}
	return pointers
}

func getTotalSize(entries []Entry) int {
	size := 0
	for index := range entries {
		size += entries[index].GetSize()
	}
	return size
}

// mapInParallel applies transform to all items concurrently.
func mapInParallel[Item, Result any](ctx context.Context, items []Item, transform func(context.Context, Item) (Result, error)) ([]Result, error) {
	if len(items) == 1 {
		result, err := transform(ctx, items[0])
		return []Result{result}, err
	}
	results := make([]Result, len(items))
	group, ctx := errgroup.WithContext(ctx)
	for index, item := range items {
		group.Go(func() (err error) {
			results[index], err = transform(ctx, item)
			return err
		})
	}
	return results, group.Wait()
}
