package mesh

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Each worker reports its load to the coordinator, an ordinary worker that writes the next assignment. The role has no lease.
// Two coordinators only race for one conditional PUT, and calls fail over without any.

// coordinator has the reports that this instance has received.
type coordinator struct {
	isRunning atomic.Bool

	mutex   sync.Mutex
	tracker placement.Tracker
	// heardAt is the time of the last report of another member.
	heardAt time.Time
	// roundWaiters are closed after the next round that begins.
	roundWaiters []chan struct{}
}

func (m *Mesh) findCoordinator() MemberID {
	if !m.isMember() || m.Tasks.IsDraining() {
		return 0
	}
	return m.getTable().FindCoordinator(m.getHealth)
}

// getReportInterval is shorter at first. After a restart of the fleet no unit is assigned, and half of the roster is dead.
func (m *Mesh) getReportInterval() time.Duration {
	if m.store.GetUptime() < 2*time.Duration(policy.EvictionDelay) {
		return placement.GetReportInterval(m.GetWorkerCount() / 3)
	}
	return placement.GetReportInterval(m.GetWorkerCount())
}

func (m *Mesh) sendReports(ctx context.Context) {
	for measuredAt := time.Now(); background.SleepFor(ctx, m.Settings.AddJitter(m.getReportInterval())) == nil; {
		report := m.work.meter.TakeReport(time.Since(measuredAt))
		report.Member, report.Uptime, report.Unreachable = m.self.ID, m.store.GetUptime()-m.view.Load().changedAt, m.listUnreachable()
		measuredAt = time.Now()
		m.work.hasUnits.Store(len(report.Units) > 0)
		if id := m.findCoordinator(); id == 0 && m.isMember() && m.GetWorkerCount() == 0 {
			m.reportFailure(ctx, m.reloadAssignment(ctx)) // All workers are drained, so no coordinator notices that one is resumed.
		} else if id != m.self.ID {
			if _, err := m.callControl(ctx, id, controlReport, placement.EncodeReport(report)); err == nil {
				m.recordRoundTrip(id, time.Since(measuredAt))
			}
		} else {
			m.recordReport(report)
		}
	}
}

// listUnreachable returns the workers that this instance has failed to reach most recently.
func (m *Mesh) listUnreachable() (ids []MemberID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.view.Load()
	for index, id := range current.ids {
		if current.getHealth(index) == placement.Down && id.IsWorker() && m.peers[id] != nil && !m.peers[id].unreachableAt.IsZero() {
			ids = append(ids, id)
		}
	}
	slices.SortStableFunc(ids, func(first, second MemberID) int {
		return m.peers[second].unreachableAt.Compare(m.peers[first].unreachableAt)
	})
	return ids[:min(len(ids), placement.MaxUnreachableCount)]
}

func (m *Mesh) serveReport(d *codec.Decoder) error {
	report, err := placement.DecodeReport(d)
	if err == nil {
		m.recordReport(report)
	}
	return err
}

func (m *Mesh) recordReport(report *placement.Report) {
	for _, id := range report.Unreachable {
		m.CheckSilentMember(id, policy.PlanInterval)
	}
	if m.findCoordinator() == m.self.ID && !m.coordinator.isRunning.Swap(true) {
		m.Tasks.StartGoroutine(m.runCoordinator)
	}
	if m.isUnreachable(report.Member) {
		m.CheckMember(report.Member)
	}
	m.coordinator.mutex.Lock()
	defer m.coordinator.mutex.Unlock()
	if m.coordinator.tracker.RecordReport(report, time.Now()); report.Member != m.self.ID {
		m.coordinator.heardAt = time.Now()
	}
}

// runCoordinator runs for as long as this instance considers itself the coordinator.
func (m *Mesh) runCoordinator(ctx context.Context) {
	defer m.coordinator.isRunning.Store(false)
	run := coordinatorRun{Mesh: m, stored: NewStoredAssignment(m.store, m.names)}
	interval, startedAt := policy.PlanInterval, time.Now()
	for background.SleepFor(ctx, interval-time.Since(startedAt)) == nil && m.findCoordinator() == m.self.ID {
		startedAt = time.Now()
		err := run.runRound(ctx)
		if interval = min(2*interval, policy.RosterPollInterval); err == nil {
			interval = policy.PlanInterval
		}
		m.reportFailure(ctx, err)
	}
}

