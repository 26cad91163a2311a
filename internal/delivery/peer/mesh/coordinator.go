package mesh

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Each worker reports its load to the coordinator, an ordinary worker that writes the next assignment. The role has no lease.
// Two coordinators only race for one conditional PUT, and calls fail over without any.

// coordinator reports the load of this instance, follows the assignment, and plans it while this instance has that role.
type coordinator struct {
	*Topology
	table   *peerTable
	pings   *pingMonitor
	caller  *Caller
	fitness *fitnessMonitor

	prepareMove MovePreparer
	// isFetching is set during a fetch of the assignment from a peer.
	isFetching atomic.Bool
	isRunning  atomic.Bool

	mutex   sync.Mutex
	tracker placement.Tracker
	// heardAt is the time of the last report of another member.
	heardAt time.Time
	// roundWaiters are closed after the next round that begins.
	roundWaiters []chan struct{}
}

// getReportInterval is shorter at first. After a restart of the fleet no unit is assigned, and half of the roster is dead.
func (c *coordinator) getReportInterval() time.Duration {
	if c.store.GetUptime() < 2*time.Duration(policy.EvictionDelay) {
		return placement.GetReportInterval(c.GetWorkerCount() / 3)
	}
	return placement.GetReportInterval(c.GetWorkerCount())
}

// waitForReport ends early after peerTable.reportRequested, which at most triples the rate of reports. A pause of this process counts as waiting.
func (c *coordinator) waitForReport(ctx context.Context) error {
	interval, startedAt := c.getReportInterval(), time.Now()
	if err := background.SleepFor(ctx, interval/3); err != nil {
		return err
	}
	return background.SleepUnless(ctx, c.Settings.AddJitter(interval)-time.Since(startedAt), c.table.reportRequested)
}

func (c *coordinator) sendReports(ctx context.Context) {
	for measuredAt := time.Now(); c.waitForReport(ctx) == nil; {
		report := c.fitness.work.meter.TakeReport(time.Since(measuredAt))
		report.Member, report.Uptime, report.Unreachable = c.self.ID, c.store.GetUptime()-c.view.Load().changedAt, c.table.listUnreachable()
		if measuredAt = time.Now(); c.Overload.IsStoreRefusing() {
			report.ReadTime = 0 // A replica with a cold cache would send the store further GETs.
		}
		c.fitness.work.hasUnits.Store(len(report.Units) > 0)
		if c.findCoordinator() == 0 && c.isMember() && c.GetWorkerCount() == 0 {
			c.reportFailure(ctx, c.reloadAssignment(ctx)) // All workers are drained, so no coordinator notices that one is resumed.
		} else {
			c.deliverReport(ctx, report)
		}
	}
}

// deliverReport sends report to the successor of a coordinator that has failed. That moves no unit before most workers have reported to it.
func (c *coordinator) deliverReport(ctx context.Context, report *placement.Report) {
	for attemptCount, failedID := 0, MemberID(0); attemptCount < policy.MaxOwnerCount; attemptCount++ {
		id, sentAt := c.findCoordinator(), time.Now()
		if id == c.self.ID {
			c.recordReport(report)
			return
		} else if id == failedID || failedID != 0 && c.IsIsolated() {
			return
		}
		if c.table.hasRecentTimeout() { // The coordinator may share that fault. A ping shows it several times sooner than a late call.
			c.pings.CheckSilentMember(id, policy.PlanInterval)
		}
		if _, err := c.caller.callControl(ctx, id, controlReport, placement.EncodeReport(report)); err == nil {
			c.pings.recordRoundTrip(id, time.Since(sentAt))
			return
		}
		failedID, report.Unreachable = id, c.table.listUnreachable()
	}
}

// hasRecentTimeout reports whether a member has become unreachable by a timeout within policy.MaxPingTimeout.
func (t *peerTable) hasRecentTimeout() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.isolation.firstLostAt) < policy.MaxPingTimeout
}

// listUnreachable returns the workers that this instance has failed to reach most recently.
func (t *peerTable) listUnreachable() (ids []MemberID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.view.Load()
	for index, id := range current.ids {
		if current.getHealth(index) == placement.Down && id.IsWorker() && t.peers[id] != nil && !t.peers[id].unreachableAt.IsZero() {
			ids = append(ids, id)
		}
	}
	slices.SortStableFunc(ids, func(first, second MemberID) int {
		return t.peers[second].unreachableAt.Compare(t.peers[first].unreachableAt)
	})
	return ids[:min(len(ids), placement.MaxUnreachableCount)]
}

func (c *coordinator) serveReport(d *codec.Decoder) error {
	report, err := placement.DecodeReport(d)
	if err == nil {
		c.recordReport(report)
	}
	return err
}

