package placement

import (
	"cmp"
	"slices"
	"sync"
)

// coordinatorUnit is hashed to select a coordinator.
const coordinatorUnit = 0x636f6f7264

// replicasPerHead is about how many replicas have the load of one head.
const replicasPerHead = 4

// HealthFunc returns the caller's opinion of a member. It returns Down for one that is not in the roster.
type HealthFunc func(MemberID) Health

// Table maps units to members, for one roster and one Assignment. It is immutable.
type Table struct {
	*Assignment
	// GetEncoding returns the result of EncodeAssignment, which its callers share.
	GetEncoding func() []byte

	workers []MemberID
}

// NewTable returns the Table of the roster that has ids.
func NewTable(ids []MemberID, assignment *Assignment) *Table {
	return &Table{
		Assignment:  assignment,
		GetEncoding: sync.OnceValue(func() []byte { return EncodeAssignment(assignment) }),
		workers:     slices.DeleteFunc(slices.Clone(ids), func(id MemberID) bool { return !id.IsWorker() || assignment.IsDrained(id) }),
	}
}

// GetWorkerCount returns the count of members to which units can be assigned.
func (t *Table) GetWorkerCount() int { return len(t.workers) }

// FindOwner returns the member that serves unit, or 0 if there is none. That is the first healthy one of:
//  1. the assigned member;
//  2. for an assigned head, the three spares that rank highest;
//  3. all members, by rank.
//
// Instances with the same opinions therefore agree, without a message or a store request.
func (t *Table) FindOwner(unit uint64, getHealth HealthFunc) MemberID {
	assigned, isAssigned := t.FindUnit(unit)
	if isAssigned && getHealth(assigned.Member) == Healthy {
		return assigned.Member
	}
	if isAssigned && assigned.IsHead() {
		if spare := findAmongBest(t.Spares, unit, Healthy, getHealth); spare != 0 {
			return spare
		}
	}
	return t.findWorker(unit, assigned.Member, getHealth)
}

// FindCoordinator returns the member that receives reports, or 0 if there is none.
func (t *Table) FindCoordinator(getHealth HealthFunc) MemberID {
	if getHealth(t.Coordinator) == Healthy && !t.IsDrained(t.Coordinator) {
		return t.Coordinator
	}
	return t.findWorker(coordinatorUnit, t.Coordinator, getHealth)
}

// findWorker returns the best healthy worker, or else incumbent or another degraded one.
func (t *Table) findWorker(unit uint64, incumbent MemberID, getHealth HealthFunc) MemberID {
	if id := findAmongAll(t.workers, unit, Healthy, getHealth); id != 0 {
		return id
	}
	if getHealth(incumbent) != Down {
		return incumbent
	}
	return findAmongAll(t.workers, unit, Degraded, getHealth)
}

// findAmongBest returns the first of the three best members whose health is worstHealth or better, or 0.
func findAmongBest(ids []MemberID, unit uint64, worstHealth Health, getHealth HealthFunc) MemberID {
	for _, id := range RankMembers(ids, unit) {
		if id != 0 && getHealth(id) <= worstHealth {
			return id
		}
	}
	return 0
}

// findAmongAll is findAmongBest without a limit on the rank.
func findAmongAll(ids []MemberID, unit uint64, worstHealth Health, getHealth HealthFunc) MemberID {
	if id := findAmongBest(ids, unit, worstHealth, getHealth); id != 0 {
		return id
	}
	return RankMembers(slices.DeleteFunc(slices.Clone(ids), func(id MemberID) bool { return getHealth(id) > worstHealth }), unit)[0]
}

// SelectUnitID returns the one of candidates, which is not empty, whose member has the fewest units. It seldom has to move.
func (t *Table) SelectUnitID(candidates []uint64, getHealth HealthFunc) uint64 {
	unitCounts := map[MemberID]int{}
	for _, unit := range t.Units {
		if unitCounts[unit.Member]++; unit.IsHead() {
			unitCounts[unit.Member] += replicasPerHead - 1
		}
	}
	return slices.MinFunc(candidates, func(first, second uint64) int {
		return cmp.Compare(unitCounts[t.FindOwner(first, getHealth)], unitCounts[t.FindOwner(second, getHealth)])
	})
}
