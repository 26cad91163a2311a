package mesh

import (
	"cmp"
	"context"
	"math/bits"
	"time"

	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// suspicionTable has the time at which this instance first saw each suspicion in the roster.
type suspicionTable map[suspicion]time.Time

type suspicion struct {
	id      MemberID
	version uint64
}

// evictMembers marks unreachable members as suspects, and removes suspects that have not objected.
// A suspect objects through the store, so an instance that is cut off from its peers cannot evict them.
//
// The healthy member that precedes a failed one in order of ID acts first. The others wait longer
// with their distance, so that one failure costs few PUTs.
func (m *membership) evictMembers(ctx context.Context, current *view, suspicions *suspicionTable) error {
	var unreachable, expired []MemberID
	isDue, healthyCount, now, seen := false, uint(0), time.Now(), suspicionTable{}
	selfIndex, _ := current.findMember(m.self.ID)
	for offset := 1; offset < len(current.members); offset++ {
		index := (selfIndex + offset) % len(current.members)
		var overdue time.Duration
		switch member := &current.members[index]; {
		case member.SuspectedVersion != 0:
			key := suspicion{member.ID, member.SuspectedVersion}
			seen[key] = cmp.Or((*suspicions)[key], now)
			if overdue = now.Sub(seen[key]) - m.table.getEvictionDelay(member.ID, current.version > member.SuspectedVersion); overdue > 0 {
				expired = append(expired, member.ID)
			}
		case current.getHealth(index) == placement.Down:
			if overdue = m.table.getSuspicionOverdue(member.ID); overdue > 0 {
				unreachable = append(unreachable, member.ID)
			}
		default:
			healthyCount++
			continue
		}
		isDue = isDue || overdue > time.Duration(bits.Len(healthyCount))*m.store.GetDelay(policy.RosterChangeTimeout)
	}
	if *suspicions = seen; !isDue {
		return nil
	}
	_, err := m.roster.changeRoster(ctx, current, func(next *roster) {
		for _, id := range unreachable {
			index, _ := next.findMember(id)
			next.members[index].SuspectedVersion = next.version
		}
		for _, id := range expired {
			next.removeMember(id)
		}
	})
	return err
}

// getEvictionDelay returns the time that a suspect gets to object. On a slow store that is longer, unless its
// connections fail without a timeout: its machine then reports that the process has exited.
// Most of the increase is for lost races, so it needs hasRosterChanged since the suspicion.
func (t *peerTable) getEvictionDelay(id MemberID, hasRosterChanged bool) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	minDelay := policy.EvictionDelay.GetDuration(policy.ReferenceRoundTrip)
	if p := t.peers[id]; p != nil && !p.unreachableAt.IsZero() && !p.hasTimedOut && !p.repliedAt.IsZero() && !t.IsIsolated() {
		return minDelay
	}
	if !hasRosterChanged && !t.IsIsolated() {
		return max(minDelay, t.store.GetDelay(policy.UncontendedEvictionDelay))
	}
	return t.store.GetDelay(policy.EvictionDelay)
}

// getSuspicionOverdue is positive if the member should be a suspect. The time between
// suspicions doubles while the member clears them and stays unreachable.
func (t *peerTable) getSuspicionOverdue(id MemberID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[id]
	if p == nil || p.unreachableAt.IsZero() {
		return 0
	}
	if t.IsIsolated() && time.Since(p.unreachableAt) < policy.FaultMemory || time.Since(t.isolation.reconnectedAt) < 2*policy.MaxPingBackoff {
		return 0 // If all peer traffic is cut, all members would suspect each other and object.
	}
	if p.suspectedAt.After(p.unreachableAt) {
		return time.Since(p.suspectedAt) - min(t.store.GetDelay(policy.EvictionDelay)+p.suspectedAt.Sub(p.unreachableAt), policy.MaxSuspicionDelay)
	}
	overdue := time.Since(p.unreachableAt) - policy.MaxPingTimeout
	if p.suspectedAt.After(p.repliedAt) { // Each member that notices the same outage later would otherwise repeat the suspicion.
		return min(overdue, time.Since(p.suspectedAt)-t.store.GetDelay(policy.EvictionDelay))
	}
	return overdue
}
