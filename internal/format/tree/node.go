package tree

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// Section identifies one of the two trees of a head.
type Section byte

// Sections.
const (
	// SectionLive holds the newest flushed version of each key.
	SectionLive Section = iota
	// SectionHistory holds superseded versions, tombstones and commit records.
	SectionHistory
)

// Node is one object of a tree. It is immutable once built.
type Node struct {
	ID      ObjectID
	Section Section
	// Height is 0 for a leaf.
	Height int
	// Children have the height Height-1 and ascending, disjoint bounds. An inner
	// node may have none if it has entries.
	Children []Pointer
	// Entries have strictly ascending keys. In an inner node they are the buffer.
	Entries []Entry
}

// minTransientSize selects the upper nodes of a coarse tree, which have most of its written bytes and few of its stored ones.
const minTransientSize = 128 << 10

// EncodeNode returns the stored form of n.
func EncodeNode(n *Node) []byte {
	return codec.UseScratchEncoder(func(e *codec.Encoder) []byte {
		if putNode(e, n); n.Height > 1 && len(e.Bytes) >= minTransientSize {
			return codec.SealTransientEnvelope(codec.KindNode, e.Bytes)
		}
		return codec.SealEnvelope(codec.KindNode, e.Bytes)
	})
}

// EncodePayload is EncodeNode without the envelope and its compression.
func EncodePayload(n *Node) []byte {
	var e codec.Encoder
	putNode(&e, n)
	return e.Bytes
}

func putNode(e *codec.Encoder, n *Node) {
	PutNodeID(e, n.ID)
	e.PutByte(byte(n.Section))
	e.PutByte(byte(n.Height))
	PutRoot(e, n.Children)
	PutEntries(e, n.Entries)
}

// DecodeNode reads what EncodeNode wrote for the node id. The error is
// ErrCorrupt, ErrNewerFormat or ErrReclaimed.
func DecodeNode(id ObjectID, body []byte) (*Node, error) {
	n, err := DecodeSlot(id, body)
	if err == nil && n.ID != id {
		return nil, failure.ErrReclaimed
	}
	return n, err
}

// DecodeSlot is DecodeNode for whichever node is stored in the slot of id.
func DecodeSlot(id ObjectID, body []byte) (*Node, error) {
	d, err := codec.OpenEnvelope(codec.KindNode, body)
	if err != nil {
		return nil, err
	}
	n := &Node{ID: GetNodeID(d), Section: Section(d.GetByte()), Height: int(d.GetByte())}
	n.Children, n.Entries = GetRoot(d), GetEntries(d)
	switch {
	case n.ID.Head != id.Head || n.ID.GetSlot() != id.GetSlot():
		d.RecordError("the node has the ID of another object")
	case n.Section > SectionHistory:
		d.RecordError("unknown tree section")
	case len(n.Children) == 0 && len(n.Entries) == 0:
		d.RecordError("the node is empty")
	case slices.ContainsFunc(n.Children, func(child Pointer) bool { return child.Height != n.Height-1 }):
		d.RecordError("the height of the children does not match the node")
	}
	if err := d.FinishDecoding(); err != nil {
		return nil, err
	}
	return n, nil
}

// GetMemorySize estimates the heap bytes that n retains.
func (n *Node) GetMemorySize() int {
	// The strings of a decoded node retain its payload, numeric fields included.
	const encodedEntrySize, encodedPointerSize = 24, 48
	return int(unsafe.Sizeof(*n)) + n.getStringSize() +
		len(n.Entries)*(int(unsafe.Sizeof(Entry{}))+encodedEntrySize) +
		len(n.Children)*(int(unsafe.Sizeof(Pointer{}))+encodedPointerSize)
}

func (n *Node) getStringSize() int {
	size := 0
	for index := range n.Entries {
		size += len(n.Entries[index].Key) + len(n.Entries[index].Value)
	}
	for index := range n.Children {
		size += len(n.Children[index].Keys.Start) + len(n.Children[index].Keys.End) + len(n.Children[index].Filter)
	}
	return size
}

// cloneNode returns a deep copy of n. A cached copy does not retain
// the payloads of the heads and nodes that its entries came from.
func cloneNode(n *Node) *Node {
	var arena strings.Builder
	arena.Grow(n.getStringSize())
	cloneStrings := func(first, second *string) {
		start := arena.Len()
		arena.WriteString(*first)
		arena.WriteString(*second)
		both := arena.String()[start:]
		*first, *second = both[:len(*first)], both[len(*first):]
	}
	clone := *n
	clone.Entries, clone.Children = slices.Clone(n.Entries), slices.Clone(n.Children)
	for index := range clone.Entries {
		cloneStrings(&clone.Entries[index].Key, &clone.Entries[index].Value)
	}
	for index := range clone.Children {
		cloneStrings(&clone.Children[index].Keys.Start, &clone.Children[index].Keys.End)
		cloneStrings((*string)(&clone.Children[index].Filter), new(string))
	}
	return &clone
}

// loadNode returns the node of pointer. Heights strictly decrease along a path,
// so no stored data can make a traversal loop.
func loadNode(ctx context.Context, source Source, pointer *Pointer) (*Node, error) {
	node, err := source.GetNode(withSizeHint(ctx, pointer), pointer.ID)
	if err != nil {
		return nil, err
	}
	return node, checkHeight(node, pointer)
}

func checkHeight(node *Node, pointer *Pointer) error {
	if node.Height != pointer.Height {
		return fmt.Errorf("%w: node %x has height %d, expected %d", failure.ErrCorrupt, node.ID.Nonce, node.Height, pointer.Height)
	}
	return nil
}
