package shard

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/peer"
)

// A slow node cannot measure itself, because its own clock readings are late too.
// So its neighbors probe it, and tell it by how much it is slower than their fastest
// neighbor. When two of them agree, the node takes a penalty and publishes it. The
// penalty decays slowly, because a node without load looks healthy. Penalties move
// leaders and clients. They have no effect on any answer.
const (
	// A neighbor's delay is the sample that slowSampleCount of the last sampleCount reach.
	// There is one sample per tick.
	sampleCount     = 20
	slowSampleCount = 7
	// Its excess delay is what exceeds normalDelayRatio times that of the fastest neighbor.
	// The delays of equally busy nodes differ by about this factor.
	normalDelayRatio = 3
	// A penalty starts at minPenalty, halves in about 7 s, and ends below endPenalty.
	minPenalty          = 20 * time.Millisecond
	endPenalty          = 10 * time.Millisecond
	maxPenalty          = 250 * time.Millisecond
	penaltyDecayPerTick = 0.995
	// From severeDelay on, a node does not wait for its neighbor to publish the penalty.
	severeDelay = 50 * time.Millisecond
	// A neighbor has silentPenalty while a probe has been unanswered for silenceTimeout.
	silenceTimeout = 300 * time.Millisecond
	silentPenalty  = time.Second
)

// probe is exchanged by neighbors about once per tick, as a request and as its response.
type probe struct {
	SenderNode int
	// Penalties is the sender's listPenalties.
	Penalties []NodePenalty
	// ExcessDelay is the sender's measurement of the receiver.
	ExcessDelay time.Duration
	// DiskDelay is the duration of the sender's current or last log write.
	DiskDelay time.Duration
}

// NodePenalty tells how much slower than its neighbors a node has lately been.
type NodePenalty struct {
	NodeIndex int
	Penalty   time.Duration
}

type neighborHealth struct {
	// unansweredSince is zero unless a probe is outstanding or the last one failed.
	unansweredSince time.Time
	// disconnectTime is the last tick without a connection.
	disconnectTime time.Time
	lastRoundTrip  time.Duration
	received       probe
	samples        [sampleCount]time.Duration
	excessDelay    time.Duration
	isSilent       bool
}

// healthMonitor holds the penalties of a node and of its neighbors.
type healthMonitor struct {
	nodeIndex int

	// mutex guards the fields below.
	mutex     sync.Mutex
	neighbors map[int]*neighborHealth
	tickCount int
	penalty   time.Duration
	// isJoining means that a replica of this node is not yet a voter.
	isJoining bool
	// penalties lists the nonzero penalties. It is replaced, never modified.
	penalties []NodePenalty
	// writeStartTime is zero between log writes.
	writeStartTime time.Time
	diskDelay      time.Duration
	queue          queueMonitor
}

func newHealthMonitor(nodeIndex int, neighborNodes []int) *healthMonitor {
	monitor := &healthMonitor{nodeIndex: nodeIndex, neighbors: map[int]*neighborHealth{}}
	for _, neighborNode := range neighborNodes {
		monitor.neighbors[neighborNode] = &neighborHealth{}
	}
	return monitor
}

// probeNeighbor measures the round trips to a neighbor until ctx ends.
func (s *Store) probeNeighbor(ctx context.Context, nodeIndex int) {
	// The jitter keeps the probes out of phase with a periodic stall.
	for ; ctx.Err() == nil; time.Sleep(tickInterval/2 + rand.N(tickInterval)) {
		sendTime := time.Now()
		// A partition can drop the probe and leave the connection open.
		probeCtx, cancel := context.WithTimeout(ctx, neighborTimeout)
		answer, err := s.transport.CallNode(probeCtx, nodeIndex, peer.LaneControl, &request{Probe: s.health.startProbe(nodeIndex, sendTime)})
		cancel()
		if err == nil {
			s.health.finishProbe(nodeIndex, answer.Probe, time.Since(sendTime))
		}
	}
}

func (m *healthMonitor) startProbe(nodeIndex int, now time.Time) *probe {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if neighbor := m.neighbors[nodeIndex]; neighbor.unansweredSince.IsZero() {
		neighbor.unansweredSince = now
	}
	return m.newProbeLocked(nodeIndex)
}

func (m *healthMonitor) finishProbe(nodeIndex int, answer *probe, roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	neighbor := m.neighbors[nodeIndex]
	neighbor.unansweredSince, neighbor.lastRoundTrip, neighbor.received = time.Time{}, roundTrip, *answer
	m.updateQueueDelayLocked(time.Now())
}

func (m *healthMonitor) answerProbe(input *probe) *probe {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if neighbor := m.neighbors[input.SenderNode]; neighbor != nil {
		neighbor.received = *input
	}
	return m.newProbeLocked(input.SenderNode)
}

func (m *healthMonitor) newProbeLocked(receiverNode int) *probe {
	output := &probe{SenderNode: m.nodeIndex, Penalties: m.penalties, DiskDelay: m.diskDelay}
	if !m.writeStartTime.IsZero() {
		output.DiskDelay = max(m.diskDelay, time.Since(m.writeStartTime))
	}
	if neighbor := m.neighbors[receiverNode]; neighbor != nil {
		output.ExcessDelay = neighbor.excessDelay
	}
	return output
}

