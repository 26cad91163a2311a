package shard

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// A node cannot see the queue of its link, and its own timers say little about that of
// its CPU. Every probe passes through both, so the fastest neighbor's round trip measures
// them. The node refuses requests while that is long: a queue of 400 ms fails every read
// barrier, and the retries of those reads then keep it full. See journal/store-stand-in.md.
const (
	// The share of refused reads rises from 0 to 1 between minSheddingDelay and maxSheddingDelay.
	minSheddingDelay, maxSheddingDelay = 50 * time.Millisecond, 200 * time.Millisecond
	// putGrace is how much more delay a PUT tolerates. Its body has arrived already, and it completes work that reads began.
	putGrace = 100 * time.Millisecond
	// maxRoundTripAge is the age at which a round trip is no evidence, as on an isolated node.
	maxRoundTripAge = 2 * time.Second
	// At most maxRetryingCount requests for one shard wait for another try on each of its
	// replicas, and as many on all other nodes together. Each node admits minRetryingCount.
	maxRetryingCount, minRetryingCount = 64, 2
)

// queueMonitor estimates how long a request waits for the node's link and CPU. Its
// fields, apart from delay, are guarded by healthMonitor.mutex.
type queueMonitor struct {
	delay atomic.Int64
	// minRoundTrip is the lowest so far, or zero.
	minRoundTrip time.Duration
}

// updateQueueDelayLocked counts an unanswered probe as a round trip if it is already the longer one.
func (m *healthMonitor) updateQueueDelayLocked(now time.Time) {
	var fastest time.Duration
	for _, neighbor := range m.neighbors {
		if neighbor.lastRoundTrip == 0 || neighbor.getWait(now) > maxRoundTripAge {
			continue
		}
		if roundTrip := max(neighbor.lastRoundTrip, neighbor.getWait(now)); fastest == 0 || roundTrip < fastest {
			fastest = roundTrip
		}
	}
	if fastest > 0 && (m.queue.minRoundTrip == 0 || fastest < m.queue.minRoundTrip) {
		m.queue.minRoundTrip = fastest
	}
	m.queue.delay.Store(int64(max(fastest-m.queue.minRoundTrip, 0)))
}

func (q *queueMonitor) admitRequest(isPut bool) bool {
	excess := time.Duration(q.delay.Load()) - minSheddingDelay
	if isPut {
		excess -= putGrace
	}
	return excess <= 0 || rand.N(maxSheddingDelay-minSheddingDelay) >= excess
}

// AdmitRequest reports whether the node's queueing delay allows another request.
func (s *Store) AdmitRequest(isPut bool) bool { return s.health.queue.admitRequest(isPut) }

func (s *Store) computeRetryingLimit(shard int) int64 {
	if slices.Contains(s.getReplicaNodes(shard), s.options.NodeIndex) {
		return maxRetryingCount
	}
	return int64(max(maxRetryingCount/len(s.replicas), minRetryingCount))
}
