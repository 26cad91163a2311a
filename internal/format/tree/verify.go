package tree

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// maxVerifyGoroutineCount bounds the concurrent fetches of one VerifyTree call.
const maxVerifyGoroutineCount = 128

// Visitor receives the results of VerifyTree, from several goroutines at once.
type Visitor interface {
	// SkipNode reports whether a subtree needs no check.
	SkipNode(pointer *Pointer) bool
	// VisitNode receives each node that passed its checks, before its children.
	VisitNode(node *Node)
	// ReportFault receives each node that is unreadable or inconsistent. Its
	// children are not visited.
	ReportFault(id ObjectID, err error)
}

// VerifyTree reads every node of a tree and checks it against its pointer and the
// buffers above it. buffer holds the head's entries for this section, or nil. The
// error is that of ctx.
func VerifyTree(ctx context.Context, source Source, section Section, root Root, buffer []Entry, visitor Visitor) error {
	var group errgroup.Group
	group.SetLimit(maxVerifyGoroutineCount)
	var verifyChildren func(pointers []Pointer, layers [][]Entry)
	verifyChildren = func(pointers []Pointer, layers [][]Entry) {
		for index := range pointers {
			pointer := &pointers[index]
			if ctx.Err() != nil || visitor.SkipNode(pointer) {
				continue
			}
			verifySubtree := func() error {
				node, err := loadNode(ctx, source, pointer)
				if err == nil {
					err = checkNode(node, pointer, section, layers)
				}
				if err == nil {
					visitor.VisitNode(node)
					verifyChildren(node.Children, append([][]Entry{node.Entries}, layers...))
				} else if ctx.Err() == nil {
					visitor.ReportFault(pointer.ID, err)
				}
				return nil
			}
			if !group.TryGo(verifySubtree) {
				_ = verifySubtree() // Faults go to the visitor.
			}
		}
	}
	verifyChildren(root, [][]Entry{buffer})
	_ = group.Wait()
	return ctx.Err()
}

// checkNode checks the invariants that DecodeNode cannot check on the node alone.
func checkNode(node *Node, pointer *Pointer, section Section, layers [][]Entry) error {
	switch {
	case node.Section != section:
		return fmt.Errorf("%w: node of section %d in section %d", failure.ErrCorrupt, node.Section, section)
	case summarizeNode(node) != pointer.Summary || len(node.Children) != pointer.ChildCount:
		return fmt.Errorf("%w: node does not match the summary in its pointer", failure.ErrCorrupt)
	case !pointer.Keys.ContainsRange(node.getKeyRange()):
		return fmt.Errorf("%w: node has keys outside the bounds in its pointer", failure.ErrCorrupt)
	}
	for index := range node.Entries {
		switch entry := &node.Entries[index]; {
		case section == SectionLive && node.Height == 0 && entry.IsTombstone():
			return fmt.Errorf("%w: entry %d of a live leaf is a tombstone", failure.ErrCorrupt, index)
		case !pointer.Filter.MayContainKey(entry.Key):
			return fmt.Errorf("%w: the key of entry %d is not in the filter of the node's pointer", failure.ErrCorrupt, index)
		}
	}
	for _, layer := range layers {
		for _, higher := range SelectEntries(layer, pointer.Keys) {
			lower := SelectEntries(node.Entries, keyrange.ForKey(higher.Key))
			if len(lower) > 0 && lower[0].Timestamp >= higher.Timestamp {
				return fmt.Errorf("%w: an entry with timestamp %d is below one of the same key with timestamp %d",
					failure.ErrCorrupt, lower[0].Timestamp, higher.Timestamp)
			}
		}
	}
	return nil
}

// getKeyRange returns the smallest range that contains n's entries and the bounds of its children.
func (n *Node) getKeyRange() keyrange.Range {
	if len(n.Entries) == 0 {
		return keyrange.Range{Start: n.Children[0].Keys.Start, End: n.Children[len(n.Children)-1].Keys.End}
	}
	keys := keyrange.ForKey(n.Entries[len(n.Entries)-1].Key)
	keys.Start = n.Entries[0].Key
	for index := range n.Children {
		keys = keys.ExtendRange(n.Children[index].Keys)
	}
	return keys
}

// GetSearchKey returns the key by which ContainsNode finds n. lowerBound is the
// start of the range of the head that wrote n, in the key space of n's section.
// The result is in that head's range and within the bounds of every pointer to n,
// so only the head that owns it can reference n.
func (n *Node) GetSearchKey(lowerBound string) string {
	return max(n.getKeyRange().Start, lowerBound)
}

// ContainsNode reports whether the tree references node, whose search key is searchKey.
func ContainsNode(ctx context.Context, source Source, root Root, node *Node, searchKey string) (bool, error) {
	pointer := findPointer(root, searchKey)
	for pointer != nil && pointer.Height > node.Height {
		parent, err := loadNode(ctx, source, pointer)
		if err != nil {
			return false, err
		}
		pointer = findPointer(parent.Children, searchKey)
	}
	return pointer != nil && pointer.ID == node.ID, nil
}
