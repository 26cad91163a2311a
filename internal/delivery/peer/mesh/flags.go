package mesh

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Every message has the flags of its sender. Messages arrive in any order, so any of them
// sets a flag, and only the reply to a later request clears it.

func (f messageFlags) getHealth() placement.Health {
	switch {
	case f&flagResigned != 0:
		return placement.Down
	case f&flagCPULimited != 0:
		return placement.Degraded
	default:
		return placement.Healthy
	}
}

// addFlags reports whether p lacked any of flags. The calls to a member that becomes degraded fail over at once.
func (p *peer) addFlags(flags messageFlags) bool {
	added := flags & (flagResigned | flagCPULimited | flagLeaving) &^ p.flags
	if added != 0 {
		p.flags, p.flaggedAt = p.flags|added, time.Now()
	}
	if added&flagCPULimited != 0 && !p.id.IsClient() {
		for call := range p.calls {
			if !call.isControl {
				call.cancel()
			}
		}
	}
	if flags&flagCPULimited != 0 && p.hasTimedOut {
		p.unreachableAt = time.Time{} // The flag explains the timeout. Further pings would take its remaining CPU time.
	}
	return added != 0
}

// recordRequest records the flags of a caller. It pings one that may have recovered.
func (m *Mesh) recordRequest(caller transport.Key, request message) {
	current := m.view.Load()
	index, isFound := current.findKey(caller)
	if isFound && request.flags.getHealth() == placement.Healthy && m.isolation.shouldPingCaller.Swap(false) {
		m.CheckMember(current.ids[index])
	}
	if !isFound || request.kind != kindStateChange && request.flags.getHealth() == current.getHealth(index) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := m.getPeerLocked(current.ids[index])
	if p == nil {
		return
	}
	if p.addFlags(request.flags) && p.flags&flagLeaving != 0 && len(m.listUnits(p.id)) > 0 {
		m.requestCheckLocked(p) // Its reply shows whether a later assignment has moved those.
	}
	m.publishHealthLocked(p)
	if request.flags.getHealth() < p.getHealth() && (request.kind == kindStateChange || time.Since(p.calledAt) >= policy.MaxPingTimeout) {
		p.calledAt = time.Now()
		m.requestCheckLocked(p)
	}
}

// announceState tells the reachable peers that the flags of this instance have changed.
func (m *Mesh) announceState() {
	request := message{kind: kindStateChange, payload: binary.BigEndian.AppendUint64(nil, uint64(m.self.ID))}
	ids, timeout := m.view.Load().ids, m.getPingTimeout()+overload.GetLagTime(m.getLag())
	if m.service.isCPULimited.Load() {
		ids = m.listSuccessors()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, id := range ids {
		if p := m.peers[id]; p != nil && p.unreachableAt.IsZero() {
			m.Tasks.StartTask(timeout, func(ctx context.Context) {
				_, _ = m.exchangeMessages(ctx, p, request) // The next message between the two has the same effect.
			})
		}
	}
}

// listSuccessors returns the members that an instance without CPU time tells so: the coordinator,
// those that take over its units, and a few others. A message to each member would take it seconds.
func (m *Mesh) listSuccessors() []MemberID {
	ids := []MemberID{m.findCoordinator()}
	for _, unit := range m.listUnits(m.self.ID) {
		successor, _ := m.FindOwner(unit.ID)
		ids = append(ids, successor)
	}
	for id := range m.iterateRandomPeers() {
		if len(ids) > maxFanOut {
			break
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (m *Mesh) listUnits(id MemberID) []placement.Unit {
	return slices.DeleteFunc(slices.Clone(m.getTable().Units), func(unit placement.Unit) bool { return unit.Member != id })
}
