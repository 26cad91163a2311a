package placement

import (
	"cmp"
	"math"
	"slices"
)

const (
	// minAssignedLoad is the load from which a unit is assigned. A lighter one follows the hash, as a move costs it little.
	minAssignedLoad = 2
	// busyLoad is the load from which a unit is worth a move.
	busyLoad = 5
	// From criticalLoad, a replica needs as fast a member as a head. That selects the validators, through which all strong reads of a head pass.
	criticalLoad = 100
	// maxUnitCount bounds the size of an Assignment, and maxAbsentDrainCount its drained members that have left the roster.
	maxUnitCount        = 8192
	maxAbsentDrainCount = 256
	// A move must leave its destination below gainRatio times the load that its source had. Noise then moves nothing back.
	gainRatio = 0.8
	// busyLoadFactor weights the load of a member that is short of CPU.
	busyLoadFactor = 2
	// hostLoadShare is how much the load of a whole machine counts in the choice between its members and others.
	hostLoadShare = 0.5
	// The cost of a destination grows with this power of its slowdown. An idle member of an overloaded fleet has a
	// slowdown near 0, and would get all units of a failed zone without minCostSlowdown.
	slowdownExponent, minCostSlowdown = 4, 0.8
	// One round balances at most one unit per membersPerMove members, which bounds the share of cold caches.
	membersPerMove = 8
	// A hash selects the spare of a head. With sparesPerHead, few of the heads of a lost zone share one. That takes at
	// most one in workersPerSpare workers, but there is always a spare for every headsPerSpare heads, and at least minSpareCount.
	sparesPerHead, workersPerSpare = 4, 4
	headsPerSpare, minSpareCount   = 3, 3
	// A member becomes a spare below maxSpareSlowdown, and stays one below slowLagRatio.
	maxSpareSlowdown = 1.5
)

// planner is one run of PlanAssignment.
type planner struct {
	table *Table
	// workers has the order of Snapshot.Members.
	workers     []*worker
	workersByID map[MemberID]*worker
	units       []*plannedUnit
	staying     map[uint64]bool
	// candidates has the workers that may gain a unit. In balanceLoad they are sorted by getCost(0).
	candidates []*worker
	// minSlowdownCost is, in balanceLoad, the lowest of candidates. It is 0 while those are not sorted.
	minSlowdownCost float64
}

type worker struct {
	MemberState
	isDrained bool
	// hasMoved means that it has gained or lost a unit in this round.
	hasMoved                 bool
	units                    []*plannedUnit
	load, slowdownCost       float64
	hostLoad                 *float64
	headCount, busyHeadCount int
}

type plannedUnit struct {
	Unit
	load float64
	// isInherited marks a head without load whose member has left the roster, or belongs to a previous fleet.
	isInherited bool
}

func (u *plannedUnit) isBusyHead() bool { return u.IsHead() && u.load >= busyLoad }

func (u *plannedUnit) isCritical() bool { return u.isBusyHead() || u.load >= criticalLoad }

// PlanAssignment returns the version that follows that of table, or nil if nothing needs to change.
// getHealth is the coordinator's opinion as a caller. Without mayBalance, only the units of unfit or leaving members move.
//
// A unit stays with its member unless that is unfit, leaving, drained or a slow owner, or the move evens out the load by a clear margin.
// A member gains or loses at most one busy unit per round, except from a failure or if it is crowded or slow.
func PlanAssignment(table *Table, getHealth HealthFunc, snapshot *Snapshot, mayBalance bool) *Assignment {
	p := newPlanner(table, snapshot)
	p.reassignUnits(p.addUnits(snapshot, getHealth, mayBalance), getHealth)
	isChanged := p.releaseInheritedHeads()
	if mayBalance {
		p.balanceLoad(snapshot.IsStoreRefusing)
	}
	next := &Assignment{Version: table.Version + 1, Spares: p.selectSpares(), Drained: table.Drained}
	if len(next.Drained) > len(p.workers)+maxAbsentDrainCount {
		next.Drained = slices.DeleteFunc(slices.Clone(next.Drained), func(id MemberID) bool { return p.workersByID[id] == nil })
	}
	// The removal of idle units, and the spares of an idle database, wait for another change.
	hasLoad := false
	for _, unit := range p.units {
		previous, _ := table.FindUnit(unit.ID)
		next.Units, isChanged, hasLoad = append(next.Units, unit.Unit), isChanged || previous != unit.Unit, hasLoad || unit.load >= minAssignedLoad
	}
	if !isChanged && !slices.ContainsFunc(table.Spares, table.IsDrained) && (!mayBalance || !hasLoad || slices.Equal(next.Spares, table.Spares)) {
		return nil
	}
	slices.SortFunc(next.Units, compareUnits)
	return next
}