// startWrite begins a write to the log. finishWrite ends it.
func (m *healthMonitor) startWrite() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeStartTime = time.Now()
}

func (m *healthMonitor) finishWrite(hasSynced bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if hasSynced {
		m.diskDelay = time.Since(m.writeStartTime)
	}
	m.writeStartTime = time.Time{}
}

// updatePenalties is called every tickInterval. isConnected tells whether a
// neighbor's probes can be sent.
func (m *healthMonitor) updatePenalties(now time.Time, isConnected func(nodeIndex int) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tickCount++
	m.diskDelay /= 2 // A write that no other follows must not count for ever.
	m.measureNeighborsLocked(now, isConnected)
	m.updateQueueDelayLocked(now)
	m.updateOwnPenaltyLocked()
	m.penalties = nil
	if m.isJoining {
		m.penalties = append(m.penalties, NodePenalty{m.nodeIndex, silentPenalty})
	} else if m.penalty > 0 {
		m.penalties = append(m.penalties, NodePenalty{m.nodeIndex, m.penalty})
	}
	for nodeIndex, neighbor := range m.neighbors {
		penalty := findPenalty(neighbor.received.Penalties, nodeIndex)
		if neighbor.isSilent {
			penalty = silentPenalty
		} else if neighbor.excessDelay >= severeDelay {
			penalty = max(penalty, min(neighbor.excessDelay, maxPenalty))
		}
		if penalty > 0 {
			m.penalties = append(m.penalties, NodePenalty{nodeIndex, penalty})
		}
	}
}

// isPenaltyConfirmed reports whether the neighbor witnessNode answers probes, and
// has a penalty for slowNode.
func (m *healthMonitor) isPenaltyConfirmed(slowNode, witnessNode int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	witness := m.neighbors[witnessNode]
	return !witness.isSilent && findPenalty(witness.received.Penalties, slowNode) > 0
}

func (m *healthMonitor) measureNeighborsLocked(now time.Time, isConnected func(nodeIndex int) bool) {
	delays, minDelay, minWait := map[int]time.Duration{}, time.Hour, time.Hour
	for nodeIndex, neighbor := range m.neighbors {
		wait := neighbor.getWait(now)
		minWait = min(minWait, wait)
		if !isConnected(nodeIndex) {
			// A restarted node starts without a penalty.
			*neighbor = neighborHealth{unansweredSince: neighbor.unansweredSince, disconnectTime: now}
			continue
		}
		roundTrip := max(min(wait, now.Sub(neighbor.disconnectTime)), neighbor.lastRoundTrip)
		neighbor.samples[m.tickCount%sampleCount] = roundTrip + neighbor.received.DiskDelay
		sorted := neighbor.samples
		slices.Sort(sorted[:])
		delays[nodeIndex] = sorted[sampleCount-slowSampleCount]
		minDelay = min(minDelay, delays[nodeIndex])
	}
	for nodeIndex, neighbor := range m.neighbors {
		// If all neighbors are slow or silent, the cause is this node.
		neighbor.excessDelay = max(delays[nodeIndex]-normalDelayRatio*minDelay, 0)
		neighbor.isSilent = neighbor.getWait(now) >= silenceTimeout+2*minWait
	}
}

func (n *neighborHealth) getWait(now time.Time) time.Duration {
	if n.unansweredSince.IsZero() {
		return 0
	}
	return now.Sub(n.unansweredSince)
}

func (m *healthMonitor) updateOwnPenaltyLocked() {
	var highest, secondHighest time.Duration
	threshold := minPenalty
	for nodeIndex, neighbor := range m.neighbors {
		// A node that carries a slow neighbor's load passes it on only if it is much slower.
		if findPenalty(neighbor.received.Penalties, nodeIndex) > 0 {
			threshold = 2 * minPenalty
		}
		reported := neighbor.received.ExcessDelay
		highest, secondHighest = max(highest, reported), max(secondHighest, min(highest, reported))
	}
	previous := m.penalty
	if m.penalty = time.Duration(float64(m.penalty) * penaltyDecayPerTick); m.penalty < endPenalty {
		m.penalty = 0
	}
	if secondHighest >= threshold {
		m.penalty = max(m.penalty, min(secondHighest, maxPenalty))
	}
	if previous == 0 && m.penalty > 0 {
		slog.Warn("this node is slow, and sheds its load", "excess_delay", secondHighest)
	}
}

// setJoining keeps clients and leadership away from a node whose link is busy with its catch-up.
func (m *healthMonitor) setJoining(isJoining bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isJoining = isJoining
}

func (m *healthMonitor) clearPenalty() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.penalty = 0
}

func (m *healthMonitor) listPenalties() []NodePenalty {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.penalties
}

// findPenalty returns zero for a node that is healthy or is not a neighbor.
func findPenalty(penalties []NodePenalty, nodeIndex int) time.Duration {
	for _, entry := range penalties {
		if entry.NodeIndex == nodeIndex {
			return entry.Penalty
		}
	}
	return 0
}
