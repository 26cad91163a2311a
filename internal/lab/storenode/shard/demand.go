package shard

import (
	"math"
	"sync"
	"time"
)

const (
	// DefaultObjectBandwidth is the default of Options.ObjectBandwidth.
	DefaultObjectBandwidth = 40e6
	// maxObjectGetRate bounds the GETs per second of one object on all nodes together,
	// because its three replicas confirm each of them. S3 promises 5,500.
	maxObjectGetRate = 10_000
	// maxObjectBurst is how far the admitted GETs may be ahead of these rates.
	maxObjectBurst = 200 * time.Millisecond
	// A GET costs responseOverhead plus the mean size of the object's recent
	// responses, at most maxChargedSize, so that a few GETs of any object fit.
	responseOverhead = 8 << 10
	maxChargedSize   = 1 << 20
	// An object is spread until it takes 1/spreadHeadroom of Options.ObjectBandwidth.
	spreadHeadroom = 4
	maxSpread      = 32
	// demandHalfLife weights past GETs. An object is forgotten after one or two demandLifetimes.
	demandHalfLife = 500 * time.Millisecond
	demandLifetime = 2 * time.Second
)

// objectDemand describes the recent GETs of one object.
type objectDemand struct {
	lastTime time.Time
	// getRate estimates the GETs per second on all nodes, refused ones included.
	getRate  float64
	meanSize int
	// paidTime is when the admitted GETs are paid off, as in a leaky bucket.
	paidTime time.Time
}

// demandTracker admits the GETs of each object, and tells over how many nodes
// clients should spread them.
type demandTracker struct {
	bandwidth float64

	// mutex guards the fields below.
	mutex             sync.Mutex
	current, previous map[string]*objectDemand
	rotationTime      time.Time
}

func (t *demandTracker) getDemandLocked(name string, now time.Time) *objectDemand {
	if now.After(t.rotationTime) {
		t.current, t.previous = make(map[string]*objectDemand, len(t.current)), t.current
		t.rotationTime = now.Add(demandLifetime)
	}
	demand := t.current[name]
	if demand == nil {
		if demand = t.previous[name]; demand == nil {
			demand = &objectDemand{lastTime: now, paidTime: now}
		}
		t.current[name] = demand
	}
	return demand
}

// admitGet counts a GET whose client spreads this object over clientSpread nodes,
// so that it stands for that many GETs in the cluster. A client that sends no spread
// is assumed to use the replicas.
func (t *demandTracker) admitGet(name string, clientSpread int, now time.Time) (spread int, isAdmitted bool) {
	weight := float64(min(max(clientSpread, 1), maxSpread))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	demand := t.getDemandLocked(name, now)
	demand.getRate *= math.Exp2(-float64(now.Sub(demand.lastTime)) / float64(demandHalfLife))
	demand.getRate += max(weight, maxReplicaCount) * math.Ln2 / demandHalfLife.Seconds()
	demand.lastTime = now
	sendSeconds := float64(responseOverhead+demand.meanSize) / t.bandwidth
	spread = int(min(math.Ceil(demand.getRate*sendSeconds*spreadHeadroom), maxSpread))
	return spread, demand.chargeSeconds(max(sendSeconds, weight/maxObjectGetRate), maxObjectBurst, now)
}

// admitBody counts a body that a replica sends to a forwarding node. It takes precedence
// over the replica's own clients, because that node serves many GETs with it.
func (t *demandTracker) admitBody(name string, size int, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getDemandLocked(name, now).chargeSeconds(float64(min(size, maxChargedSize))/t.bandwidth, 2*maxObjectBurst, now)
}

// recordResponse records the size of the body that a client received.
func (t *demandTracker) recordResponse(name string, size int, now time.Time) {
	const newSampleShare = 8
	t.mutex.Lock()
	defer t.mutex.Unlock()
	demand := t.getDemandLocked(name, now)
	demand.meanSize += (min(size, maxChargedSize) - demand.meanSize) / newSampleShare
}

func (d *objectDemand) chargeSeconds(seconds float64, maxDebt time.Duration, now time.Time) bool {
	debt := max(d.paidTime.Sub(now), 0)
	if debt > maxDebt {
		return false
	}
	d.paidTime = now.Add(debt + time.Duration(seconds*float64(time.Second)))
	return true
}