func newPlanner(table *Table, snapshot *Snapshot) *planner {
	p, hostLoads := &planner{table: table, staying: snapshot.Staying, workersByID: make(map[MemberID]*worker, len(snapshot.Members))}, map[string]*float64{}
	for _, state := range snapshot.Members {
		if hostLoads[state.Host] == nil {
			hostLoads[state.Host] = new(float64)
		}
		w := &worker{MemberState: state, isDrained: table.IsDrained(state.ID), hostLoad: hostLoads[state.Host]}
		if w.IsReady, w.slowdownCost = w.IsReady && !w.isDrained, getSlowdownCost(&state); w.IsReady {
			p.candidates = append(p.candidates, w)
		}
		p.workers, p.workersByID[state.ID] = append(p.workers, w), w
	}
	return p
}

func (w *worker) addUnit(unit *plannedUnit) {
	unit.Member, w.units = w.ID, append(w.units, unit)
	w.countUnit(unit, 1)
}

func (w *worker) removeUnit(unit *plannedUnit) {
	w.units = slices.DeleteFunc(w.units, func(other *plannedUnit) bool { return other == unit })
	w.countUnit(unit, -1)
}

func (w *worker) countUnit(unit *plannedUnit, sign int) {
	w.load += float64(sign) * unit.load
	*w.hostLoad += float64(sign) * unit.load
	if unit.IsHead() {
		w.headCount += sign
	}
	if unit.isBusyHead() {
		w.busyHeadCount += sign
	}
}

// getSlowdownCost makes a quiet machine the best destination, although a slow one has lost its load.
func getSlowdownCost(state *MemberState) float64 {
	return math.Pow(max(state.ExpectedSlowdown, minCostSlowdown), slowdownExponent)
}

// getCost returns the cost of w as the destination of a unit with unitLoad.
func (w *worker) getCost(unitLoad float64) float64 {
	return (w.load + unitLoad + hostLoadShare**w.hostLoad) * w.slowdownCost
}

// isSlowFor reports whether unit should leave w for a faster member, even if w has no other. A head may be the cause of its owner's lag.
func (w *MemberState) isSlowFor(unit *plannedUnit) bool {
	if unit.IsHead() {
		return unit.isBusyHead() && (w.IsSlowOwner || w.IsSlow && w.IsOnSlowHost)
	}
	return w.IsSlowOwner && unit.isCritical() || (w.IsSlow || w.HasLateReads) && unit.load >= busyLoad
}

// isCrowded reports whether w would need several rounds to shed its units, as after the start of a fleet.
func (w *worker) isCrowded() bool { return w.busyHeadCount > 1 || len(w.units) > 2 }

// findServer returns the worker that callers use for unit now, if it is known to be fit.
func (p *planner) findServer(unit uint64, getHealth HealthFunc) *worker {
	if w := p.workersByID[p.table.FindOwner(unit, getHealth)]; w != nil && w.IsReporting && w.Health == Healthy && !w.IsLeaving {
		return w
	}
	return nil
}

// addUnits gives the workers their assigned units, and with addsNewUnits those that they serve by the hash.
// It returns the new replicas, and the units of unfit or leaving members.
func (p *planner) addUnits(snapshot *Snapshot, getHealth HealthFunc, addsNewUnits bool) (orphans []*plannedUnit) {
	isNewFleet := !slices.ContainsFunc(p.table.Units, func(unit Unit) bool { w := p.workersByID[unit.Member]; return w != nil && w.IsReporting })
	for _, assigned := range p.table.Units {
		load, hasLoad := snapshot.findLoad(assigned.ID)
		unit, w := &plannedUnit{Unit: assigned, load: load}, p.workersByID[assigned.Member]
		switch {
		case (w == nil || w.Health != Healthy) && !hasLoad && !unit.IsHead():
			continue // Its callers use the hash already.
		case w == nil || w.Health != Healthy || w.IsLeaving:
			unit.isInherited = unit.IsHead() && load < minAssignedLoad && (w == nil || isNewFleet)
			unit.load = max(unit.load, busyLoad) // After a restart no member has reported it yet. All such units would go to one member.
			orphans = append(orphans, unit)
		case !hasLoad && w.IsReporting && !w.isDrained:
			continue
		default:
			w.addUnit(unit)
		}
		p.units = append(p.units, unit)
	}
	// A coordinator that is being cut off reaches nobody, and would otherwise assign all new units to itself.
	getConfirmedHealth := func(id MemberID) Health {
		if w := p.workersByID[id]; w != nil && w.IsReporting {
			return w.Health
		}
		return getHealth(id)
	}
	for _, load := range snapshot.Loads {
		if _, isAssigned := p.table.FindUnit(load.Unit); isAssigned || !addsNewUnits || load.Load < minAssignedLoad || len(p.units) >= maxUnitCount {
			continue
		}
		w, unit := p.findServer(load.Unit, getConfirmedHealth), &plannedUnit{Unit: Unit{ID: load.Unit, Head: load.Head}, load: load.Load}
		if w == nil {
			continue
		}
		if p.units = append(p.units, unit); unit.IsHead() {
			w.addUnit(unit)
			w.hasMoved = true // A move is handed over in order only if both versions list the unit. Two replicas do not race.
		} else {
			orphans = append(orphans, unit)
		}
	}
	return orphans
}