// takeSnapshot also pings the members of the assignment whose reports are overdue.
func (m *Mesh) takeSnapshot() *placement.Snapshot {
	m.coordinator.mutex.Lock()
	snapshot := m.coordinator.tracker.TakeSnapshot(m.observeWorkers(m.coordinator.heardAt), m.Settings.MaxSchedulingDelay, time.Now())
	m.coordinator.mutex.Unlock()
	assignedIDs, hasQuorum := m.getTable().ListMembers(), snapshot.HasQuorum()
	for _, member := range snapshot.Members {
		if _, isAssigned := slices.BinarySearch(assignedIDs, member.ID); isAssigned && !member.IsReporting && hasQuorum {
			m.CheckSilentMember(member.ID, policy.IdlePingInterval)
		}
	}
	return snapshot
}

// observeWorkers counts the time for which a member is unreachable only until heardAt. After that, this instance may be the one that is cut off.
func (m *Mesh) observeWorkers(heardAt time.Time) (observations []placement.Observation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.isolation.reconnectedAt) < 2*policy.MaxPingBackoff {
		heardAt = time.Time{} // Its opinions date from its own outage.
	}
	for _, member := range m.view.Load().members {
		if !member.ID.IsWorker() {
			continue
		}
		observation := placement.Observation{ID: member.ID, Health: m.getHealth(member.ID), IsSuspected: member.SuspectedVersion != 0}
		observation.Host, _, _ = net.SplitHostPort(member.Address) // Addresses of another form count as one machine.
		if p := m.peers[member.ID]; p == nil && member.ID != m.self.ID ||
			p != nil && p.flags.getHealth() == placement.Healthy && heardAt.Sub(p.unreachableAt) < policy.PlanInterval {
			observation.Health = placement.Healthy
		}
		observations = append(observations, observation)
	}
	return observations
}

// coordinatorRun is the state of runCoordinator.
type coordinatorRun struct {
	*Mesh
	stored   *StoredAssignment
	loadedAt time.Time
}

func (r *coordinatorRun) runRound(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.getCallTimeout())
	defer cancel()
	r.coordinator.mutex.Lock()
	for _, waiter := range r.coordinator.roundWaiters {
		defer close(waiter)
	}
	r.coordinator.roundWaiters = nil
	r.coordinator.mutex.Unlock()
	snapshot, mayBalance := r.takeSnapshot(), time.Since(r.loadedAt) >= policy.BalanceInterval
	if mayBalance && r.mayPlan(snapshot) {
		startedAt := time.Now()
		if err := r.stored.LoadAssignment(ctx); err != nil {
			return err
		}
		snapshot, r.loadedAt = r.takeSnapshot(), startedAt
	}
	if !r.mayPlan(snapshot) {
		return nil
	}
	return r.updateAssignment(ctx, snapshot, mayBalance)
}

func (r *coordinatorRun) mayPlan(snapshot *placement.Snapshot) bool {
	return snapshot.HasQuorum() && !r.IsIsolated()
}

func (r *coordinatorRun) updateAssignment(ctx context.Context, snapshot *placement.Snapshot, mayBalance bool) error {
	table := r.getTable()
	if r.stored.Version >= table.Version {
		table = placement.NewTable(r.view.Load().ids, r.stored.Assignment)
	}
	next := placement.PlanAssignment(table, r.getHealth, snapshot, mayBalance)
	// The stored version is the earlier one if the object has been deleted, or another coordinator has just written it.
	if next == nil && (r.stored.Version < table.Version || table.Version != 0 && table.Coordinator != r.self.ID) {
		next = new(*table.Assignment)
		next.Version++
	}
	if next != nil {
		next.Coordinator = r.self.ID
		isOwn, err := r.stored.ReplaceAssignment(ctx, next)
		if !isOwn {
			return err
		}
		moved, _ := table.ListMoves(next)
		r.Telemetry.AddCount(telemetry.PeerUnitMoved, len(moved))
		r.coordinator.mutex.Lock()
		r.coordinator.tracker.RecordMoves(moved, time.Now())
		r.coordinator.mutex.Unlock()
	}
	if r.stored.Version > r.getTable().Version {
		r.publishAssignment(ctx, r.stored.Assignment)
	}
	return nil
}
