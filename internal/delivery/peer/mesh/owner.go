package mesh

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/placement"
)

// unitIDCandidateCount is how many random IDs GenerateUnitID chooses from.
const unitIDCandidateCount = 16

// FindOwner returns the member that serves unit, which is the hash of a head or the ID of a replica.
// An instance that is not a member finds none. One that reaches no other keeps its own units, and takes no more.
func (t *Topology) FindOwner(unit uint64) (MemberID, bool) { return t.findOwnerExcept(unit, 0) }

// FindAlternate returns the member that serves unit if the result of FindOwner fails.
func (t *Topology) FindAlternate(unit uint64) (MemberID, bool) {
	owner, _ := t.FindOwner(unit)
	return t.findOwnerExcept(unit, owner)
}

func (t *Topology) findOwnerExcept(unit uint64, excluded MemberID) (MemberID, bool) {
	if !t.isMember() || t.isRejected.Load() {
		return 0, false
	}
	current := t.view.Load()
	if t.IsIsolated() {
		if excluded != t.self.ID && t.isServing() && current.table.Load().FindOwner(unit, current.assumeHealthy) == t.self.ID {
			return t.self.ID, true
		}
		return 0, false
	}
	owner := current.table.Load().FindOwner(unit, func(id MemberID) placement.Health {
		if id == excluded {
			return placement.Down
		}
		return t.getHealth(id)
	})
	return owner, owner != 0
}

// getHealth implements placement.HealthFunc.
func (t *Topology) getHealth(id MemberID) placement.Health {
	current := t.view.Load()
	switch index, isFound := slices.BinarySearch(current.ids, id); {
	case !isFound || id == t.self.ID && !t.isServing():
		return placement.Down
	case id != t.self.ID:
		return current.getHealth(index)
	case t.isDegraded():
		return placement.Degraded
	default:
		return placement.Healthy
	}
}

func (t *Topology) isDegraded() bool { return t.service.isCPULimited.Load() || t.isFlapping() }

// IsHealthy reports whether this instance is neither resigned, closing nor denied CPU time.
func (t *Topology) IsHealthy() bool { return t.isServing() && !t.service.isCPULimited.Load() }

// HasGivenUpWork reports whether this instance is denied CPU time, and knows a healthy worker. It then refuses the calls for all units.
func (t *Topology) HasGivenUpWork() bool {
	return t.service.isCPULimited.Load() && !t.IsIsolated() && t.getHealth(t.findCoordinator()) == placement.Healthy
}

func (t *Topology) getTable() *placement.Table { return t.view.Load().table.Load() }

// GetWorkerCount returns the count of members to which units can be assigned.
func (t *Topology) GetWorkerCount() int { return t.getTable().GetWorkerCount() }

// GenerateUnitID returns the ID for a new replica.
func (t *Topology) GenerateUnitID() uint64 {
	var candidates [unitIDCandidateCount]uint64
	for index := range candidates {
		candidates[index] = t.Settings.GetRandom()
	}
	return t.getTable().SelectUnitID(candidates[:], t.getHealth)
}
