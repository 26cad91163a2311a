package machine

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// tenantQueue measures the writes of one tenant that wait for a head.
type tenantQueue struct {
	// demand counts each write as its bytes, and as head.DemandUnitSize at least.
	demand int
	// largeSize has the bytes of the writes of at least minLargeWriteSize.
	largeSize int
}

// tenantQueues has the forwarded writes in the queue of a head, without those that wait for their keys. The zero value is empty.
type tenantQueues struct {
	byTenant map[string]tenantQueue
	total    tenantQueue
	// count includes the writes that wait for their keys.
	count int64
	// servedAt is when a stored revision last settled one of the writes, or zero.
	servedAt time.Time
}

func isForwardedWrite(p *delivery.Pending) bool { return p.IsForwarded && len(p.Request.Writes) > 0 }

func (q *tenantQueue) addWrite(size int) {
	if q.demand += max(size, head.DemandUnitSize); size >= minLargeWriteSize {
		q.largeSize += size
	}
}

// addRequest returns the increase of q.count.
func (q *tenantQueues) addRequest(p *delivery.Pending) int64 {
	if !isForwardedWrite(p) || p.IsFinished {
		return 0
	}
	if q.count++; p.HasWaitedForKeys {
		return 1
	}
	if q.byTenant == nil {
		q.byTenant = map[string]tenantQueue{}
	}
	tenant, size := p.Request.GetTenant(), p.Request.GetSize()
	queue := q.byTenant[tenant]
	queue.addWrite(size)
	q.total.addWrite(size)
	q.byTenant[tenant] = queue
	return 1
}

// recountForwardedWrites removes the requests that have ended from m.forwarded. No Action may be running.
func (m *Machine) recountForwardedWrites() {
	q, previousCount := &m.forwarded, m.forwarded.count
	clear(q.byTenant)
	q.total, q.count = tenantQueue{}, 0
	for index := 0; index < len(m.queue) && previousCount > 0; index++ {
		q.addRequest(m.queue[index])
	}
	m.env.forwardedCount.Add(q.count - previousCount)
}

// findDominantTenant returns the tenant that has more than half of the demand, if any.
func (q *tenantQueues) findDominantTenant() (tenant string, found bool) {
	for tenant, queue := range q.byTenant {
		if 2*queue.demand > q.total.demand {
			return tenant, true
		}
	}
	return "", false
}
