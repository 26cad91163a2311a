package tree

import (
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// maxPendingNodeCount is the count of inner nodes whose pointers a Builder may hold.
const maxPendingNodeCount = 8

// Builder builds a tree bottom-up from ascending entries. It holds two leaves and
// a bounded list of pointers. After an error the caller discards it.
type Builder struct {
	section   Section
	limits    Limits
	newID     func(*Node) ObjectID
	storeNode func(*Node) error

	// previous is the entries of the last finished leaf.
	previous  []Entry
	entries   []Entry
	leafSize  int
	leafStart string
	// root holds the pointers that have no parent yet.
	root Root
	// span is set in a Builder of leaves only.
	span *keyrange.Range
}

// NewBuilder returns a Builder that passes each finished node first to newID,
// which may derive the ID from the content, and then to storeNode.
func NewBuilder(section Section, limits Limits, newID func(*Node) ObjectID, storeNode func(*Node) error) *Builder {
	return &Builder{section: section, limits: limits.normalizeLimits(), newID: newID, storeNode: storeNode}
}

// SetLimits changes the limits of the nodes that are not finished yet.
func (b *Builder) SetLimits(limits Limits) { b.limits = limits.normalizeLimits() }

// BuildOnlyLeaves makes FinishTree return all leaves, with bounds inside span, for the AddLeaves of another Builder.
func (b *Builder) BuildOnlyLeaves(span keyrange.Range) { b.span = &span }

// AddLeaves appends leaves, whose bounds must be above all previous ones. It cannot be combined with AddEntry.
func (b *Builder) AddLeaves(leaves Root) (err error) {
	for index := 0; index < len(leaves) && err == nil; index++ {
		err = b.addLeaf(leaves[index])
	}
	return err
}

// AddEntry appends entry, whose key must be above all previous keys.
func (b *Builder) AddEntry(entry Entry) error {
	if count := len(b.entries); count > 0 {
		previousKey := b.entries[count-1].Key
		if entry.Key <= previousKey {
			return fmt.Errorf("%w: the key of a tree entry is not above that of the previous one", failure.ErrInvalidArgument)
		}
		if b.leafSize >= b.limits.LeafSize || b.limits.endsKeyFamily(entry.Key, b.previous, b.entries) {
			if err := b.finishLeaf(keyrange.FindSeparator(previousKey, entry.Key)); err != nil {
				return err
			}
		}
	} else if b.span != nil && b.span.Start != "" {
		// The bounds of span may hold the key of a record that has been erased since they were chosen.
		if b.leafStart = entry.Key; entry.Key != b.span.Start {
			b.leafStart = keyrange.FindSeparator(b.span.Start, entry.Key)
		}
	}
	b.entries, b.leafSize = append(b.entries, entry), b.leafSize+entry.GetSize()
	return nil
}

// FinishTree stores the remaining nodes and returns the root.
func (b *Builder) FinishTree() (_ Root, err error) {
	switch count := len(b.entries); {
	case count == 0:
	case b.span == nil || b.span.End == "":
		err = b.finishLeaf("")
	default:
		err = b.finishLeaf(keyrange.FindSeparator(b.entries[count-1].Key, b.span.End))
	}
	for err == nil && b.span == nil && len(b.root) > b.limits.MaxRootFanout {
		err = b.lowerRun(b.selectFinalRun())
	}
	return b.root, err
}

// selectFinalRun prefers the incomplete last node of a level, which leaves the tree as shallow as it can be.
func (b *Builder) selectFinalRun() pointerRun {
	for _, run := range slices.Backward(findPointerRuns(b.root, b.limits.findRetainedLeaves(b.section, b.root))) {
		if run.followsTallerNode(b.root) {
			return run
		}
	}
	return b.limits.selectRunToLower(b.section, b.root)
}

func (b *Builder) finishLeaf(end string) error {
	leaf, span := &Node{Entries: b.entries}, keyrange.Range{Start: b.leafStart, End: end}
	b.previous = b.entries
	b.entries, b.leafSize, b.leafStart = make([]Entry, 0, len(b.entries)+1), 0, end
	pointer, err := b.addNode(leaf, span)
	if err != nil {
		return err
	}
	return b.addLeaf(pointer)
}

func (b *Builder) addLeaf(leaf Pointer) (err error) {
	b.root = append(b.root, leaf)
	for err == nil && b.span == nil && len(b.root) > maxPendingNodeCount*max(b.limits.MaxFanout, b.limits.MaxRootFanout) {
		run := b.limits.selectRunToLower(b.section, b.root)
		run.end = min(run.end, run.start+b.limits.getFanout(run.height+1))
		err = b.lowerRun(run)
	}
	return err
}

// lowerRun gives the pointers of run as few parents as possible.
func (b *Builder) lowerRun(run pointerRun) error {
	var parents []Pointer
	for children := range slices.Chunk(b.root[run.start:run.end], b.limits.getFanout(run.height+1)) {
		parent, err := b.addNode(&Node{Height: run.height + 1, Children: b.limits.copyChildren(children)}, keyrange.Range{})
		if err != nil {
			return err
		}
		parents = append(parents, parent)
	}
	b.root = slices.Replace(b.root, run.start, run.end, parents...)
	return nil
}

func (b *Builder) addNode(node *Node, span keyrange.Range) (Pointer, error) {
	node.Section = b.section
	node.ID = b.newID(node)
	return b.limits.newPointer(node, span), b.storeNode(node)
}
