package mesh

import (
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/placement"
)

// work measures what this instance does as an owner or a replica.
type work struct {
	meter placement.Meter
	// hasUnits means that the last report listed any.
	hasUnits          atomic.Bool
	pendingWriteCount atomic.Int64
	// awaitedSince is the uptime from which writes have waited without any success, or 0.
	awaitedSince atomic.Int64
}

// RecordRead counts a read that this instance has served as unit, for the head whose unit is head.
func (m *Mesh) RecordRead(unit, head uint64) { m.fitness.work.meter.RecordRead(unit, head) }

// RecordReadTime measures a read that this instance has served as a replica since startedAt.
func (m *Mesh) RecordReadTime(startedAt time.Time) {
	m.fitness.work.meter.RecordReadTime(time.Since(startedAt))
}

// BeginWrite counts a request that this instance writes as the owner of head. EndWrite must follow.
func (m *Mesh) BeginWrite(head uint64) {
	m.fitness.work.meter.RecordWrite(head)
	m.fitness.work.pendingWriteCount.Add(1)
	m.fitness.work.awaitedSince.CompareAndSwap(0, int64(m.store.GetUptime()))
}

// EndWrite ends a BeginWrite. isCompleted means that the request has an outcome, after duration.
func (m *Mesh) EndWrite(isCompleted bool, duration time.Duration) {
	if isCompleted {
		m.fitness.work.meter.RecordWriteTime(duration)
	}
	if remainingCount := m.fitness.work.pendingWriteCount.Add(-1); isCompleted && remainingCount == 0 {
		m.fitness.work.awaitedSince.Store(0)
	} else if isCompleted {
		m.fitness.work.awaitedSince.Store(int64(m.store.GetUptime()))
	}
}

// getUsualStoreDelay returns the median GET of an instance that works for others, and otherwise 0.
func (f *fitnessMonitor) getUsualStoreDelay() time.Duration {
	if !f.work.hasUnits.Load() {
		return 0
	}
	return f.store.GetRoundTrip()
}

// getStoreDelay returns how long this instance waits for the store: for any reply, for a usual GET, or for its next completed write.
func (f *fitnessMonitor) getStoreDelay() time.Duration {
	delay := max(f.store.GetSilence(), f.getUsualStoreDelay())
	if since := time.Duration(f.work.awaitedSince.Load()); since != 0 && f.work.pendingWriteCount.Load() > 0 {
		delay = max(delay, f.store.GetUptime()-since)
	}
	return delay
}
