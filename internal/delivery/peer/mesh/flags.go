package mesh

import (
	"context"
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
		for _, call := range p.calls {
			if !call.isControl {
				call.scope.Cancel()
			}
		}
	}
	if flags&flagCPULimited != 0 && p.hasTimedOut {
		p.unreachableAt = time.Time{} // The flag explains the timeout. Further pings would take its remaining CPU time.
	}
	return added != 0
}

// recordRequest records the flags of a caller. It pings one that may have recovered.
func (t *peerTable) recordRequest(caller transport.Key, request message) {
	current := t.view.Load()
	index, isFound := current.findKey(caller)
	if isFound && request.flags.getHealth() == placement.Healthy && t.isolation.shouldPingCaller.Swap(false) {
		t.pings.CheckMember(current.ids[index])
	}
	if !isFound || request.kind != kindStateChange && request.flags.getHealth() == current.getHealth(index) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPeerLocked(current.ids[index])
	if p == nil {
		return
	}
	if p.addFlags(request.flags) && p.flags&flagLeaving != 0 && len(t.listUnits(p.id)) > 0 {
		t.pings.requestCheckLocked(p) // Its reply shows whether a later assignment has moved those.
	}
	t.publishHealthLocked(p)
	if request.flags.getHealth() < p.getHealth() && (request.kind == kindStateChange || time.Since(p.calledAt) >= policy.MaxPingTimeout) {
		p.calledAt = time.Now()
		t.pings.requestCheckLocked(p)
	}
}

// announceState tells the reachable peers that the flags of this instance have changed.
func (t *peerTable) announceState() {
	request := message{kind: kindStateChange}
	ids, timeout := t.view.Load().ids, t.pings.getPingTimeout()+overload.GetLagTime(t.getLag())
	if t.service.isCPULimited.Load() {
		ids = t.listSuccessors()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		if p := t.peers[id]; p != nil && p.unreachableAt.IsZero() {
			t.Tasks.StartTask(timeout, func(ctx context.Context) {
				_, _ = t.caller.exchangeMessages(ctx, p, request) // The next message between the two has the same effect.
			})
		}
	}
}

// listSuccessors returns the members that an instance without CPU time tells so: the coordinator,
// those that take over its units, and a few others. A message to each member would take it seconds.
func (t *Topology) listSuccessors() []MemberID {
	ids := []MemberID{t.findCoordinator()}
	for _, unit := range t.listUnits(t.self.ID) {
		successor, _ := t.FindOwner(unit.ID)
		ids = append(ids, successor)
	}
	for id := range t.iterateRandomPeers() {
		if len(ids) > maxFanOut {
			break
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
