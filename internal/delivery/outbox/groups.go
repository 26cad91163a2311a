package outbox

import (
	"maps"
	"math"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A group is one directory of the store and one instance's CPU, so a busy database needs many. A head enters
// its group directly. If all went through the first, that would fail before it could pass them on.

type headRate struct {
	rate                float64
	joinedAt, updatedAt time.Time
}

// AssignGroup sets the group of h, a combined head that this instance is about to store.
func (s *Service) AssignGroup(h *head.Head) {
	load, number := &h.Load, h.Load.Group
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch g := s.getGroupLocked(number); {
	case !s.combinedHeads.Contains(h.Keys.Start):
		load.Group = s.selectGroup(h, 1, 0, s.getCapacity())
		return
	case g.role != nil:
		load.Group = g.role.selectNextGroupLocked(h)
	case time.Since(g.stalledAt) < s.store.GetDelay(policy.DeliveryTimeout):
		load.Group = s.selectGroup(h, 1, number, s.getCapacity())
	}
	if load.Group != number {
		s.Telemetry.CountEvent(telemetry.CombineMoved)
		load.LastGroup = number
	}
}

// HasInheritedClaim reports whether the maintenance of h was claimed before this instance became its combiner. That
// writer has failed or is losing its races, and the backlog would fill the head before the claim expires.
func (s *Service) HasInheritedClaim(h *head.Head) (hasClaim bool) {
	if h.Load.Group != 0 && h.Load.ClaimCount > 0 {
		s.updateState(func() {
			r := s.getGroupLocked(h.Load.Group).role
			hasClaim = r != nil && h.Load.ClaimedAt < r.startTime
		})
	}
	return hasClaim
}

func (s *Service) getCapacity() float64 {
	return policy.GetGroupCapacity(s.Settings, s.store.GetUsualRoundTrip())
}

// selectGroup returns a group for h from first on, other than excluded.
func (s *Service) selectGroup(h *head.Head, first, excluded uint64, capacity float64) uint64 {
	rates := policy.GroupRates{}
	if excluded != 0 {
		rates[excluded] = math.Inf(1)
	}
	for _, other := range s.combinedHeads.Values() {
		if other.isRecent() && other.keys.Start != h.Keys.Start {
			rates[other.group] += other.requestRate
		}
	}
	return rates.SelectGroup(first, h.Load.GetRate(), capacity, s.Settings.GetRandom())
}

// selectNextGroupLocked records a PUT of h, and returns its next group, or 0.
func (r *role) selectNextGroupLocked(h *head.Head) uint64 {
	entry, isKnown := r.headRates[h.Keys.Start]
	if !isKnown {
		entry.joinedAt = time.Now()
	}
	entry.rate, entry.updatedAt = h.Load.GetRate(), time.Now()
	r.headRates[h.Keys.Start] = entry
	rate, next := r.getRateLocked(), r.number
	if rate >= policy.GetMinGroupRate(r.Settings, r.store.GetUsualRoundTrip()) {
		r.busyAt = time.Now()
	}
	switch {
	case r.getIdleDurationLocked() > r.store.GetDelay(policy.GroupIdleDelay):
		next = 0
	case policy.ShouldLeaveGroup(entry.rate, rate, r.capacity, len(r.headRates)):
		next = r.selectGroup(h, r.number+1, 0, r.capacity) // Upward only, so that full groups do not exchange a head.
	case policy.ShouldSeekLowerGroup(rate, r.capacity, time.Since(entry.joinedAt)):
		next = min(next, r.selectGroup(h, 1, 0, r.capacity))
	}
	if next != r.number {
		delete(r.headRates, h.Keys.Start)
	}
	return next
}

// getIdleDurationLocked returns for how long the group has not been worth its cost.
func (r *role) getIdleDurationLocked() time.Duration {
	return max(time.Since(r.receivedAt), time.Since(r.busyAt))
}

func (r *role) getRateLocked() (total float64) {
	maps.DeleteFunc(r.headRates, func(_ string, entry headRate) bool {
		return time.Since(entry.updatedAt) > r.store.GetDelay(policy.GroupIdleDelay)
	})
	for _, entry := range r.headRates {
		total += entry.rate
	}
	return total
}

// getUtilization returns the rate of all groups that this instance combines, relative to its capacity.
func (s *Service) getUtilization() (utilization float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, g := range s.groups {
		if g.role != nil {
			utilization += g.role.getRateLocked() / g.role.capacity
		}
	}
	return utilization
}