func (c *coordinator) recordReport(report *placement.Report) {
	for _, id := range report.Unreachable {
		c.pings.CheckSilentMember(id, policy.PlanInterval)
	}
	if c.findCoordinator() == c.self.ID && !c.isRunning.Swap(true) {
		c.Tasks.StartGoroutine(c.runCoordinator)
	}
	if c.table.isUnreachable(report.Member) {
		c.pings.CheckMember(report.Member)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tracker.RecordReport(report, time.Now()); report.Member != c.self.ID {
		c.heardAt = time.Now()
	}
}

// runCoordinator runs for as long as this instance considers itself the coordinator.
func (c *coordinator) runCoordinator(ctx context.Context) {
	defer c.isRunning.Store(false)
	run := coordinatorRun{coordinator: c, stored: NewStoredAssignment(c.store, c.names)}
	interval, startedAt := policy.PlanInterval, time.Now()
	for background.SleepFor(ctx, interval-time.Since(startedAt)) == nil && c.findCoordinator() == c.self.ID {
		startedAt = time.Now()
		err := run.runRound(ctx)
		if interval = min(2*interval, policy.RosterPollInterval); err == nil {
			interval = policy.PlanInterval
		}
		c.reportFailure(ctx, err)
	}
}

// takeSnapshot also pings the members of the assignment whose reports are overdue.
func (c *coordinator) takeSnapshot() *placement.Snapshot {
	c.mutex.Lock()
	snapshot := c.tracker.TakeSnapshot(c.table.observeWorkers(c.heardAt), c.Settings.MaxSchedulingDelay, time.Now())
	c.mutex.Unlock()
	snapshot.IsStoreRefusing = c.Overload.IsStoreRefusing()
	assignedIDs, hasQuorum := c.getTable().ListMembers(), snapshot.HasQuorum()
	for _, member := range snapshot.Members {
		if _, isAssigned := slices.BinarySearch(assignedIDs, member.ID); isAssigned && !member.IsReporting && hasQuorum {
			c.pings.CheckSilentMember(member.ID, policy.IdlePingInterval)
		}
	}
	return snapshot
}

// observeWorkers counts the time for which a member is unreachable only until heardAt. After that, this instance may be the one that is cut off.
func (t *peerTable) observeWorkers(heardAt time.Time) (observations []placement.Observation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.isolation.reconnectedAt) < 2*policy.MaxPingBackoff {
		heardAt = time.Time{} // Its opinions date from its own outage.
	}
	for _, member := range t.view.Load().members {
		if !member.ID.IsWorker() {
			continue
		}
		observation := placement.Observation{ID: member.ID, Health: t.getHealth(member.ID), IsSuspected: member.SuspectedVersion != 0}
		observation.Host, _, _ = net.SplitHostPort(member.Address) // Addresses of another form count as one machine.
		if p := t.peers[member.ID]; p == nil && member.ID != t.self.ID ||
			p != nil && p.flags.getHealth() == placement.Healthy && heardAt.Sub(p.unreachableAt) < policy.PlanInterval {
			observation.Health = placement.Healthy
		}
		observations = append(observations, observation)
	}
	return observations
}

// coordinatorRun is the state of runCoordinator.
type coordinatorRun struct {
	*coordinator
	stored   *StoredAssignment
	loadedAt time.Time
}

func (r *coordinatorRun) runRound(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.getCallTimeout())
	defer cancel()
	r.mutex.Lock()
	waiterCount := len(r.roundWaiters)
	r.mutex.Unlock()
	snapshot := r.takeSnapshot()
	mayBalance := time.Since(r.loadedAt) >= policy.BalanceInterval || snapshot.HasNewSlowOwner
	if mayBalance && r.mayPlan(snapshot) {
		startedAt := time.Now()
		if err := r.stored.LoadAssignment(ctx); err != nil {
			return err
		}
		snapshot, r.loadedAt = r.takeSnapshot(), startedAt
	}
	if !r.mayPlan(snapshot) {
		return nil // In a fleet that has just grown, the next reports restore the quorum.
	}
	defer r.releaseWaiters(waiterCount)
	return r.updateAssignment(ctx, snapshot, mayBalance)
}

// releaseWaiters ends the first count of roundWaiters.
func (r *coordinatorRun) releaseWaiters(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, waiter := range r.roundWaiters[:count] {
		close(waiter)
	}
	r.roundWaiters = r.roundWaiters[count:]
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
		moves := snapshot.ExplainMoves(table.Assignment, next)
		r.logMoves(ctx, moves)
		r.mutex.Lock()
		r.tracker.RecordMoves(moves, time.Now())
		r.mutex.Unlock()
	}
	if r.stored.Version > r.getTable().Version {
		r.publishAssignment(ctx, r.stored.Assignment)
	}
	return nil
}
