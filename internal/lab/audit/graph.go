package audit

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// node is a call or, if call is nil, an auxiliary point. An edge means "precedes in the serial order".
type node struct {
	call                     *Call
	startTime, endTime       time.Duration
	predecessors, successors []*node
	// position is the index in the last result of sortNodes, or -1.
	position int
	// maxPreceding and minFollowing are the results of the last propagateBounds.
	maxPreceding, minFollowing int
}

type graph struct{ nodes, calls []*node }

func (g *graph) addCall(call *Call, startTime, endTime time.Duration) *node {
	added := &node{call: call, startTime: startTime, endTime: endTime}
	g.nodes, g.calls = append(g.nodes, added), append(g.calls, added)
	return added
}

// addChain adds count auxiliary nodes, each of which precedes the next.
func (g *graph) addChain(count int) []*node {
	chain := make([]*node, count)
	for index := range chain {
		if chain[index] = new(node); index > 0 {
			addEdge(chain[index-1], chain[index])
		}
	}
	g.nodes = append(g.nodes, chain...)
	return chain
}

// addEdge does nothing if a node is nil or both are the same.
func addEdge(earlier, later *node) {
	if earlier != nil && later != nil && earlier != later {
		earlier.successors, later.predecessors = append(earlier.successors, later), append(later.predecessors, earlier)
	}
}

// addRealTimeEdges makes each call precede those that started after its end, through a chain of the end times.
func (g *graph) addRealTimeEdges() {
	slices.SortFunc(g.calls, func(first, second *node) int { return cmp.Compare(first.endTime, second.endTime) })
	endTimes := g.addChain(len(g.calls) + 1)
	for index, call := range g.calls {
		addEdge(call, endTimes[index+1])
		addEdge(endTimes[sort.Search(len(g.calls), func(other int) bool { return g.calls[other].endTime >= call.startTime })], call)
	}
}

// sortNodes returns a topological order or, if there is none, the calls of a cycle.
func (g *graph) sortNodes() (order []*node, cycle []*Call) {
	pendingCounts := make(map[*node]int, len(g.nodes))
	for _, current := range g.nodes {
		if current.position, pendingCounts[current] = -1, len(current.predecessors); len(current.predecessors) == 0 {
			order = append(order, current)
		}
	}
	for position := 0; position < len(order); position++ {
		order[position].position = position
		for _, next := range order[position].successors {
			if pendingCounts[next]--; pendingCounts[next] == 0 {
				order = append(order, next)
			}
		}
	}
	if len(order) == len(g.nodes) {
		return order, nil
	}
	// Every unsorted node has an unsorted predecessor, so a path through those ends in a cycle.
	findUnsorted := func(nodes []*node) *node {
		return nodes[slices.IndexFunc(nodes, func(candidate *node) bool { return candidate.position < 0 })]
	}
	start := findUnsorted(g.nodes)
	for isVisited := (map[*node]bool{}); !isVisited[start]; start = findUnsorted(start.predecessors) {
		isVisited[start] = true
	}
	for current := findUnsorted(start.predecessors); ; current = findUnsorted(current.predecessors) {
		if current.call != nil {
			cycle = slices.Insert(cycle, 0, current.call)
		}
		if current == start {
			return nil, cycle
		}
	}
}

// propagateBounds gives each node of window, which is a part of the topological order, the highest
// label of the nodes that precede it and the lowest of those that follow it. All labelled nodes are in window.
func propagateBounds(window []*node, labels map[*node]int) {
	for _, current := range window {
		current.maxPreceding, current.minFollowing = -1, math.MaxInt
	}
	for _, current := range window {
		bound := current.maxPreceding
		if label, hasLabel := labels[current]; hasLabel {
			bound = max(bound, label)
		}
		for _, next := range current.successors {
			next.maxPreceding = max(next.maxPreceding, bound)
		}
	}
	for _, current := range slices.Backward(window) {
		bound := current.minFollowing
		if label, hasLabel := labels[current]; hasLabel {
			bound = min(bound, label)
		}
		for _, previous := range current.predecessors {
			previous.minFollowing = min(previous.minFollowing, bound)
		}
	}
}
