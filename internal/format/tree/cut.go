package tree

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// CutTree splits a tree at strictly ascending separators into len(separators)+1
// trees that share no node. It rewrites the nodes whose bounds straddle a
// separator, so afterwards no bound does.
func (e *Editor) CutTree(ctx context.Context, section Section, root Root, separators []string) ([]Root, error) {
	parts := make([]keyrange.Range, len(separators)+1)
	for index, separator := range separators {
		if separator <= parts[index].Start {
			return nil, fmt.Errorf("%w: separator %d is empty or not above the previous one", failure.ErrInvalidArgument, index)
		}
		parts[index].End, parts[index+1].Start = separator, separator
	}
	roots, err := e.cutSiblings(ctx, section, root, parts)
	if err != nil {
		return nil, err
	}
	return roots, nil
}

// cutSiblings returns, for each of parts, the siblings that hold its keys.
func (e *Editor) cutSiblings(ctx context.Context, section Section, siblings []Pointer, parts []keyrange.Range) ([]Root, error) {
	var straddling []Pointer
	for _, part := range parts[1:] {
		pointer := findPointer(siblings, part.Start)
		if pointer != nil && pointer.Keys.Start < part.Start && (len(straddling) == 0 || straddling[len(straddling)-1].ID != pointer.ID) {
			straddling = append(straddling, *pointer)
		}
	}
	pieces, err := mapInParallel(ctx, straddling, func(ctx context.Context, pointer Pointer) ([]Root, error) {
		return e.cutNode(ctx, section, pointer, parts)
	})
	if err != nil {
		return nil, err
	}
	piecesByID := map[ObjectID][]Root{}
	for index, pointer := range straddling {
		piecesByID[pointer.ID] = pieces[index]
	}
	result := make([]Root, len(parts))
	for index, part := range parts {
		for _, pointer := range selectPointers(siblings, part) {
			if pieces, isCut := piecesByID[pointer.ID]; isCut {
				result[index] = append(result[index], pieces[index]...)
			} else {
				result[index] = append(result[index], pointer)
			}
		}
	}
	return result, nil
}

func (e *Editor) cutNode(ctx context.Context, section Section, pointer Pointer, parts []keyrange.Range) ([]Root, error) {
	node, err := e.takeNodes(ctx, []Pointer{pointer})
	if err != nil {
		return nil, err
	}
	pieces, err := e.cutSiblings(ctx, section, node.Children, parts)
	if err != nil {
		return nil, err
	}
	for index, part := range parts {
		content := Node{Section: section, Height: node.Height, Children: pieces[index], Entries: SelectEntries(node.Entries, part)}
		if len(content.Children) > 0 || len(content.Entries) > 0 {
			pieces[index] = Root{e.addNode(content, part.IntersectRange(pointer.Keys))}
		}
	}
	return pieces, nil
}
