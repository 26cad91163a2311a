package queue

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// isBehindBacklog reports whether the new write p would wait too long behind the requests of s, which are in order of arrival.
func (t *Table) isBehindBacklog(p *delivery.Pending, s *state) bool {
	requests := s.requests
	if len(requests) == 0 || len(p.Request.Writes) == 0 || p.Deadline.IsZero() || p.Priority >= overload.PriorityMaintenance || p.MayApply() && !p.IsForwarded {
		return false
	}
	// Refusals of other kinds already answer the waits for an owner or a combiner, and those for this instance's CPU.
	median := requests[len(requests)/2]
	for index := len(requests)/2 + 1; median.HasTurn || median.HasWaitedForKeys.Load(); index++ { // Such a request waits for its keys, and not for the head.
		if index == len(requests) {
			return false
		}
		median = requests[index]
	}
	age := time.Since(median.EnqueuedAt) - overload.GetLagTime(t.store.Overload.GetLag())
	return (median.IsForwarded || s.usesStore && t.store.Settings.Peers != nil) && overload.IsBacklogTooLong(len(requests), age, t.store.GetRoundTrip(), time.Until(p.Deadline))
}
