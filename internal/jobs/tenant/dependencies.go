package tenant

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
)

const (
	// maxDependencySize bounds the bytes of a dependencyGraph, which counts edgeOverhead for each edge besides its keys.
	maxDependencySize = 128 << 20
	edgeOverhead      = 256
)

// dependencyGraph has the changed records that pass a unique value to one another. An edge leads from the record that
// needs a value to its holder, which must change in an earlier transaction or in the same one.
type dependencyGraph struct {
	nodes map[string]*dependencyNode
	size  int
}

type dependencyNode struct {
	// change has no key until loadChanges has found it.
	change  ParentRecord
	holders []*dependencyNode
	// conflict is the error if the record does not change.
	conflict error
	// visitNumber and isListed are the state of listComponents.
	visitNumber int
	isListed    bool
}

func (g *dependencyGraph) addSize(size int) error {
	if g.size += size; g.size > maxDependencySize {
		return fmt.Errorf("%w: the records that pass unique values to one another have more than %d bytes; call DeleteParent first", ledger.ErrTooLarge, maxDependencySize)
	}
	return nil
}

// addEdge records that the record of entry needs the value of the record with holderKey.
func (g *dependencyGraph) addEdge(entry catalog.IndexEntry, holderKey string) error {
	key, conflict := entry.Index.Table.MakeKey(entry.RecordKey), entry.NewUniquenessError()
	for _, key := range []string{key, holderKey} {
		if g.nodes[key] == nil {
			g.nodes[key] = &dependencyNode{conflict: conflict}
		}
	}
	g.nodes[key].holders = append(g.nodes[key].holders, g.nodes[holderKey])
	return g.addSize(len(key) + len(holderKey) + len(entry.Value) + edgeOverhead)
}

// loadChanges takes the change of each node from source.
func (g *dependencyGraph) loadChanges(ctx context.Context, source changeSource) error {
	if len(g.nodes) == 0 {
		return nil
	}
	return source(ctx, func(change ParentRecord) error {
		node := g.nodes[change.Key]
		if node == nil {
			return nil
		}
		// The strings of a scan would retain its nodes.
		change.Key, change.Value = strings.Clone(change.Key), strings.Clone(change.Value)
		node.change = change
		return g.addSize(change.GetSize())
	})
}

// requireChanges returns a *UniquenessError for a holder that has no change.
func (g *dependencyGraph) requireChanges() error {
	for _, key := range slices.Sorted(maps.Keys(g.nodes)) {
		if node := g.nodes[key]; node.change.Key == "" {
			return node.conflict
		}
	}
	return nil
}

// visitComponents is the transfer.Source of listComponents.
func (g *dependencyGraph) visitComponents(_ context.Context, visit func(changeGroup) error) error {
	for _, component := range g.listComponents() {
		if component = slices.DeleteFunc(component, func(change ParentRecord) bool { return change.Key == "" }); len(component) == 0 {
			continue
		}
		if err := visit(component); err != nil {
			return err
		}
	}
	return nil
}

// listComponents returns the strongly connected components, each after those of its holders. It is Tarjan's algorithm.
func (g *dependencyGraph) listComponents() (components []changeGroup) {
	var stack []*dependencyNode
	var visitNode func(*dependencyNode) (lowLink int)
	visitCount := 0
	visitNode = func(node *dependencyNode) int {
		visitCount++
		lowLink, depth := visitCount, len(stack)
		node.visitNumber, stack = visitCount, append(stack, node)
		for _, holder := range node.holders {
			if holder.visitNumber == 0 {
				lowLink = min(lowLink, visitNode(holder))
			} else if !holder.isListed {
				lowLink = min(lowLink, holder.visitNumber)
			}
		}
		if lowLink == node.visitNumber {
			var component changeGroup
			for _, member := range stack[depth:] {
				member.isListed, component = true, append(component, member.change)
			}
			stack, components = stack[:depth], append(components, component)
		}
		return lowLink
	}
	for _, key := range slices.Sorted(maps.Keys(g.nodes)) {
		if g.nodes[key].visitNumber == 0 {
			visitNode(g.nodes[key])
		}
	}
	return components
}
