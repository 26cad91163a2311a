package shard

import (
	"testing"
	"time"
)

const (
	healthNodeCount = 4
	normalRoundTrip = 4 * time.Millisecond
)

// simulatedNeighbors are nodes that all probe each other once per tick.
type simulatedNeighbors []*healthMonitor

func newSimulatedNeighbors() (nodes simulatedNeighbors) {
	for nodeIndex := range healthNodeCount {
		nodes = append(nodes, newHealthMonitor(nodeIndex, []int{(nodeIndex + 1) % 4, (nodeIndex + 2) % 4, (nodeIndex + 3) % 4}))
	}
	return nodes
}

// exchangeProbes simulates duration, in which the links that isSlow selects have a round trip of 40 ms.
func (nodes simulatedNeighbors) exchangeProbes(duration time.Duration, isSlow func(lowerNode, higherNode int) bool) {
	for range duration / tickInterval {
		for nodeIndex, monitor := range nodes {
			for otherNode := range monitor.neighbors {
				roundTrip := normalRoundTrip
				if isSlow(min(nodeIndex, otherNode), max(nodeIndex, otherNode)) {
					roundTrip *= 10
				}
				monitor.finishProbe(otherNode, nodes[otherNode].answerProbe(monitor.startProbe(otherNode, time.Now())), roundTrip)
			}
			monitor.updatePenalties(time.Now(), func(int) bool { return true })
		}
	}
}

func (nodes simulatedNeighbors) requirePenalty(t *testing.T, description string, isExpected bool) {
	t.Helper()
	for nodeIndex, monitor := range nodes {
		penalties := monitor.listPenalties()
		if isExpected && (len(penalties) != 1 || penalties[0].NodeIndex != 0) || !isExpected && len(penalties) > 0 {
			t.Errorf("%s: node %d has penalties=%v, expected one of node 0: %t", description, nodeIndex, penalties, isExpected)
		}
	}
}

func TestOnlyPersistentlySlowNodeGetsPenalty(t *testing.T) {
	isNoLink := func(int, int) bool { return false }
	isLinkOfFirstNode := func(lowerNode, _ int) bool { return lowerNode == 0 }
	nodes := newSimulatedNeighbors()
	nodes.exchangeProbes(2*time.Second, func(int, int) bool { return true })
	nodes.requirePenalty(t, "all links slow", false)
	nodes.exchangeProbes(2*time.Second, func(_, higherNode int) bool { return higherNode == 1 })
	nodes.requirePenalty(t, "one link slow", false)
	nodes.exchangeProbes(2*time.Second, isNoLink)
	nodes.exchangeProbes(200*time.Millisecond, isLinkOfFirstNode)
	nodes.exchangeProbes(2*time.Second, isNoLink)
	nodes.requirePenalty(t, "short stall", false)
	nodes.exchangeProbes(time.Second, isLinkOfFirstNode)
	nodes.requirePenalty(t, "slow node", true)
	nodes.exchangeProbes(5*time.Second, isNoLink)
	nodes.requirePenalty(t, "5 s after recovery", true)
	nodes.exchangeProbes(15*time.Second, isNoLink)
	nodes.requirePenalty(t, "20 s after recovery", false)
}

func TestNeighborOfSlowNodeTakesNoSimilarPenalty(t *testing.T) {
	nodes := newSimulatedNeighbors()
	nodes.exchangeProbes(time.Second, func(lowerNode, _ int) bool { return lowerNode == 0 })
	nodes.exchangeProbes(2*time.Second, func(lowerNode, higherNode int) bool { return lowerNode == 1 || higherNode == 1 })
	nodes.requirePenalty(t, "slow neighbor", true)
}

func TestNodeWithStalledDiskGetsPenalty(t *testing.T) {
	nodes := newSimulatedNeighbors()
	nodes[0].writeStartTime = time.Now().Add(-time.Second)
	nodes.exchangeProbes(time.Second, func(int, int) bool { return false })
	nodes.requirePenalty(t, "stalled disk", true)
}

func TestJoiningNodeHasPenaltyUntilItVotes(t *testing.T) {
	nodes := newSimulatedNeighbors()
	for _, isJoining := range []bool{true, false} {
		nodes[0].setJoining(isJoining)
		nodes.exchangeProbes(time.Second, func(int, int) bool { return false })
		nodes.requirePenalty(t, "joining node", isJoining)
	}
}