// reassignUnits leaves each of orphans where its callers have failed over to, unless it would soon move from there.
func (p *planner) reassignUnits(orphans []*plannedUnit, getHealth HealthFunc) {
	slices.SortStableFunc(orphans, func(first, second *plannedUnit) int { return cmp.Compare(second.load, first.load) })
	var displaced []*plannedUnit
	for _, unit := range orphans {
		server, best := p.findServer(unit.ID, getHealth), p.findDestination(unit, acceptAll)
		if server != nil && best != nil && server.ExpectedSlowdown >= slowLagRatio*best.ExpectedSlowdown {
			server = nil
		}
		// The replicas of a member move more cheaply than its only head.
		if server != nil && (best == nil || unit.IsHead() && server.busyHeadCount == 0 ||
			(!unit.isBusyHead() || best.busyHeadCount > 0) && !isGain(server.load+unit.load, best.load+unit.load)) {
			server.addUnit(unit)
			server.hasMoved = true
		} else {
			displaced = append(displaced, unit)
		}
	}
	for _, unit := range displaced {
		if best := p.findDestination(unit, acceptAll); best != nil {
			best.addUnit(unit)
			best.hasMoved = true
		}
	}
}

// releaseInheritedHeads leaves to the hash each inherited head that shares its member with another, and reports whether there is one.
// The first members of a fleet would otherwise keep all heads, however many members join before the load arrives.
func (p *planner) releaseInheritedHeads() bool {
	unitCount := len(p.units)
	p.units = slices.DeleteFunc(p.units, func(unit *plannedUnit) bool {
		w := p.workersByID[unit.Member]
		isReleased := unit.isInherited && w != nil && w.busyHeadCount > 1 && slices.Contains(w.units, unit)
		if isReleased {
			w.removeUnit(unit)
		}
		return isReleased
	})
	return len(p.units) < unitCount
}

// isGain compares the load of a move's source before it with that of its destination after it.
func isGain(sourceLoad, destinationLoad float64) bool {
	return destinationLoad < gainRatio*sourceLoad-busyLoad
}

func acceptAll(*worker) bool { return true }

// findDestination returns the eligible candidate with the most spare capacity for unit, or nil.
func (p *planner) findDestination(unit *plannedUnit, isEligible func(*worker) bool) (best *worker) {
	var bestCost float64
	var bestHasConflict bool
	isBusyHead := unit.isBusyHead()
	for _, w := range p.candidates {
		if best != nil && !bestHasConflict && p.minSlowdownCost > 0 && w.getCost(0)+unit.load*p.minSlowdownCost > bestCost {
			break // That is a lower bound for the remaining candidates too.
		}
		hasConflict := isBusyHead && w.busyHeadCount > 0
		if best != nil && hasConflict && !bestHasConflict {
			continue
		}
		cost := w.getCost(unit.load)
		isBetter := best == nil || hasConflict != bestHasConflict || cost < bestCost || cost == bestCost && best.StartedAt.Before(w.StartedAt)
		if isBetter && w.ID != unit.Member && isEligible(w) {
			best, bestCost, bestHasConflict = w, cost, hasConflict
		}
	}
	return best
}

// balanceLoad moves units from the most loaded workers for which that is a gain. With isStoreRefusing, one with spare CPU time keeps its units.
func (p *planner) balanceLoad(isStoreRefusing bool) {
	remainingCount := 1 + len(p.workers)/membersPerMove
	p.sortCandidates()
	for _, source := range slices.SortedStableFunc(slices.Values(p.workers), func(first, second *worker) int { return cmp.Compare(second.load, first.load) }) {
		if isStoreRefusing && source.HasSpareCPU && !source.isDrained {
			continue
		}
		for !source.hasMoved && (source.isDrained || (len(source.units) > 1 || source.IsSlowOwner || source.IsSlow || source.HasLateReads) && remainingCount > 0) {
			unit, destination := p.selectMove(source)
			if unit == nil {
				break
			}
			source.removeUnit(unit)
			if destination.addUnit(unit); unit.load >= busyLoad {
				source.hasMoved, destination.hasMoved = source.isDrained || !source.isCrowded() && !source.IsSlow, true
				remainingCount--
			}
			p.sortCandidates()
		}
	}
}

