package queue

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// isBehindBacklog reports whether the new write p would wait too long behind requests, which are in order of arrival.
func (t *Table) isBehindBacklog(p *delivery.Pending, requests []*delivery.Pending) bool {
	if len(requests) == 0 || len(p.Request.Writes) == 0 || p.Deadline.IsZero() || p.Priority >= overload.PriorityMaintenance || p.MayApply && !p.IsForwarded {
		return false
	}
	return overload.IsBacklogTooLong(len(requests), time.Since(requests[len(requests)/2].EnqueuedAt), t.store.GetRoundTrip(), time.Until(p.Deadline))
}
