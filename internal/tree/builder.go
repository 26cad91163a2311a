package tree

import (
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/failure"
	"github.com/nuvola-fleet/ledger/internal/keyrange"
)

// Builder builds a tree bottom-up from ascending entries. It holds one leaf and
// one list of pointers per level. After an error the caller discards it.
type Builder struct {
	section   Section
	limits    Limits
	newID     func(*Node) ObjectID
	storeNode func(*Node) error

	entries   []Entry
	leafSize  int
	leafStart string
	// levels holds, by height, the pointers that have no parent yet.
	levels [][]Pointer
}

// NewBuilder returns a Builder that passes each finished node first to newID,
// which may derive the ID from the content, and then to storeNode.
func NewBuilder(section Section, limits Limits, newID func(*Node) ObjectID, storeNode func(*Node) error) *Builder {
	return &Builder{section: section, limits: limits.normalizeLimits(), newID: newID, storeNode: storeNode}
}

// AddEntry appends entry, whose key must be above all previous keys.
func (b *Builder) AddEntry(entry Entry) error {
	if count := len(b.entries); count > 0 {
		previousKey := b.entries[count-1].Key
		if entry.Key <= previousKey {
			return fmt.Errorf("%w: the key of a tree entry is not above that of the previous one", failure.ErrInvalidArgument)
		}
		if b.leafSize >= b.limits.LeafSize {
			if err := b.finishLeaf(keyrange.FindSeparator(previousKey, entry.Key)); err != nil {
				return err
			}
		}
	}
	b.entries, b.leafSize = append(b.entries, entry), b.leafSize+entry.GetSize()
	return nil
}

// FinishTree stores the remaining nodes and returns the root.
func (b *Builder) FinishTree() (Root, error) {
	if len(b.entries) == 0 {
		return nil, nil
	}
	if err := b.finishLeaf(""); err != nil {
		return nil, err
	}
	for height := 0; ; height++ {
		if height == len(b.levels)-1 && len(b.levels[height]) <= b.limits.MaxRootFanout {
			return b.levels[height], nil
		}
		if err := b.finishLevel(height); err != nil {
			return nil, err
		}
	}
}

func (b *Builder) finishLeaf(end string) error {
	leaf, span := &Node{Entries: b.entries}, keyrange.Range{Start: b.leafStart, End: end}
	b.entries, b.leafSize, b.leafStart = make([]Entry, 0, len(b.entries)+1), 0, end
	return b.addNode(leaf, span)
}

// finishLevel gives the pointers of one height a parent.
func (b *Builder) finishLevel(height int) error {
	parent := &Node{Height: height + 1, Children: b.levels[height]}
	b.levels[height] = nil
	return b.addNode(parent, keyrange.Range{})
}

func (b *Builder) addNode(node *Node, span keyrange.Range) error {
	node.Section = b.section
	node.ID = b.newID(node)
	if node.Height == len(b.levels) {
		b.levels = append(b.levels, nil)
	}
	if len(b.levels[node.Height]) == b.limits.MaxFanout {
		if err := b.finishLevel(node.Height); err != nil {
			return err
		}
	}
	b.levels[node.Height] = append(b.levels[node.Height], newPointer(node, span))
	return b.storeNode(node)
}