// sortCandidates lets findDestination end after a few workers. It must follow each change of a load.
func (p *planner) sortCandidates() {
	p.candidates, p.minSlowdownCost = slices.DeleteFunc(p.candidates, func(w *worker) bool { return w.hasMoved }), math.Inf(1)
	slices.SortStableFunc(p.candidates, func(first, second *worker) int { return cmp.Compare(first.getCost(0), second.getCost(0)) })
	for _, w := range p.candidates {
		p.minSlowdownCost = min(p.minSlowdownCost, w.slowdownCost)
	}
}

// findFasterWorker returns the destination of a unit that source slows, or nil.
// An ordinary replica prefers an idle member. A critical unit takes the best one, whose replicas then move.
func (p *planner) findFasterWorker(unit *plannedUnit, source *worker) *worker {
	isFast := func(w *worker) bool {
		return w.busyHeadCount == 0 && w.Slowdown <= 1 && w.ExpectedSlowdown < slowLagRatio && w.HasSpareCPU
	}
	if !unit.isCritical() {
		if idle := p.findDestination(unit, func(w *worker) bool { return isFast(w) && w.load < busyLoad }); idle != nil {
			return idle
		}
	}
	return p.findDestination(unit, func(w *worker) bool { return isFast(w) && (w.load < unit.load || source.IsSlow) })
}

// selectMove returns a unit that source slows, or the unit whose move leaves the lowest peak load, or nil. Of two such units it returns the lighter.
func (p *planner) selectMove(source *worker) (best *plannedUnit, bestDestination *worker) {
	var bestPeak float64
	sourceLoad := source.load
	if source.IsBusy {
		sourceLoad *= busyLoadFactor
	}
	for _, unit := range source.units {
		isAlone := !slices.ContainsFunc(source.units, func(other *plannedUnit) bool { return other != unit && other.load >= busyLoad })
		if source.isSlowFor(unit) && !p.staying[unit.ID] {
			if faster := p.findFasterWorker(unit, source); faster != nil {
				return unit, faster
			}
		}
		// A move delays the writes of its head. Moving the other units has the same result, and delays fewer.
		isDominantHead := unit.IsHead() && 2*unit.load > source.load
		if !source.isDrained && (unit.load < busyLoad || isAlone || isDominantHead) {
			continue
		}
		destination := p.findDestination(unit, acceptAll)
		if destination == nil {
			continue
		}
		separatesHeads := unit.isBusyHead() && source.busyHeadCount > 1 && destination.busyHeadCount == 0
		joinsHeads := unit.isBusyHead() && source.busyHeadCount == 1 && destination.busyHeadCount > 0
		if !source.isDrained && !separatesHeads && (joinsHeads || !isGain(sourceLoad, destination.load+unit.load)) {
			continue
		}
		// The second term breaks ties, which rounding would otherwise decide.
		if peak := max(source.load-unit.load, destination.load+unit.load) + unit.load/1000; best == nil || peak < bestPeak {
			best, bestDestination, bestPeak = unit, destination, peak
		}
	}
	return best, bestDestination
}

// selectSpares prefers the workers that started last. In a rolling deployment those have been replaced already, so a head
// moves once. It does not look at loads, whose noise would change the result in every round.
func (p *planner) selectSpares() (spares []MemberID) {
	headCount := 0
	for _, w := range p.workers {
		headCount += w.headCount
	}
	candidates := slices.DeleteFunc(slices.Clone(p.workers), func(w *worker) bool {
		_, isSpare := slices.BinarySearch(p.table.Spares, w.ID)
		return !w.IsReady || w.ExpectedSlowdown > slowLagRatio || w.ExpectedSlowdown > maxSpareSlowdown && !isSpare
	})
	slices.SortStableFunc(candidates, func(first, second *worker) int {
		return cmp.Or(cmp.Compare(first.headCount, second.headCount), second.StartedAt.Compare(first.StartedAt))
	})
	count := max(min(sparesPerHead*headCount, len(p.workers)/workersPerSpare), min(headCount, len(candidates))/headsPerSpare, minSpareCount)
	for _, w := range candidates[:min(len(candidates), count)] {
		spares = append(spares, w.ID)
	}
	slices.Sort(spares)
	return spares
}
