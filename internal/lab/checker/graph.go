package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// edge says that its source precedes target in every valid serial order.
type edge struct {
	source, target int
	reason, key    string
}

// dependencyGraph has a node for each transaction, followed by a node for each
// transaction's end time. The time nodes form a chain, so that the real-time
// order needs a linear number of edges.
type dependencyGraph [][]edge

const reasonRealTime = "real-time"

func (g dependencyGraph) addEdge(source, target int, reason, key string) {
	if source != target {
		g[source] = append(g[source], edge{source, target, reason, key})
	}
}

// checkDependencyCycles reports whether the dependency graph is acyclic. For an
// observation with several candidates it uses only the edges that all imply.
func (c *checker) checkDependencyCycles(transactions []*transaction) bool {
	graph := make(dependencyGraph, 2*len(transactions))
	nodes := map[*commitRecord]int{}
	for node, t := range transactions {
		if t.commit != nil {
			nodes[t.commit] = node
		}
	}
	if len(nodes) != len(c.commits) {
		return false // A commit with a stale read was reported and has no node.
	}
	for node, t := range transactions {
		if t.commit != nil {
			for _, write := range t.commit.writes {
				if previous := c.versions[write.key][write.index-1].writer; previous != nil {
					graph.addEdge(nodes[previous], node, "write-write", write.key)
				}
			}
		}
		for _, o := range t.observations {
			versions := c.versions[o.key]
			if first := o.candidates[0]; first > 0 {
				graph.addEdge(nodes[versions[first].writer], node, "write-read", o.key)
			}
			if next := o.candidates[len(o.candidates)-1] + 1; next < len(versions) {
				graph.addEdge(node, nodes[versions[next].writer], "read-write", o.key)
			}
		}
		if t.successor != nil {
			graph.addEdge(node, nodes[t.successor], "idempotency", t.operation.Request.IdempotencyKey)
		}
	}
	graph.addRealTimeEdges(transactions)

	cycle := graph.findCycle()
	if cycle == nil {
		return true
	}
	var operations []*Operation
	var description strings.Builder
	for _, e := range cycle {
		if e.source < len(transactions) {
			operation := transactions[e.source].operation
			operations = append(operations, operation)
			fmt.Fprintf(&description, " %s %d -[%s]->", operation.Request.Kind, operation.Request.ID, strings.TrimSpace(e.reason+" "+e.key))
		}
	}
	c.addViolation(RuleSerializability, operations, "dependency cycle:%s %d", description.String(), operations[0].Request.ID)
	return false
}

func (g dependencyGraph) addRealTimeEdges(transactions []*transaction) {
	count := len(transactions)
	nodesByEnd := make([]int, count)
	for node := range nodesByEnd {
		nodesByEnd[node] = node
	}
	slices.SortFunc(nodesByEnd, func(a, b int) int { return cmp.Compare(transactions[a].getEnd(), transactions[b].getEnd()) })
	for rank, node := range nodesByEnd {
		g.addEdge(node, count+rank, reasonRealTime, "")
		if rank > 0 {
			g.addEdge(count+rank-1, count+rank, reasonRealTime, "")
		}
		endedCount, _ := slices.BinarySearchFunc(nodesByEnd, transactions[node].start, func(other int, start time.Duration) int {
			return cmp.Compare(transactions[other].getEnd(), start)
		})
		if endedCount > 0 {
			g.addEdge(count+endedCount-1, node, reasonRealTime, "")
		}
	}
}

// findCycle returns the edges of a short cycle, or nil.
func (g dependencyGraph) findCycle() []edge {
	isVisited, isOnStack := make([]bool, len(g)), make([]bool, len(g))
	var visitNode func(node int) []edge
	visitNode = func(node int) []edge {
		isVisited[node], isOnStack[node] = true, true
		for _, e := range g[node] {
			if isOnStack[e.target] {
				return g.findShortestCycle(e.target)
			}
			if !isVisited[e.target] {
				if cycle := visitNode(e.target); cycle != nil {
					return cycle
				}
			}
		}
		isOnStack[node] = false
		return nil
	}
	for node := range g {
		if !isVisited[node] {
			if cycle := visitNode(node); cycle != nil {
				return cycle
			}
		}
	}
	return nil
}

// findShortestCycle searches breadth first from origin, which is on a cycle.
func (g dependencyGraph) findShortestCycle(origin int) []edge {
	incoming := map[int]edge{}
	for queue := []int{origin}; len(queue) > 0; queue = queue[1:] {
		for _, e := range g[queue[0]] {
			if _, isReached := incoming[e.target]; !isReached {
				incoming[e.target] = e
				queue = append(queue, e.target)
			}
		}
	}
	cycle := []edge{incoming[origin]}
	for cycle[len(cycle)-1].source != origin {
		cycle = append(cycle, incoming[cycle[len(cycle)-1].source])
	}
	slices.Reverse(cycle)
	return cycle
}
