package tree

import (
	"context"
	"errors"
)

// ErrUncachedNode is the error of a read that a CachedSource cannot serve.
var ErrUncachedNode = errors.New("the node is not cached")

// CachedSource is a Source without I/O.
type CachedSource struct{ Source }

// GetNode implements Source.
func (c CachedSource) GetNode(_ context.Context, id ObjectID) (*Node, error) {
	if node := c.GetCachedNode(id); node != nil {
		return node, nil
	}
	return nil, ErrUncachedNode
}
