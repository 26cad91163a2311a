package mesh

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/clock"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// clockSampler tells a clock.Fleet which members are its references, and pings those that no call has measured.
type clockSampler struct {
	mesh  *Mesh
	fleet *clock.Fleet
}

// sampleClocks runs until ctx ends.
func (s clockSampler) sampleClocks(ctx context.Context) {
	for ctx.Err() == nil {
		current := s.mesh.view.Load()
		select {
		case <-time.After(s.updateEstimate(current)):
		case <-s.fleet.GetUpdateRequests():
		case <-ctx.Done():
		case <-current.replaced:
			// The members that join together spread their handshakes with the references.
			if joinerCount := s.mesh.GetRosterSize() - len(current.ids); joinerCount > 1 && len(current.ids) > 0 {
				_ = background.SleepFor(ctx, placement.GetFanInTime(int(s.mesh.Settings.GetRandom()%uint64(joinerCount)))/2) // The loop condition checks ctx.
			}
		}
	}
}

// updateEstimate returns the time until the next update.
func (s clockSampler) updateEstimate(current *view) time.Duration {
	m := s.mesh
	membership := clock.Membership{SelfID: uint64(m.self.ID), MemberCount: len(current.ids), HasOnlyCurrentMembers: m.HasFormat(codec.Format4)}
	if current.hasJoined && m.isMember() {
		var resigned map[MemberID]bool
		if membership.HasOnlyCurrentMembers { // Version 0.5 compatibility: it omits them, and all members need the same references.
			resigned = m.table.findResignedMembers()
		}
		membership.ReferenceIDs = selectClockReferences(current, resigned)
	} else if !m.hasFailedToJoin.Load() {
		return clock.UpdateInterval / 4
	}
	var silentIDs []uint64
	if len(membership.ReferenceIDs) == 1 && !s.fleet.IsInUse() {
		silentIDs = m.table.listSilentMembers(current)
	}
	membership.HasSilentMembers = len(silentIDs) > 0
	dueIDs, isComplete := s.fleet.UpdateEstimate(membership)
	for _, id := range append(dueIDs, silentIDs...) {
		m.pings.CheckMember(MemberID(id))
	}
	// An isolated member of a large fleet would try 50 references per second, and ping them all after the cut.
	if !isComplete && (!m.IsIsolated() || !policy.IsLargeFleet(len(current.ids))) {
		return policy.MinPingTimeout // A reference that fails is replaced.
	}
	return clock.UpdateInterval
}

// listSilentMembers returns at most clock.ReferenceCount members of current that are unreachable, but may be running.
func (t *peerTable) listSilentMembers(current *view) (ids []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range current.ids {
		if p := t.peers[id]; p != nil && !p.unreachableAt.IsZero() && !p.hasProbablyExited() && len(ids) < clock.ReferenceCount {
			ids = append(ids, uint64(id))
		}
	}
	return ids
}

// findResignedMembers returns the members that are down for placement, but answer pings.
func (t *peerTable) findResignedMembers() map[MemberID]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	resigned := map[MemberID]bool{}
	for id, p := range t.peers {
		if p.flags&(flagResigned|flagLeaving) == flagResigned && p.unreachableAt.IsZero() {
			resigned[id] = true
		}
	}
	return resigned
}

// selectClockReferences returns the reachable members with the lowest IDs. It prefers
// different hosts, which have different clocks, and then workers, which run for longer than clients.
func selectClockReferences(current *view, resigned map[MemberID]bool) (ids []uint64) {
	var hosts []string
	for _, pass := range []struct{ needsNewHost, needsWorker bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		for index := 0; index < len(current.members) && len(ids) < clock.ReferenceCount; index++ {
			member := &current.members[index]
			if current.getHealth(index) == placement.Down && !resigned[member.ID] || pass.needsWorker && member.ID.IsClient() || slices.Contains(ids, uint64(member.ID)) {
				continue
			}
			host, _, _ := net.SplitHostPort(member.Address) // All addresses without a port count as one host.
			if !pass.needsNewHost || !slices.Contains(hosts, host) {
				ids, hosts = append(ids, uint64(member.ID)), append(hosts, host)
			}
		}
	}
	return ids
}
