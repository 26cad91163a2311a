package mesh

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxEagerMemberCount is the fleet size above which an instance connects in advance only to the members of the assignment.
const maxEagerMemberCount = 1024

const unreachableWarning = "ledger: another instance cannot reach this one"

// connectNewMembers keeps handshakes out of the latency of calls. All members connect to a new one,
// so they spread that over time as they do their reports to the coordinator.
func (m *pingMonitor) connectNewMembers(ctx context.Context) {
	for {
		select {
		case <-m.table.tableChanged:
		case <-ctx.Done():
			return
		}
		spread := uint64(placement.GetFanInTime(m.GetRosterSize()))
		_ = background.SleepFor(ctx, time.Duration(m.Settings.GetRandom()%(2*spread+1))) // connectMembers checks ctx.
		if current := m.view.Load(); m.isMember() {
			if m.connectMembers(ctx, current.table.Load().ListMembers()); len(current.ids) <= maxEagerMemberCount {
				m.connectMembers(ctx, current.ids)
			}
		}
	}
}

// connectMembers pings those of ids, which is sorted, that this instance has not contacted. Each instance begins with a
// different one. It pauses for as long as each handshake took, and uses only idle CPU time.
func (m *pingMonitor) connectMembers(ctx context.Context, ids []MemberID) {
	startIndex, _ := slices.BinarySearch(ids, m.self.ID)
	for _, id := range slices.Concat(ids[startIndex:], ids[:startIndex]) {
		var p *peer
		m.table.mutex.Lock()
		if known := m.table.peers[id]; (known == nil || known.repliedAt.IsZero() && len(known.calls) == 0) && !id.IsClient() && m.getHealth(id) == placement.Healthy {
			p = m.table.getPeerLocked(id)
		}
		m.table.mutex.Unlock()
		if p == nil {
			continue
		}
		startedAt := time.Now()
		m.pingPeer(ctx, p)
		pause := min(time.Since(startedAt)+overload.GetLagTime(m.getLag()), policy.IdlePingInterval)
		if m.getLag() >= m.Settings.MaxSchedulingDelay {
			pause = policy.IdlePingInterval
		}
		if background.SleepFor(ctx, pause) != nil {
			return
		}
	}
}

// addressChecker is a transport whose advertised address may be wrong.
type addressChecker interface {
	CheckAddress(ctx context.Context) error
}

// checkOwnAddress logs a wrong advertised address. The members that this instance has dialed reach it over that connection, and never suspect it.
func (m *pingMonitor) checkOwnAddress(ctx context.Context) {
	checker, isChecker := m.Settings.Peers.(addressChecker)
	if !isChecker || background.SleepFor(ctx, policy.MaxPingBackoff) != nil { // A proxy may start with the instance.
		return
	}
	if err := checker.CheckAddress(ctx); err != nil && ctx.Err() == nil && !m.Tasks.IsDraining() {
		m.Settings.Logger.Warn(unreachableWarning, "advertised_address", m.self.Address, "error", err)
	}
}
